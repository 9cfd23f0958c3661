package io.shredlog.sealing;

import io.shredlog.records.EventBatch;
import io.shredlog.sealing.blanks.RowMarks;
import io.shredlog.sealing.json.Utf8Names;
import io.shredlog.sealing.policy.CompiledPolicy;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds our own headers on one event. They come last, and a producer's header is renamed if it
 * starts like ours, so after {@link Form#PRODUCED} the two cannot be confused.
 */
public final class OwnHeaders {
  static final byte[] SEALED = reserved("sealed");
  public static final byte[] ERASED = reserved("erased");
  public static final byte[] LOST = reserved("lost");
  public static final byte[] QUARANTINED = reserved("quarantined");

  /** The stored value of that header, in place of "true", where people have their own envelopes. */
  static final String PARTLY = "part";

  /** Keeps the entity type of an event whose whole value is gone. */
  public static final byte[] TYPE = reserved("type");

  /** See {@link LifeStamp}. */
  static final byte[] LIFE = reserved("life");

  private static final byte[] ROW = RowMarks.ROW.getBytes(StandardCharsets.UTF_8);

  static final byte[] COPIED = CompiledPolicy.COPIED_PREFIX.getBytes(StandardCharsets.UTF_8);

  private static final byte[] RESERVED = reserved("");

  private static final Set<String> COPIES =
      copies(SEALED, ERASED, LOST, QUARANTINED, TYPE, ROW, LIFE);
  private static final Set<String> COPIED_LISTS = copies(ERASED, LOST);

  private OwnHeaders() {}

  private static Set<String> copies(byte[]... names) {
    return Stream.of(names)
        .map(name -> CompiledPolicy.COPIED_PREFIX + new String(name, StandardCharsets.UTF_8))
        .collect(Collectors.toUnmodifiableSet());
  }

  private static byte[] reserved(String name) {
    return (CompiledPolicy.RESERVED_PREFIX + name).getBytes(StandardCharsets.UTF_8);
  }

  public static boolean isReserved(EventBatch events, int event, int header) {
    return isReserved(
        events.bytes(),
        events.headerNameStart(event, header),
        events.headerNameLength(event, header));
  }

  static boolean isReserved(byte[] bytes, int nameStart, int nameLength) {
    return Utf8Names.startsWith(bytes, nameStart, nameLength, RESERVED);
  }

  /** Whether a producer's header is one of ours, as in a record copied from another stream. */
  static boolean isCopied(EventBatch events, int event, int header) {
    return COPIES.contains(servedName(events, event, header));
  }

  /** Whether it is a copy of one that lists the paths of values that are gone. */
  static boolean isCopiedListOfPaths(EventBatch events, int event, int header) {
    return COPIED_LISTS.contains(servedName(events, event, header));
  }

  /** Whether a producer's event is one that a reader was served with values gone. */
  public static boolean isCopyOfMasked(EventBatch events, int event) {
    return IntStream.range(0, events.headerCount(event))
        .anyMatch(header -> isCopiedListOfPaths(events, event, header));
  }

  /** How many of the event's headers, from the first, are the producer's. */
  public static int producerHeaders(EventBatch events, int event, Form form) {
    int count = events.headerCount(event);
    while (form != Form.PRODUCED && count > 0 && isReserved(events, event, count - 1)) {
      count--;
    }
    return count;
  }

  /**
   * Whether a sealed event has a header that starts like ours, is not, and is dropped on opening.
   */
  static boolean hasStray(EventBatch sealed, int event) {
    int last = sealed.headerCount(event) - 1;
    for (int header = last - 1; header >= 0 && isReserved(sealed, event, header); header--) {
      if (!sealed.headerIs(event, header, ERASED)
          && !sealed.headerIs(event, header, LOST)
          && !sealed.headerIs(event, header, TYPE)
          && !sealed.headerIs(event, header, LIFE)
          && !sealed.headerIs(event, header, QUARANTINED)) {
        return true;
      }
    }
    return false;
  }

  /** The position of one of our headers, or -1. */
  public static int find(EventBatch events, int event, int producerHeaders, byte[] name) {
    for (int header = producerHeaders; header < events.headerCount(event); header++) {
      if (events.headerIs(event, header, name)) {
        return header;
      }
    }
    return -1;
  }

  /** The name that readers see for a producer's header. */
  public static String servedName(EventBatch events, int event, int header) {
    int start = events.headerNameStart(event, header);
    var name =
        new String(
            events.bytes(), start, events.headerNameLength(event, header), StandardCharsets.UTF_8);
    return isReserved(events, event, header) ? CompiledPolicy.COPIED_PREFIX + name : name;
  }
}
