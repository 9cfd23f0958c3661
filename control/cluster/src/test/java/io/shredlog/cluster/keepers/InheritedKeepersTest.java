package io.shredlog.cluster.keepers;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.SimCluster;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.Tallies;
import io.shredlog.env.NodeId;
import io.shredlog.env.Release;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Between a takeover and the adoption, the keepers serve the heir as they would their own. */
class InheritedKeepersTest {
  private static final Table<Integer> CHANGES = new Table<>("changes", Integer.class);
  private static final int ADMIN = 14;
  private static final int SILENT = 15;

  private final SimWorld world = new SimWorld(1);
  private final SimCluster<Tallies> old = new SimCluster<>(world, Tallies::new);
  private final SimCluster<Tallies> heir =
      new SimCluster<>(
          world,
          ClusterSettings.local("heir", 5, 0, 9092, false)
              .borrowing(old.context(1).leaders().keepers().all(), 3)
              .numberedFrom(11),
          Tallies::new);
  private int changes;

  @Test
  void aNodeThatReachesOnlyTheKeepersLearnsOfAChangeBeforeItIsConfirmed() {
    takeOver();
    world.network().partition(ids(SILENT), ids(11, 12, 13, ADMIN));

    change();

    assertThat(metadata(SILENT).image().get(CHANGES, "last")).isEqualTo(changes);
    assertThat(metadata(SILENT).isInformed()).isTrue();
  }

  @Test
  void aNodeThatReachesNobodyIsOutlastedOnce() {
    takeOver();
    world.network().isolate(new NodeId(SILENT));

    change();

    assertThat(metadata(SILENT).isInformed()).isFalse();
    assertThat(change()).isLessThan(ofMillis(300));
  }

  @Test
  void aNodeOfADrillIsOutlastedAndStaysOutIfItMissesTheTakeover() {
    world.runFor(ofSeconds(5));
    world.network().partition(ids(SILENT), ids(11, 12, 13, ADMIN));

    change();
    assertThat(metadata(SILENT).isInformed()).isFalse();

    takeOver();
    assertThat(metadata(SILENT).isInformed()).isFalse();
  }

  @Test
  void anEmptiedKeeperAndALaggingOneGiveNoLease() {
    takeOver();
    world.network().partition(ids(SILENT, 103), ids(11, 12, 13, ADMIN, 101, 102, 104));
    change();

    ids(11, 12, 13, ADMIN, 101, 102, 104).forEach(node -> world.machine(node).kill());
    old.machine(102).replaceDisk(new SimDisk());
    world.network().heal();
    old.start(102);
    world.runFor(ofSeconds(10));

    assertThat(metadata(SILENT).isInformed()).isFalse();
  }

  @Test
  void anEmptiedKeeperIsGivenTheMetadataThoughNothingChanges() {
    takeOver();
    world.network().partition(ids(SILENT), ids(11, 12, 13, ADMIN, 103, 104));
    world.runFor(ofSeconds(20));

    old.machine(102).kill();
    old.machine(102).replaceDisk(new SimDisk());
    old.start(102);
    world.runFor(ofSeconds(10));

    assertThat(metadata(SILENT).isInformed()).isTrue();
  }

  @Test
  void theKeepersTurnAwayAKeeperThatIsTooOldForTheHeirButNotTheOldNodes() {
    var release = new Table<>("release", Release.class);
    old.machine(3).kill();
    world.runFor(ofSeconds(10));
    world.await(
        old.context(1).metadata().update(tx -> tx.put(release, "in-use", Release.PREVIOUS)));
    takeOver();
    heir.ids().forEach(id -> heir.machine(id).kill());

    old.machine(101).kill();
    old.start(101);
    old.awaitJoined();

    KeeperDirectory keepers = old.context(101).leaders().keepers();
    assertThat(keepers.oldestPeerOfKeeper(new NodeId(102))).isEqualTo(Release.CURRENT);
    assertThat(keepers.oldestPeerOfKeeper(new NodeId(1))).isEqualTo(Release.PREVIOUS);
  }

  private void takeOver() {
    world.runFor(ofSeconds(5));
    ids(1, 2, 3).forEach(node -> world.machine(node).kill());
    world.await(metadata(ADMIN).update(tx -> InheritedKeepers.record(tx, ids(101, 102, 103, 104))));
    world.runFor(ofSeconds(10));
  }

  private Duration change() {
    long began = world.nanos();
    int number = ++changes;
    world.await(metadata(ADMIN).update(tx -> tx.put(CHANGES, "last", number)));
    world.await(metadata(ADMIN).awaitEnforced());
    return Duration.ofNanos(world.nanos() - began);
  }

  private Metadata metadata(int node) {
    return heir.context(node).metadata();
  }

  private static List<NodeId> ids(int... numbers) {
    return IntStream.of(numbers).mapToObj(NodeId::new).toList();
  }
}
