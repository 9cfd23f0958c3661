package io.shredlog.keeper.leader;

import io.shredlog.env.Clock;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Has records of new keys share commits. Each commit costs every keeper a sync and several wake-ups
 * whatever it holds, so commits of records begin three commits' time apart. A new person's append
 * has three commits in a row, so a lone producer is never held. Used on the replica's loop.
 */
final class RecordPace {
  private static final int COMMITS_APART = 3;
  private static final long LONGEST_GAP_NANOS = Duration.ofMillis(16).toNanos();

  private final Clock clock;
  private final Loop loop;
  private final List<Runnable> waiting = new ArrayList<>();
  private long begunNanos;
  private long usualCommitNanos;

  RecordPace(Clock clock, Loop loop) {
    this.clock = clock;
    this.loop = loop;
    begunNanos = clock.nanos();
  }

  /** Starts a commit in the next turn. It must end on the loop. */
  <T> CompletableFuture<T> inTurn(Supplier<CompletableFuture<T>> commit) {
    if (waiting.isEmpty()) {
      long gap = Math.min(COMMITS_APART * usualCommitNanos, LONGEST_GAP_NANOS);
      long rest = begunNanos + gap - clock.nanos();
      if (rest > 0) {
        loop.after(Duration.ofNanos(rest), this::beginTurn);
      } else {
        loop.execute(this::beginTurn);
      }
    }
    var result = new CompletableFuture<T>();
    waiting.add(() -> Futures.forward(timed(commit.get()), result));
    return result;
  }

  private void beginTurn() {
    begunNanos = clock.nanos();
    waiting.forEach(Runnable::run);
    waiting.clear();
  }

  private <T> CompletableFuture<T> timed(CompletableFuture<T> commit) {
    long began = begunNanos;
    return commit.whenComplete(
        (_, _) -> {
          long took = Math.min(clock.nanos() - began, LONGEST_GAP_NANOS);
          usualCommitNanos += (took - usualCommitNanos) / 8;
        });
  }
}
