package io.shredlog.partitions;

import io.shredlog.cluster.marks.Purge;
import io.shredlog.partitions.Partition.Segment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The files of one replica's log, on this disk alone. Thread-safe. */
public interface PartitionFiles {
  /** Whether this disk has durably deleted all of its log below the generation's boundary. */
  boolean hasDeletedBefore(int generation);

  /** How far the entries that this replica has applied delete events. */
  Purge.Extent purged();

  /**
   * Whether this disk is durably rid of the events that were deleted so far. Blocks on the disk.
   *
   * @param largestEventBytes the limit that {@link LargeEvents} gave the work
   */
  boolean isRidOf(Purge.Extent extent, int largestEventBytes);

  /** Whether the log has aborted events, which no read reaches. */
  boolean hasAbortedEvents();

  /** The last entry of the log that this replica has applied. */
  long appliedIndex();

  /** Whether no file of this disk's log has an event, committed or not. */
  boolean holdsNoEvents();

  /**
   * The log's files on this disk that hold committed offsets below the one given, oldest first.
   *
   * @throws io.shredlog.env.Refusal unavailable, while the log is catching up with a snapshot
   */
  List<Segment> segmentsBelow(long offset);

  /** Some offsets, and about how much their events take. */
  record Weight(long from, long to, long bytes) {}

  /** The same events by their offsets, in order, wherever in the log they lie. */
  List<Weight> weightsBelow(long offset);

  /** How many entries of compaction have changed what the partition has. */
  long rewrites();

  /** What some entries of the log have of the events asked for, and the entry after them. */
  record Remains(List<StoredPage> pages, long nextIndex) {}

  /**
   * Reads the log's next entries from an index on, for a generation's events below an offset,
   * deleted or not: as they were appended, kept for a hold, or assigned. It gives aborted ones at
   * any offset. Blocks on the disk.
   *
   * @param largestEventBytes the limit that {@link LargeEvents} gave the work
   * @return null at the end of what is committed
   */
  @Nullable Remains remains(long index, int generation, long offset, int largestEventBytes);

  /**
   * Rewrites a segment below the newest boundary on this disk alone, atomically and durably, on the
   * bulk workers. {@code change} gets its batches a page at a time, and gives for each one either
   * itself or a replacement that covers the same offsets. A damaged segment is repaired only from a
   * peer's copy that is clean through as much.
   *
   * @param stamp what to record in the new file
   * @param largestEventBytes the limit that {@link LargeEvents} gave the work
   */
  CompletableFuture<Void> rewrite(
      Segment segment,
      ScrubStamp stamp,
      int largestEventBytes,
      Function<List<StoredBatch>, CompletableFuture<List<StoredBatch>>> change);

  /**
   * Shows a reader a segment's batches, a page at a time on the bulk workers, while it answers
   * true. Gives whether it saw the whole of a file that is committed and still as it was listed. It
   * stops at any event that compaction has dropped or moved, which {@link #rewrite} takes out.
   */
  CompletableFuture<Boolean> readWhile(
      Segment segment,
      int largestEventBytes,
      Function<List<StoredBatch>, CompletableFuture<Boolean>> reader);

  /**
   * Durably records that segments are clean through a ledger position as they are. Any that has
   * changed since it was listed is left alone. Blocks on the disk.
   */
  void markClean(List<Segment> segments, ScrubStamp stamp);
}
