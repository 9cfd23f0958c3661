package io.shredlog.cluster;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.health.StatusRoutes;
import io.shredlog.cluster.placement.NodeRoutes;
import io.shredlog.cluster.topology.HomeZone;
import io.shredlog.cluster.topology.ZoneLoss;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Leaders keep to a home zone, no zone gains a majority, and each zone's loss is foretold. */
class ZonesTest {
  private ZonedCluster site;

  @Test
  void leadersOfEveryKindBeginAtHomeAndFollowItWhenItMoves() {
    site = new ZonedCluster("abcabc", 12, settings -> settings.atHomeIn("b"));
    assertAllLedIn("b");
    assertThat(site.partitions().stream().collect(groupingBy(site::leaderOf, counting())).values())
        .containsExactly(6L, 6L);

    site.call(NodeRoutes.HOME, new HomeZone("c"));
    site.world.runFor(ofSeconds(10));
    assertAllLedIn("c");

    site.call(NodeRoutes.HOME, new HomeZone(null));
    site.world.runFor(ofSeconds(20));
    assertThat(site.partitions().stream().collect(groupingBy(site::leaderOf, counting())).values())
        .hasSize(6)
        .containsOnly(2L);
  }

  @Test
  void withMoreZonesThanReplicasEveryGroupGetsOneAtHome() {
    site = new ZonedCluster("abcde", 10);

    site.call(NodeRoutes.HOME, new HomeZone("d"));
    site.world.runFor(ofMinutes(2));

    assertAllLedIn("d");
    long version = site.anyNode().metadata().image().versionOf(Placement.TABLE);
    site.world.runFor(ofSeconds(30));
    assertThat(site.anyNode().metadata().image().versionOf(Placement.TABLE)).isEqualTo(version);
  }

  @Test
  void othersLeadWhileTheHomeIsLostAndHandBackOnItsReturn() {
    site = new ZonedCluster("abcabc", 6, settings -> settings.atHomeIn("a"));
    site.kill(1, 4, 101);
    site.world.runFor(ofSeconds(3));
    assertThat(site.groups()).noneMatch(group -> site.leaderOf(group).zone().equals("a"));

    site.world.runFor(ofMinutes(3));
    site.cluster.startAll();
    site.world.runFor(ofSeconds(20));

    assertAllLedIn("a");
  }

  @Test
  void frontsElsewhereComeBeforeTheHomesStores() {
    site = new ZonedCluster("abcABCD", 6, settings -> settings.atHomeIn("d"));

    assertThat(site.groups()).noneMatch(group -> site.leaderOf(group).isStore());
  }

  @Test
  void aZoneThatNoNodeIsInIsRefused() {
    site = new ZonedCluster("abc", 1);

    assertThatThrownBy(() -> site.call(NodeRoutes.HOME, new HomeZone("A")))
        .hasMessageContaining("Choose one of");
  }

  @Test
  void aLostZoneIsNotRebuiltInTheOthersUntilItsNodesAreDrained() {
    site = new ZonedCluster("abcabc", 6);
    site.kill(3, 6);
    site.world.runFor(ofMinutes(3));
    site.create("later", 2);

    assertNoZoneHasAMajority();
    assertThat(site.partitions()).hasSize(8).allMatch(group -> site.leaderOf(group) != null);
    assertThat(site.alarms())
        .filteredOn(alarm -> alarm.kind().equals("rebuild-waiting"))
        .map(Alarm::subject)
        .containsExactly("c");

    List.of("n3", "n6")
        .forEach(name -> site.call(NodeRoutes.DRAIN, new NodeRoutes.Drain(name, false)));
    site.world.runFor(ofMinutes(1));

    assertThat(site.groups())
        .filteredOn(group -> group.kind() != GroupKind.LEDGER)
        .flatMap(site::replicasOf)
        .noneMatch(node -> node.zone().equals("c"));
    assertThat(site.alarms()).noneMatch(alarm -> alarm.kind().equals("rebuild-waiting"));
    assertThat(String.join(" ", stops().get("a"))).contains("of the partitions");
  }

  @Test
  void aNewZoneTakesALostOnesReplicas() {
    site = new ZonedCluster("abcab", 6);
    site.kill(3);
    site.world.runFor(ofMinutes(2));

    site.cluster.add(site.call(NodeRoutes.ADD, ZonedCluster.logNode(9, 'e')));
    site.world.runFor(ofMinutes(1));

    assertNoZoneHasAMajority();
    assertThat(site.partitions())
        .flatMap(site::replicasOf)
        .noneMatch(node -> node.zone().equals("c"));
  }

  @Test
  void aControllerOnFiveNodesIsNotTrimmedToTwoZones() {
    site = new ZonedCluster("abc", 1);
    for (int id = 4; id <= 5; id++) {
      site.cluster.add(site.call(NodeRoutes.ADD, ZonedCluster.logNode(id, "ab".charAt(id - 4))));
    }
    site.cluster.awaitJoined();
    site.kill(3);
    site.world.runFor(ofSeconds(10));
    Placement controller =
        Placement.find(site.anyNode().metadata().image(), GroupKind.CONTROLLER.group(0));
    Placement onFive =
        controller.movedTo(List.of(1, 2, 3, 4, 5).stream().map(NodeId::new).toList());
    site.world.await(
        site.anyNode()
            .metadata()
            .update(tx -> tx.put(Placement.TABLE, onFive.group().name(), onFive)));
    site.world.runFor(ofMinutes(2));

    assertNoZoneHasAMajority();
  }

  @Test
  void theStatusCountsNodesThatAreDownAsLostToo() {
    site = new ZonedCluster("abc", 2);
    assertThat(stops()).hasSize(4).allSatisfy((_, stops) -> assertThat(stops).isEmpty());

    site.kill(3, 104);
    site.world.runFor(ofSeconds(10));

    assertThat(stops().get("a"))
        .contains(
            "all appends and erasures",
            "2 of the partitions",
            "erasure requests and all other changes");
    assertThat(stops().get("c")).containsExactly("all appends and erasures");
    assertThat(stops().get("d")).isEmpty();
  }

  @Test
  void sixKeepersInThreeZonesDestroyNoKeyWithoutOneOfThem() {
    var nodes = new ArrayList<NodeInfo>();
    for (int i = 0; i < 6; i++) {
      nodes.add(ZonedCluster.logNode(1 + i, "abc".charAt(i % 3)));
      nodes.add(ZonedCluster.node(101 + i, "abc".charAt(i % 3), Role.KEEPER));
    }

    assertThat(ZoneLoss.in(new ClusterSettings("c", 1, 1, true, nodes)))
        .hasSize(3)
        .allMatch(loss -> loss.stops().equals(List.of("the destruction of erased people's keys")));
  }

  private Map<String, List<String>> stops() {
    return site.call(StatusRoutes.STATUS, Nothing.NOTHING).zones().stream()
        .collect(Collectors.toMap(ZoneLoss::zone, ZoneLoss::stops));
  }

  private void assertAllLedIn(String zone) {
    assertThat(site.groups()).map(group -> site.leaderOf(group).zone()).containsOnly(zone);
  }

  private void assertNoZoneHasAMajority() {
    for (Placement group : site.groups()) {
      List<NodeInfo> replicas = site.replicasOf(group);
      assertThat(replicas.stream().collect(groupingBy(NodeInfo::zone, counting())).values())
          .as(group.group().name())
          .allMatch(count -> 2 * count < replicas.size());
    }
  }
}
