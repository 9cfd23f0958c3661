package io.shredlog.backup;

import static io.shredlog.backup.Site.POLICY;
import static io.shredlog.keeper.ErasureState.KEY_DESTROYED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.admin.OffsetRoutes.Committed;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.cluster.recovery.Vouching;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.erasureapi.CopyHandler;
import io.shredlog.erasureapi.KeeperHandler;
import io.shredlog.migration.api.Step;
import io.shredlog.partitions.EventPage;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.Partitions;
import io.shredlog.partitions.View;
import io.shredlog.partitions.holds.EventDeletion;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a drill serves, declares, and brings to its takeover. */
class DrillTest {
  private final MemoryStore store = new MemoryStore();

  private static void addStream(Site site, String name) {
    var stream = new Streams.NewStream(name, 1, StreamInfo.Contents.SEALED, POLICY, 0, 0);
    site.world.await(site.node().streams().create(stream));
  }

  private static Image image(Site site) {
    return site.world.await(site.node().metadata().latest());
  }

  private static void assertServesNothing(Site drill) {
    int leader = drill.leader();
    Partitions partitions = drill.services(leader).partitions();
    assertThat(drill.fetch(leader, 0).batches()).isEmpty();
    assertThat(drill.world.await(partitions.offsetAt(Site.PARTITION, Partitions.LATEST)).outcome())
        .isEqualTo(Outcome.OFFSET_NOT_AVAILABLE);
    var partition = partitions.find(Site.PARTITION).orElseThrow();
    var view = new View(partition.state().oldestGeneration(), true, false);
    assertThatThrownBy(
            () -> drill.world.await(partition.readInto(new EventPage(), view, 0, 1, 1 << 20)))
        .hasMessageContaining("serves nothing");
  }

  @Test
  void aTakeoverLoadsTheStreamThatTheDrillSkipped() {
    Site owner = Site.owner(1, POLICY).visit("ada");
    addStream(owner, "other");
    owner.backUp(store);
    Site drill = owner.attached().restore(store, Site.STREAM);
    owner.loseLogNodes();

    assertThat(drill.restoreAndTakeOver(store).names()).containsExactly("ADA");
  }

  @Test
  void aTakeoverUndoesARehearsalWhichAPlainRerunKeeps() {
    Site owner = Site.owner(2, POLICY).visit("ada", "ben");
    var saved = new Committed("warehouse", Site.STREAM, 0, 1, "");
    owner.offsets.add(saved);
    owner.backUp(store);
    Site drill = owner.attached().restore(store);
    var tried =
        List.of(
            new Committed("warehouse", Site.STREAM, 0, 2, ""),
            new Committed("new", Site.STREAM, 0, 2, ""));
    drill.offsets.clear();
    drill.offsets.addAll(tried);
    StreamInfo stream = StreamInfo.require(image(drill), Site.STREAM);
    var filtered =
        new ConsumerInfo("etl", stream.id(), true, ConsumerInfo.Reads.OPEN, List.of("x"), 1, 0);
    drill.world.await(
        drill.node().metadata().update(tx -> tx.put(ConsumerInfo.TABLE, filtered.key(), filtered)));

    assertThat(drill.restore(store).offsets).isEqualTo(tried);
    assertThat(drill.restoreAndTakeOver(store).offsets).containsExactly(saved);
    assertThat(ConsumerInfo.of(image(drill), stream)).isEmpty();
  }

  @Test
  void aDrillKeepsItsEventsFromRetentionAndFromTheOperator() {
    Site owner = Site.owner(3, POLICY).visit("ada");
    owner.call(
        StreamRoutes.ALTER, new Streams.Alteration(Site.STREAM, null, 20_000L, null, null, null));
    owner.backUp(store);
    Site drill = owner.attached().restore(store);

    drill.sleep(Duration.ofSeconds(60));

    assertThatThrownBy(
            () -> drill.call(EventDeletion.TRIM, new EventDeletion.Trim(Site.STREAM, 0, 1, null)))
        .hasMessageContaining("drill");
    assertThatThrownBy(() -> drill.world.await(drill.node().streams().delete(Site.STREAM)))
        .hasMessageContaining("drill");
    assertThat(
            drill
                .services(drill.leader())
                .partitions()
                .find(Site.PARTITION)
                .orElseThrow()
                .state()
                .startOffset())
        .isZero();
  }

  @Test
  void aRerunThatSkipsAPlaintextStreamStillDeclaresIt() {
    Site owner = Site.owner(4, null).visit("ada");
    owner.backUp(store);
    Site drill = owner.attached().restore(store);
    owner.migrate(POLICY, Step.READERS, Step.RETIRE);
    owner.backUp(new MemoryStore());
    drill.eventually("the drill stops", () -> drill.hasAlarm("drill-outdated"));

    drill.restore(store, Site.STREAM);
    drill.eventually("the alarm ends", () -> !drill.hasAlarm("drill-outdated"));

    owner.eraseAndSeeHeld("ada");
    assertThat(drill.names()).containsExactly("null");
  }

  @Test
  void aDrillOfAStreamThatWasReclassifiedAndDeletedIsWaitedFor() {
    Site owner = Site.owner(5, null).visit("ada");
    classify(owner, StreamInfo.Contents.NO_PERSONAL_DATA);
    String id = owner.backUp(store).backup().id();
    classify(owner, StreamInfo.Contents.PLAINTEXT);
    owner.sleep(Duration.ofSeconds(1));
    owner.world.await(owner.node().streams().delete(Site.STREAM));
    Site drill = owner.attached().restore(store);
    owner.call(BackupRoutes.REVOKE, new BackupRoutes.Of(id));

    owner.eraseAndSeeHeld("ada");

    assertThat(StreamInfo.require(image(drill), Site.STREAM).contents())
        .isEqualTo(StreamInfo.Contents.PLAINTEXT);
  }

  private static void classify(Site site, StreamInfo.Contents contents) {
    site.call(StreamRoutes.CLASSIFY, new StreamRoutes.Classification(Site.STREAM, contents));
  }

  @Test
  void onlyTheOwnerWritesADrillOffAndATakeoverRemembers() {
    Site owner = Site.owner(6, null).visit("ada");
    owner.backUp(store);
    Site drill = owner.attached().restore(store);

    assertThatThrownBy(() -> drill.writeOff("drill/")).hasMessageContaining("is a drill");
    Site heir = owner.writeOff("drill/").attached().restoreAndTakeOver(store);

    assertThat(heir.call(CopyHandler.LIST, new CopyHandler.Filter(true)))
        .anyMatch(copy -> copy.id().startsWith("drill/") && copy.writtenOff() != null);
  }

  @Test
  void aDrillThatCannotReachTheKeepersServesNothing() {
    Site owner = Site.owner(7, null).visit("ada");
    owner.backUp(store);
    Site drill = owner.attached().restore(store);
    assertThat(drill.names()).containsExactly("ADA");
    List<Integer> keepers = owner.cluster.ids().subList(3, 7);

    keepers.forEach(keeper -> owner.cluster.machine(keeper).pause());
    drill.sleep(Duration.ofSeconds(4));

    assertThat(drill.fetch(drill.leader(), 0).batches()).isEmpty();
    // Until its leases have run out it can't tell whether it was paused, and refuses for that.
    drill.sleep(Duration.ofSeconds(2));
    assertServesNothing(drill);
    keepers.forEach(keeper -> owner.cluster.machine(keeper).resume());
    assertThat(drill.names()).containsExactly("ADA");
  }

  @Test
  void aDrillOfARevokedBackupHearsOfALaterPolicy() {
    Site owner = Site.owner(8, null).visit("ada");
    String id = owner.backUp(store).backup().id();
    Site drill = owner.attached().restore(store);
    owner.call(BackupRoutes.REVOKE, new BackupRoutes.Of(id));

    owner.migrate(POLICY, Step.READERS, Step.READERS);
    owner.erase("ada", KEY_DESTROYED);
    owner.sleep(Duration.ofSeconds(2));

    assertServesNothing(drill);
    assertThat(drill.hasAlarm("drill-outdated")).isTrue();
  }

  @Test
  void aRestoreThatIsCutShortServesNothingAndCannotSkipWhatItBegan() {
    Site owner = Site.owner(9, POLICY).visit("ada");
    owner.backUp(store);
    Site drill = owner.attached();
    assertThat(drill.node().streams().restoreGuard().hidesStreams()).isTrue();
    var job = drill.restoreJob(store);
    store.objects.keySet().removeIf(name -> name.startsWith("chunks/"));

    assertThatThrownBy(() -> job.run(List.of())).hasMessageContaining("missing");

    assertServesNothing(drill);
    assertThatThrownBy(() -> job.run(List.of(Site.STREAM)))
        .hasMessageContaining("can't be skipped");
  }

  @Test
  void anImportComesBackWithATakeoverAlone() {
    Site owner = Site.owner(10, POLICY).visit("ada");
    owner.world.await(
        owner.node().metadata().update(tx -> tx.put(Site.Feeds.TABLE, Site.STREAM, "on")));
    owner.backUp(store);
    Site drill = owner.attached().restore(store);

    assertThat(image(drill).all(Site.Feeds.TABLE)).isEmpty();
    assertThat(image(drill.restoreAndTakeOver(store)).all(Site.Feeds.TABLE))
        .containsExactly("stopped");
  }

  @Test
  void aDrillRaisesAnAlarmWhileItIsCutOffFromTheKeepers() {
    Site owner = Site.owner(4, POLICY).visit("ada");
    owner.backUp(store);
    Site drill = owner.attached().restore(store);
    List<NodeId> keepers = drill.settings.borrowedKeepers().stream().map(NodeInfo::id).toList();

    drill.world.network().partition(drill.logNodes().stream().map(NodeId::new).toList(), keepers);
    drill.eventually("the alarm is raised", () -> drill.hasAlarm("drill-cut-off"));

    drill.world.network().heal();
    drill.eventually("the alarm ends", () -> !drill.hasAlarm("drill-cut-off"));
    assertThat(drill.names()).containsExactly("ADA");
  }

  @Test
  void theKeepersCannotStandInForItsLeaseAsTheyHaveNoneOfItsMetadata() {
    Site owner = Site.owner(31, Site.POLICY).visit("ada");
    owner.backUp(store);
    Site drill = owner.attached().restore(store);

    assertThatThrownBy(() -> drill.world.await(drill.node().metadata().hearKeepers()))
        .hasMessageContaining("node of a drill");

    owner.loseLogNodes();
    assertThat(drill.world.await(drill.restoreAndTakeOver(store).node().metadata().hearKeepers()))
        .isEmpty();
  }

  @Test
  void itRescuesTheKeepersOnlyOnceTheirOwnerIsGone() {
    var saved = new MemoryStore();
    Site real = Site.owner(1, Site.POLICY).visit("ada");
    real.backUp(saved);
    Site tried = real.attached().restore(saved);
    var keeper = new Vouching.Vouch(List.of("keeper-3"), false);
    List.of(101, 102).forEach(lost -> real.cluster.machine(lost).cutPower());
    real.sleep(Duration.ofSeconds(10));

    assertThatThrownBy(() -> tried.call(KeeperHandler.RECOVER, Nothing.NOTHING))
        .hasMessageContaining("belong to another cluster");
    assertThatThrownBy(() -> tried.call(Vouching.VOUCH, keeper))
        .hasMessageContaining("belong to another cluster");

    real.loseLogNodes();
    real.sleep(Duration.ofSeconds(10));
    assertThat(tried.call(Vouching.VOUCH, new Vouching.Vouch(null, true))).hasSize(3);
    assertThat(tried.call(Vouching.VOUCH, keeper)).allMatch(Vouching.Vouched::answered);
    assertThat(tried.call(KeeperHandler.RECOVER, Nothing.NOTHING).lost()).hasSize(2);
    assertThat(tried.names()).containsExactly("ADA");
  }

  @Test
  void anHeirThatHasYetToAdoptThemIsTheirOwner() {
    var saved = new MemoryStore();
    Site first = Site.owner(1, Site.POLICY).visit("ada");
    first.backUp(saved);
    first.loseLogNodes();
    Site heir = first.attached().restoreAndTakeOver(saved);
    Site tried = first.attached().restore(saved);
    List.of(101, 102).forEach(lost -> first.cluster.machine(lost).cutPower());
    first.sleep(Duration.ofSeconds(10));

    assertThatThrownBy(() -> tried.call(KeeperHandler.RECOVER, Nothing.NOTHING))
        .hasMessageContaining("belong to another cluster");
    assertThat(heir.call(KeeperHandler.RECOVER, Nothing.NOTHING).lost()).hasSize(2);
  }
}
