package io.shredlog.cluster.metadata;

import io.shredlog.cluster.metadata.ControllerCalls.Absentees;
import io.shredlog.env.Clock;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Which nodes may have a lease on the metadata that rests on this keeper's word. Thread-safe. */
final class KeeperLeases {
  private final Clock clock;
  private final ImageCache cache;
  private final Map<NodeId, Long> answeredAtNanos = new ConcurrentHashMap<>();

  /** The process before this one may have answered anyone until then. */
  private final long startedAtNanos;

  KeeperLeases(Clock clock, ImageCache cache, long startedAtNanos) {
    this.clock = clock;
    this.cache = cache;
    this.startedAtNanos = startedAtNanos;
  }

  /** The time is noted first, so an answer that {@link #lapsed} misses has the newer stamp. */
  Stamp stampFor(NodeId asker) {
    if (cache.mayHaveForgotten()) {
      throw Refusal.unavailable("This keeper has yet to hear from the controller.");
    }
    answeredAtNanos.compute(asker, (_, _) -> clock.nanos());
    return cache.stored().stamp();
  }

  /** The image is saved first, so that no restart makes this keeper vouch for an older one. */
  CompletableFuture<NodeId[]> lapsed(Absentees asked) {
    return cache
        .appendThrough(asked.stamp())
        .thenApply(_ -> asked.nodes().stream().filter(this::hasLapsed).toArray(NodeId[]::new));
  }

  private boolean hasLapsed(NodeId node) {
    return clock.nanos() - answeredAtNanos.getOrDefault(node, startedAtNanos)
        >= ImageFeed.LAPSES_WITHIN.toNanos();
  }
}
