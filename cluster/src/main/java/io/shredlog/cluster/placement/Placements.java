package io.shredlog.cluster.placement;

import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Transaction;
import io.shredlog.runtime.DiskId;
import io.shredlog.runtime.NodeId;
import java.util.Collection;

/** Writes placements, so that no disk gets plaintext before it is listed as a copy. */
public final class Placements {
  private Placements() {}

  /** Records where a group lives. Its stream, if any, is already in the transaction. */
  public static void put(Transaction tx, Placement placement) {
    Placement before = Placement.find(tx, placement.group());
    tx.put(Placement.TABLE, placement.group().name(), placement);
    String streamId = placement.streamId();
    StreamInfo stream = streamId == null ? null : StreamInfo.withId(tx, streamId);
    if (stream != null) {
      listCopies(tx, stream, placement.hosts());
      // A disk that gains a replica may be sent what it has already scrubbed from its others.
      for (PlaintextCopy copy :
          tx.withPrefix(PlaintextCopy.TABLE, PlaintextCopy.prefixOf(stream.id()))) {
        boolean gains = before == null || !before.hosts().contains(copy.node());
        if (gains && placement.hosts().contains(copy.node())) {
          tx.put(PlaintextCopy.TABLE, copy.id(), copy.cleanedThrough(0));
        }
      }
    }
  }

  /** Lists these nodes' present disks as holding the stream's plaintext, if it has any. */
  public static void listCopies(Transaction tx, StreamInfo stream, Collection<NodeId> hosts) {
    if (stream.contents() != StreamInfo.Contents.PLAINTEXT && !stream.migrating()) {
      return;
    }
    for (NodeId id : hosts) {
      NodeInfo node = NodeInfo.find(tx, id);
      DiskId disk = node == null ? null : node.disk();
      if (node == null || disk == null) {
        continue;
      }
      String key = PlaintextCopy.idOf(stream.id(), disk);
      PlaintextCopy listed = tx.get(PlaintextCopy.TABLE, key);
      if (listed == null || !listed.kind().equals(PlaintextCopy.DISK)) {
        String description =
            "stream '%s' on disk %s of %s".formatted(stream.name(), disk, node.name());
        tx.put(
            PlaintextCopy.TABLE,
            key,
            new PlaintextCopy(
                key,
                PlaintextCopy.DISK,
                description,
                stream.name(),
                stream.id(),
                id,
                disk,
                0,
                null));
      }
    }
  }

  /** Marks as lost the copies on a node's disks, but for the one that it now has. */
  public static void loseCopies(Transaction tx, NodeId node, DiskId except) {
    for (PlaintextCopy copy : tx.all(PlaintextCopy.TABLE)) {
      if (copy.kind().equals(PlaintextCopy.DISK)
          && node.equals(copy.node())
          && !except.equals(copy.disk())) {
        tx.put(PlaintextCopy.TABLE, copy.id(), copy.lost());
      }
    }
  }
}
