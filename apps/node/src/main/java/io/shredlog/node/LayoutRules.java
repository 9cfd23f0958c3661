package io.shredlog.node;

import io.netty.util.NetUtil;
import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.placement.Places;
import io.shredlog.cluster.topology.HomeZone;
import io.shredlog.env.Refusal;
import io.shredlog.env.Words;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Refuses a layout of nodes under which a promise would not hold. */
public final class LayoutRules {
  private LayoutRules() {}

  /** Checks the first nodes of a cluster that is being set up. */
  public static void checkNew(ClusterSettings cluster) {
    check(cluster, cluster.founders().stream().allMatch(node -> isLoopback(node.host())));
    if (cluster.founders().stream().allMatch(node -> node.isStore() || !node.has(Role.LOG))) {
      throw Refusal.invalid("Every log node has `leads: false`. Let some in each zone lead.");
    }
    Places.requireDistinct(cluster.founders());
    new HomeZone(cluster.homeZone()).requireAmong(cluster.founders());
  }

  /** The same at a node's start, which must not fail on a layout that was once accepted. */
  public static void check(ClusterSettings cluster) {
    check(cluster, cluster.founders().stream().anyMatch(node -> isLoopback(node.host())));
  }

  private static void check(ClusterSettings cluster, boolean onLoopback) {
    if (cluster.founders().isEmpty()) {
      throw Refusal.invalid("The cluster has no nodes. List some.");
    }
    cluster.founders().forEach(node -> checkNode(cluster, node));
    checkDistinct(cluster.founders());
    for (Role role : List.of(Role.LOG, Role.KEY_SHARD, Role.CONTROLLER)) {
      Map<String, Integer> zones = zonesOf(cluster, role);
      // One process is enough to try things on loopback; real data needs three zones.
      int needed = onLoopback ? 1 : 3;
      if (zones.size() < needed) {
        throw Refusal.invalid(
            "The %s role is in %d zones, and needs %d for a lost zone to lose nothing. Add nodes."
                .formatted(Words.of(role), zones.size(), needed));
      }
    }
    if (!cluster.borrowedKeepers().isEmpty()) {
      if (!cluster.foundersWith(Role.KEEPER).isEmpty()) {
        throw Refusal.invalid("A cluster that uses another's keepers has none of its own.");
      }
      return;
    }
    Map<String, Integer> keepers = zonesOf(cluster, Role.KEEPER);
    int count = cluster.foundersWith(Role.KEEPER).size();
    int mostInAZone = keepers.values().stream().max(Integer::compare).orElse(0);
    if (!(count == 4 && mostInAZone == 1) && !(count == 6 && mostInAZone <= 2)) {
      throw Refusal.invalid(
          "The keepers are laid out as %s, so one lost zone could lose everyone's data."
                  .formatted(keepers)
              + " Use four keepers in four zones, or six with at most two in a zone.");
    }
  }

  /** Checks one node, first or later. */
  public static void checkNode(ClusterSettings cluster, NodeInfo node) {
    if (!cluster.secure() && !isLoopback(node.host())) {
      throw Refusal.invalid(
          node.name() + " would listen beyond loopback with no TLS. Use `shredlog cluster init`.");
    }
    if (!node.name().matches("[A-Za-z0-9][A-Za-z0-9._-]{0,62}")
        || node.name().equals("authority")) {
      throw Refusal.invalid(
          "A node's name is letters, digits, dots and hyphens, and not `authority`.");
    }
    if (node.roles().isEmpty() || (node.has(Role.KEEPER) && node.roles().size() > 1)) {
      throw Refusal.invalid(
          node.name() + " needs a role, and a keeper takes no other: its folder is never copied.");
    }
    if (node.advertise() != null && !node.has(Role.LOG)) {
      throw Refusal.invalid(
          node.name()
              + " serves no clients, so it advertises nothing. Other nodes use its `host`.");
    }
    if (node.isStore() && !node.has(Role.LOG)) {
      throw Refusal.invalid(
          node.name() + " has no log role, so it can't be a store. Leave `leads` out.");
    }
    checkDistinct(List.of(node));
  }

  /** Checks a node's port for probes, which is 0 if it has none. */
  public static void checkReadyPort(NodeInfo node, int port) {
    if (port < 0
        || port > 65_535
        || (port > 0
            && List.of(node.peerPort(), node.kafkaPort(), node.adminPort()).contains(port))) {
      throw Refusal.invalid(
          "%s can't have %d as its ready port. Choose a free one.".formatted(node.name(), port));
    }
  }

  /** Checks that no two nodes share an id, a name or a port. */
  public static void checkDistinct(List<NodeInfo> nodes) {
    var taken = new HashSet<String>();
    for (NodeInfo node : nodes) {
      var claims = new ArrayList<>(List.of("id " + node.id(), "name " + node.name()));
      for (int port : new int[] {node.peerPort(), node.kafkaPort(), node.adminPort()}) {
        if (port < 0 || port > 65_535) {
          throw Refusal.invalid(node.name() + " would use port " + port + ". Choose a lower one.");
        } else if (port != 0) {
          claims.add("address " + node.host() + ":" + port);
        }
      }
      if (node.has(Role.LOG)) {
        claims.add("advertised address " + NetUtil.toSocketAddressString(node.forClients()));
      }
      for (String claim : claims) {
        if (!taken.add(claim)) {
          throw Refusal.invalid("Two nodes have the " + claim + ". Give each its own.");
        }
      }
    }
  }

  /** Only a literal address counts, since a name can be pointed elsewhere. */
  static boolean isLoopback(String host) {
    InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
    return address != null && address.isLoopbackAddress();
  }

  private static Map<String, Integer> zonesOf(ClusterSettings cluster, Role role) {
    var zones = new TreeMap<String, Integer>();
    cluster.founders().stream()
        .filter(node -> node.has(role))
        .forEach(node -> zones.merge(node.zone(), 1, Integer::sum));
    return zones;
  }

  /** Refuses wrappers that a node could not use. */
  public static void checkShareWrap(NodeInfo node, List<NodeConfig.ShareWrap> wrappers) {
    if (!wrappers.isEmpty() && !node.has(Role.KEEPER)) {
      throw Refusal.invalid(node.name() + " is no keeper, so it takes no `share_wrap`.");
    }
    if (wrappers.stream().anyMatch(one -> one.name().isBlank() || one.command().isEmpty())
        || wrappers.stream().map(NodeConfig.ShareWrap::name).distinct().count() < wrappers.size()) {
      throw Refusal.invalid(
          "Give each wrapper in %s's `share_wrap` a name of its own, and a command."
              .formatted(node.name()));
    }
  }
}
