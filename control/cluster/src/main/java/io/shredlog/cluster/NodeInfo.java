package io.shredlog.cluster;

import io.shredlog.env.DiskId;
import io.shredlog.env.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A member of the cluster. The Kafka and admin ports are 0 without the {@link Role#LOG} role.
 *
 * @param name what operators call it, such as {@code keeper-2}
 * @param zone its failure domain
 * @param disk its present data folder; null until it has first started
 * @param draining whether its replicas are being moved away
 */
public record NodeInfo(
    NodeId id,
    String name,
    List<Role> roles,
    String zone,
    String host,
    int peerPort,
    int kafkaPort,
    int adminPort,
    @Nullable DiskId disk,
    boolean draining) {

  /** By node id. */
  public static final Table<NodeInfo> TABLE = new Table<>("nodes", NodeInfo.class);

  /** The node with that id, if any. */
  public static @Nullable NodeInfo find(Rows rows, NodeId id) {
    return rows.get(TABLE, id.toString());
  }

  /** The node's name, or its number if it has been removed. */
  public static String nameOf(Rows rows, NodeId id) {
    NodeInfo node = find(rows, id);
    return node == null ? "node " + id : node.name();
  }

  /** The nodes that have a role. */
  public static List<NodeInfo> withRole(Rows rows, Role role) {
    return rows.all(TABLE).stream().filter(node -> node.has(role)).toList();
  }

  public boolean has(Role role) {
    return roles.contains(role);
  }

  NodeInfo withId(NodeId newId) {
    return new NodeInfo(
        newId, name, roles, zone, host, peerPort, kafkaPort, adminPort, disk, draining);
  }

  public NodeInfo withDisk(DiskId newDisk) {
    return new NodeInfo(
        id, name, roles, zone, host, peerPort, kafkaPort, adminPort, newDisk, draining);
  }

  public NodeInfo withDraining(boolean drain) {
    return new NodeInfo(id, name, roles, zone, host, peerPort, kafkaPort, adminPort, disk, drain);
  }
}
