package io.shredlog.cluster;

import io.shredlog.env.Codec;
import io.shredlog.env.Disk;
import io.shredlog.env.DiskFullException;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.env.StoredFormat;
import java.util.Optional;

/**
 * Whose a data folder is. Groups have the same names and first terms in every cluster, and a copy
 * of a peer's folder has that peer's disk id, so nothing else would tell.
 */
record FolderOwner(NodeId node, String cluster) {
  private static final String PATH = "owner";
  private static final StoredFormat<FolderOwner> FORMAT =
      new StoredFormat<>("SLOW", 1, Codec.cbor(FolderOwner.class));

  /**
   * Takes a folder that names no owner, and refuses another's. Blocks on the disk.
   *
   * @param adopted a keeper keeps its folder when another cluster adopts it
   */
  void claim(Disk disk, boolean adopted) {
    FolderOwner found = read(disk).orElse(null);
    if (equals(found)) {
      return;
    }
    if (found != null && !(adopted && found.node.equals(node))) {
      throw Refusal.conflict(
          "This data folder belongs to node %s of cluster %s, and this is node %s of cluster %s. Start it on its own folder, or on an empty one."
              .formatted(found.node, found.cluster, node, cluster));
    }
    try {
      FORMAT.write(disk, PATH, this);
    } catch (DiskFullException _) {
      // The next start tries again.
    }
  }

  private static Optional<FolderOwner> read(Disk disk) {
    try {
      return FORMAT.read(disk, PATH);
    } catch (StoredFormat.DamagedException _) {
      return Optional.empty();
    }
  }
}
