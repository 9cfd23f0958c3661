package io.shredlog.cluster.placement;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.marks.MovingValues;
import io.shredlog.cluster.marks.Purge;
import io.shredlog.env.DiskId;
import io.shredlog.env.NodeId;
import java.util.ArrayList;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Writes placements, so that no disk gets plaintext before it is listed as a copy. */
public final class Placements {
  private Placements() {}

  /** Records where a group lives. Its stream, if any, is already in the transaction. */
  public static void put(MetadataEdit tx, Placement placement) {
    Placement before = Placement.find(tx, placement.group());
    placement.saveIn(tx);
    String streamId = placement.streamId();
    StreamInfo stream = streamId == null ? null : StreamInfo.withId(tx, streamId);
    if (stream != null) {
      listCopies(tx, stream, placement.hosts());
      // A disk that gains a replica may be sent what it has already scrubbed from its others.
      for (NodeId host : placement.hosts()) {
        PlaintextCopy copy = copyOn(tx, stream, host);
        if (copy != null && (before == null || !before.hosts().contains(host))) {
          copy.cleanedThrough(0).saveIn(tx);
        }
      }
    }
  }

  private static @Nullable PlaintextCopy copyOn(Rows rows, StreamInfo stream, NodeId host) {
    NodeInfo node = NodeInfo.find(rows, host);
    DiskId disk = node == null ? null : node.disk();
    return disk == null
        ? null
        : rows.get(PlaintextCopy.TABLE, PlaintextCopy.idOf(stream.id(), disk));
  }

  /**
   * Records that these nodes' present disks hold the stream and, if it has plaintext, lists them as
   * copies. When it first has plaintext, so is every other disk that may still hold it.
   */
  public static void listCopies(MetadataEdit tx, StreamInfo stream, Collection<NodeId> hosts) {
    var given = new ArrayList<StreamOnDisk>();
    for (NodeId id : hosts) {
      NodeInfo node = NodeInfo.find(tx, id);
      if (node != null && node.disk() != null) {
        given.add(new StreamOnDisk(stream.id(), id, node.name(), node.disk()));
        if (mayPassOnPurged(tx, stream)) {
          given.getLast().listAsCopyOf(tx, stream);
        }
        given.getLast().saveIn(tx);
      }
    }
    if (stream.contents() != StreamInfo.Contents.PLAINTEXT && !stream.migrating()) {
      return;
    }
    String prefix = PlaintextCopy.prefixOf(stream.id());
    // One of these hosts is nearly always listed, which saves reading every disk's row.
    boolean first =
        hosts.stream().map(host -> copyOn(tx, stream, host)).noneMatch(Placements::isDisk)
            && tx.withPrefix(PlaintextCopy.TABLE, prefix).stream().noneMatch(Placements::isDisk);
    boolean all = forgetPurge(tx, stream) || first;
    for (StreamOnDisk holding : all ? tx.withPrefix(StreamOnDisk.TABLE, prefix) : given) {
      holding.listAsCopyOf(tx, stream);
    }
  }

  /** A replica that catches up is sent its leader's files, with whatever a trim has left there. */
  private static boolean mayPassOnPurged(Rows rows, StreamInfo stream) {
    return Purge.find(rows, stream.id()) != null
        && rows.withPrefix(PlaintextCopy.TABLE, PlaintextCopy.prefixOf(stream.id())).stream()
            .anyMatch(copy -> isDisk(copy) && copy.writtenOff() == null);
  }

  /** Gives whether it had one. A disk in use was written off only for the deleted events. */
  private static boolean forgetPurge(MetadataEdit tx, StreamInfo stream) {
    if (Purge.find(tx, stream.id()) == null) {
      return false;
    }
    Purge.remove(tx, stream.id());
    for (StreamOnDisk holding :
        tx.withPrefix(StreamOnDisk.TABLE, PlaintextCopy.prefixOf(stream.id()))) {
      if (isDisk(tx.get(PlaintextCopy.TABLE, holding.id()))) {
        holding.asCopyOf(stream).listIn(tx);
      }
    }
    return true;
  }

  /** Lists a disk that has come back with a generation of the stream that was retired. */
  public static void listRetired(MetadataEdit tx, StreamInfo stream, NodeInfo node, DiskId disk) {
    PlaintextCopy copy =
        new StreamOnDisk(stream.id(), node.id(), node.name(), disk).asCopyOf(stream);
    MovingValues.reopen(tx, stream);
    if (tx.get(PlaintextCopy.TABLE, copy.id()) == null) {
      copy.saveIn(tx);
    }
  }

  private static boolean isDisk(@Nullable PlaintextCopy copy) {
    return copy != null && copy.kind().equals(PlaintextCopy.DISK);
  }

  /** Marks as lost the copies on a node's disks, but for the one that it now has. */
  public static void loseCopies(MetadataEdit tx, NodeId node, DiskId except) {
    for (PlaintextCopy copy : tx.all(PlaintextCopy.TABLE)) {
      if (copy.kind().equals(PlaintextCopy.DISK)
          && node.equals(copy.node())
          && !except.equals(copy.disk())) {
        copy.lost().saveIn(tx);
      }
    }
  }
}
