package io.shredlog.partitions;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Method;
import io.shredlog.env.Refusal;
import io.shredlog.raft.GroupId;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Tells any node where a partition starts and ends, by asking its leader. */
public final class LogBounds {
  private static final Method<GroupId, Long> START =
      Method.of("log.start", Method.Lane.CONTROL, GroupId.class, Long.class);
  private static final Method<GroupId, Long> END =
      Method.of("log.end", Method.Lane.CONTROL, GroupId.class, Long.class);
  private static final Duration PER_TRY = Duration.ofSeconds(1);
  private static final Duration LIMIT = Duration.ofSeconds(3);

  private LogBounds() {}

  static void serve(NodeContext node, Partitions partitions) {
    serve(node, START, group -> stateOf(partitions, group).startOffset());
    serve(node, END, group -> stateOf(partitions, group).stableEnd());
  }

  private static PartitionState stateOf(Partitions partitions, GroupId group) {
    Partition partition = partitions.requireLed(group);
    if (!partition.hasBegun()) {
      throw Refusal.notLeader(null);
    }
    return partition.state();
  }

  private static void serve(
      NodeContext node, Method<GroupId, Long> method, Function<GroupId, Long> answer) {
    node.env()
        .rpc()
        .serve(method, (_, group) -> CompletableFuture.completedFuture(answer.apply(group)));
  }

  public static CompletableFuture<Long> start(NodeContext node, GroupId group) {
    return node.leaders().call(group, START, group, PER_TRY, LIMIT);
  }

  public static CompletableFuture<Long> end(NodeContext node, GroupId group) {
    return node.leaders().call(group, END, group);
  }
}
