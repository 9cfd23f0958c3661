package io.shredlog.keeper;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import io.shredlog.env.NodeId;
import java.util.Comparator;
import java.util.Optional;

/**
 * How long a ledger fits in a node's memory. Every log node and key shard holds all of it, and one
 * that ran out would stop again at each start. A node has a row only while it is near its limit.
 *
 * @param full it has no room left, for an erasure entry or for a key
 */
public record ErasureRoom(NodeId node, long most, boolean full) {
  private static final Table<ErasureRoom> TABLE = new Table<>("tombstone-room", ErasureRoom.class);
  private static final long NEAR = 8_000_000;
  private static final int STEP_PERCENT = 2;

  /** That of the node with the least, even if it is down. */
  public static Optional<ErasureRoom> least(Rows rows) {
    return rows.all(TABLE).stream()
        .filter(room -> NodeInfo.find(rows, room.node) != null)
        .min(Comparator.comparingLong(ErasureRoom::most));
  }

  public static boolean isFull(Rows rows, NodeId node) {
    ErasureRoom room = rows.get(TABLE, node.toString());
    return room != null && room.full;
  }

  /** Records this node's, unless the row is about right. */
  public static void report(NodeContext node, long held, long most) {
    NodeId self = node.self().id();
    ErasureRoom row = node.metadata().image().get(TABLE, self.toString());
    var room = new ErasureRoom(self, most, most <= held);
    if (most - held > NEAR) {
      if (row != null) {
        node.metadata().update(tx -> tx.delete(TABLE, self.toString()));
      }
    } else if (row == null
        || row.full != room.full
        || Math.abs(row.most - most) * 100 > most * STEP_PERCENT) {
      node.metadata().update(tx -> tx.put(TABLE, self.toString(), room));
    }
  }
}
