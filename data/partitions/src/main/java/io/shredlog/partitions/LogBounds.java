package io.shredlog.partitions;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.topology.Deputies;
import io.shredlog.env.Method;
import io.shredlog.env.Refusal;
import io.shredlog.raft.GroupId;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Tells any node where a partition starts and ends, by asking its leader. */
public final class LogBounds {
  private record Question(GroupId group, boolean end) {}

  private static final Method<GroupId, Long> START =
      Method.of("log.start", Method.Lane.CONTROL, GroupId.class, Long.class);
  private static final Method<GroupId, Long> END =
      Method.of("log.end", Method.Lane.CONTROL, GroupId.class, Long.class);
  private static final Method<Question, Long> THROUGH_DEPUTY =
      Method.of("log.bound", Method.Lane.CONTROL, Question.class, Long.class);
  private static final Duration PER_TRY = Duration.ofSeconds(1);
  private static final Duration LIMIT = Duration.ofSeconds(3);

  private LogBounds() {}

  static void serve(NodeContext node, Partitions partitions) {
    serve(node, START, group -> stateOf(partitions, group).startOffset());
    serve(node, END, group -> stateOf(partitions, group).stableEnd());
    node.env().rpc().serve(THROUGH_DEPUTY, (_, asked) -> askLeader(node, asked));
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
    return ask(node, new Question(group, false));
  }

  public static CompletableFuture<Long> end(NodeContext node, GroupId group) {
    return ask(node, new Question(group, true));
  }

  /** A new group's coordinator asks about every partition at once. */
  private static CompletableFuture<Long> ask(NodeContext node, Question asked) {
    Image image = node.metadata().image();
    return Optional.ofNullable(Placement.find(image, asked.group()))
        .flatMap(placement -> Deputies.of(image, placement.replicas().getFirst()))
        .map(
            deputy ->
                node.env()
                    .rpc()
                    .call(deputy, THROUGH_DEPUTY, asked, LIMIT)
                    .exceptionallyCompose(_ -> askLeader(node, asked)))
        .orElseGet(() -> askLeader(node, asked));
  }

  private static CompletableFuture<Long> askLeader(NodeContext node, Question asked) {
    GroupId group = asked.group();
    return asked.end()
        ? node.leaders().call(group, END, group)
        : node.leaders().call(group, START, group, PER_TRY, LIMIT);
  }
}
