package io.shredlog.cluster;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.health.HealthCalls.Report;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.env.Release;
import io.shredlog.env.Rpc;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimWorld;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReleasesTest {
  private static final Table<Release> IN_USE = new Table<>("release", Release.class);
  private static final int KEEPER = 104;

  private final SimWorld world = new SimWorld(5);
  private final SimCluster<Tallies> cluster = new SimCluster<>(world, Tallies::new);

  /** Leaves the metadata as it is when all but these nodes have been upgraded. */
  private void leaveBehind(int... nodes) {
    world.await(
        cluster
            .context(1)
            .metadata()
            .update(
                tx -> {
                  tx.put(IN_USE, "in-use", Release.PREVIOUS);
                  for (int node : nodes) {
                    Releases.forget(tx, new NodeId(node));
                  }
                }));
    world.runFor(ofSeconds(10));
  }

  private boolean switched() {
    return Releases.allows(world.await(cluster.context(1).metadata().latest()), Release.CURRENT);
  }

  private void restart(int node) {
    cluster.machine(node).kill();
    cluster.startAll();
    world.runFor(ofSeconds(10));
  }

  @Test
  void aNewClusterStartsSwitched() {
    cluster
        .ids()
        .forEach(
            id ->
                assertThat(Releases.inUse(cluster.context(id).metadata().image()))
                    .isEqualTo(Release.CURRENT));
  }

  @Test
  void aKeeperThatIsDownHoldsTheSwitchUp() {
    cluster.machine(KEEPER).kill();
    leaveBehind(KEEPER);

    assertThat(switched()).isFalse();
    Image image = cluster.context(1).metadata().image();
    assertThatThrownBy(() -> Releases.require(image, Release.CURRENT, "This"))
        .hasMessageContaining("Upgrade these first: keeper-4.");

    cluster.startAll();
    world.runFor(ofSeconds(5));
    assertThat(switched()).isTrue();
    Releases.require(cluster.context(1).metadata().image(), Release.CURRENT, "This");
  }

  @Test
  void aBorrowedKeeperOfAnEarlierReleaseHoldsItUpButOneThatIsDownDoesNot() {
    List.of(1, 2, 3).forEach(id -> cluster.machine(id).replaceDisk(new SimDisk()));
    var keepers = NodeInfo.withRole(cluster.context(KEEPER).metadata().image(), Role.KEEPER);
    var settings = ClusterSettings.local("heir", 3, 0, 9092, false).borrowing(keepers, 3);
    NodeContext heir = new SimCluster<>(world, settings, Tallies::new).context(1);
    // It runs the previous release.
    cluster.machine(KEEPER).kill();
    cluster
        .machine(KEEPER)
        .boot()
        .rpc()
        .serve(Releases.ASK, (_, _) -> CompletableFuture.completedFuture(Release.PREVIOUS));
    world.await(heir.metadata().update(tx -> tx.put(IN_USE, "in-use", Release.PREVIOUS)));
    world.runFor(ofSeconds(70));

    assertThat(Releases.inUse(heir.metadata().image())).isEqualTo(Release.PREVIOUS);
    assertThat(world.await(heir.alarms().list()))
        .anyMatch(alarm -> alarm.message().contains("this cluster uses: keeper-4."));

    cluster.machine(KEEPER).kill();
    world.runFor(ofSeconds(5));
    assertThat(Releases.inUse(heir.metadata().image())).isEqualTo(Release.CURRENT);
  }

  @Test
  void theSwitchWaitsForANodeThatRecordedTheReleaseButNoLongerSaysSo() {
    cluster.machine(KEEPER).kill();
    world.runFor(ofSeconds(3));
    leaveBehind();
    assertThat(switched()).isFalse();

    Rpc rpc = cluster.machine(KEEPER).boot().rpc();
    var call = Method.of("health.report", Method.Lane.LIVE, Report.class, Nothing.class);
    var ofOlderRelease =
        new Report(List.of(), 1, 1, 0, List.of(), List.of(), 0, null, List.of(), null, List.of());
    for (int second = 0; second < 5; second++) {
      List.of(1, 2, 3).forEach(id -> rpc.call(new NodeId(id), call, ofOlderRelease, ofSeconds(1)));
      world.runFor(ofSeconds(1));
    }
    assertThat(switched()).isFalse();

    restart(KEEPER);
    assertThat(switched()).isTrue();
  }

  @Test
  void disksStayTrustedBeforeAcrossAndAfterTheSwitch() {
    leaveBehind(2, 3, KEEPER);
    for (int node : List.of(2, 3, KEEPER, 3, KEEPER)) {
      restart(node);
      assertThat(cluster.ids())
          .noneMatch(id -> cluster.context(id).groups().diskIsInDoubt())
          .noneMatch(id -> cluster.context(id).groups().whenDiskFoundOld().isDone());
    }
    assertThat(switched()).isTrue();
  }

  @Test
  void aClusterFromBeforeThePreviousReleaseSwitchesToThatWithoutANodeThatIsDown() {
    cluster.machine(KEEPER).kill();
    leaveBehind(KEEPER);
    world.await(cluster.context(1).metadata().update(tx -> tx.put(IN_USE, "in-use", Release.V0_2)));
    assertThat(Releases.oldestPeer(cluster.context(1).metadata().image()))
        .isEqualTo(Release.CURRENT);

    cluster.machine(2).kill();
    cluster.start(2);
    world.runFor(ofSeconds(10));

    Image image = world.await(cluster.context(1).metadata().latest());
    assertThat(image.get(IN_USE, "in-use")).isEqualTo(Release.PREVIOUS);
    assertThat(Releases.oldestPeer(image)).isEqualTo(Release.PREVIOUS);
  }

  @Test
  void anOldDiskIsFoundBeforeTheSwitch() {
    leaveBehind(KEEPER);
    SimDisk old = cluster.machine(3).disk().copy();
    world.runFor(ofSeconds(5));
    cluster.machine(3).kill();
    cluster.machine(3).replaceDisk(old);
    cluster.startAll();

    world.await(cluster.context(3).groups().whenDiskFoundOld());
    assertThat(switched()).isFalse();
  }
}
