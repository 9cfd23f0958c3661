package io.shredlog.cluster;

import io.shredlog.runtime.NodeId;
import java.util.List;

/**
 * What every node of a cluster is told before it first starts.
 *
 * @param keyShards how many key shards there are, for the life of the cluster
 * @param groupShards how many Raft groups share the consumer groups
 * @param secure whether clients authenticate; if not, the cluster listens on loopback alone
 * @param founders the first nodes; {@link NodeInfo#TABLE} has the present ones
 */
public record ClusterSettings(
    String clusterId, int keyShards, int groupShards, boolean secure, List<NodeInfo> founders) {

  /** The first nodes that have a role. */
  public List<NodeId> foundersWith(Role role) {
    return founders.stream().filter(node -> node.has(role)).map(NodeInfo::id).toList();
  }
}
