package io.shredlog.cluster.recovery;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.SimCluster;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.access.User;
import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.cluster.marks.UsedOffsets;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.env.Release;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimWorld;
import io.shredlog.raft.GroupId;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes 1 to 3 are put back to images, and the keepers have seen later metadata. */
class RestoredControllerTest {
  private static final Table<String> NOTES = new Table<>("notes", String.class);
  private static final List<Integer> NODES = List.of(1, 2, 3);
  private static final List<Integer> KEEPERS = List.of(101, 102, 103, 104);

  private final SimWorld world = new SimWorld(11);
  private final SimCluster<Boolean> cluster = new SimCluster<>(world, _ -> true);

  private List<SimDisk> images() {
    world.runFor(ofSeconds(2));
    return NODES.stream().map(id -> cluster.machine(id).disk().copy()).toList();
  }

  private void putBack(List<SimDisk> images) {
    NODES.forEach(id -> cluster.machine(id).replaceDisk(images.get(id - 1).copy()));
    NODES.forEach(cluster::start);
    cluster.awaitJoined();
  }

  private void note(String text) {
    world.await(cluster.context(1).metadata().update(tx -> tx.put(NOTES, text, text)));
  }

  private void assertEveryNodeHas(String... notes) {
    world.runFor(ofSeconds(5));
    for (int id : cluster.ids()) {
      assertThat(cluster.context(id).metadata().image().all(NOTES))
          .containsExactlyInAnyOrder(notes);
    }
  }

  @Test
  void theControllerGoesOnFromWhatTheKeepersHaveSeenEveryTime() {
    note("before");
    List<SimDisk> images = images();
    note("since");
    world.runFor(ofSeconds(3));

    putBack(images);
    assertThat(world.await(cluster.context(2).metadata().latest()).all(NOTES)).contains("since");
    note("after one");
    world.runFor(ofSeconds(3));
    putBack(images);
    note("after two");

    assertEveryNodeHas("before", "since", "after one", "after two");
  }

  @ParameterizedTest
  @CsvSource({"0, 40", "64, 0", "64, 40"})
  void aStreamThatTheImagesLackGoesOnPastAllThatItMayHaveSkipped(long began, long recovery) {
    List<SimDisk> images = images();
    var wanted =
        new Streams.NewStream("orders", 1, StreamInfo.Contents.NO_PERSONAL_DATA, null, 0, 0);
    StreamInfo stream = world.await(cluster.context(1).streams().create(wanted));
    var counts = new Table<>("recovery-counts", RecoveryCount.class);
    world.await(
        cluster
            .context(1)
            .metadata()
            .update(
                tx -> {
                  UsedOffsets.addForEveryName(tx, began * LostOffsets.SKIP);
                  tx.put(counts, stream.groups().getFirst().name(), new RecoveryCount(recovery));
                }));
    world.runFor(ofSeconds(3));

    putBack(images);

    assertThat(
            LostOffsets.skipsFrom(
                world.await(cluster.context(1).metadata().witnessed()), stream.id(), 0))
        .isGreaterThan(began + recovery);
  }

  @Test
  void aForkThatGrewWhileTheKeepersWereAwayGivesWayToThem() {
    List<SimDisk> images = images();
    note("since");
    world.runFor(ofSeconds(3));
    KEEPERS.forEach(id -> cluster.machine(id).cutPower());
    putBack(images);
    IntStream.range(0, 10).forEach(n -> note("fork " + n));
    assertThatThrownBy(() -> world.await(cluster.context(1).metadata().witnessed()))
        .hasMessageContaining("keepers");

    cluster.startAll();

    assertEveryNodeHas("since");
    world.await(cluster.context(1).metadata().witnessed());
  }

  @Test
  void aRecoveryOfOneRestoredNodeIsRefusedUntilTheKeepersCanSayWhatItLacks() {
    restoreOneNodeWithoutTheKeepers();

    assertThatThrownBy(this::recover).hasMessageContaining("Half of the keepers");
    KEEPERS.forEach(cluster::start);
    cluster.awaitJoined();
    recover();

    assertThat(world.await(cluster.context(1).metadata().witnessed()).all(NOTES)).contains("since");
  }

  @Test
  void aRecoveryThatTheKeepersLeaveWaitsForThem() {
    restoreOneNodeWithoutTheKeepers();

    var replica = cluster.context(1).groups().find(GroupKind.CONTROLLER.group(0)).orElseThrow();
    world.await(replica.recoverAlone());
    world.runFor(ofSeconds(20));
    KEEPERS.forEach(cluster::start);
    cluster.awaitJoined();
    world.runFor(ofSeconds(5));

    assertThat(world.await(cluster.context(1).metadata().witnessed()).all(NOTES)).contains("since");
  }

  private void restoreOneNodeWithoutTheKeepers() {
    List<SimDisk> images = images();
    note("since");
    world.runFor(ofSeconds(3));
    cluster.ids().forEach(id -> cluster.machine(id).cutPower());
    cluster.machine(1).replaceDisk(images.getFirst());
    cluster.start(1);
    cluster.awaitJoined();
    world.runFor(ofSeconds(10));
  }

  private void recover() {
    var admin = cluster.context(1).admin();
    world.await(admin.call("operator", PartitionRecovery.RECOVER_CONTROLLER, Nothing.NOTHING));
  }

  @Test
  void metadataWithNoLineageGivesWayToTheKeepers() {
    List<SimDisk> unfounded = NODES.stream().map(_ -> new SimDisk()).toList();
    note("since");
    world.runFor(ofSeconds(3));

    putBack(unfounded);

    assertEveryNodeHas("since");
    assertThat(Releases.inUse(cluster.context(1).metadata().image())).isEqualTo(Release.CURRENT);
  }

  @Test
  void theRestoredHostsOfAGroupThatHasSinceMovedKeepTheirReplicas() {
    Metadata metadata = cluster.context(1).metadata();
    GroupId shard = GroupKind.KEY_SHARD.group(0);
    List<SimDisk> images = images();
    world.await(
        metadata.update(
            tx ->
                tx.put(
                    Placement.TABLE,
                    shard.name(),
                    Placement.find(tx, shard).movedTo(List.of(new NodeId(1))).settled())));
    world.runFor(ofSeconds(3));

    putBack(images);

    assertThat(Placement.find(world.await(cluster.context(1).metadata().latest()), shard).hosts())
        .hasSize(3);
  }

  @Test
  void aChangeOfUsersIsSavedAtOnceHoweverLargeTheImage() {
    Metadata metadata = cluster.context(1).metadata();
    world.await(
        metadata.update(tx -> IntStream.range(0, 10_000).forEach(n -> tx.put(NOTES, "n" + n, ""))));
    world.runFor(ofSeconds(1));
    world.await(metadata.update(tx -> tx.delete(User.TABLE, ClusterSettings.ADMINISTRATOR)));
    world.runFor(ofSeconds(1));

    cluster.ids().forEach(id -> cluster.machine(id).cutPower());
    cluster.start(101);
    cluster.awaitJoined();

    assertThat(cluster.context(101).metadata().image().all(User.TABLE)).isEmpty();
  }

  @Test
  void aCommitThatArrivesLateDoesNotBringBackARowThatWasMadeAndDeletedSince() {
    world.runFor(ofSeconds(2));
    world
        .network()
        .intercept(
            (from, _, method, reply) ->
                from.value() == 101 && method.equals("metadata.commit") && !reply
                    ? ofSeconds(1)
                    : Duration.ZERO);
    cluster.context(101).metadata().update(tx -> tx.put(NOTES, "job", "job"));
    world.runFor(ofMillis(100));
    cluster.machine(101).pause();
    note("job");
    world.await(cluster.context(1).metadata().update(tx -> tx.delete(NOTES, "job")));
    world.runFor(ofSeconds(2));

    assertThat(world.await(cluster.context(1).metadata().latest()).all(NOTES)).isEmpty();
  }
}
