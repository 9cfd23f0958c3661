package io.shredlog.cluster;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import io.shredlog.cluster.placement.NodeRoutes;
import io.shredlog.cluster.topology.LeadRank;
import io.shredlog.env.NodeId;
import io.shredlog.envsim.KnownBug;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A few fronts lead everything, and stores lead only what no front can. */
class StoresTest {
  private ZonedCluster site;

  @Test
  void eachPartitionHasOneFrontAndTwoStoresInThreeZonesAndThenStaysPut() {
    site = new ZonedCluster("abc" + "ABC".repeat(4), 12);
    long version = site.anyNode().metadata().image().versionOf(Placement.TABLE);

    assertOneFrontEach();
    assertThat(led().values()).containsExactly(4L, 4L, 4L);
    assertThat(held().values()).hasSize(15).containsOnly(4L, 2L);
    assertThat(site.groups())
        .filteredOn(group -> group.kind() != GroupKind.PARTITION)
        .allMatch(group -> site.replicasOf(group).stream().noneMatch(NodeInfo::isStore));
    site.world.runFor(ofSeconds(30));
    assertThat(site.anyNode().metadata().image().versionOf(Placement.TABLE)).isEqualTo(version);
  }

  @Test
  void aStoresPartitionsMostlyHaveOneFrontAndSeldomTheSameOtherStore() {
    site = new ZonedCluster("abcd" + "ABCD".repeat(18), 72);
    var links = new HashSet<List<NodeId>>();
    var pairs = new HashSet<Set<NodeId>>();
    for (Placement partition : site.partitions()) {
      List<NodeId> stores = partition.replicas().subList(1, 3);
      stores.forEach(store -> links.add(List.of(partition.replicas().getFirst(), store)));
      pairs.add(Set.copyOf(stores));
    }

    assertThat(led().values()).containsExactly(18L, 18L, 18L, 18L);
    assertThat(held().values()).filteredOn(count -> count == 2).hasSizeGreaterThan(68);
    assertThat(links).as("of 144 replicas on 72 stores").hasSizeLessThan(85);
    assertThat(pairs).hasSizeGreaterThan(64);
  }

  @Test
  void aFewStoresTakeNoMoreThanTheirShare() {
    site = new ZonedCluster("abcD", 12);

    assertThat(held().values()).containsOnly(9L);
    assertThat(led().values()).containsExactly(4L, 4L, 4L);
  }

  @Test
  void storesLeadWhileEveryFrontIsDownAndHandBackAfterwards() {
    site = new ZonedCluster("abc" + "ABC".repeat(2), 6);
    site.kill(1, 2, 3);
    site.world.runFor(ofSeconds(3));
    assertThat(site.partitions()).allMatch(group -> site.leaderOf(group).isStore());

    site.cluster.startAll();
    site.world.runFor(ofSeconds(15));

    assertOneFrontEach();
  }

  @Test
  void aFrontThatLosesSomePacketsGivesWayOnlyToFronts() {
    site = new ZonedCluster("abc" + "ABC".repeat(2), 6);
    long terms = partitionTerms();

    site.world.network().slow(new NodeId(1), Duration.ZERO, 0.05);
    site.world.runFor(ofSeconds(60));

    assertThat(partitionTerms()).isEqualTo(terms);
    assertThat(site.groups())
        .filteredOn(group -> site.leaderOf(group).id().value() == 1)
        .isNotEmpty()
        .allMatch(group -> group.kind() == GroupKind.PARTITION);
    assertThat(site.alarms())
        .singleElement()
        .extracting(Alarm::message, STRING)
        .startsWith("n1 leads only what no fit front can.");
  }

  @KnownBug("wharves-7")
  void aFrontWhoseLinkLosesPacketsWithNoCrowdGivesWayToStores() {
    site = new ZonedCluster("abc" + "ABC".repeat(2), 6);

    site.world.network().slow(new NodeId(1), Duration.ZERO, 0.05);
    site.world.runFor(ofSeconds(5));

    assertThat(site.cluster.context(1).groups().leadsAny()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"150, 0, 2", "0, 0.3, 2", "0, 0, 600", "0, 0.05, 600"})
  void aFrontThatIsSlowWhateverItSendsGivesWayToStores(int delay, double loss, int sync) {
    site = new ZonedCluster("abc" + "ABC".repeat(2), 6);

    site.world.network().slow(new NodeId(1), ofMillis(delay), loss);
    site.cluster.machine(1).slowDisk(ofMillis(sync));

    site.world.runUntil(
        "it leads nothing", ofSeconds(15), () -> !site.cluster.context(1).groups().leadsAny());
  }

  @Test
  void aLostFrontsPartitionsGoToAnotherFrontAndALostStoresToAStore() {
    site = new ZonedCluster("abcabc" + "ABC".repeat(4), 12);
    site.kill(4, 7);
    site.world.runFor(ofMinutes(3));

    assertOneFrontEach();
    assertThat(held()).doesNotContainKeys(4, 7);
  }

  @Test
  void withNoFrontLeftInAZoneThoseOfTheOthersLeadItsPartitions() {
    site = new ZonedCluster("abcbc" + "ABC".repeat(3), 9);
    site.kill(1);
    site.world.runFor(ofMinutes(4));

    assertThat(site.groups()).noneMatch(group -> site.leaderOf(group).isStore());
    assertThat(site.partitions())
        .allMatch(
            group -> site.replicasOf(group).stream().map(NodeInfo::zone).distinct().count() == 3);
  }

  @Test
  void addedFrontsTakeTheirShareOfLeadersAndADrainedOneLeavesNoneToStores() {
    site = new ZonedCluster("abc" + "ABC".repeat(4), 12);
    add("abc");
    assertOneFrontEach();
    assertThat(led().values()).hasSize(6).containsOnly(2L);

    site.call(NodeRoutes.DRAIN, new NodeRoutes.Drain("n2", false));
    site.world.runFor(ofMinutes(1));

    assertOneFrontEach();
    assertThat(held()).doesNotContainKey(2);
  }

  @Test
  void storesThatJoinAnOrdinaryClusterTakeItsFollowers() {
    site = new ZonedCluster("abc", 6);

    add("ABCABC");

    assertOneFrontEach();
    assertThat(held().values()).hasSize(9).containsOnly(2L);
  }

  @Test
  void aNodeThatStopsHandsOverToAFrontWhereThereIsOne() {
    site = new ZonedCluster("abcD", 12);

    site.world.await(site.cluster.context(1).groups().close());
    site.world.runFor(ofSeconds(1));

    assertThat(site.groups()).noneMatch(group -> site.leaderOf(group).isStore());
  }

  @Test
  void aNodeBecomesAStoreWhenItRestartsAsOne() {
    site = new ZonedCluster("abca", 8);
    site.kill(4);

    site.cluster.add(ZonedCluster.logNode(4, 'a').asStore(true));
    site.world.runFor(ofMinutes(1));

    assertThat(site.info(new NodeId(4)).isStore()).isTrue();
    assertThat(site.groups()).noneMatch(group -> site.leaderOf(group).isStore());
  }

  @Test
  void frontsArePacedOnlyByTheNodesThatLead() {
    site = new ZonedCluster("abc" + "ABC".repeat(2), 1);
    Image image = site.anyNode().metadata().image();

    assertThat(LeadRank.crowdOf(image, new NodeId(1))).isEqualTo(7);
    assertThat(LeadRank.crowdOf(image, new NodeId(4))).isEqualTo(13);
  }

  private void add(String zones) {
    IntStream.range(0, zones.length())
        .mapToObj(i -> ZonedCluster.logNode(50 + i, zones.charAt(i)))
        .forEach(node -> site.cluster.add(site.call(NodeRoutes.ADD, node)));
    site.cluster.awaitJoined();
    site.world.runFor(ofMinutes(2));
  }

  private long partitionTerms() {
    return site.partitions().stream()
        .map(
            partition ->
                site.cluster
                    .context(partition.replicas().getFirst().value())
                    .groups()
                    .find(partition.group()))
        .mapToLong(replica -> replica.orElseThrow().status().term())
        .sum();
  }

  private void assertOneFrontEach() {
    for (Placement partition : site.partitions()) {
      List<NodeInfo> replicas = site.replicasOf(partition);
      assertThat(replicas).map(NodeInfo::zone).containsExactlyInAnyOrder("a", "b", "c");
      assertThat(replicas).map(NodeInfo::isStore).containsExactly(false, true, true);
      assertThat(site.leaderOf(partition)).isEqualTo(replicas.getFirst());
    }
  }

  private Map<NodeId, Long> led() {
    return site.partitions().stream().collect(groupingBy(p -> site.leaderOf(p).id(), counting()));
  }

  private Map<Integer, Long> held() {
    return site.partitions().stream()
        .flatMap(partition -> partition.hosts().stream())
        .collect(groupingBy(NodeId::value, counting()));
  }
}
