package io.shredlog.cluster.placement;

import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Transaction;
import io.shredlog.cluster.access.User;
import io.shredlog.cluster.streams.StreamCatalog;
import io.shredlog.runtime.DiskId;
import io.shredlog.runtime.NodeId;
import io.shredlog.runtime.Refusal;
import java.util.List;
import java.util.Set;

/** What a node writes in the metadata when it starts. The last founder to do so founds the rest. */
public final class Enrolment {
  private Enrolment() {}

  /** Whether the cluster is founded, and knows this node by this disk. */
  public static boolean complete(Rows rows, NodeId self, DiskId disk) {
    NodeInfo node = NodeInfo.find(rows, self);
    return node != null && disk.equals(node.disk()) && founded(rows);
  }

  /** Records a node's disk. Refuses a node that was never added, or has been removed. */
  public static void enrol(
      Transaction tx, ClusterSettings settings, User administrator, NodeId self, DiskId disk) {
    if (!founded(tx) && tx.all(NodeInfo.TABLE).isEmpty()) {
      tx.put(User.TABLE, administrator.name(), administrator);
      settings.founders().forEach(node -> tx.put(NodeInfo.TABLE, node.id().toString(), node));
    }
    NodeInfo node = NodeInfo.find(tx, self);
    if (node == null) {
      throw Refusal.notFound(
          "Node " + self + " is not a member of the cluster. Add it with `shredlog node add`.");
    }
    if (!disk.equals(node.disk())) {
      tx.put(NodeInfo.TABLE, self.toString(), node.withDisk(disk));
      Placements.loseCopies(tx, self, disk);
      relistCopies(tx, self);
    }
    if (!founded(tx) && tx.all(NodeInfo.TABLE).stream().allMatch(n -> n.disk() != null)) {
      found(tx, settings);
    }
  }

  /** A disk that has gone back in time may again hold what was scrubbed from it. */
  public static void distrust(Transaction tx, NodeId self, DiskId disk) {
    relistCopies(tx, self);
    for (PlaintextCopy copy : tx.all(PlaintextCopy.TABLE)) {
      if (disk.equals(copy.disk())) {
        tx.put(PlaintextCopy.TABLE, copy.id(), copy.cleanedThrough(0));
      }
    }
  }

  private static void relistCopies(Transaction tx, NodeId self) {
    for (StreamInfo stream : tx.all(StreamInfo.TABLE)) {
      if (StreamCatalog.hosts(tx, stream).contains(self)) {
        Placements.listCopies(tx, stream, List.of(self));
      }
    }
  }

  private static boolean founded(Rows rows) {
    return Placement.find(rows, GroupKind.CONTROLLER.group(0)) != null;
  }

  private static void found(Transaction tx, ClusterSettings settings) {
    for (GroupKind kind : List.of(GroupKind.CONTROLLER, GroupKind.LEDGER)) {
      List<NodeId> founders = settings.foundersWith(kind.role());
      if (!founders.isEmpty()) {
        Placements.put(tx, new Planner(tx, kind, Set.of()).founded(null, 0, founders));
      }
    }
    placeShards(tx, GroupKind.AUDIT, 1);
    placeShards(tx, GroupKind.KEY_SHARD, settings.keyShards());
    placeShards(tx, GroupKind.GROUP_SHARD, settings.groupShards());
  }

  private static void placeShards(Transaction tx, GroupKind kind, int count) {
    var planner = new Planner(tx, kind, Set.of());
    for (int shard = 0; shard < count; shard++) {
      Placements.put(tx, planner.place(null, shard));
    }
  }
}
