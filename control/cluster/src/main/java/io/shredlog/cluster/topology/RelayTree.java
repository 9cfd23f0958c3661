package io.shredlog.cluster.topology;

import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Role;
import io.shredlog.env.NodeId;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One node's place in the tree down which metadata and erasure entries pass. The first log nodes
 * and key shards ask the source, and each passes on to as many more. A parent's id is always the
 * lower.
 *
 * @param parent whom this node asks; nobody if it asks the source
 * @param top the first nodes, which do
 */
public record RelayTree(@Nullable NodeId parent, List<NodeId> children, List<NodeId> top) {
  /** How many nodes ask any one. A cluster of no more has no relays. */
  public static final int FAN_OUT = 32;

  /** A node's place among these. */
  public static RelayTree of(NodeId self, Collection<NodeInfo> nodes) {
    List<NodeId> members =
        nodes.stream()
            .filter(node -> node.has(Role.LOG) || node.has(Role.KEY_SHARD))
            .map(NodeInfo::id)
            .sorted()
            .toList();
    int place = members.indexOf(self);
    int first = place < 0 ? members.size() : Math.min(members.size(), (place + 1) * FAN_OUT);
    return new RelayTree(
        place < FAN_OUT ? null : members.get(place / FAN_OUT - 1),
        List.copyOf(members.subList(first, Math.min(members.size(), first + FAN_OUT))),
        members.stream().limit(FAN_OUT).toList());
  }
}
