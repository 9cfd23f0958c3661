package io.shredlog.cluster.placement;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import io.shredlog.env.DiskId;
import io.shredlog.env.NodeId;

/**
 * The era of a disk that was once rolled back. A partition that is founded in it can't have been
 * forgotten while it lasts. A row that is out of date only makes a founder wait for its peers.
 */
public record DiskEra(DiskId disk, long era) {
  /** By node id. */
  private static final Table<DiskEra> TABLE = new Table<>("disk-eras", DiskEra.class);

  /** Records it for a node that is still a member. */
  public void record(MetadataEdit tx, NodeId node) {
    if (NodeInfo.find(tx, node) != null && !equals(tx.get(TABLE, node.toString()))) {
      tx.put(TABLE, node.toString(), this);
    }
  }

  static long of(Rows rows, NodeInfo node) {
    DiskEra row = rows.get(TABLE, node.id().toString());
    return row != null && row.disk().equals(node.disk()) ? row.era() : 0;
  }

  static void forget(MetadataEdit tx, NodeId node) {
    tx.delete(TABLE, node.toString());
  }
}
