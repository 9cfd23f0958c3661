package io.shredlog.migration.flow;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Lends reusable scratch space. It holds no more than was in use at once. Thread-safe. */
public final class Pool<T> {
  private final ArrayDeque<T> idle = new ArrayDeque<>();
  private final Supplier<T> factory;

  public Pool(Supplier<T> factory) {
    this.factory = factory;
  }

  /** Lends an item until the work succeeds. One whose work failed may be in use, so is dropped. */
  public <R> CompletableFuture<R> lend(Function<T, CompletableFuture<R>> work) {
    T item = take();
    return work.apply(item)
        .thenApply(
            result -> {
              give(item);
              return result;
            });
  }

  /** Lets go of the idle items, and of the events that they last held. */
  public synchronized void empty() {
    idle.clear();
  }

  private synchronized T take() {
    return idle.isEmpty() ? factory.get() : idle.pop();
  }

  private synchronized void give(T item) {
    idle.push(item);
  }
}
