package io.shredlog.cluster.topology;

import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Rows;
import io.shredlog.env.NodeId;

/**
 * How far down the line a node is when a leader is wanted. Nodes of the {@link HomeZone} come
 * first, then the others, and then the stores in the same order.
 *
 * <p>A group has a replica on a node of the lowest rank that it can, and its replica of the lowest
 * rank that is fit and in sync leads it. It decides who leads, and never what is safe.
 */
public final class LeadRank {
  /** The rank of a node that is not a member. */
  public static final int LAST = 4;

  private record UpTo(int rank, HomeZone home) {}

  private LeadRank() {}

  public static int of(Rows rows, NodeId id) {
    NodeInfo node = NodeInfo.find(rows, id);
    return node == null ? LAST : of(node, HomeZone.of(rows));
  }

  private static int of(NodeInfo node, HomeZone home) {
    return (node.isStore() ? 2 : 0) + (home.leavesOut(node) ? 1 : 0);
  }

  /**
   * How many nodes lead as readily as this one, itself included. It paces what each leader asks of
   * the keepers and the controller, so that a few fronts are not slowed by their many stores.
   */
  public static int crowdOf(Rows rows, NodeId id) {
    int rank = of(rows, id);
    HomeZone home = HomeZone.of(rows);
    return rows.where(NodeInfo.TABLE, new UpTo(rank, home), node -> of(node, home) <= rank).size();
  }
}
