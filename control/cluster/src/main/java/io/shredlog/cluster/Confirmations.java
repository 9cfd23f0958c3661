package io.shredlog.cluster;

import io.shredlog.env.Clock;
import io.shredlog.env.Loop;
import io.shredlog.raft.Replica;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Confirms a leadership for callers on every node, with fewer rounds of messages than calls. The
 * more nodes there are, the further apart the rounds. Used on the replica's loop.
 */
public final class Confirmations {
  private static final long GAP_NANOS_PER_NODE = 10_000;
  private static final long LONGEST_GAP_NANOS = 10_000_000;

  private final Clock clock;
  private final Replica<?> replica;
  private final Loop loop;
  private long startedAtNanos;
  private @Nullable CompletableFuture<?> next;

  public Confirmations(Clock clock, Replica<?> replica) {
    this(clock, replica, replica.loop());
  }

  /** For use on another loop. */
  public Confirmations(Clock clock, Replica<?> replica, Loop loop) {
    this.loop = loop;
    this.clock = clock;
    this.replica = replica;
    this.startedAtNanos = clock.nanos();
  }

  /** A confirmation that starts no sooner than this call. */
  public CompletableFuture<?> confirm(int nodes) {
    if (next != null) {
      return next;
    }
    long gap = Math.min(LONGEST_GAP_NANOS, GAP_NANOS_PER_NODE * nodes);
    long wait = startedAtNanos + gap - clock.nanos();
    if (wait <= 0) {
      return start();
    }
    next = loop.sleep(Duration.ofNanos(wait)).thenCompose(_ -> start());
    return next;
  }

  private CompletableFuture<Long> start() {
    next = null;
    startedAtNanos = clock.nanos();
    return replica.confirmLeadership();
  }
}
