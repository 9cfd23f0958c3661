package io.shredlog.cluster.topology;

import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.NodeInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * What would stop if a zone were lost.
 *
 * @param stops each is a phrase that can follow "would stop"; none if the cluster would carry on
 */
public record ZoneLoss(String zone, List<String> stops) {
  /**
   * Nodes that vote together, or that share the roots.
   *
   * @param zones that of each member that can be counted on
   */
  public record Group(GroupKind kind, int members, List<String> zones) {
    private List<String> without(String lost) {
      return zones.stream().filter(zone -> !zone.equals(lost)).toList();
    }
  }

  /** For each zone of a cluster that has yet to place its groups. */
  public static List<ZoneLoss> in(ClusterSettings cluster) {
    List<NodeInfo> nodes =
        Stream.concat(cluster.founders().stream(), cluster.borrowedKeepers().stream()).toList();
    var groups = new EnumMap<GroupKind, Group>(GroupKind.class);
    for (GroupKind kind : GroupKind.values()) {
      Stream<String> all = nodes.stream().filter(node -> node.has(kind.role())).map(NodeInfo::zone);
      // In two zones, either may get the majority, as it has half here.
      List<String> zones = (kind == GroupKind.LEDGER ? all : all.distinct()).toList();
      groups.put(kind, new Group(kind, zones.size(), zones));
    }
    return of(nodes, groups.values(), Objects.requireNonNull(groups.get(GroupKind.LEDGER)), false);
  }

  /** Whether shares in these zones, one for each, would still open a root without any one zone. */
  public static boolean isOutlastedBy(List<String> zones, int threshold) {
    int most = zones.stream().mapToInt(zone -> Collections.frequency(zones, zone)).max().orElse(0);
    return zones.size() - most >= threshold;
  }

  /**
   * For each zone that has any of the nodes.
   *
   * @param shares the keepers that get the shares of a new root
   * @param counted whether the groups are all that there are, and not one of each kind
   */
  public static List<ZoneLoss> of(
      Collection<NodeInfo> nodes, Collection<Group> groups, Group shares, boolean counted) {
    var losses = new ArrayList<ZoneLoss>();
    for (String zone : new TreeSet<>(nodes.stream().map(NodeInfo::zone).toList())) {
      Map<GroupKind, Integer> stopped = new EnumMap<>(GroupKind.class);
      groups.stream()
          .filter(group -> group.members > 0 && 2 * group.without(zone).size() <= group.members)
          .forEach(group -> stopped.merge(group.kind, 1, Integer::sum));
      var stops = new LinkedHashSet<String>();
      if (stopped.containsKey(GroupKind.LEDGER)) {
        stops.add(words(GroupKind.LEDGER, 0));
      } else if (!isOutlastedBy(shares.without(zone), shares.members / 2)) {
        stops.add("the destruction of erased people's keys");
      }
      stopped.forEach((kind, count) -> stops.add(words(kind, counted ? count : 0)));
      losses.add(new ZoneLoss(zone, List.copyOf(stops)));
    }
    return losses;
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
