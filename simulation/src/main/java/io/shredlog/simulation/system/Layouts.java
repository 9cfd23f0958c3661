package io.shredlog.simulation.system;

import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Role;
import io.shredlog.runtime.NodeId;
import java.util.List;
import java.util.random.RandomGenerator;

/** The shapes of the simulated clusters. */
final class Layouts {
  private static final int ZONES = 3;
  private static final int FIRST_DRILL_NODE = 1000;

  private Layouts() {}

  /** Three or four log nodes, with four keepers apart or six in three zones. */
  static ClusterSettings draw(RandomGenerator random) {
    boolean zoned = random.nextInt(5) == 0;
    var local =
        ClusterSettings.local(
            "simulated", random.nextInt(3) == 0 ? 4 : 3, zoned ? 6 : 4, 9092, false);
    List<NodeInfo> nodes =
        local.founders().stream()
            .map(
                node ->
                    zoned && node.has(Role.KEEPER)
                        ? moved(node, node.id(), "zone-" + node.id().value() % ZONES)
                        : node)
            .toList();
    return new ClusterSettings(local.clusterId(), local.keyShards(), 1, false, nodes);
  }

  /** An empty cluster that uses the owner's keepers. */
  static ClusterSettings drillOf(ClusterSettings owner) {
    List<NodeInfo> nodes =
        ClusterSettings.local("drill", 3, 0, 9192, false).founders().stream()
            .map(node -> moved(node, new NodeId(FIRST_DRILL_NODE + node.id().value()), node.zone()))
            .toList();
    List<NodeInfo> keepers =
        owner.founders().stream().filter(node -> node.has(Role.KEEPER)).toList();
    return new ClusterSettings("drill", 0, 1, false, nodes).borrowing(keepers, owner.keyShards());
  }

  private static NodeInfo moved(NodeInfo node, NodeId id, String zone) {
    return new NodeInfo(
        id,
        node.name(),
        node.roles(),
        zone,
        node.host(),
        node.peerPort(),
        node.kafkaPort(),
        node.adminPort(),
        null,
        false);
  }
}
