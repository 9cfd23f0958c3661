package io.shredlog.transactions;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.health.HealthCalls;
import io.shredlog.cluster.placement.Placements;
import io.shredlog.cluster.placement.Planner;
import io.shredlog.env.Futures;
import io.shredlog.raft.GroupId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The Raft groups whose leaders coordinate transactions. A cluster has none until it needs them.
 */
public final class TransactionShards {
  /** It never changes, since ids are spread by it. */
  public static final int COUNT = 12;

  private TransactionShards() {}

  /** The number of the shard that has a transactional id. */
  public static int numberOf(String id) {
    return Math.floorMod(id.hashCode(), COUNT);
  }

  public static GroupId of(String id) {
    return GroupKind.TRANSACTION_SHARD.group(numberOf(id));
  }

  /** All of them, or none if they have not been placed. */
  public static List<GroupId> all(Rows rows) {
    return IntStream.range(0, exist(rows) ? COUNT : 0)
        .mapToObj(GroupKind.TRANSACTION_SHARD::group)
        .toList();
  }

  /** Whether any producer has asked for a transaction. */
  public static boolean exist(Rows rows) {
    return Placement.find(rows, GroupKind.TRANSACTION_SHARD.group(0)) != null;
  }

  /** Places them on nodes that run and have room, unless they exist. */
  public static CompletableFuture<Void> place(NodeContext node) {
    return exist(node.metadata().image())
        ? Futures.done()
        : HealthCalls.overview(node.leaders())
            .thenCompose(health -> node.metadata().update(tx -> placeIn(tx, health)));
  }

  private static void placeIn(MetadataEdit tx, HealthCalls.Overview health) {
    if (!exist(tx)) {
      Planner.informed(tx, GroupKind.TRANSACTION_SHARD, health.nodes())
          .place(null, COUNT)
          .forEach(shard -> Placements.put(tx, shard));
    }
  }
}
