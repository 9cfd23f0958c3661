package io.shredlog.partitions;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Method;
import io.shredlog.partitions.fetch.FetchPath;
import io.shredlog.raft.GroupId;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Tells any node whether a consumer has read up to an offset, by asking the partition's leader. */
public final class ReadSoFar {
  record Question(GroupId group, String consumer) {}

  private static final Method<Question, Long> ASK =
      Method.of("log.read-so-far", Method.Lane.CONTROL, Question.class, Long.class);
  private static final Duration LIMIT = Duration.ofSeconds(1);

  private ReadSoFar() {}

  static void serve(NodeContext node, Partitions partitions, FetchPath fetches) {
    node.env()
        .rpc()
        .serve(
            ASK,
            (_, asked) ->
                CompletableFuture.completedFuture(
                    fetches.reachOf(partitions.requireLed(asked.group).id(), asked.consumer)));
  }

  /** No, if the leader doesn't say. */
  public static CompletableFuture<Boolean> reaches(
      NodeContext node, GroupId group, String consumer, long offset) {
    return node.leaders()
        .call(group, ASK, new Question(group, consumer), LIMIT, LIMIT)
        .handle((reach, error) -> error == null && reach >= offset);
  }
}
