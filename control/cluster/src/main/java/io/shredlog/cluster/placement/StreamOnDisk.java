package io.shredlog.cluster.placement;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.marks.Purge;
import io.shredlog.env.DiskId;
import io.shredlog.env.NodeId;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A disk that was given replicas of a stream, and has not said that it deleted them. It is kept
 * whatever the stream holds, because a later policy can make any clear field personal.
 */
public record StreamOnDisk(String streamId, NodeId node, String nodeName, DiskId disk) {
  /** By the id that its {@link PlaintextCopy} has, or would have. */
  static final Table<StreamOnDisk> TABLE = new Table<>("holdings", StreamOnDisk.class);

  /**
   * Forgets where a deleted stream was. Its plaintext copies stay listed, and if it had events that
   * no erasure reaches, each disk is listed until it has deleted them.
   */
  public static void forget(MetadataEdit tx, StreamInfo stream) {
    Purge.remove(tx, stream.id());
    boolean outOfReach = PlaintextCopy.hasEventsOf(tx, stream.id());
    String prefix = PlaintextCopy.prefixOf(stream.id());
    for (StreamOnDisk holding : tx.withPrefix(TABLE, prefix)) {
      if (outOfReach) {
        holding.listAsCopyOf(tx, stream);
      }
      tx.delete(TABLE, holding.id());
    }
    if (outOfReach) {
      // A scrub cleans only the plaintext history.
      for (PlaintextCopy disk : tx.withPrefix(PlaintextCopy.TABLE, prefix)) {
        disk.cleanedThrough(0).saveIn(tx);
      }
    }
  }

  /** Whether the stream has been on a disk that the cluster can no longer reach. */
  public static boolean isOnLostDisk(Rows rows, StreamInfo stream) {
    return lost(rows, stream).findAny().isPresent();
  }

  /** Lists each such disk as a copy. One that is written off stays so. */
  public static void listLostDisks(MetadataEdit tx, StreamInfo stream) {
    lost(tx, stream).toList().forEach(holding -> holding.listAsCopyOf(tx, stream));
  }

  /** The nodes whose present disks may have replicas of the stream, placed there or not. */
  public static Stream<NodeId> holders(Rows rows, StreamInfo stream) {
    return of(rows, stream).filter(holding -> !holding.isLost(rows)).map(StreamOnDisk::node);
  }

  private static Stream<StreamOnDisk> lost(Rows rows, StreamInfo stream) {
    return of(rows, stream).filter(holding -> holding.isLost(rows));
  }

  private static Stream<StreamOnDisk> of(Rows rows, StreamInfo stream) {
    return rows.withPrefix(TABLE, PlaintextCopy.prefixOf(stream.id())).stream();
  }

  private boolean isLost(Rows rows) {
    NodeInfo host = NodeInfo.find(rows, node);
    return host == null || !disk.equals(host.disk());
  }

  /** The stream is null if it has been deleted. */
  void listAsCopyOf(MetadataEdit tx, @Nullable StreamInfo stream) {
    PlaintextCopy copy = isLost(tx) ? asCopyOf(stream).lost() : asCopyOf(stream);
    PlaintextCopy listed = tx.get(PlaintextCopy.TABLE, copy.id());
    if (listed == null || !listed.kind().equals(copy.kind())) {
      copy.saveIn(tx);
    }
  }

  String id() {
    return PlaintextCopy.idOf(streamId, disk);
  }

  PlaintextCopy asCopyOf(@Nullable StreamInfo stream) {
    String name = stream == null ? null : stream.name();
    String what = name == null ? "a deleted stream" : "stream '" + name + "'";
    String description = "%s on disk %s of %s".formatted(what, disk, nodeName);
    return new PlaintextCopy(
        id(), PlaintextCopy.DISK, description, name, streamId, node, disk, 0, null);
  }

  void saveIn(MetadataEdit tx) {
    tx.put(TABLE, id(), this);
  }

  static void remove(MetadataEdit tx, String id) {
    tx.delete(TABLE, id);
  }
}
