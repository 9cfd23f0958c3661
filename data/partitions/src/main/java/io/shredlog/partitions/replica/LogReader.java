package io.shredlog.partitions.replica;

import io.shredlog.env.Refusal;
import io.shredlog.env.StoredFormat;
import io.shredlog.partitions.LargeEvents;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.StoredBatch;
import io.shredlog.partitions.StoredPage;
import io.shredlog.raft.Entry;
import io.shredlog.segmentlog.SegmentLog;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads committed batches from a partition's Raft log by offset or time. It blocks on the disk. See
 * {@link LargeEvents} for the limit that each method takes.
 */
final class LogReader {
  /** Enough to pass the distance between two points of the log's index in one read. */
  private static final int SEEK_BYTES = 64 << 10;

  private final SegmentLog log;

  LogReader(SegmentLog log) {
    this.log = log;
  }

  /**
   * Batches from {@code offset}, stopping at the one that reaches {@code endOffset} or a boundary.
   */
  StoredPage read(
      Applied applied, long offset, long endOffset, int maxBytes, int largestEventBytes) {
    PartitionState state = applied.state();
    int generation = state.generationAt(offset);
    long end = generation < state.generation() ? state.boundary(generation + 1) : state.stableEnd();
    end = Math.min(end, endOffset);
    List<StoredBatch> batches = new ArrayList<>();
    long next = offset;
    long bytes = 0;
    long index = log.seekOffset(offset);
    while (next < end && (batches.isEmpty() || bytes < maxBytes)) {
      int wanted = (int) Math.max(maxBytes - bytes, batches.isEmpty() ? SEEK_BYTES : 0);
      for (Entry entry : entries(index, applied, wanted, largestEventBytes)) {
        index = entry.index() + 1;
        if (next < end && EventsEntry.is(entry) && EventsEntry.in(entry).endOffset() > next) {
          EventsEntry events = EventsEntry.in(entry);
          // Entries cover every offset, so a jump means that the prefix has just been deleted.
          if (events.baseOffset() > next) {
            throw lacking();
          }
          if (events.hasBatch()) {
            batches.add(events.batch());
          }
          next = events.endOffset();
          bytes += entry.payload().length;
        }
      }
    }
    return new StoredPage(batches, next);
  }

  /** The first copy of held events that reaches an expired offset, and the gap after it. */
  StoredPage readKept(Applied applied, long offset, int largestEventBytes) {
    List<KeptEvents> next =
        applied.kept().stream().filter(kept -> kept.to() > offset).limit(2).toList();
    long end = next.size() == 2 ? next.getLast().from() : applied.state().movedOffset();
    if (next.isEmpty()) {
      return new StoredPage(List.of(), end);
    }
    var copy =
        (StateChange.Keep)
            StateChange.in(
                entries(next.getFirst().index(), applied, 1, largestEventBytes).getFirst());
    return new StoredPage(
        copy.stored().stream().filter(batch -> batch.endOffset() > offset).toList(), end);
  }

  /** An offset before which no event in the log has this timestamp or a later one. */
  long offsetNear(Applied applied, long timestamp, int largestEventBytes) {
    long index = log.seekTime(timestamp);
    while (index <= applied.index()) {
      for (Entry entry : entries(index, applied, SEEK_BYTES, largestEventBytes)) {
        index = entry.index() + 1;
        if (EventsEntry.is(entry) && EventsEntry.in(entry).maxTimestamp() >= timestamp) {
          return EventsEntry.in(entry).baseOffset();
        }
      }
    }
    return applied.state().stableEnd();
  }

  /** The last entry, committed or not, before the first that reaches an offset. */
  long lastIndexBefore(long offset) {
    long last = log.lastIndex();
    long index = log.seekOffset(offset);
    while (index <= last) {
      for (Entry entry : entries(index, last, SEEK_BYTES, Integer.MAX_VALUE)) {
        if (EventsEntry.is(entry) && EventsEntry.in(entry).endOffset() > offset) {
          return entry.index() - 1;
        }
        index = entry.index() + 1;
      }
    }
    return last;
  }

  /** At least one committed entry. */
  List<Entry> entries(long from, Applied applied, int maxBytes, int largestEventBytes) {
    return entries(from, applied.index(), maxBytes, largestEventBytes);
  }

  private List<Entry> entries(long from, long to, int maxBytes, int largestEventBytes) {
    List<Entry> entries;
    try {
      entries = log.read(from, to, maxBytes, LargeEvents.admitting(largestEventBytes));
    } catch (StoredFormat.DamagedException _) {
      throw Refusal.unavailable("This replica is repairing a damaged file. Try again.");
    }
    if (entries.isEmpty()) {
      throw lacking();
    }
    return entries;
  }

  static Refusal lacking() {
    return Refusal.unavailable("This replica does not hold those events now. Try again.");
  }
}
