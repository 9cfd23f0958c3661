package io.shredlog.env;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;

/** Loops whose steps are asynchronous. Each step is a new task, so none holds a thread for long. */
public final class Repeat {
  /** A step's result when another should follow. */
  public static final CompletableFuture<Boolean> AGAIN = CompletableFuture.completedFuture(true);

  /** A step's result when it was the last. */
  public static final CompletableFuture<Boolean> STOP = CompletableFuture.completedFuture(false);

  private static final Duration POLL = Duration.ofMillis(10);

  private Repeat() {}

  /** Runs the step until it gives false or fails. */
  public static CompletableFuture<Void> on(
      Workers workers, Callable<CompletableFuture<Boolean>> step) {
    var done = new CompletableFuture<Void>();
    next(workers, step, done);
    return done;
  }

  /**
   * The same, but up to so many steps that end at once share a task. Other tasks then can't push
   * out of the core's cache what one step leaves for the next.
   */
  public static CompletableFuture<Void> inRuns(
      Workers workers, int steps, Callable<CompletableFuture<Boolean>> step) {
    return on(
        workers,
        () -> {
          CompletableFuture<Boolean> again = step.call();
          for (int done = 1; done < steps && isAgain(again); done++) {
            again = step.call();
          }
          return again;
        });
  }

  private static boolean isAgain(CompletableFuture<Boolean> step) {
    return step.state() == Future.State.SUCCESS && step.resultNow();
  }

  private static void next(
      Workers workers, Callable<CompletableFuture<Boolean>> step, CompletableFuture<Void> done) {
    workers
        .compose(step)
        .whenComplete(
            (again, error) -> {
              if (error != null) {
                done.completeExceptionally(Futures.cause(error));
              } else if (again) {
                next(workers, step, done);
              } else {
                done.complete(null);
              }
            });
  }

  /** Does something to each item in turn, until one fails. */
  public static <T> CompletableFuture<Void> forEach(
      Workers workers, List<T> items, Function<T, CompletableFuture<?>> action) {
    return forEach(workers, 1, items, action);
  }

  /** Does something to each item, that many at once. A failure ends only its own lane. */
  public static <T> CompletableFuture<Void> forEach(
      Workers workers, int lanes, List<T> items, Function<T, CompletableFuture<?>> action) {
    var next = new AtomicInteger();
    Callable<CompletableFuture<Boolean>> step =
        () -> {
          int index = next.getAndIncrement();
          return index < items.size() ? action.apply(items.get(index)).thenApply(_ -> true) : STOP;
        };
    return Futures.all(
            Stream.generate(() -> on(workers, step)).limit(Math.min(lanes, items.size())).toList())
        .thenAccept(_ -> {});
  }

  /** Waits for a condition, or fails as unavailable with the message. */
  public static CompletableFuture<Void> until(
      Loop loop, Duration limit, BooleanSupplier condition, String message) {
    if (condition.getAsBoolean()) {
      return Futures.done();
    }
    long[] pollsLeft = {limit.dividedBy(POLL)};
    return on(
        loop,
        () -> {
          if (condition.getAsBoolean()) {
            return STOP;
          }
          if (pollsLeft[0]-- <= 0) {
            throw Refusal.unavailable(message);
          }
          return loop.sleep(POLL).thenApply(_ -> true);
        });
  }
}
