package io.shredlog.partitions.fetch;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Makes a partition's late pages one at a time, the lowest offset first. Scattered readers would
 * each need the same events opened again. So, when pages are scarce, those ahead wait until those
 * behind have joined them. But readers may keep beginning again behind, so the foremost has some
 * turns too. It belongs to the loop.
 */
final class HindmostFirst {
  private record Waiting(long offset, long arrival, Supplier<CompletableFuture<?>> making) {}

  private static final int TURNS_FOR_ONE_OF_THE_FOREMOST = 4;

  private final Executor loop;
  private final NavigableSet<Waiting> waiting =
      new TreeSet<>(Comparator.comparingLong(Waiting::offset).thenComparingLong(Waiting::arrival));
  private long arrivals;
  private long turns;
  private boolean busy;

  HindmostFirst(Executor loop) {
    this.loop = loop;
  }

  void add(long offset, Supplier<CompletableFuture<?>> making) {
    waiting.add(new Waiting(offset, arrivals++, making));
    if (!busy) {
      next();
    }
  }

  private void next() {
    busy = !waiting.isEmpty();
    if (busy) {
      boolean foremost = ++turns % TURNS_FOR_ONE_OF_THE_FOREMOST == 0;
      Waiting chosen = foremost ? waiting.removeLast() : waiting.removeFirst();
      chosen.making.get().whenCompleteAsync((_, _) -> next(), loop);
    }
  }
}
