package io.shredlog.backup;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.keeper.ErasureState;
import io.shredlog.migration.api.ExportRoutes;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.QuarantineRoutes;
import io.shredlog.migration.api.Step;
import io.shredlog.migration.model.MisplacedValues;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.Fetch;
import io.shredlog.partitions.LogCut;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.holds.EventDeletion;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.transactions.Caller;
import io.shredlog.transactions.ProducerEpoch;
import io.shredlog.transactions.TransactionShards;
import io.shredlog.transactions.coordinator.Transactions;
import io.shredlog.transactions.coordinator.Verdict;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions where they meet backups and migrations. */
class WholeTransactionsTest {
  private static final String QUARANTINING = "version: 2\nunattributed: quarantine\n" + Site.POLICY;
  private static final ExportRoutes.Place START = new ExportRoutes.Place(Site.STREAM, 0, 0, null);

  private final MemoryStore store = new MemoryStore();

  static final class Writer {
    private final Site site;
    private final String id;
    private final Caller caller;
    private Transactions coordinator;
    private ProducerEpoch epoch;
    private boolean hasAborted;
    private final Map<PartitionId, Integer> sent = new HashMap<>();

    Writer(Site site) {
      this(site, "job");
    }

    Writer(Site site, String id) {
      this.id = id;
      this.site = site;
      site.world.await(TransactionShards.place(site.node()));
      site.sleep(ofSeconds(3));
      caller = new Caller(Caller.nextConnection(), true);
      for (int node : site.logNodes()) {
        Transactions here = site.services(node).partitions().transactions();
        var granted =
            site.world.await(here.init(new Transactions.Claim(id, 3_600_000, null, 0), caller));
        if (granted.verdict() == Verdict.OK) {
          coordinator = here;
          epoch = granted.producer();
        }
      }
    }

    Writer visit(String person) {
      return write("{\"type\":\"visit\",\"id\":\"%s\",\"name\":\"%S\"}".formatted(person, person));
    }

    Writer write(String value) {
      return write(Site.PARTITION, value);
    }

    Writer write(PartitionId partition, String value) {
      Image image = site.node().metadata().image();
      assertThat(
              site.world.await(
                  coordinator.add(
                      id,
                      epoch,
                      Placement.of(image, StreamInfo.require(image, partition.stream())),
                      caller)))
          .isEqualTo(Verdict.OK);
      var bytes =
          new BatchWriter(Compression.NONE)
              .addAll(EventBatch.of(List.of(Event.of(0, null, value))))
              .producer(epoch.id(), epoch.epoch(), sent.merge(partition, 1, Integer::sum) - 1)
              .buffer();
      var batch = new Appender.Batch(partition, bytes, null, id);
      Appender appender = site.services(site.leader(partition)).partitions().appender();
      Supplier<Outcome> send =
          () -> site.world.await(appender.append(List.of(batch), true)).getFirst().outcome();
      // After an abort, a batch counts only once it has come twice.
      Outcome first = send.get();
      assertThat(hasAborted && first == Outcome.TRY_AGAIN ? send.get() : first)
          .isEqualTo(Outcome.OK);
      return this;
    }

    Writer end(boolean commit) {
      hasAborted |= !commit;
      assertThat(site.world.await(coordinator.end(id, epoch, commit, caller)))
          .isEqualTo(Verdict.OK);
      return this;
    }
  }

  private static List<String> namesIn(Site site) {
    return namesIn(site, 0);
  }

  private static List<String> namesIn(Site site, long from) {
    var events = new EventBatch();
    site.eventually(
        "the last event is read",
        () -> {
          Fetch.Part part = site.fetch(site.leader(), from);
          events.clear();
          part.batches().forEach(batch -> events.readAll(batch.duplicate()));
          return events.count() > 0
              && events.offset(events.count() - 1) + 1 == part.highWatermark();
        });
    return events.events().stream().map(Site::nameIn).toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackupLeavesOutAnOpenOneAndTheNextHasItWhole(boolean next) {
    Site owner = Site.owner(1, Site.POLICY).visit("ada");
    Writer writer = new Writer(owner).visit("aborted").end(false).visit("bea");
    owner.visit("cy").backUp(store);
    writer.visit("dee").end(true);
    if (next) {
      owner.backUp(store);
    }

    assertThat(namesIn(owner.attached().restore(store)))
        .isEqualTo(next ? List.of("ADA", "BEA", "CY", "DEE") : List.of("ADA", "CY"));
  }

  @Test
  void noTrimTakesEventsFromUnderABackup() {
    Site owner = Site.owner(1, Site.POLICY);
    new Writer(owner).visit("ada").visit("bea").end(true);
    var trim = new EventDeletion.Trim(Site.STREAM, 0, 1, null);
    owner.backUp(
        store,
        BackupRoutes.EVENTS,
        () ->
            assertThatThrownBy(() -> owner.call(EventDeletion.TRIM, trim))
                .hasMessageContaining("A backup is copying"));

    assertThat(owner.call(EventDeletion.TRIM, trim).startOffset()).isOne();
    assertThat(namesIn(owner.attached().restore(store))).containsExactly("ADA", "BEA");
  }

  @Test
  void aBackupThatWasSilentUntilATrimWentAheadBeginsAgain() {
    Site owner = Site.owner(1, Site.POLICY);
    Writer writer = new Writer(owner).visit("input").end(true);
    owner.backUp(
        store,
        BackupRoutes.EVENTS,
        () -> {
          writer.visit("result").end(true);
          owner.sleep(ofSeconds(301));
          owner.call(EventDeletion.TRIM, new EventDeletion.Trim(Site.STREAM, 0, 1, null));
        });

    assertThat(namesIn(owner.attached().restore(store), 1)).containsExactly("RESULT");
  }

  @Test
  void aBackupThatIsRevokedDoesNotBeginAgain() {
    Site owner = Site.owner(1, Site.POLICY).visit("ada");
    Runnable revoke =
        () -> {
          owner.call(BackupRoutes.REVOKE, new BackupRoutes.Of(owner.backups().getFirst().id()));
          owner.sleep(ofSeconds(2));
        };

    assertThatThrownBy(() -> owner.backUp(store, BackupRoutes.EVENTS, revoke))
        .hasMessageContaining("revoked");
    assertThat(owner.backups()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"visits, 2", "credits, 0"})
  void aBackupHasAllOfOneThatWroteToAPartitionMadeAsItBegan(String stream, int index) {
    Site owner = Site.owner(12, null);
    var writer = new Writer(owner);
    var added = new PartitionId(stream, index);

    owner.backUp(
        store,
        BackupRoutes.MOMENT,
        () -> {
          if (stream.equals(Site.STREAM)) {
            owner.call(
                StreamRoutes.ALTER, new Streams.Alteration(stream, 3, null, null, null, null));
          } else {
            owner.call(
                StreamRoutes.CREATE,
                new Streams.NewStream(stream, 1, StreamInfo.Contents.PLAINTEXT, null, 0, 0));
          }
          writer.visit("debit").write(added, "credit").end(true);
        });

    Site drill = owner.attached().restore(store);
    assertThat(namesIn(drill)).containsExactly("DEBIT");
    assertThat(
            drill
                .services(drill.leader(added))
                .partitions()
                .find(added)
                .orElseThrow()
                .state()
                .stableEnd())
        .isEqualTo(1);
  }

  @Test
  void expiryPastABackupsMomentLeavesNothingThatExpiredOrCameLater() {
    Site owner = Site.owner(14, null);
    Writer writer = new Writer(owner).visit("ada").end(true);

    owner.backUp(
        store,
        BackupRoutes.EVENTS,
        () -> {
          writer.visit("bea").end(true).visit("cy").end(true);
          var led = owner.services(owner.leader()).partitions().find(Site.PARTITION);
          owner.world.await(led.orElseThrow().commands().dropBefore(2));
        });

    Site heir = owner.attached().restoreAndTakeOver(store).visit("dee");
    assertThat(heir.readSealed()).map(Site::nameIn).containsExactly("DEE");
  }

  @Test
  void aBackupBeginsAgainIfTheFirstOneComesMeanwhile() {
    Site owner = Site.owner(13, null).visit("ada");

    owner.backUp(store, BackupRoutes.EVENTS, () -> new Writer(owner).visit("bea").end(true));

    assertThat(namesIn(owner.attached().restore(store))).containsExactly("ADA", "BEA");
  }

  @Test
  void oneMaySpanTheMarkerAndAbortedPlaintextIsScrubbedThoughItIsBroken() {
    Site owner = Site.owner(2, null).visit("ada");
    Writer writer =
        new Writer(owner)
            .visit("zebedee")
            .write("{broken")
            .end(false)
            .visit("quentin")
            .visit("bea");
    owner.migrate(Site.POLICY, Step.READERS, Step.READERS);
    var visits = new MigrationRoutes.Of(Site.STREAM);
    owner.call(MigrationRoutes.WRITERS, visits);
    owner.sleep(ofSeconds(10));
    assertThat(owner.call(MigrationRoutes.STATUS, visits).hasFinished(Step.WRITERS)).isFalse();
    assertThat(owner.call(MigrationRoutes.STATUS, visits).waitingFor())
        .singleElement()
        .asString()
        .contains("transaction list");
    writer.visit("cy").end(true);
    owner.eventually(
        "the step ends",
        () -> owner.call(MigrationRoutes.STATUS, visits).hasFinished(Step.WRITERS));
    owner.erase("zebedee", ErasureState.ERASED);
    owner.erase("quentin", ErasureState.ERASED);

    assertThat(
            owner.images().stream()
                .flatMap(disk -> disk.contents().values().stream())
                .map(bytes -> new String(bytes, StandardCharsets.ISO_8859_1)))
        .noneMatch(file -> file.contains("ZEBEDEE") || file.contains("QUENTIN"));
    owner.migrate(Site.POLICY, Step.BACKFILL, Step.RETIRE);
    assertThat(namesIn(owner)).containsExactly("ADA", "null", "BEA", "CY");
  }

  @Test
  void aReadOfStoredEventsStopsAtAnOpenOneAndAtACutThoughTheMarkerLiesBeyond() {
    Site owner = Site.owner(3, null).visit("ada");
    var writer = new Writer(owner);
    Partition partition =
        owner.services(owner.leader()).partitions().find(Site.PARTITION).orElseThrow();
    LogCut cut = owner.world.await(partition.cut());
    writer.visit("bea");
    owner.migrate(Site.POLICY, Step.READERS, Step.READERS);
    owner.call(MigrationRoutes.WRITERS, new MigrationRoutes.Of(Site.STREAM));
    owner.eventually("the marker is written", () -> partition.state().generation() == 1);

    assertThat(List.of(partition, partition.asOf(cut)))
        .extracting(
            events -> owner.world.await(events.readStored(0, 0, 1 << 20, 1 << 20)).endOffset())
        .containsExactly(1L, 1L);
  }

  @Test
  void anExportHasWhatIsCommittedBehindAnOpenOne() {
    Site owner = Site.owner(4, Site.POLICY).visit("ada");
    new Writer(owner).visit("ada").end(false).visit("ada");
    owner.visit("ada");

    assertThat(owner.call(ExportRoutes.EXPORT, new ExportRoutes.Search("ada", START)).events())
        .extracting(ExportRoutes.Exported::offset)
        .containsExactly(0L, 3L);
  }

  @Test
  void theQuarantineListsWhatIsCommittedBehindAnOpenOne() {
    Site owner = Site.owner(5, QUARANTINING).visit("ada");
    new Writer(owner).write("{\"type\":\"call\"}");
    assertThat(owner.tryAppend(List.of("{\"type\":\"call\"}"))).isEqualTo(Outcome.OK);

    assertThat(
            owner
                .call(QuarantineRoutes.LIST, new QuarantineRoutes.Search(Site.STREAM, START))
                .events())
        .extracting(QuarantineRoutes.Quarantined::offset)
        .containsExactly(2L);
  }

  @Test
  void anAbortedEventInQuarantineIsNotListedAndItsKeyHoldsErasures() {
    Site owner = Site.owner(11, QUARANTINING).visit("ada");
    new Writer(owner).write("{\"type\":\"call\",\"from\":\"ada\"}").end(false);

    assertThat(
            owner
                .call(QuarantineRoutes.LIST, new QuarantineRoutes.Search(Site.STREAM, START))
                .events())
        .isEmpty();
    owner.eraseAndSeeHeld("ada");
  }

  @Test
  void noOverrideDeletesAHeldEventBehindAnOpenOne() {
    Site owner = Site.owner(6, Site.POLICY).visit("ada");
    Writer writer = new Writer(owner).visit("bea");
    owner.visit("cy");
    owner.call(ErasureRoutes.HOLD_ADD, new ErasureRoutes.AddHold(List.of("cy"), "CASE-1"));
    var deletion = new StreamRoutes.Deletion(Site.STREAM, true);

    assertThatThrownBy(
            () ->
                owner.world.await(
                    owner.node().admin().call("admin", StreamRoutes.DELETE, deletion)))
        .hasMessageContaining("still being searched");
    writer.end(true);
    assertThatThrownBy(() -> owner.call(StreamRoutes.DELETE, deletion))
        .hasMessageContaining("has events of people under");
  }

  @Test
  void theSearchForWhichErasuresWaitEndsThoughOneIsAlwaysOpen() {
    Site owner = Site.owner(7, Site.POLICY).visit("ada");
    Writer writer = new Writer(owner).visit("bea");
    Writer other = new Writer(owner, "other").visit("cy");
    owner.world.await(
        owner
            .node()
            .metadata()
            .update(tx -> MisplacedValues.inheritAgain(tx, StreamInfo.require(tx, Site.STREAM))));
    owner.erase("ada", ErasureState.KEY_DESTROYED);
    for (int checkpoint = 0; checkpoint < 8; checkpoint++) {
      owner.sleep(ofSeconds(7));
      (checkpoint % 2 == 0 ? writer : other).end(true).visit("bea");
    }

    assertThat(owner.erasure("ada")).isEqualTo(ErasureState.ERASED);
  }

  @Test
  void anOpenOneWithNothingToKeepDoesNotDelayTheQuarantinesEnd() {
    Site owner = Site.owner(8, QUARANTINING).visit("ada");
    owner.call(ErasureRoutes.HOLD_ADD, new ErasureRoutes.AddHold(List.of("cy"), "CASE-1"));
    new Writer(owner).visit("cy").write("{\"type\":\"call\"}");

    assertThatCode(owner::searchQuarantine).doesNotThrowAnyException();
  }

  @Test
  void aHeldPersonsAbortedEventKeepsNoStream() {
    Site owner = Site.owner(9, Site.POLICY).visit("ada");
    Writer writer = new Writer(owner).visit("cy");
    owner.call(ErasureRoutes.HOLD_ADD, new ErasureRoutes.AddHold(List.of("cy"), "CASE-1"));
    var deletion = new StreamRoutes.Deletion(Site.STREAM, false);
    assertThatThrownBy(
            () ->
                owner.world.await(
                    owner.node().admin().call("admin", StreamRoutes.DELETE, deletion)))
        .hasMessageContaining("still being searched");

    writer.end(false);
    owner.call(StreamRoutes.DELETE, deletion);

    assertThat(owner.node().metadata().image().get(StreamInfo.TABLE, Site.STREAM)).isNull();
  }

  @Test
  void afterATakeoverAnIdStartsAfreshAndWhatWasOpenIsGone() {
    Site owner = Site.owner(10, Site.POLICY);
    new Writer(owner).visit("ada").end(true).visit("open");
    owner.visit("bea").backUp(store);
    owner.loseLogNodes();
    Site heir = owner.attached().restoreAndTakeOver(store);

    assertThat(new Writer(heir).visit("cy").end(true).epoch.epoch()).isZero();
    assertThat(namesIn(heir)).containsExactly("ADA", "BEA", "CY");
  }
}
