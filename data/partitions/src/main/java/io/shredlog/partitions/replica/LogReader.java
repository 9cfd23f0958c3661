package io.shredlog.partitions.replica;

import io.shredlog.env.Refusal;
import io.shredlog.env.StoredFormat;
import io.shredlog.partitions.LargeEvents;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.StoredBatch;
import io.shredlog.partitions.StoredPage;
import io.shredlog.raft.Entry;
import io.shredlog.sealing.ids.PersonHasher;
import io.shredlog.segmentlog.SegmentLog;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Reads committed batches from a partition's Raft log by offset or time. It blocks on the disk. See
 * {@link LargeEvents} for the limit that each method takes.
 */
public final class LogReader {
  /** Enough to pass the distance between two points of the log's index in one read. */
  private static final int SEEK_BYTES = 64 << 10;

  private final SegmentLog log;
  private final Supplier<PersonHasher> hasher;

  public LogReader(SegmentLog log, Supplier<PersonHasher> hasher) {
    this.log = log;
    this.hasher = hasher;
  }

  /** An entry's batch, ready to be decoded. */
  StoredBatch batchOf(EventsEntry events) {
    return events.batch(hasher);
  }

  /**
   * Batches from {@code offset}, stopping at the one that reaches {@code endOffset} or a boundary.
   */
  public StoredPage read(
      Applied applied, long offset, long endOffset, int maxBytes, int largestEventBytes) {
    PartitionState state = applied.state();
    int generation = state.generationAt(offset);
    long end = Math.min(state.stableEnd(), endOffset);
    if (generation < state.generation()) {
      end = Math.min(end, state.boundary(generation + 1));
    }
    List<StoredBatch> batches = new ArrayList<>();
    long next = offset;
    long bytes = 0;
    long index = log.seekOffset(offset);
    while (next < end && (batches.isEmpty() || bytes < maxBytes)) {
      int wanted = (int) Math.max(maxBytes - bytes, batches.isEmpty() ? SEEK_BYTES : 0);
      for (Entry entry : entries(index, applied, wanted, largestEventBytes)) {
        index = entry.index() + 1;
        if (EventsEntry.is(entry) && EventsEntry.in(entry).isSurvivors()) {
          // A whole table may lie between two appends.
          index = Math.max(index, log.seekOffset(next));
          break;
        }
        if (next < end && EventsEntry.is(entry) && EventsEntry.in(entry).endOffset() > next) {
          EventsEntry events = EventsEntry.in(entry);
          // Entries cover every offset, so a jump means that the prefix has just been deleted.
          if (events.baseOffset() > next) {
            throw lacking();
          }
          if (events.hasBatch() && !applied.aborted().have(events)) {
            batches.add(batchOf(events));
          }
          next = events.endOffset();
          bytes += entry.payload().length;
        }
      }
    }
    return new StoredPage(batches, next);
  }

  /** The first copies that reach a moved offset, and the gap after them. */
  public StoredPage readKept(
      Applied applied, long offset, long endOffset, int maxBytes, int largestEventBytes) {
    List<KeptEvents> copies = applied.kept();
    List<StoredBatch> batches = new ArrayList<>();
    int next = Copies.firstPast(copies, offset);
    for (long bytes = 0; next < copies.size(); bytes += copies.get(next++).bytes()) {
      KeptEvents copy = copies.get(next);
      if (bytes > 0 && (bytes + copy.bytes() > maxBytes || copy.from() >= endOffset)) {
        break;
      }
      List<StoredBatch> more =
          batchesIn(entries(copy.index(), applied, 1, largestEventBytes).getFirst()).stream()
              .filter(batch -> batch.endOffset() > Math.max(offset, copy.from()))
              .toList();
      // What a batch has below its copy's start is hidden only from a read that starts there.
      if (offset < copy.from() && !more.isEmpty() && more.getFirst().baseOffset() < copy.from()) {
        break;
      }
      batches.addAll(more);
    }
    return new StoredPage(
        batches, next < copies.size() ? copies.get(next).from() : applied.state().movedOffset());
  }

  private List<StoredBatch> batchesIn(Entry copy) {
    if (!EventsEntry.is(copy)) {
      return ((StateChange.Keep) StateChange.in(copy)).stored();
    }
    // It came from a replica that is further on, whose scrub has emptied it.
    if (!EventsEntry.in(copy).hasBatch()) {
      throw lacking();
    }
    return List.of(batchOf(EventsEntry.in(copy)));
  }

  /** An offset before which no event in the log has this timestamp or a later one. */
  public long offsetNear(Applied applied, long timestamp, int largestEventBytes) {
    long index = log.seekTime(timestamp);
    while (index <= applied.index()) {
      for (Entry entry : entries(index, applied, SEEK_BYTES, largestEventBytes)) {
        index = entry.index() + 1;
        if (EventsEntry.isAppended(entry)
            && EventsEntry.in(entry).maxTimestamp() >= timestamp
            && !applied.aborted().have(EventsEntry.in(entry))) {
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
        if (EventsEntry.isAppended(entry) && EventsEntry.in(entry).endOffset() > offset) {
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

  public static Refusal lacking() {
    return Refusal.unavailable("This replica does not hold those events now. Try again.");
  }
}
