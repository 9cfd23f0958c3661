package io.shredlog.partitions.replica;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.shredlog.partitions.LogCut;
import java.util.Arrays;
import java.util.List;

/**
 * Where a partition's aborted transactions lie, in the order of their ends, at four longs each. A
 * producer's events within its span are aborted, and other producers' are not.
 *
 * <p>It is immutable. A later version may share its array, and write past its end.
 */
public final class AbortedSpans {
  static final AbortedSpans NONE = new AbortedSpans(new long[0]);

  private static final int ROW = 4;
  private static final int PRODUCER = 0;
  private static final int FIRST = 1;
  private static final int END = 2;

  /** The stable end after the abort. No later span begins below it. */
  private static final int STABLE = 3;

  private final long[] rows;
  private final int from;
  private final int to;
  private final List<LogCut.Open> leftOut;

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  private AbortedSpans(long[] rows) {
    this(rows, 0, rows.length);
  }

  private AbortedSpans(long[] rows, int from, int to) {
    this(rows, from, to, List.of());
  }

  private AbortedSpans(long[] rows, int from, int to, List<LogCut.Open> leftOut) {
    this.leftOut = leftOut;
    this.rows = rows;
    this.from = from;
    this.to = to;
  }

  @JsonValue
  long[] saved() {
    return Arrays.copyOfRange(rows, from, to);
  }

  boolean isEmpty() {
    return from == to;
  }

  /** Whether the entry's events are aborted. */
  boolean have(EventsEntry events) {
    return (from < to || !leftOut.isEmpty())
        && !events.loaded()
        && have(events.sequence().producerId(), events.baseOffset());
  }

  public boolean have(long producerId, long offset) {
    for (int at = firstEndingPast(offset); at < to; at += ROW) {
      if (rows[at + PRODUCER] == producerId && rows[at + FIRST] <= offset) {
        return true;
      }
      if (rows[at + STABLE] > offset) {
        break;
      }
    }
    return !leftOut.isEmpty()
        && leftOut.stream()
            .anyMatch(open -> open.producerId() == producerId && open.firstOffset() <= offset);
  }

  /** With one more, which ends no earlier. Call it only on the newest version. */
  AbortedSpans plus(long producerId, long firstOffset, long endOffset, long stableEnd) {
    int length = to - from;
    AbortedSpans next =
        to < rows.length
            ? new AbortedSpans(rows, from, to + ROW)
            : new AbortedSpans(Arrays.copyOfRange(rows, from, to + length + ROW), 0, length + ROW);
    System.arraycopy(
        new long[] {producerId, firstOffset, endOffset, stableEnd},
        0,
        next.rows,
        next.to - ROW,
        ROW);
    return next;
  }

  /** Those that reach past an offset. */
  AbortedSpans past(long offset) {
    int first = firstEndingPast(offset);
    if (first == to) {
      return NONE;
    }
    return first == from ? this : new AbortedSpans(rows, first, to);
  }

  /** For reading only: as if those transactions had been aborted too. */
  AbortedSpans and(List<LogCut.Open> open) {
    return new AbortedSpans(rows, from, to, open);
  }

  private int firstEndingPast(long offset) {
    int low = from / ROW;
    for (int high = to / ROW; low < high; ) {
      int middle = (low + high) >>> 1;
      if (rows[middle * ROW + END] > offset) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low * ROW;
  }
}
