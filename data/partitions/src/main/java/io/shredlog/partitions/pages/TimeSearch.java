package io.shredlog.partitions.pages;

import io.shredlog.env.Workers;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.Partitions;
import io.shredlog.partitions.Partitions.FoundOffset;
import io.shredlog.partitions.StoredBatch;
import io.shredlog.partitions.StoredPage;
import io.shredlog.partitions.replica.Applied;
import io.shredlog.partitions.replica.Copies;
import io.shredlog.partitions.replica.LocalPartition;
import io.shredlog.partitions.replica.LogReader;
import io.shredlog.records.BatchHeader;
import io.shredlog.records.BlockBatch;
import io.shredlog.records.RecordStream;
import io.shredlog.sealing.block.BlockReader;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Finds the first event at or after a time. Times need not rise, so it looks inside batches. */
public final class TimeSearch {
  static final long ANY_TIME = Long.MIN_VALUE;

  private static final int PAGE_BYTES = 128 << 10;

  private final LocalPartition partition;
  private final LogReader log;
  private final Workers workers;
  private final Applied applied;
  private final long timestamp;

  TimeSearch(
      LocalPartition partition, LogReader log, Workers workers, Applied applied, long wanted) {
    this.partition = partition;
    this.log = log;
    this.workers = workers;
    this.applied = applied;
    timestamp = wanted;
  }

  CompletableFuture<FoundOffset> run() {
    if (timestamp == Partitions.MAX_TIMESTAMP) {
      long highest = applied.maxTimestamp();
      return at(highest)
          .thenCompose(
              found ->
                  found.offset() >= 0 || highest < 0
                      ? CompletableFuture.completedFuture(found)
                      : latest(found, highest - 1));
    }
    return first();
  }

  /** Retention has dropped the latest event ever, so this bisects for the latest that is left. */
  private CompletableFuture<FoundOffset> latest(FoundOffset best, long highest) {
    if (best.timestamp() >= highest) {
      return CompletableFuture.completedFuture(best);
    }
    long middle = (best.timestamp() + 1 + highest) >>> 1;
    return at(middle)
        .thenCompose(
            found -> found.offset() < 0 ? latest(best, middle - 1) : latest(found, highest));
  }

  private CompletableFuture<FoundOffset> at(long time) {
    return new TimeSearch(partition, log, workers, applied, time).first();
  }

  private CompletableFuture<FoundOffset> first() {
    return from(applied.state().startOffset());
  }

  /** What one page held, or else where to go on. */
  private record Step(@Nullable FoundOffset found, long next) {}

  /** With {@link #ANY_TIME}, it finds the first event that is left from that offset on. */
  CompletableFuture<FoundOffset> from(long earliest) {
    return partition
        .largeEvents()
        .run(workers, limit -> step(earliest, limit))
        .thenCompose(
            step ->
                step.found() == null
                    ? from(step.next())
                    : CompletableFuture.completedFuture(step.found()));
  }

  private CompletableFuture<Step> step(long earliest, int largestEventBytes) {
    PartitionState state = applied.state();
    int generation = state.oldestGeneration();
    long boundary = state.boundary(generation);
    long offset = earliest;
    if (offset >= state.expiredOffset() && offset < state.movedOffset()) {
      offset =
          Copies.within(applied.kept(), offset, state.movedOffset()).stream()
              .filter(copy -> copy.maxTimestamp() >= timestamp)
              .mapToLong(copy -> Math.max(earliest, copy.from()))
              .findFirst()
              .orElse(state.movedOffset());
    }
    boolean indexed = timestamp != ANY_TIME && offset >= state.movedOffset();
    if (indexed && offset < boundary) {
      offset = Math.clamp(partition.history().offsetNear(generation, timestamp), offset, boundary);
    }
    if (indexed && offset >= boundary) {
      offset = Math.max(offset, log.offsetNear(applied, timestamp, largestEventBytes));
    }
    if (offset >= state.stableEnd()) {
      return CompletableFuture.completedFuture(
          new Step(new FoundOffset(Outcome.OK, -1, -1), offset));
    }
    long start = offset;
    return partition
        .reads()
        .stored(
            applied,
            generation,
            start,
            Long.MAX_VALUE,
            PAGE_BYTES,
            largestEventBytes,
            Runnable::run)
        .thenApply(page -> new Step(within(page, start), page.endOffset()));
  }

  private @Nullable FoundOffset within(StoredPage page, long start) {
    for (StoredBatch batch : page.batches()) {
      FoundOffset found =
          BatchHeader.maxTimestamp(batch.bytes()) < timestamp
              ? null
              : within(batch.bytes(), start, time -> time >= timestamp);
      if (found != null) {
        return found;
      }
    }
    return null;
  }

  /** A batch's first event from an offset on whose timestamp passes a test. */
  public static @Nullable FoundOffset within(ByteBuffer batch, long start, LongPredicate time) {
    if (BlockBatch.isBlock(batch)) {
      BlockReader.Stamp first = new BlockReader(batch, _ -> false).firstAt(time, start);
      return first == null ? null : new FoundOffset(Outcome.OK, first.offset(), first.timestamp());
    }
    try (var records = new RecordStream(batch)) {
      while (records.next()) {
        if (records.offset() >= start && time.test(records.timestamp())) {
          return new FoundOffset(Outcome.OK, records.offset(), records.timestamp());
        }
      }
    }
    return null;
  }
}
