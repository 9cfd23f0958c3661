package io.shredlog.cluster.health;

import io.shredlog.cluster.Leaders;
import io.shredlog.env.Clock;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The nodes that have lately missed their reports to the controller. Thread-safe. */
public final class SilentNodes {
  static final Duration AFTER = Duration.ofSeconds(3);
  static final Method<Nothing, NodeId[]> LIST =
      Method.of("health.silent", Method.Lane.LIVE, Nothing.class, NodeId[].class);

  private final RecentAnswer<NodeId> answer;

  public SilentNodes(Clock clock, Leaders leaders) {
    answer = new RecentAnswer<>(clock, leaders, LIST);
  }

  /** As of a second ago at most, or none if the controller doesn't say at once. It never fails. */
  public CompletableFuture<Set<NodeId>> get() {
    return answer.get();
  }
}
