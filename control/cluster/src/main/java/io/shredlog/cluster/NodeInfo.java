package io.shredlog.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.shredlog.env.DiskId;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.env.Release;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A member of the cluster. The Kafka and admin ports are 0 without the {@link Role#LOG} role.
 *
 * @param name what operators call it, such as {@code keeper-2}
 * @param zone its failure domain
 * @param disk its present data folder; null until it has first started
 * @param draining whether its replicas are being moved away
 * @param advertise the {@code HOST} or {@code HOST:PORT} that Kafka clients are given, if not its
 *     own
 * @param leads false for a store, and otherwise absent
 * @param givenUp true if it was down when it was drained, and has been since; from release 0.7.0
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
    boolean draining,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String advertise,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean leads,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean givenUp) {
  private static final Pattern ADDRESS =
      Pattern.compile(
          "(?:([A-Za-z0-9][\\w.-]{0,252})|\\[([\\p{XDigit}:.]+)])(?::([1-9]\\d{0,4}))?");

  /** By node id. */
  public static final Table<NodeInfo> TABLE = new Table<>("nodes", NodeInfo.class);

  public NodeInfo {
    leads = (leads == null || leads) ? null : leads;
    givenUp = (draining && Boolean.TRUE.equals(givenUp)) ? givenUp : null;
  }

  /** A node that leads, and that clients reach at its own address. */
  public NodeInfo(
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
    this(
        id, name, roles, zone, host, peerPort, kafkaPort, adminPort, disk, draining, null, null,
        null);
  }

  /** The node with that id, if any. */
  public static @Nullable NodeInfo find(Rows rows, NodeId id) {
    return rows.get(TABLE, id.toString());
  }

  /** The node's name, or its number if it has been removed. */
  public static String nameOf(Rows rows, NodeId id) {
    NodeInfo node = find(rows, id);
    return node == null ? "node " + id : node.name();
  }

  /** Whether the node with that id is a member, and {@linkplain #isStore() a store}. */
  public static boolean isStore(Rows rows, NodeId id) {
    NodeInfo node = find(rows, id);
    return node != null && node.isStore();
  }

  /**
   * For a node that is silent: whether the operator has said, by draining it then, that it is lost.
   * Until the switch nothing records when it was drained.
   */
  public static boolean isGivenUp(Rows rows, NodeId id) {
    NodeInfo node = find(rows, id);
    return node == null
        || (node.draining && (node.givenUp != null || !Releases.allows(rows, Release.V0_7)));
  }

  /** The nodes that have a role. */
  public static List<NodeInfo> withRole(Rows rows, Role role) {
    return rows.where(TABLE, role, node -> node.has(role));
  }

  public boolean has(Role role) {
    return roles.contains(role);
  }

  /** Whether it is a log node that leads only what no other replica can. */
  public boolean isStore() {
    return leads != null;
  }

  /** Where Kafka clients are sent. Refuses an {@link #advertise} that is no address. */
  public InetSocketAddress forClients() {
    if (advertise == null) {
      return InetSocketAddress.createUnresolved(host, kafkaPort);
    }
    Matcher parts = ADDRESS.matcher(advertise);
    if (parts.matches()) {
      String named = Objects.requireNonNullElse(parts.group(1), parts.group(2));
      int port = parts.group(3) == null ? kafkaPort : Integer.parseInt(parts.group(3));
      if (port <= 65_535 && !named.matches("[0.:]+")) {
        return InetSocketAddress.createUnresolved(named, port);
      }
    }
    throw Refusal.invalid(
        "%s advertises '%s'. Give the HOST or HOST:PORT at which clients reach it, with an IPv6 address in brackets."
            .formatted(name, advertise));
  }

  public NodeInfo advertising(@Nullable String address) {
    return new NodeInfo(
        id, name, roles, zone, host, peerPort, kafkaPort, adminPort, disk, draining, address, leads,
        givenUp);
  }

  public NodeInfo asStore(boolean store) {
    return new NodeInfo(
        id, name, roles, zone, host, peerPort, kafkaPort, adminPort, disk, draining, advertise,
        !store, givenUp);
  }

  NodeInfo withRole(Role only) {
    return new NodeInfo(
        id,
        name,
        List.of(only),
        zone,
        host,
        peerPort,
        kafkaPort,
        adminPort,
        disk,
        draining,
        advertise,
        leads,
        givenUp);
  }

  NodeInfo withId(NodeId newId) {
    return new NodeInfo(
        newId, name, roles, zone, host, peerPort, kafkaPort, adminPort, disk, draining, advertise,
        leads, givenUp);
  }

  public NodeInfo withDisk(DiskId newDisk) {
    return new NodeInfo(
        id, name, roles, zone, host, peerPort, kafkaPort, adminPort, newDisk, draining, advertise,
        leads, givenUp);
  }

  public NodeInfo withDraining(boolean drain) {
    return new NodeInfo(
        id, name, roles, zone, host, peerPort, kafkaPort, adminPort, disk, drain, advertise, leads,
        givenUp);
  }

  public NodeInfo withGivenUp(boolean word) {
    return new NodeInfo(
        id, name, roles, zone, host, peerPort, kafkaPort, adminPort, disk, draining, advertise,
        leads, word);
  }

  public void saveIn(MetadataEdit tx) {
    tx.put(TABLE, id.toString(), this);
  }

  public static void remove(MetadataEdit tx, NodeId id) {
    tx.delete(TABLE, id.toString());
  }
}
