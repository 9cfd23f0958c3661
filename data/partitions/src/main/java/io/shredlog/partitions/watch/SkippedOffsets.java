package io.shredlog.partitions.watch;

import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.View;
import io.shredlog.partitions.replica.LocalPartition;
import io.shredlog.records.EventBatch;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Finds where the gaps that recoveries left in a partition end, by reading it once. Thread-safe.
 */
final class SkippedOffsets {
  private static final int PAGE_BYTES = 16 << 10;
  private static final int MOST_PAGES = 16;

  private final Map<LocalPartition, List<Long>> found =
      Collections.synchronizedMap(new WeakHashMap<>());

  /** The first event's offset after each gap. It never fails, but may lack the last. */
  CompletableFuture<List<Long>> endsIn(LocalPartition partition) {
    List<Long> known = found.getOrDefault(partition, List.of());
    long last = Math.max(partition.state().startOffset(), known.isEmpty() ? 0 : known.getLast());
    return search(partition, known, nextSkipped(last), MOST_PAGES).exceptionally(_ -> known);
  }

  private CompletableFuture<List<Long>> search(
      LocalPartition partition, List<Long> known, long from, int pages) {
    PartitionState state = partition.state();
    if (from >= state.stableEnd()) {
      return CompletableFuture.completedFuture(known);
    }
    return partition
        .read(new View(state.oldestGeneration(), false, false), from, state.stableEnd(), PAGE_BYTES)
        .thenCompose(
            page -> {
              EventBatch events = new EventBatch().readAll(page.batch().duplicate());
              if (events.count() == 0 && pages > 1 && page.endOffset() < state.stableEnd()) {
                return search(partition, known, page.endOffset(), pages - 1);
              }
              long end = events.count() == 0 ? page.endOffset() : events.offset(0);
              List<Long> more = Stream.concat(known.stream(), Stream.of(end)).toList();
              found.put(partition, more);
              return search(partition, more, nextSkipped(end), MOST_PAGES);
            });
  }

  /** No log reaches a multiple of the skip but by a gap. */
  private static long nextSkipped(long offset) {
    return (offset / LostOffsets.SKIP + 1) * LostOffsets.SKIP;
  }
}
