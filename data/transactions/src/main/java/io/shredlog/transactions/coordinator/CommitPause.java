package io.shredlog.transactions.coordinator;

import io.shredlog.env.Clock;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Refusal;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Holds a coordinator's commits back for a moment, so that a backup can look at every participant
 * while no transaction is committed in only some of them. It belongs to the loop.
 */
final class CommitPause {
  private static final Duration LONGEST = Duration.ofSeconds(10);

  /**
   * A longer pause is followed by twice its time without one, since a backup tries again at once.
   */
  private static final long BRIEF_NANOS = Duration.ofSeconds(2).toNanos();

  private final Clock clock;
  private final Loop loop;
  private final Map<Long, CompletableFuture<Void>> pauses = new LinkedHashMap<>();
  private long beganNanos;
  private long restUntilNanos;

  CommitPause(Clock clock, Loop loop) {
    this.clock = clock;
    restUntilNanos = clock.nanos();
    this.loop = loop;
  }

  void begin(long token) {
    long now = clock.nanos();
    if (holds() ? now - beganNanos > BRIEF_NANOS : now - restUntilNanos < 0) {
      throw Refusal.unavailable("Commits have just been held back for seconds. Try again.");
    }
    beganNanos = holds() ? beganNanos : now;
    pauses.putIfAbsent(token, new CompletableFuture<>());
    loop.after(LONGEST, () -> end(token));
  }

  /** Gives whether the pause had lasted until now. */
  boolean end(long token) {
    CompletableFuture<Void> pause = pauses.remove(token);
    long heldNanos = clock.nanos() - beganNanos;
    if (pause != null && heldNanos > BRIEF_NANOS) {
      restUntilNanos = clock.nanos() + 2 * heldNanos;
    }
    return pause != null && pause.complete(null);
  }

  boolean holds() {
    return !pauses.isEmpty();
  }

  /** Completes, on the loop, once the present pauses have ended. */
  CompletableFuture<?> over() {
    return Futures.all(List.copyOf(pauses.values()));
  }
}
