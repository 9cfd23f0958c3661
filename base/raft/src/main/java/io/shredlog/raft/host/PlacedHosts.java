package io.shredlog.raft.host;

import io.shredlog.env.Clock;
import io.shredlog.env.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Where a group is placed, as a candidate without a sound majority last heard. On the loop. */
final class PlacedHosts {
  /** Long enough for a poll and the election after it. */
  private static final long GOOD_FOR_NANOS = Duration.ofSeconds(5).toNanos();

  private static final Duration RETRY = Duration.ofMillis(200);

  private final Clock clock;
  private final ReplicaExecutor executor;
  private final Supplier<CompletableFuture<List<NodeId>>> find;
  private List<NodeId> hosts = List.of();
  private long goodUntilNanos;
  private boolean asking;

  PlacedHosts(
      Clock clock, ReplicaExecutor executor, Supplier<CompletableFuture<List<NodeId>>> find) {
    this.clock = clock;
    this.executor = executor;
    this.find = find;
    goodUntilNanos = clock.nanos();
  }

  /** If the last word is too old, this gives nothing, and asks for a later call. */
  Optional<List<NodeId>> recent() {
    if (clock.nanos() - goodUntilNanos < 0) {
      return Optional.of(hosts);
    }
    if (!asking) {
      asking = true;
      executor.when(find.get(), this::heard, _ -> executor.after(RETRY, () -> asking = false));
    }
    return Optional.empty();
  }

  private void heard(List<NodeId> placed) {
    asking = false;
    hosts = placed;
    goodUntilNanos = clock.nanos() + GOOD_FOR_NANOS;
  }
}
