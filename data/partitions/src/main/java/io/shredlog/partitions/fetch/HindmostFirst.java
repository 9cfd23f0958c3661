package io.shredlog.partitions.fetch;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Makes a partition's late pages one at a time, the lowest offset first. Scattered readers would
 * each need the same events opened again. So, when pages are scarce, those ahead wait until those
 * behind have joined them. It belongs to the loop.
 */
final class HindmostFirst {
  private record Waiting(long offset, Supplier<CompletableFuture<?>> making) {}

  private final Executor loop;
  private final Queue<Waiting> waiting =
      new PriorityQueue<>(1, Comparator.comparingLong(Waiting::offset));
  private boolean busy;

  HindmostFirst(Executor loop) {
    this.loop = loop;
  }

  void add(long offset, Supplier<CompletableFuture<?>> making) {
    waiting.add(new Waiting(offset, making));
    if (!busy) {
      next();
    }
  }

  private void next() {
    Waiting hindmost = waiting.poll();
    busy = hindmost != null;
    if (hindmost != null) {
      hindmost.making.get().whenCompleteAsync((_, _) -> next(), loop);
    }
  }
}
