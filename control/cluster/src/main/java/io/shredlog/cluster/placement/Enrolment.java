package io.shredlog.cluster.placement;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.streams.StreamCatalog;
import io.shredlog.env.DiskId;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.raft.GroupId;
import java.util.List;

/** What a node writes in the metadata when it starts. */
public final class Enrolment {
  private Enrolment() {}

  /**
   * Whether the cluster is founded, and knows this node by this disk. A keeper may have any: the
   * ledger keeps track of those, and its controller may be gone for good.
   */
  public static boolean complete(Rows rows, NodeId self, DiskId disk) {
    NodeInfo node = NodeInfo.find(rows, self);
    return node != null
        && (node.has(Role.KEEPER) || disk.equals(node.disk()))
        && Founding.isOver(rows);
  }

  /**
   * Records a node's disk, release, advertised address and whether it leads, reading no other
   * node's row, so that all can do so at once. Refuses a node that was never added, or has been
   * removed. Any disk but the recorded one may be an old one, so it is accounted for in the same
   * edit.
   *
   * @param stored the groups that had a folder there when the node started
   */
  public static void enrol(
      MetadataEdit tx, NodeInfo configured, DiskId disk, List<GroupId> stored) {
    NodeId self = configured.id();
    NodeInfo node = NodeInfo.find(tx, self);
    if (node == null) {
      throw Refusal.notFound(
          "Node " + self + " is not a member of the cluster. Add it with `shredlog node add`.");
    }
    Releases.record(tx, self, disk);

    node.withDisk(disk)
        .advertising(configured.advertise())
        .asStore(configured.isStore())
        .saveIn(tx);
    if (!disk.equals(node.disk())) {
      Placements.loseCopies(tx, self, disk);
      OldImages.account(tx, self, disk, stored);
    }
  }

  /** A disk that has gone back in time may again hold what was scrubbed from it. */
  public static void distrust(MetadataEdit tx, NodeId self, DiskId disk) {
    for (StreamInfo stream : tx.all(StreamInfo.TABLE)) {
      if (StreamCatalog.hosts(tx, stream).contains(self)) {
        Placements.listCopies(tx, stream, List.of(self));
      }
    }
    for (PlaintextCopy copy : tx.all(PlaintextCopy.TABLE)) {
      if (disk.equals(copy.disk())) {
        copy.cleanedThrough(0).saveIn(tx);
      }
    }
  }
}
