package io.shredlog.cluster;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.health.StatusRoutes;
import io.shredlog.cluster.placement.NodeRoutes;
import io.shredlog.cluster.placement.Planner;
import io.shredlog.cluster.recovery.PartitionRecovery;
import io.shredlog.cluster.topology.HomeZone;
import io.shredlog.cluster.topology.ZoneLoss;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.raft.GroupId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

  @Test
  void aZoneWithNoSpareAnywhereIsAwaitedAloud() {
    site = new ZonedCluster("abc", 2);
    site.kill(3);
    site.world.runFor(ofSeconds(100));

    assertThat(site.alarms()).map(Alarm::kind).contains("rebuild-waiting");
  }

  @Test
  void movesToAZoneThatIsLostAreUndone() {
    site = new ZonedCluster("abc", 12);
    for (int id : List.of(8, 9)) {
      site.cluster.add(site.call(NodeRoutes.ADD, ZonedCluster.logNode(id, 'e')));
    }
    site.world.runUntil(
        "four moves",
        () -> site.partitions().stream().filter(p -> !p.leaving().isEmpty()).count() >= 4);
    site.kill(8, 9);
    site.world.runFor(ofSeconds(150));

    assertThat(site.partitions()).flatMap(site::replicasOf).noneMatch(n -> n.zone().equals("e"));
  }

  @Test
  void aDeadZoneDoesNotPassForTheThird() {
    site = new ZonedCluster("abbce", 4);
    site.kill(5);
    site.world.runFor(ofMinutes(2));

    assertThatThrownBy(() -> drain("n4")).hasMessageContaining("zone c");
  }

  @Test
  void aDrainWaitsIfTheZoneThatItCountedOnIsLostAndRemoved() {
    site = new ZonedCluster("abbce", 4);
    drain("n4");
    site.kill(5);
    site.world.runFor(ofMinutes(2));
    drain("n5");
    site.world.runFor(ofMinutes(1));

    assertThat(site.groups()).anyMatch(group -> group.replicas().contains(new NodeId(4)));
    assertThat(site.alarms()).map(Alarm::kind).contains("drain-stuck");
  }

  @Test
  void aDrainGivesNoZoneAMajorityWhenItsOwnIsThenCutOff() {
    site = new ZonedCluster("bbcaa", 12);
    drain("n4");
    site.kill(4, 5);
    site.world.runFor(ofSeconds(30));
    for (Placement group : site.groups()) {
      assertThat(group.replicas()).map(id -> site.info(id).zone()).doesNotHaveDuplicates();
    }

    drain("n4");
    site.world.runFor(ofSeconds(30));
    assertThat(site.groups()).noneMatch(group -> group.replicas().contains(new NodeId(4)));
  }

  @Test
  void aNodeThatReturnsIsNoLongerGivenUp() {
    site = new ZonedCluster("bbcaa", 1);
    site.kill(4);
    site.world.runFor(ofSeconds(10));
    drain("n4");
    site.world.runFor(ofSeconds(3));
    assertThat(site.info(new NodeId(4)).givenUp()).isTrue();

    site.cluster.startAll();
    site.world.runFor(ofSeconds(10));
    assertThat(site.info(new NodeId(4)).givenUp()).isNull();
  }

  @Test
  void withNoControllerTheStatusSaysNothingOfZones() {
    site = new ZonedCluster("abc", 1);
    site.kill(2, 3);
    site.world.runFor(ofSeconds(10));

    assertThat(site.call(StatusRoutes.STATUS, Nothing.NOTHING).zones()).isNull();
  }

  @Test
  void theStatusCountsNoShareOfAKeeperThatIsBeingReplaced() {
    site = new ZonedCluster("abc", 1);
    site.cluster.add(site.call(NodeRoutes.ADD, ZonedCluster.node(105, 'e', Role.KEEPER)));
    site.cluster.awaitJoined();
    site.kill(105);
    move(GroupKind.LEDGER.group(0), 102, 103, 104, 105);

    assertThat(stops().get("d")).containsExactly("the destruction of erased people's keys");
  }

  @Test
  void theStatusCountsTheVotersOfAMovingGroupAndNotItsNewcomer() {
    site = new ZonedCluster("abce", 1);
    site.kill(4);
    site.world.runFor(ofMinutes(2));
    // It is not yet lost again, so the move stands.
    site.cluster.start(4);
    site.world.runUntil("its return", () -> site.cluster.joined(4));
    site.kill(4);
    move(site.partitions().getFirst().group(), 2, 3, 4);

    assertThat(stops()).allSatisfy((_, stops) -> assertThat(stops).isEmpty());
  }

  @Test
  void theStatusDoesNotCountOnAReplicaThatIsBehind() {
    site = new ZonedCluster("abc", 3);
    NodeInfo controller =
        site.leaderOf(
            Placement.find(site.anyNode().metadata().image(), GroupKind.CONTROLLER.group(0)));
    List<NodeId> others =
        Stream.of(1, 2, 3).map(NodeId::new).filter(id -> !id.equals(controller.id())).toList();
    site.world.network().partition(others.subList(0, 1), others.subList(1, 2));
    site.world.runFor(ofSeconds(3));

    var status =
        site.cluster
            .context(controller.id().value())
            .admin()
            .call("admin", StatusRoutes.STATUS, Nothing.NOTHING);
    assertThat(site.world.await(status).zones())
        .filteredOn(loss -> loss.zone().equals(controller.zone()))
        .flatMap(ZoneLoss::stops)
        .contains("2 of the partitions");
  }

  @Test
  void aShardThatWasPlacedOnDeadNodesStartsEmptyOnceTheyAreGivenUp() {
    site = new ZonedCluster("abcab", 1);
    for (int dead : List.of(4, 5)) {
      site.kill(dead);
      site.world.runFor(ofSeconds(110));
    }
    Metadata metadata = site.anyNode().metadata();
    Placement stranded =
        Planner.informed(metadata.image(), GroupKind.GROUP_SHARD, List.of())
            .founded(null, 7, Stream.of(4, 5, 3).map(NodeId::new).toList());
    site.world.await(metadata.update(stranded::saveIn));
    site.world.runFor(ofSeconds(10));
    assertThat(site.call(PartitionRecovery.RECOVER_ALL, Nothing.NOTHING))
        .singleElement()
        .matches(survey -> survey.best() == null);

    List.of("n4", "n5").forEach(this::drain);
    site.call(PartitionRecovery.RECOVER_ALL, Nothing.NOTHING);
    site.world.runFor(ofMinutes(1));

    assertThat(Placement.find(metadata.image(), stranded.group()).hosts())
        .map(NodeId::value)
        .containsExactlyInAnyOrder(1, 2, 3);
  }

  private void move(GroupId group, Integer... to) {
    Metadata metadata = site.anyNode().metadata();
    Placement moved =
        Placement.find(metadata.image(), group).movedTo(Stream.of(to).map(NodeId::new).toList());
    site.world.await(metadata.update(tx -> tx.put(Placement.TABLE, group.name(), moved)));
    site.world.runFor(ofSeconds(10));
  }

  private void drain(String name) {
    site.call(NodeRoutes.DRAIN, new NodeRoutes.Drain(name, false));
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
