package io.shredlog.transactions.coordinator;

import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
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

  private final Loop loop;
  private final Map<Long, CompletableFuture<Void>> pauses = new LinkedHashMap<>();

  CommitPause(Loop loop) {
    this.loop = loop;
  }

  void begin(long token) {
    pauses.putIfAbsent(token, new CompletableFuture<>());
    loop.after(LONGEST, () -> end(token));
  }

  /** Gives whether the pause had lasted until now. */
  boolean end(long token) {
    CompletableFuture<Void> pause = pauses.remove(token);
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
