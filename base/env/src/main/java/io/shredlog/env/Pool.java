package io.shredlog.env;

import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.function.Function;
import java.util.function.Supplier;

/** A bounded store of reusable buffers. One that is not given back is simply collected. */
public final class Pool<T> {
  /** A stack, since what was last used is likeliest to be in a processor's cache. */
  private final Deque<T> idle;

  private final Supplier<T> maker;
  private final int keepUpToBytes;

  /** Keeps this many idle items, but none that has held more than {@code keepUpToBytes}. */
  public Pool(int size, int keepUpToBytes, Supplier<T> maker) {
    idle = new LinkedBlockingDeque<>(size);
    this.maker = maker;
    this.keepUpToBytes = keepUpToBytes;
  }

  /** Keeps this many idle items, however much they have held. */
  public Pool(int size, Supplier<T> maker) {
    this(size, Integer.MAX_VALUE, maker);
  }

  public T take() {
    T item = idle.pollFirst();
    return item != null ? item : maker.get();
  }

  public void giveBack(T item, long heldBytes) {
    if (heldBytes <= keepUpToBytes) {
      idle.offerFirst(item);
    }
  }

  /** Lends an item until the work succeeds. One whose work failed may be in use, so is dropped. */
  public <R> CompletableFuture<R> lend(Function<T, CompletableFuture<R>> work) {
    T item = take();
    return work.apply(item)
        .thenApply(
            result -> {
              idle.offerFirst(item);
              return result;
            });
  }

  /** Lets go of the idle items, and of whatever they last held. */
  public void empty() {
    idle.clear();
  }
}
