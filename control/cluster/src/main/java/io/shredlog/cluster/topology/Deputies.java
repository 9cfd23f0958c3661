package io.shredlog.cluster.topology;

import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.Rows;
import io.shredlog.env.NodeId;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Names a deputy for each block of a large cluster's log nodes. A node that has business with them
 * all, as a group's coordinator has, goes through these. A handshake with each would make it slow
 * enough to lose its leaderships. A deputy keeps nothing, and its callers must do without a dead
 * one.
 */
public final class Deputies {
  private static final int IDS_IN_BLOCK = 16;

  private Deputies() {}

  /** A log node's deputy, which may be itself. A small cluster has none. */
  public static Optional<NodeId> of(Rows rows, NodeId logNode) {
    if (NodeInfo.withRole(rows, Role.LOG).size() <= RelayTree.FAN_OUT) {
      return Optional.empty();
    }
    return IntStream.rangeClosed(logNode.value() / IDS_IN_BLOCK * IDS_IN_BLOCK, logNode.value())
        .boxed()
        .flatMap(id -> Stream.ofNullable(NodeInfo.find(rows, new NodeId(id))))
        .filter(node -> node.has(Role.LOG))
        .map(NodeInfo::id)
        .findFirst();
  }
}
