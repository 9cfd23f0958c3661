package io.shredlog.log.replica;

import io.shredlog.log.Outcome;
import io.shredlog.log.PartitionState;
import io.shredlog.log.Partitions;
import io.shredlog.log.Partitions.FoundOffset;
import io.shredlog.log.StoredBatch;
import io.shredlog.log.StoredPage;
import io.shredlog.records.BatchHeader;
import io.shredlog.records.EventBatch;
import io.shredlog.runtime.Workers;
import java.util.concurrent.CompletableFuture;

/** Finds the first event at or after a time. Times need not rise, so it looks inside batches. */
final class TimeSearch {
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
    timestamp = wanted == Partitions.MAX_TIMESTAMP ? applied.maxTimestamp() : wanted;
  }

  CompletableFuture<FoundOffset> run() {
    return workers.compose(() -> from(applied.state().startOffset()));
  }

  private CompletableFuture<FoundOffset> from(long earliest) {
    PartitionState state = applied.state();
    int generation = state.oldestGeneration();
    long marker = state.marker(generation);
    long offset = earliest;
    if (offset < marker) {
      offset = Math.clamp(partition.history().offsetNear(generation, timestamp), offset, marker);
    }
    if (offset >= marker) {
      offset = Math.max(offset, log.offsetNear(applied, timestamp));
    }
    if (offset >= state.endOffset()) {
      return CompletableFuture.completedFuture(new FoundOffset(Outcome.OK, -1, -1));
    }
    long start = offset;
    return partition
        .stored(applied, generation, start, Long.MAX_VALUE, PAGE_BYTES, workers)
        .thenComposeAsync(page -> within(page, start), workers);
  }

  private CompletableFuture<FoundOffset> within(StoredPage page, long start) {
    for (StoredBatch batch : page.batches()) {
      if (BatchHeader.maxTimestamp(batch.bytes()) >= timestamp) {
        EventBatch events = new EventBatch().read(batch.bytes().duplicate());
        for (int event = 0; event < events.count(); event++) {
          if (events.offset(event) >= start && events.timestamp(event) >= timestamp) {
            return CompletableFuture.completedFuture(
                new FoundOffset(Outcome.OK, events.offset(event), events.timestamp(event)));
          }
        }
      }
    }
    return from(page.endOffset());
  }
}
