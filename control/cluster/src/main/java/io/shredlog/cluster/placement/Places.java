package io.shredlog.cluster.placement;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Alarms;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.streams.NameRules;
import io.shredlog.env.Loop;
import io.shredlog.env.Refusal;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Finds one place that passes for two zones, so that its loss could take a majority. Nodes that are
 * all on one machine promise nothing of the kind, and may have any zones.
 */
public final class Places {
  private static final Duration PERIOD = Duration.ofSeconds(10);
  private static final String LOOPBACK = "localhost";

  private final Map<String, NodeInfo> byZone = new HashMap<>();
  private final Map<String, NodeInfo> byHost = new HashMap<>();
  private final Function<String, List<InetAddress>> addresses;
  private final boolean onOneMachine;

  private Places(List<NodeInfo> all, Function<String, List<InetAddress>> addresses) {
    this.addresses = addresses;
    onOneMachine =
        all.stream().map(node -> spellingOf(node.host())).distinct().count() == 1
            || all.stream().allMatch(node -> machinesOf(node.host()).contains(LOOPBACK));
  }

  /** Checks a new cluster's nodes, by how their hosts are spelt. */
  public static void requireDistinct(List<NodeInfo> nodes) {
    requireDistinct(nodes, _ -> List.of());
  }

  /** The same, and by the addresses that their names have. */
  public static void requireDistinct(
      List<NodeInfo> nodes, Function<String, List<InetAddress>> addresses) {
    refuse(flawIn(nodes, addresses));
  }

  static void requireFit(NodeInfo added, Collection<NodeInfo> members) {
    requireFit(added, members, _ -> List.of());
  }

  /** Checks a new node. What its cluster was once allowed doesn't keep it out. */
  public static void requireFit(
      NodeInfo added, Collection<NodeInfo> members, Function<String, List<InetAddress>> addresses) {
    var places = new Places(Stream.concat(members.stream(), Stream.of(added)).toList(), addresses);
    members.forEach(places::add);
    refuse(places.add(added));
  }

  /** The controller's duty, for a cluster that an earlier release set up. */
  public static void watch(Loop loop, Metadata metadata, Alarms alarms) {
    metadata.whileLeading(
        loop,
        () ->
            loop.every(
                PERIOD,
                () ->
                    flawIn(metadata.image().all(NodeInfo.TABLE), _ -> List.of())
                        .map(
                            flaw ->
                                flaw
                                    + " So one loss could take a majority. Replace one of those nodes by one in the right zone.")
                        .ifPresent(words -> alarms.raise(Alarm.of("zones-unsound", words)))));
  }

  private static void refuse(Optional<String> flaw) {
    if (flaw.isPresent()) {
      throw Refusal.invalid(flaw.get() + " Give each place one zone, spelt in one way.");
    }
  }

  private static Optional<String> flawIn(
      List<NodeInfo> nodes, Function<String, List<InetAddress>> addresses) {
    var places = new Places(nodes, addresses);
    return nodes.stream().flatMap(node -> places.add(node).stream()).findFirst();
  }

  private Optional<String> add(NodeInfo node) {
    String looks = NameRules.looksOf(node.zone());
    if (looks.isEmpty()) {
      return Optional.of(node.name() + " has no zone.");
    }

    NodeInfo alike = byZone.computeIfAbsent(looks, _ -> node);
    List<NodeInfo> beside =
        machinesOf(node.host()).stream()
            .map(machine -> byHost.computeIfAbsent(machine, _ -> node))
            .toList();
    if (!alike.zone().equals(node.zone())) {
      return Optional.of(zonesOf(alike, node) + ", which look like one.");
    }
    return onOneMachine || spellingOf(node.host()).equals(LOOPBACK)
        ? Optional.empty()
        : beside.stream()
            .filter(other -> !other.zone().equals(node.zone()))
            .findFirst()
            .map(first -> zonesOf(first, node) + ", but share the host " + node.host() + ".");
  }

  private static String zonesOf(NodeInfo one, NodeInfo other) {
    return "%s and %s are in the zones '%s' and '%s'"
        .formatted(
            one.name(), other.name(), NameRules.shown(one.zone()), NameRules.shown(other.zone()));
  }

  private List<String> machinesOf(String host) {
    return Stream.concat(
            Stream.of(spellingOf(host)), addresses.apply(host).stream().map(Places::spellingOf))
        .toList();
  }

  private static String spellingOf(InetAddress address) {
    return address.isLoopbackAddress() ? LOOPBACK : address.getHostAddress();
  }

  private static String spellingOf(String host) {
    try {
      return spellingOf(InetAddress.ofLiteral(host));
    } catch (IllegalArgumentException _) {
      return host.toLowerCase(Locale.ROOT).replaceFirst("\\.$", "");
    }
  }
}
