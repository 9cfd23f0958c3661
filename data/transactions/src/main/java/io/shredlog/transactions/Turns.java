package io.shredlog.transactions;

import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Refusal;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs the steps for each key one after another, on a loop. */
public final class Turns<K> {
  /** A client waits for each answer, so more than a few are requests that it has given up. */
  private static final int MOST_WAITING = 16;

  private final Loop loop;
  private final Map<K, Queue<Runnable>> waiting = new HashMap<>();

  public Turns(Loop loop) {
    this.loop = loop;
  }

  /** Any thread may call it. The result completes on the loop. */
  public <T> CompletableFuture<T> take(K key, Supplier<CompletableFuture<T>> step) {
    var result = new CompletableFuture<T>();
    Runnable run =
        () -> {
          CompletableFuture<T> outcome = Futures.done().thenCompose(_ -> step.get());
          outcome.whenComplete(
              (_, _) ->
                  loop.execute(
                      () -> {
                        Futures.forward(outcome, result);
                        next(key);
                      }));
        };
    loop.execute(
        () -> {
          Queue<Runnable> queue = waiting.putIfAbsent(key, new ArrayDeque<>(0));
          if (queue == null) {
            run.run();
          } else if (queue.size() < MOST_WAITING) {
            queue.add(run);
          } else {
            result.completeExceptionally(
                Refusal.unavailable("Too many of the producer's requests are waiting. Try again."));
          }
        });
    return result;
  }

  /** Whether a step for the key is under way. Call it on the loop. */
  public boolean isBusy(K key) {
    return waiting.containsKey(key);
  }

  private void next(K key) {
    Runnable next = Objects.requireNonNull(waiting.get(key)).poll();
    if (next == null) {
      waiting.remove(key);
    } else {
      next.run();
    }
  }
}
