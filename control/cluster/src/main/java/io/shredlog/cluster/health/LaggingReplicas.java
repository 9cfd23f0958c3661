package io.shredlog.cluster.health;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.raft.GroupId;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The replicas whose leaders have told the controller that they are not in sync. Thread-safe. */
public final class LaggingReplicas {
  /** One such replica. */
  public record Lag(GroupId group, NodeId node) {}

  static final Method<Nothing, Lag[]> LIST =
      Method.of("health.lagging", Method.Lane.LIVE, Nothing.class, Lag[].class);

  private final RecentAnswer<Lag> answer;

  public LaggingReplicas(NodeContext node) {

    answer = new RecentAnswer<>(node.env().clock(), node.leaders(), LIST);
  }

  /** As of a moment ago, or none if the controller doesn't say at once. It never fails. */
  public CompletableFuture<Set<Lag>> get() {
    return answer.get();
  }
}
