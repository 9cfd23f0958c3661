package io.shredlog.env;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * One thread's queue. Tasks run one at a time in the order given, so state that only one loop
 * touches needs no locks. Tasks must be short: no sync, bulk work or waiting.
 */
public interface Loop extends Workers {
  /** Runs the task once, no sooner than the delay. */
  Timer after(Duration delay, Runnable task);

  /** Runs the task after those that are queued and, if it can, after any that they queue. */
  default void executeLast(Runnable task) {
    execute(task);
  }

  /**
   * The same, for a task that costs packets or a sync. A crowded loop holds it for up to 16
   * milliseconds, so that others share them. Such tasks keep their order, and any other may pass.
   */
  default void executeGathered(Runnable task) {
    executeLast(task);
  }

  /**
   * The same, for a task that comes between those, such as the sync that follows a proposal. A
   * crowded loop runs the two kinds in turn, so that such a step waits half as long.
   */
  default void executeOffBeat(Runnable task) {
    executeGathered(task);
  }

  /**
   * Runs the task soon. The caller's thread may first gather more such tasks, which keep their
   * order. Any other task may pass them.
   */
  default void executeTogether(Runnable task) {
    execute(task);
  }

  /** Runs the task again and again, with the period between runs. */
  default Timer every(Duration period, Runnable task) {
    var cancelled = new AtomicBoolean();
    after(
        period,
        new Runnable() {
          @Override
          public void run() {
            if (!cancelled.get()) {
              RequestScope.apart(task);
              after(period, this);
            }
          }
        });
    return () -> cancelled.set(true);
  }

  /** Completes on this loop after the delay. */
  default CompletableFuture<Void> sleep(Duration delay) {
    var woken = new CompletableFuture<Void>();
    after(delay, () -> woken.complete(null));
    return woken;
  }

  /**
   * Handles a future's outcome as a task of this loop. Unlike in a chained stage, an exception in
   * either handler is not swallowed. The failure is unwrapped.
   */
  default <T> void when(
      CompletableFuture<T> future, Consumer<? super T> success, Consumer<Throwable> failure) {
    future.whenComplete(
        (value, error) ->
            execute(
                () -> {
                  if (error == null) {
                    success.accept(value);
                  } else {
                    failure.accept(Futures.cause(error));
                  }
                }));
  }

  /** The future's outcome, or a {@link Refusal.Kind#TIMED_OUT} with the message. */
  default <T> CompletableFuture<T> within(
      Duration limit, CompletableFuture<T> future, String message) {
    if (future.isDone()) {
      return future;
    }
    CompletableFuture<T> bounded = future.copy();
    Timer timer = after(limit, () -> bounded.completeExceptionally(Refusal.timedOut(message)));
    future.whenComplete((_, _) -> timer.cancel());
    return bounded;
  }
}
