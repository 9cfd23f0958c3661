package io.shredlog.cluster.health;

import io.shredlog.cluster.Leaders;
import io.shredlog.cluster.metadata.ControllerCalls;
import io.shredlog.env.Clock;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The nodes that have lately missed their reports to the controller. Thread-safe. */
public final class SilentNodes {
  static final Duration AFTER = Duration.ofSeconds(3);
  static final Method<Nothing, NodeId[]> LIST =
      Method.of("health.silent", Method.Lane.LIVE, Nothing.class, NodeId[].class);

  private static final Duration WAIT = Duration.ofMillis(200);
  private static final long FRESH_NANOS = Duration.ofSeconds(1).toNanos();

  private final Clock clock;
  private final Leaders leaders;
  private @Nullable CompletableFuture<Set<NodeId>> latest;
  private long askedAtNanos;

  public SilentNodes(Clock clock, Leaders leaders) {
    this.clock = clock;
    this.leaders = leaders;
  }

  /** As of a second ago at most, or none if the controller doesn't say at once. It never fails. */
  public synchronized CompletableFuture<Set<NodeId>> get() {
    if (latest == null || clock.nanos() - askedAtNanos > FRESH_NANOS) {
      askedAtNanos = clock.nanos();
      latest =
          leaders
              .call(ControllerCalls.GROUP, LIST, Nothing.NOTHING, WAIT, WAIT)
              .handle((nodes, error) -> error == null ? Set.of(nodes) : Set.of());
    }
    return latest;
  }
}
