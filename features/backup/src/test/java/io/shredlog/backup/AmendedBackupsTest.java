package io.shredlog.backup;

import static io.shredlog.backup.Site.POLICY;
import static io.shredlog.keeper.ErasureState.ERASED;
import static io.shredlog.keeper.ErasureState.KEY_DESTROYED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.backup.client.Repository;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.cluster.readers.Recipients;
import io.shredlog.cluster.streams.ConsumerRoutes;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.keeper.ledger.LedgerCalls;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.Step;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A courier's phone was undeclared, and so sealed as the visitor's, until an amendment. */
class AmendedBackupsTest {
  private static final String AMENDED = POLICY + "      - {id: $.courier.id, owns: [$.courier]}\n";

  private final MemoryStore store = new MemoryStore();

  private static Site withCourier(long seed, Step through) {
    Site site = Site.owner(seed, null).visit("ben");
    site.migrate(POLICY, Step.READERS, through);
    site.tryAppend(
        List.of(
            "{\"type\":\"visit\",\"id\":\"ada\",\"courier\":{\"id\":\"cy\",\"phone\":\"555\"}}"));
    return site;
  }

  private static void amend(Site site, String policy) {
    site.call(MigrationRoutes.AMEND, new MigrationRoutes.Amend(Site.STREAM, policy));
  }

  private static boolean showsPhone(Site site) {
    return site.read().getLast().valueText().contains("555");
  }

  @Test
  void aBackupFromBeforeItIsWaitedForMaskedAndInTheEndRevoked() {
    Site owner = withCourier(1, Step.READERS);
    owner.backUp(store);
    amend(owner, AMENDED);
    owner.migrate(AMENDED, Step.WRITERS, Step.RETIRE);

    owner.eraseAndSeeHeld("cy");

    assertThat(owner.kindsOfCopy()).containsExactly("backup");
    assertThat(showsPhone(owner.attached().restore(store))).isFalse();
    assertThat(owner.backUp(store).backup().plaintext()).isEmpty();
    assertThat(new Repository(store).newest().manifest().outline().streams())
        .noneMatch(stream -> stream.sharing() != null);
    owner.writeOff("drill").awaitErasure("cy", ERASED);
    assertThat(showsPhone(owner.attached().restore(store))).isFalse();
  }

  @Test
  void onceTheStreamIsDeletedErasuresWaitOnlyForWhatStillHasItsEvents() {
    Site owner = withCourier(7, Step.WRITERS);
    String backup = owner.backUp(store).backup().id();
    amend(owner, AMENDED);
    owner.migrate(AMENDED, Step.BACKFILL, Step.RETIRE);
    owner.call(
        ConsumerRoutes.SET,
        new ConsumerRoutes.Declaration(
            "archive", Site.STREAM, ConsumerInfo.Reads.SEALED, List.of(), null));
    owner.eraseAndSeeHeld("cy");

    owner.call(StreamRoutes.DELETE, new StreamRoutes.Deletion(Site.STREAM, null));
    owner.sleep(Duration.ofSeconds(10));

    assertThat(owner.kindsOfCopy()).containsOnly("backup", Recipients.KEPT);
    owner.call(BackupRoutes.REVOKE, new BackupRoutes.Of(backup));
    owner.call(ConsumerRoutes.PURGED, new ConsumerRoutes.Purged("archive"));
    owner.awaitErasure("cy", ERASED);
  }

  @Test
  void aNodeThatIsDownAtTheDeletionHoldsErasuresThoughItHadScrubbedItsHistory() {
    Site owner = withCourier(8, Step.WRITERS);
    amend(owner, AMENDED);
    owner.eraseAndSeeHeld("cy");
    owner.eventually(
        "each disk is scrubbed",
        () ->
            owner.node().metadata().image().all(PlaintextCopy.TABLE).stream()
                .filter(copy -> copy.kind().equals(PlaintextCopy.DISK))
                .allMatch(copy -> copy.cleanThrough() >= 2));
    owner.cluster.machine(3).kill();
    owner.sleep(Duration.ofSeconds(10));

    owner.call(StreamRoutes.DELETE, new StreamRoutes.Deletion(Site.STREAM, null));
    owner.sleep(Duration.ofSeconds(20));

    assertThat(owner.erasure("cy")).isEqualTo(KEY_DESTROYED);
    owner.cluster.startAll();
    owner.awaitErasure("cy", ERASED);
  }

  @Test
  void aStreamIsNotDeletedUntilTheLedgerKnowsThatItsBackupIsOutdated() {
    Site owner = withCourier(9, Step.RETIRE);
    owner.backUp(store);
    owner
        .world
        .network()
        .intercept(
            (_, _, method, _) -> method.equals(LedgerCalls.SUBMIT.name()) ? null : Duration.ZERO);
    var admin = owner.node().admin();
    var migrate = new MigrationRoutes.Readers(Site.STREAM, AMENDED, ConsumerInfo.Reads.OPEN);
    assertThatThrownBy(
            () -> owner.world.await(admin.call("admin", MigrationRoutes.READERS, migrate)))
        .hasMessageContaining("have not noted");

    var deletion = new StreamRoutes.Deletion(Site.STREAM, null);
    assertThatThrownBy(() -> owner.world.await(admin.call("admin", StreamRoutes.DELETE, deletion)))
        .hasMessageContaining("is not deleted");

    owner.world.network().heal();
    owner.call(StreamRoutes.DELETE, deletion);
    owner.eraseAndSeeHeld("cy");
    assertThat(owner.kindsOfCopy()).containsExactly("backup");
  }

  @Test
  void aDrillFromBeforeItStopsAndTakesOverWithIt() {
    Site owner = withCourier(2, Step.READERS);
    owner.backUp(store);
    Site drill = owner.attached().restore(store);
    amend(owner, AMENDED);
    owner.erase("cy", KEY_DESTROYED);
    owner.sleep(Duration.ofSeconds(2));

    assertThat(drill.hasAlarm("drill-outdated")).isTrue();
    assertThat(showsPhone(drill.restoreAndTakeOver(store))).isFalse();
    assertThat(drill.backUp(new MemoryStore()).backup().plaintext()).isEmpty();
  }

  @Test
  void aLaterBackupSealsAfreshWhatTheClusterHadSealedBeforeIt() {
    Site owner = withCourier(3, Step.WRITERS);
    amend(owner, AMENDED);
    assertThat(owner.backUp(store).backup().plaintext()).isEmpty();
    Site drill = owner.attached().restore(store);
    assertThat(showsPhone(drill)).isTrue();

    owner.erase("cy", KEY_DESTROYED);

    assertThat(showsPhone(drill)).isFalse();
  }

  @Test
  void oneThatMovesNoValueOutdatesNothingAndSurvivesATakeover() {
    String wider = POLICY.replace("$.city]", "$.city, $.weather]");
    Site owner = Site.owner(4, POLICY).visit("ada");
    owner.backUp(store);
    amend(owner, wider);
    owner.erase("ada", ERASED);

    Site heir = owner.attached().restoreAndTakeOver(store);

    StreamInfo stream = StreamInfo.require(heir.node().metadata().image(), Site.STREAM);
    assertThat(stream.policy()).isEqualTo(wider);
    assertThat(stream.migrating()).isFalse();
  }

  @Test
  void aBackupStoresEventsUnderTheTypeThatAnAmendmentGaveThem() {
    String any = "  \"*\":\n    clear: [key, $.type]\n";
    Site owner = Site.owner(5, POLICY + any).visit("ada");
    owner.tryAppend(List.of("{\"type\":\"gift\"}"));
    amend(owner, POLICY + any + any.replace("\"*\"", "gift"));
    owner.backUp(store);
    Site drill = owner.attached().restore(store);
    String id = StreamInfo.require(drill.node().metadata().image(), Site.STREAM).id();
    var gifts =
        new ConsumerInfo("reader", id, true, ConsumerInfo.Reads.OPEN, List.of("gift"), 60_000, 0);

    drill.world.await(
        drill.node().metadata().update(tx -> tx.put(ConsumerInfo.TABLE, gifts.key(), gifts)));
    drill.sleep(Duration.ofSeconds(1));

    assertThat(drill.fetch(drill.leader(), 0).batches())
        .flatMap(batch -> new EventBatch().read(batch.duplicate()).events())
        .anyMatch(event -> event.valueText().contains("gift"));
  }

  @Test
  void aLaterBackupHasWhomItNamesInAQuarantinedEvent() {
    String first =
        POLICY.replace("$.city]", "$.city, $.user]") + "unattributed: quarantine\nversion: 2\n";
    Site owner = Site.owner(21, first);
    owner.visit("ben").tryAppend(List.of("{\"type\":\"visit\",\"user\":\"ada\",\"name\":\"ADA\"}"));
    amend(owner, first.replace("id: $.id", "id: [$.id, $.user]"));
    owner.sleep(Duration.ofSeconds(5));
    owner.backUp(store);
    owner.erase("ada", KEY_DESTROYED);

    Site drill = owner.attached().restore(store);

    assertThat(drill.open(drill.readSealed()).stream().map(Site::nameIn))
        .containsExactly("BEN", "null");
  }

  @ParameterizedTest
  @ValueSource(strings = {"version: 1\n", "version: 2\n"})
  void whatWasQuarantinedIsStillBackedUpOnceThePolicyRefusesItsLike(String version) {
    String pair =
        "  pair: {clear: [key, $.type, $.a, $.b], people: [{id: $.a, owns: [$.x]}, {id: $.b, owns: [$.y]}]}\n";
    Site owner = Site.owner(6, version + POLICY + pair + "unattributed: quarantine\n").visit("ada");
    owner.tryAppend(List.of("junk"));
    // Only version 1 takes this.
    owner.tryAppend(List.of("{\"type\":\"pair\",\"a\":\"ada\",\"b\":\"ben\",\"z\":\"ZED\"}"));
    List<String> before = owner.open(owner.readSealed()).stream().map(Event::valueText).toList();
    amend(owner, version + POLICY + pair + "  gift: {clear: [key, $.type]}\n");
    owner.sleep(Duration.ofSeconds(2));
    owner.backUp(store);

    Site drill = owner.attached().restore(store);

    List<Event> sealed = drill.readSealed();
    assertThat(drill.open(sealed)).map(Event::valueText).isEqualTo(before).contains("junk");
    assertThat(sealed.get(1).headerText("shredlog-quarantined")).isEqualTo("true");
    owner.erase("ben", KEY_DESTROYED);
    assertThat(drill.open(sealed)).map(Event::valueText).isEqualTo(before);
    assertThat(sealed)
        .filteredOn(event -> String.valueOf(event.valueText()).contains("pair"))
        .hasSize(version.contains("1") ? 1 : 0)
        .allMatch(event -> "part".equals(event.headerText("shredlog-quarantined")))
        .noneMatch(event -> event.valueText().contains("ZED"));
  }
}
