package io.shredlog.cluster.recovery;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.Rows;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.raft.GroupId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A recovery's dealings with the transactions that it may tear. */
public final class Tears {
  /**
   * Aborts the transactions that are open in a group, and gives sentences that name all which its
   * recovery may tear.
   */
  public static final Method<Placement, String[]> TORN =
      Method.of("recovery.torn", Method.Lane.LIVE, Placement.class, String[].class);

  private static final Duration LIMIT = Duration.ofSeconds(30);

  private static final String UNNAMED =
      "Its producers are fenced, but it did not answer in time to name them. See `shredlog transaction list --all`.";

  private Tears() {}

  /**
   * Runs a group's recovery, and adds to its doubts. A participant's transactions are aborted
   * first, since none opens there without a leader, and a recovery can't be repeated. A coordinator
   * can answer only afterwards.
   */
  static CompletableFuture<List<String>> around(
      NodeContext context,
      GroupId group,
      NodeId asked,
      Supplier<CompletableFuture<List<String>>> recovery) {
    Rows rows = context.metadata().image();
    Placement placement = Placement.find(rows, group);
    if (placement == null
        || placement.kind().role() != Role.LOG
        || Placement.find(rows, GroupKind.TRANSACTION_SHARD.group(0)) == null) {
      return recovery.get();
    }
    Supplier<CompletableFuture<String[]>> ask =
        () -> context.env().rpc().call(asked, TORN, placement, LIMIT);
    return placement.kind() == GroupKind.TRANSACTION_SHARD
        ? recovery
            .get()
            .thenCompose(
                doubts ->
                    ask.get()
                        .exceptionally(_ -> new String[] {UNNAMED})
                        .thenApply(tears -> both(doubts, tears)))
        : ask.get().thenCompose(tears -> recovery.get().thenApply(doubts -> both(doubts, tears)));
  }

  private static List<String> both(List<String> doubts, String[] tears) {
    return Stream.concat(doubts.stream(), Stream.of(tears)).toList();
  }
}
