package io.shredlog.partitions;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.marks.Closing;
import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.raft.GroupId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Tells any node how far the offsets of a stream that is {@link Closing} have gone. */
public final class FinalOffsets {
  private static final Method<GroupId, Long> ASK =
      Method.of("log.final-offset", Method.Lane.CONTROL, GroupId.class, Long.class);
  private static final Duration PER_TRY = Duration.ofSeconds(2);
  private static final Duration LIMIT = Duration.ofSeconds(5);
  private static final long UNKNOWN = -1;

  private FinalOffsets() {}

  static void serve(NodeContext node, Partitions partitions) {
    node.env().rpc().serve(ASK, (_, group) -> partitions.requireLed(group).commands().nextOffset());
  }

  /** It never fails, since a stream that has lost a partition must still be deleted. */
  static CompletableFuture<Long> of(NodeContext node, StreamInfo stream) {
    return askAll(node, stream).thenApply(ends -> bound(ends, node, stream));
  }

  /** Whether every partition has committed all that it had taken. It needs release 0.3.0. */
  public static CompletableFuture<Boolean> settle(NodeContext node, StreamInfo stream) {
    return askAll(node, stream).thenApply(ends -> !ends.contains(UNKNOWN));
  }

  private static CompletableFuture<List<Long>> askAll(NodeContext node, StreamInfo stream) {
    return Futures.all(stream.groups().stream().map(group -> ask(node, group)).toList());
  }

  private static CompletableFuture<Long> ask(NodeContext node, GroupId group) {
    return node.leaders().call(group, ASK, group, PER_TRY, LIMIT).exceptionally(_ -> UNKNOWN);
  }

  /** A silent partition may have skipped several times past wherever it began. */
  private static long bound(List<Long> ends, NodeContext node, StreamInfo stream) {
    long furthest = ends.stream().reduce(0L, Math::max);
    if (!ends.contains(UNKNOWN)) {
      return furthest;
    }
    return LostOffsets.SKIP
        * LostOffsets.eraPast(
            node.metadata().image(), stream, furthest, node.groups().rollbacksMet());
  }
}
