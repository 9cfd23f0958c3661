package io.shredlog.cluster.topology;

import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.Rows;
import io.shredlog.env.NodeId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What would stop if a zone were lost.
 *
 * @param stops each is a phrase that can follow "would stop"; none if the cluster would carry on
 */
public record ZoneLoss(String zone, List<String> stops) {
  private record Group(GroupKind kind, List<NodeInfo> voters) {}

  /** For each zone of a running cluster, if it went while these nodes were still down. */
  public static List<ZoneLoss> in(Rows rows, List<NodeInfo> keepers, Set<NodeId> down) {
    List<Group> groups =
        rows.all(Placement.TABLE).stream()
            .filter(placement -> placement.kind() != GroupKind.LEDGER)
            .map(placement -> new Group(placement.kind(), votersOf(rows, placement)))
            .toList();
    return of(rows.all(NodeInfo.TABLE), groups, keepers, down, true);
  }

  /** For each zone of a cluster that has yet to place its groups. */
  public static List<ZoneLoss> in(ClusterSettings cluster) {
    var groups = new ArrayList<Group>();
    for (GroupKind kind : GroupKind.values()) {
      var byZone = new TreeMap<String, NodeInfo>();
      cluster.founders().stream()
          .filter(node -> node.has(kind.role()))
          .forEach(node -> byZone.put(node.zone(), node));
      // In two zones, either may get the majority, as it has half here.
      if (kind != GroupKind.LEDGER) {
        groups.add(new Group(kind, List.copyOf(byZone.values())));
      }
    }
    List<NodeInfo> keepers =
        Stream.concat(cluster.founders().stream(), cluster.borrowedKeepers().stream())
            .filter(node -> node.has(Role.KEEPER))
            .toList();
    return of(cluster.founders(), groups, keepers, Set.of(), false);
  }

  /** Whether shares in these zones, one for each, would still open a root without any one zone. */
  public static boolean isOutlastedBy(List<String> zones, int threshold) {
    int most = zones.stream().mapToInt(zone -> Collections.frequency(zones, zone)).max().orElse(0);
    return zones.size() - most >= threshold;
  }

  private static List<NodeInfo> votersOf(Rows rows, Placement placement) {
    return placement.replicas().stream()
        .flatMap(id -> Stream.ofNullable(NodeInfo.find(rows, id)))
        .toList();
  }

  private static List<ZoneLoss> of(
      Collection<NodeInfo> nodes,
      List<Group> groups,
      List<NodeInfo> keepers,
      Set<NodeId> down,
      boolean counted) {
    var zones = new TreeSet<String>();
    Stream.concat(nodes.stream(), keepers.stream()).forEach(node -> zones.add(node.zone()));
    var losses = new ArrayList<ZoneLoss>();
    for (String zone : zones) {
      Predicate<NodeInfo> left = node -> !node.zone().equals(zone) && !down.contains(node.id());
      Map<GroupKind, Integer> stopped = new EnumMap<>(GroupKind.class);
      groups.stream()
          .filter(group -> !isMajority(group.voters, left))
          .forEach(group -> stopped.merge(group.kind, 1, Integer::sum));
      Stream<String> ofGroups =
          stopped.entrySet().stream()
              .map(each -> words(each.getKey(), counted ? each.getValue() : 0));
      losses.add(
          new ZoneLoss(
              zone, Stream.concat(ofKeepers(keepers, left), ofGroups).distinct().toList()));
    }
    return losses;
  }

  private static boolean isMajority(List<NodeInfo> voters, Predicate<NodeInfo> left) {
    return 2 * voters.stream().filter(left).count() > voters.size();
  }

  private static Stream<String> ofKeepers(List<NodeInfo> keepers, Predicate<NodeInfo> left) {
    if (keepers.isEmpty()) {
      return Stream.empty();
    }
    if (!isMajority(keepers, left)) {
      return Stream.of(words(GroupKind.LEDGER, 0));
    }
    return isOutlastedBy(
            keepers.stream().filter(left).map(NodeInfo::zone).toList(), keepers.size() / 2)
        ? Stream.empty()
        : Stream.of("the destruction of erased people's keys");
  }

  private static String words(GroupKind kind, int count) {
    String many = count == 0 ? "some" : Integer.toString(count);
    return switch (kind) {
      case CONTROLLER, AUDIT -> "erasure requests and all other changes";
      case LEDGER -> "all appends and erasures";
      case KEY_SHARD -> "erasures, and the people of %s of the key shards".formatted(many);
      case GROUP_SHARD -> "%s of the consumer groups' shards".formatted(many);
      case PARTITION -> "%s of the partitions".formatted(many);
      case TRANSACTION_SHARD -> "%s of the transactions' shards".formatted(many);
    };
  }
}
