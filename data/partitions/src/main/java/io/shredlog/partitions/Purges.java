package io.shredlog.partitions;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.marks.Purge;
import io.shredlog.cluster.recovery.RecoveryCount;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.raft.GroupId;
import io.shredlog.raft.Replica;
import java.util.concurrent.CompletableFuture;

/** Tells any node how far a stream has deleted its events. */
public final class Purges {
  /** Served from release 0.5.0. */
  private static final Method<GroupId, Purge.Extent> ASK =
      Method.of("log.purged", Method.Lane.CONTROL, GroupId.class, Purge.Extent.class);

  private Purges() {}

  static void serve(NodeContext node, Partitions partitions) {
    node.env().rpc().serve(ASK, (_, group) -> confirmedBy(partitions.requireLed(group)));
    node.streams().findPurgesBy(stream -> of(node, stream));
  }

  /** The partition's present extent. It fails unless this replica leads. */
  public static CompletableFuture<Purge.Extent> confirmedBy(Partition partition) {
    Replica<?> replica = partition.replica();
    return replica.confirmLeadership().thenApply(_ -> doneBy(partition));
  }

  /** What this replica has deleted. */
  public static Purge.Extent doneBy(Partition partition) {
    return partition.files().purged().after(partition.replica().status().lastRecovery());
  }

  /** What this replica must have deleted. */
  public static Purge.Extent dueFrom(Partition partition, Purge purge) {
    return purge.of(partition.id().index(), partition.replica().status().lastRecovery());
  }

  /**
   * Excuses a log that has begun again with no events from what its forerunner deleted. Call it on
   * a leader that is confirmed, before the log takes any.
   */
  public static CompletableFuture<Void> excuseIfEmpty(NodeContext node, Partition partition) {
    String id = partition.streamId();
    long recovery = partition.replica().status().lastRecovery();
    if (recovery == 0 || partition.state().appendedEnd() > 0) {
      return Futures.done();
    }
    return node.metadata()
        .update(
            tx -> {
              Purge purge = Purge.find(tx, id);
              if (purge != null
                  && partition.state().appendedEnd() == 0
                  && RecoveryCount.of(tx, partition.replica().id()) == recovery) {
                purge.restarted(partition.id().index(), recovery).saveIn(tx, id);
              }
            });
  }

  private static CompletableFuture<Purge> of(NodeContext node, StreamInfo stream) {
    return Futures.all(
            stream.groups().stream().map(group -> node.leaders().call(group, ASK, group)).toList())
        .thenApply(Purge::new);
  }
}
