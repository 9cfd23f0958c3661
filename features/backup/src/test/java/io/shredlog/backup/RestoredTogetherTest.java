package io.shredlog.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.access.Revocations;
import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.cluster.recovery.PartitionRecovery;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimMachine;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.custody.Adoption;
import io.shredlog.keyshards.Restoring;
import io.shredlog.migration.api.Step;
import io.shredlog.records.BatchHeader;
import io.shredlog.records.Event;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every log node is put back to one moment's image. The stream has no keys that would tell. */
class RestoredTogetherTest {
  private final Site site = Site.owner(1, null).visit("ada");
  private final List<SimDisk> images = site.images();

  @Test
  void partitionsStopAndThenGoOnAtOffsetsThatWereNeverUsed() {
    long acknowledged = lastOffsetAfter("ben", "cat");
    for (String name : List.of("dan", "eve")) {
      site.sleep(Duration.ofSeconds(3));
      site.putBack(images);
      expectStop();

      site.recoverPartitions(1);

      long next = lastOffsetAfter(name);
      assertThat(next).isGreaterThan(acknowledged);
      assertThat(site.names()).containsExactly("ADA", name.toUpperCase(Locale.ROOT));
      site.eventually("the alarm ends", () -> !site.hasAlarm("disk-rolled-back"));
      acknowledged = next;
    }
  }

  @Test
  void itIsNoticedThoughTheNodesRunAndRestartWhileTheKeepersAreAway() {
    site.visit("ben").sleep(Duration.ofSeconds(3));
    List<Integer> keepers = List.of(101, 102, 103, 104);
    keepers.forEach(keeper -> site.cluster.machine(keeper).cutPower());
    for (int node : site.logNodes()) {
      site.cluster.machine(node).replaceDisk(images.get(node - 1));
    }
    site.logNodes().forEach(site.cluster::start);
    site.sleep(Duration.ofSeconds(30));
    site.loseLogNodes();

    site.cluster.startAll();

    expectStop();
  }

  @Test
  void theNewestDisksLoseNoEventIfTheyArePutBackBeforeTheRecovery() {
    site.visit("ben", "cat").sleep(Duration.ofSeconds(3));
    List<SimDisk> newest = site.images();
    site.putBack(images);
    expectStop();

    site.putBack(newest);
    expectStop();

    assertThat(site.world.await(site.node().alarms().list()))
        .filteredOn(alarm -> alarm.kind().equals("disk-rolled-back"))
        .allSatisfy(alarm -> assertThat(alarm.message()).contains("even on the newest disks"));
    site.recoverPartitions(3);
    assertThat(site.visit("dan").names()).containsExactly("ADA", "BEN", "CAT", "DAN");
  }

  @Test
  void aCutOfAllPowerNeedsNoOperator() {
    site.visit("ben");
    site.world.machines().forEach(SimMachine::cutPower);
    site.cluster.startAll();

    assertThat(lastOffsetAfter("cat")).isEqualTo(2);
    assertThat(site.hasAlarm("disk-rolled-back")).isFalse();
  }

  @Test
  void aMigrationAndAnErasureSinceTheImagesStillHold() {
    site.migrate(Site.POLICY, Step.READERS, Step.RETIRE);
    site.erase("ada", ErasureState.ERASED);
    site.sleep(Duration.ofSeconds(3));
    site.putBack(images);
    expectStop();

    site.recoverPartitions(1);

    assertThat(site.names()).containsExactly("null");
    site.eventually("Ada's shard stops", () -> site.hasAlarm("keys-lost"));
    site.beginKeyRecovery(null).complete();
    assertThat(site.visit("ben").names()).containsExactly("null", "BEN");
    site.erase("ben", ErasureState.ERASED);
    assertThat(site.kindsOfCopy()).isEmpty();
  }

  @Test
  void aRestoredNodeThatIsDownHoldsErasuresUpForWhatALaterPolicyMadePersonal() {
    Site sealed = Site.owner(2, Site.POLICY).visit("ada");
    List<SimDisk> before = sealed.images();
    sealed.migrate(Site.STRICTER, Step.READERS, Step.RETIRE);
    sealed.sleep(Duration.ofSeconds(3));
    assertThat(sealed.kindsOfCopy()).isEmpty();

    sealed
        .logNodes()
        .forEach(node -> sealed.cluster.machine(node).replaceDisk(before.get(node - 1).copy()));
    List.of(1, 2).forEach(sealed.cluster::start);
    sealed.sleep(Duration.ofSeconds(15));
    var admin = sealed.node().admin();
    sealed.world.await(admin.call("admin", PartitionRecovery.RECOVER_CONTROLLER, Nothing.NOTHING));
    sealed.sleep(Duration.ofSeconds(5));

    Image image = sealed.world.await(sealed.node().metadata().witnessed());
    assertThat(image.all(PlaintextCopy.TABLE))
        .extracting(PlaintextCopy::node)
        .contains(new NodeId(3));

    sealed.cluster.startAll();
    sealed.recoverPartitions(1);
    sealed.eventually("every disk is cleaned", () -> sealed.kindsOfCopy().isEmpty());
  }

  @Test
  void aPartitionThatWasAddedSinceGivesOutNoOffsetAgain() {
    site.call(StreamRoutes.ALTER, new Streams.Alteration(Site.STREAM, 3, null, null, null, null));
    site.sleep(Duration.ofSeconds(3));
    site.putBack(images);

    Image image = site.world.await(site.node().metadata().witnessed());

    assertThat(StreamInfo.require(image, Site.STREAM).partitions()).isEqualTo(3);
    assertThat(LostOffsets.marked(image, StreamInfo.require(image, Site.STREAM).id())).isTrue();
  }

  @Test
  void suchAPartitionSkipsFurtherEachTimeThatTheImagesArePutBack() {
    site.call(StreamRoutes.ALTER, new Streams.Alteration(Site.STREAM, 3, null, null, null, null));
    long skipped = 0;
    for (int round = 0; round < 2; round++) {
      site.sleep(Duration.ofSeconds(3));
      site.putBack(images);
      Image image = site.world.await(site.node().metadata().witnessed());

      long skips = LostOffsets.skipsFrom(image, StreamInfo.require(image, Site.STREAM).id(), 0);

      assertThat(skips).isGreaterThan(skipped + 1);
      skipped = skips;
    }
  }

  /** Like keepers of an earlier release, these take no metadata. */
  @Test
  void keepersThatWereTakenOverNoticeItBeforeTheyAreAdopted() {
    site.world
        .network()
        .intercept((_, _, method, _) -> method.equals("metadata.deposit") ? null : Duration.ZERO);
    var store = new MemoryStore();
    site.backUp(store);
    site.loseLogNodes();
    Site heir = site.attached().restoreAndTakeOver(store).visit("ben");
    long kept = heir.read().getLast().offset() + 1;
    List<SimDisk> ofHeir = heir.images();
    long used = heir.visit("cat").read().getLast().offset();
    heir.sleep(Duration.ofSeconds(3));
    Image lost = heir.node().metadata().image();

    heir.putBack(ofHeir);
    heir.sleep(Duration.ofSeconds(20));

    assertThat(heir.logNodes()).noneMatch(heir::leads);
    assertThat(heir.hasAlarm("disk-rolled-back")).isTrue();
    assertThat(Revocations.areChecked(lost)).isTrue();
    assertThat(Revocations.areChecked(heir.node().metadata().image()))
        .as("whether revocations count as applied")
        .isFalse();
    heir.recoverPartitions(kept);
    heir.visit("dan");
    heir.eventually("it is served", () -> !heir.fetch(heir.leader(), kept).batches().isEmpty());
    var next = heir.fetch(heir.leader(), kept).batches().getFirst();
    assertThat(BatchHeader.baseOffset(next)).isGreaterThan(used);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMigrationAndAnErasureHoldThoughTheKeepersAreNotYetAdopted(boolean keepersComeLate) {
    var store = new MemoryStore();
    site.backUp(store);
    site.loseLogNodes();
    Site heir = site.attached().restoreAndTakeOver(store);
    List<SimDisk> ofHeir = heir.images();
    heir.migrate(Site.POLICY, Step.READERS, Step.RETIRE);
    heir.erase("ada", ErasureState.KEY_DESTROYED);
    heir.sleep(Duration.ofSeconds(3));

    List<Integer> keepers = keepersComeLate ? List.of(101, 102, 103, 104) : List.of();
    keepers.forEach(keeper -> site.cluster.machine(keeper).kill());
    heir.putBack(ofHeir);
    heir.sleep(Duration.ofSeconds(10));
    keepers.forEach(site.cluster::start);
    heir.sleep(Duration.ofSeconds(20));
    heir.recoverPartitions(1);

    assertThat(heir.names()).containsExactly("null");
  }

  @Test
  void soTheyDoWhileAdoptedKeepersAreYetToBeRestarted() {
    var store = new MemoryStore();
    site.backUp(store);
    site.loseLogNodes();
    Site heir = site.attached().restoreAndTakeOver(store);
    heir.call(Adoption.ADOPT, Nothing.NOTHING);
    heir.sleep(Duration.ofSeconds(3));
    List<SimDisk> ofHeir = heir.images();
    heir.migrate(Site.POLICY, Step.READERS, Step.RETIRE);
    heir.erase("ada", ErasureState.KEY_DESTROYED);
    heir.sleep(Duration.ofSeconds(3));

    heir.putBack(ofHeir);
    heir.sleep(Duration.ofSeconds(30));
    heir.recoverPartitions(1);

    assertThat(heir.names()).containsExactly("null");
  }

  @Test
  void imagesOfTheDrillThatTookOverGiveOutNoOffsetAgain() {
    var store = new MemoryStore();
    site.backUp(store);
    site.loseLogNodes();
    Site heir = site.attached().restore(store);
    heir.sleep(Duration.ofSeconds(3));
    List<SimDisk> ofDrill = heir.images();
    long used = heir.takeOver(store, null).visit("ben").read().getLast().offset();

    for (String name : List.of("cat", "dan")) {
      heir.sleep(Duration.ofSeconds(3));
      // An append gets in before the keepers have spoken of the disks.
      site.world
          .network()
          .intercept(
              (_, to, method, _) ->
                  method.equals("raft.disk") && !heir.logNodes().contains(to.value())
                      ? null
                      : Duration.ZERO);
      heir.putBack(ofDrill);
      heir.sleep(Duration.ofSeconds(20));
      heir.visit("ada");
      site.world.network().heal();
      heir.sleep(Duration.ofSeconds(10));
      heir.recoverPartitions(1);
      heir.visit(name);

      var firstNew = heir.fetch(heir.leader(), 1).batches().getFirst();
      assertThat(BatchHeader.baseOffset(firstNew)).isGreaterThan(used);
      used =
          heir.services(heir.leader())
                  .partitions()
                  .find(Site.PARTITION)
                  .orElseThrow()
                  .state()
                  .appendedEnd()
              - 1;
    }
  }

  @Test
  void norDoTheyUndoTheTakeoverIfTheDisksAreFoundOldFirst() {
    var store = new MemoryStore();
    site.backUp(store);
    site.loseLogNodes();
    Site heir = site.attached().restore(store);
    heir.sleep(Duration.ofSeconds(3));
    List<SimDisk> ofDrill = heir.images();
    heir.takeOver(store, null).sleep(Duration.ofSeconds(3));
    site.world
        .network()
        .intercept((_, _, method, _) -> method.equals("metadata.deposit") ? null : Duration.ZERO);

    heir.putBack(ofDrill);
    heir.sleep(Duration.ofSeconds(20));
    site.world.network().heal();
    heir.sleep(Duration.ofSeconds(10));

    assertThat(Restoring.find(heir.node().metadata().image())).isNull();
  }

  @Test
  void aTakeoverSkipsPastARecoveryThatCameAfterItsBackup() {
    assertTakeoverSkipsPastRecovery(Duration.ofSeconds(2));
  }

  @Test
  void itDoesSoThoughTheClusterIsLostRightAfterTheNextAppend() {
    assertTakeoverSkipsPastRecovery(Duration.ZERO);
  }

  private void assertTakeoverSkipsPastRecovery(Duration beforeTheLoss) {
    var store = new MemoryStore();
    site.backUp(store);
    site.visit("ben").sleep(Duration.ofSeconds(3));
    site.putBack(images);
    expectStop();
    site.recoverPartitions(1);
    long used = lastOffsetAfter("cat");
    site.sleep(beforeTheLoss);
    site.loseLogNodes();

    Site heir = site.attached().restoreAndTakeOver(store);

    assertThat(heir.visit("dan").read().getLast().offset()).isGreaterThan(used);
  }

  private void expectStop() {
    site.sleep(Duration.ofSeconds(20));
    assertThat(site.logNodes()).noneMatch(site::leads);
    assertThat(site.hasAlarm("disk-rolled-back")).isTrue();
  }

  private long lastOffsetAfter(String... people) {
    List<Event> events = site.visit(people).read();
    return events.getLast().offset();
  }
}
