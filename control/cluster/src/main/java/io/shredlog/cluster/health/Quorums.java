package io.shredlog.cluster.health;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.health.HealthCalls.NodeHealth;
import io.shredlog.cluster.health.LaggingReplicas.Lag;
import io.shredlog.cluster.keepers.KeeperDirectory;
import io.shredlog.cluster.topology.ZoneLoss;
import io.shredlog.env.NodeId;
import io.shredlog.raft.GroupId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Says which members each group could count on now: voters that are up and have caught up. */
record Quorums(
    Rows rows,
    KeeperDirectory keepers,
    Set<GroupId> led,
    Set<NodeId> down,
    Set<Lag> lags,
    Map<GroupId, List<NodeId>> unsettledVoters) {
  private static final GroupId LEDGER = GroupKind.LEDGER.group(0);

  static Quorums of(
      Rows rows, KeeperDirectory keepers, List<NodeHealth> reports, Set<GroupId> led) {
    var down = new HashSet<>(keepers.silentBorrowed());
    var lags = new HashSet<Lag>();
    var voters = new HashMap<GroupId, List<NodeId>>();
    for (NodeHealth node : reports) {
      if (node.up()) {
        lags.addAll(node.report().lags());
        node.report().voters().forEach(some -> voters.put(some.group(), some.nodes()));
      } else {
        down.add(node.node());
      }
    }
    return new Quorums(rows, keepers, led, down, lags, voters);
  }

  List<ZoneLoss> losses() {
    var nodes = new HashMap<NodeId, NodeInfo>();
    Stream.concat(keepers.all().stream(), rows.all(NodeInfo.TABLE).stream())
        .forEach(node -> nodes.put(node.id(), node));
    var groups = new ArrayList<ZoneLoss.Group>();
    for (Placement placement : rows.all(Placement.TABLE)) {
      GroupId group = placement.group();
      List<NodeId> voters = unsettledVoters.getOrDefault(group, placement.replicas());
      // With no leader, nobody says who lags.
      List<String> zones = led.contains(group) ? soundZones(group, voters, nodes) : List.of();
      groups.add(new ZoneLoss.Group(placement.kind(), voters.size(), zones));
    }
    // A keeper that is being replaced may still vote, but gets no share of a new root.
    Placement own = Placement.find(rows, LEDGER);
    List<NodeId> holders = own == null ? keepers.hosts() : own.replicas();
    var shares =
        new ZoneLoss.Group(GroupKind.LEDGER, holders.size(), soundZones(LEDGER, holders, nodes));
    if (own == null && !holders.isEmpty()) {
      groups.add(shares);
    }
    return ZoneLoss.of(nodes.values(), groups, shares, true);
  }

  private List<String> soundZones(
      GroupId group, List<NodeId> members, Map<NodeId, NodeInfo> nodes) {
    return members.stream()
        .filter(id -> !down.contains(id) && !lags.contains(new Lag(group, id)))
        .flatMap(id -> Stream.ofNullable(nodes.get(id)))
        .map(NodeInfo::zone)
        .toList();
  }
}
