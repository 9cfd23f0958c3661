package io.shredlog.cluster;

import io.shredlog.env.Futures;
import io.shredlog.env.NodeId;
import io.shredlog.raft.Replica;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** Opens and deletes this node's replicas as the placements say. */
public interface Hosting {
  /** How many replicas are being opened, or are not whole. Any thread may ask. */
  long lacking();

  /**
   * Starts hosting a kind of group. The factory is called on a disk worker, so it may read files:
   * soon for each group already placed here, and later for each new one.
   */
  void register(GroupKind kind, Factory factory);

  /**
   * Has no group of a kind moved here if {@linkplain Hosted#memoryBytes those here} would then take
   * more than so many bytes. Any thread may ask for that limit, every second.
   */
  void limitMemory(GroupKind kind, LongSupplier mostBytes);

  /** Opens one replica. */
  @FunctionalInterface
  interface Factory {
    Hosted open(Placement placement, boolean foundedOnThisDisk);
  }

  /** An open replica, with whatever its owner keeps beside it. */
  @FunctionalInterface
  interface Hosted {
    Replica replica();

    /** Stops whatever is kept beside the replica, which is about to be closed or deleted. */
    default CompletableFuture<Void> release() {
      return Futures.done();
    }

    /**
     * The group has left this node, or is gone: stop it and delete its files. A group that left
     * while the node was down loses its folder without being opened, so keep every file there.
     */
    default CompletableFuture<Void> delete() {
      return release().thenCompose(_ -> replica().delete());
    }

    /**
     * Whether nothing is lacking here that the log's progress does not show. The cluster is not
     * healthy otherwise. Any thread may ask, every second.
     */
    default boolean isWhole() {
      return true;
    }

    /** The memory that the replica's state takes. Any thread may ask, every second. */
    default long memoryBytes() {
      return 0;
    }

    /** Asked on the leader before a learner is promoted: has it all that lies outside the log? */
    default CompletableFuture<Boolean> mayPromote(NodeId learner) {
      return CompletableFuture.completedFuture(true);
    }

    /** Asked on the leader before members are removed: can the group do without them? */
    default CompletableFuture<Boolean> mayRemove(List<NodeId> leaving) {
      return CompletableFuture.completedFuture(true);
    }
  }
}
