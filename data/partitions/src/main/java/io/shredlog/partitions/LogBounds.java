package io.shredlog.partitions;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Releases;
import io.shredlog.env.Method;
import io.shredlog.env.Release;
import io.shredlog.raft.GroupId;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Tells any node where a partition starts. */
public final class StartOffsets {
  private static final Method<GroupId, Long> ASK =
      Method.of("log.start", Method.Lane.CONTROL, GroupId.class, Long.class);
  private static final Duration PER_TRY = Duration.ofSeconds(1);
  private static final Duration LIMIT = Duration.ofSeconds(3);

  private StartOffsets() {}

  static void serve(NodeContext node, Partitions partitions) {
    node.env()
        .rpc()
        .serve(
            ASK,
            (_, group) ->
                CompletableFuture.completedFuture(
                    partitions.requireLed(group).state().startOffset()));
  }

  /** Asks its leader. Until every node has release 0.3.0, the answer is 0. */
  public static CompletableFuture<Long> of(NodeContext node, GroupId group) {
    return Releases.allows(node.metadata().image(), Release.V0_3)
        ? node.leaders().call(group, ASK, group, PER_TRY, LIMIT)
        : CompletableFuture.completedFuture(0L);
  }
}
