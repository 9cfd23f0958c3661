package io.shredlog.kafka.topics;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.health.LeaderTable;
import io.shredlog.env.NodeId;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The log nodes that clients are told of. librdkafka starts a thread for each, and any client may
 * dial any, so a large cluster leaves out the stores that lead nothing.
 */
final class ListedBrokers {
  private ListedBrokers() {}

  /**
   * Clients forget a broker that an answer leaves out, so a store that leads any group is listed
   * whichever streams were asked for. So is one live store of each zone, for a client that has lost
   * every front.
   *
   * @param named the nodes that the rest of the answer sends the client to
   */
  static List<NodeInfo> of(Image image, Set<NodeId> dead, Collection<NodeId> named) {
    List<NodeInfo> all = NodeInfo.withRole(image, Role.LOG);
    if (!LeaderTable.isKept(image)) {
      return all;
    }
    Set<NodeId> wanted = new HashSet<>(named);
    LeaderTable.leaders(image).forEach(wanted::add);
    Set<String> zones = new HashSet<>();
    for (NodeInfo node : all) {
      if (!node.isStore() || (!dead.contains(node.id()) && zones.add(node.zone()))) {
        wanted.add(node.id());
      }
    }
    return all.stream().filter(node -> wanted.contains(node.id())).toList();
  }
}
