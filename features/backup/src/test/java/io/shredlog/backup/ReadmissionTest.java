package io.shredlog.backup;

import static io.shredlog.backup.Site.POLICY;
import static io.shredlog.keeper.ErasureState.ERASED;
import static io.shredlog.keeper.ErasureState.ERASED_IN_PART;
import static io.shredlog.keeper.ErasureState.HELD;
import static io.shredlog.keeper.ErasureState.KEY_DESTROYED;
import static io.shredlog.keeper.ErasureState.NONE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.Role;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.admin.OffsetRoutes;
import io.shredlog.cluster.marks.ExpectedPolicy;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.erasureapi.Purges;
import io.shredlog.erasureapi.PurposeHandler;
import io.shredlog.erasureapi.ReadmitHandler;
import io.shredlog.keeper.ErasureState;
import io.shredlog.migration.api.ExportRoutes;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.QuarantineRoutes;
import io.shredlog.migration.api.Step;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.Partition;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.BlockBatch;
import io.shredlog.records.Compression;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Someone who was erased comes back, and meets the other features. */
class ReadmissionTest {
  private static final String TAXED =
      POLICY.replace(", $.city]", "]") + "      - {id: $.id, purpose: tax, owns: [$.city]}\n";
  private static final String GIFTS_CLEAR = POLICY.replace("$.city]", "$.city, $.to, $.gift]");
  private static final String GIFTS_OWNED =
      POLICY.replace("$.city]", "$.city, $.to]") + "      - {id: $.to, owns: [$.gift]}\n";
  private static final String GIFT =
      "{\"type\":\"visit\",\"id\":\"ben\",\"to\":\"ada\",\"gift\":\"Hat\"}";
  private static final MigrationRoutes.Readers DROPPING =
      new MigrationRoutes.Readers(Site.STREAM, GIFTS_OWNED, ConsumerInfo.Reads.OPEN, null, true);
  private static final long YEARS = Duration.ofDays(999).toMillis();

  private final MemoryStore store = new MemoryStore();

  @Test
  void herNewEventsHaveValuesAndHerOldOnesNeverDo() {
    String dropping = POLICY + "late_writes: drop";
    Site site = Site.owner(1, dropping);
    visit(site, "ada", "FUTURE", YEARS);
    long beforeErasure = now(site);
    erase(site, "ada", "T-1", ERASED);
    visit(site, "ada", "LATE", 0);

    assertThat(readmit(site, "ada").readmitted()).isOne();
    visit(site, "ada", "BACK", 0);
    visit(site, "ada", "REPLAYED", beforeErasure - now(site));

    assertThat(site.names()).containsExactly("null", "null", "BACK", "null");
    assertThat(site.read().get(2).headers()).isEmpty();
    assertThat(readmit(site, "ada").already()).isOne();
    assertThat(show(site, "ada").state()).isEqualTo(NONE);
    assertThat(show(site, "ada").hasKey()).isTrue();
    assertThat(show(site, "ada").pastLives()).hasSize(1);
    site.migrateAgain(dropping);
    assertThat(site.names()).containsExactly("null", "null", "BACK", "null");
  }

  @Test
  void herNewLifeKeepsItsKeyInABatchThatIsStoredAsABlock() {
    Site site = back(1, POLICY);
    site.erase("ben", ERASED);
    var events = new EventBatch();
    var expected = new ArrayList<>(List.of("null", "null", "BACK"));
    for (int n = 0; n < 60; n++) {
      String id = n % 10 == 5 ? "ada" : n % 10 == 7 ? "ben" : "p" + n;
      String json =
          "{\"type\":\"visit\",\"id\":\"%s\",\"city\":\"Hull\",\"name\":\"N\"}".formatted(id);
      byte[] value = Event.of(0, null, json).value();
      events.add(new Event(n, now(site) + 1000, null, value, List.of()));
      expected.add(id.equals("ben") ? "null" : "N");
    }

    assertThat(site.tryAppend(events)).isEqualTo(Outcome.OK);

    site.sleep(Duration.ofSeconds(2));
    int leader = site.leader();
    site.cluster.machine(leader).kill();
    Partition partition =
        site.services(site.leader()).partitions().find(Site.PARTITION).orElseThrow();
    assertThat(site.world.await(partition.readStored(1, 3, 1 << 20, 1 << 20)).batches())
        .singleElement()
        .matches(batch -> BlockBatch.isBlock(batch.bytes()));
    assertThat(site.names()).isEqualTo(expected);
  }

  @Test
  void itWaitsForAConsumerThatWouldPurgeHerNewLife() {
    Site site = Site.owner(90, POLICY).visit("ada", "ben", "cy");
    site.world.await(
        site.node()
            .streams()
            .create(
                new Streams.NewStream(Purges.TOPIC, 1, StreamInfo.Contents.SEALED, POLICY, 0, 0)));
    erase(site, "cy", "T-1", ERASED);
    commitNotices(site, "cy");
    erase(site, "ada", "T-2", ERASED);

    assertThatThrownBy(() -> readmit(site, "ada")).hasMessageContainingAll("crm", "--override");
    assertThat(show(site, "ada").state()).isEqualTo(ERASED);

    commitNotices(site, "ada");
    assertThat(readmit(site, "ada").readmitted()).isOne();
    erase(site, "ben", "T-3", ERASED);
    var anyway = new ReadmitHandler.Readmit(List.of("ben"), "BACK", true);
    assertThat(site.call(ReadmitHandler.READMIT, anyway).readmitted()).isOne();
  }

  private static void commitNotices(Site site, String through) {
    site.offsets.clear();
    site.offsets.add(
        new OffsetRoutes.Committed("crm", Purges.TOPIC, 0, show(site, through).position(), ""));
  }

  @Test
  void onlyANewReferenceErasesHerAgain() {
    Site site = back(2, POLICY);
    assertThat(site.call(ErasureRoutes.LIST, new ErasureRoutes.Page(0L, null)).erasures())
        .hasSize(1);

    for (String ref : new String[] {null, "T-1"}) {
      var old = ErasureRoutes.Erase.exactly(List.of("ben", "ada"), ref, null);
      assertThatThrownBy(() -> site.call(ErasureRoutes.ERASE, old))
          .hasMessageContaining("readmitted");
    }
    assertThat(site.names()).containsExactly("null", "BEN", "BACK");

    erase(site, "ada", "T-2", ERASED);
    erase(site, "ada", "T-1", ERASED);
    erase(site, "ada", "T-3", ERASED);
    assertThat(site.names()).containsExactly("null", "BEN", "null");
    assertThat(show(site, "ada").hasKey()).isFalse();
    readmit(site, "ada");
    visit(site, "ada", "THIRD", 0);
    assertThatThrownBy(() -> erase(site, "ada", "T-3", ERASED)).hasMessageContaining("readmitted");
    assertThat(site.names()).containsExactly("null", "BEN", "null", "THIRD");
    assertThat(show(site, "ada").pastLives()).hasSize(2).isSorted();
  }

  @Test
  void itIsRefusedUntilSheIsErasedAndEveryStreamSeals() {
    Site site = Site.owner(3, null).visit("ada", "ben");
    erase(site, "ada", "T-1", KEY_DESTROYED);
    assertThatThrownBy(() -> readmit(site, "ada")).hasMessageContaining("has no policy");
    site.migrate(POLICY, Step.READERS, Step.READERS);
    assertThatThrownBy(() -> readmit(site, "ada")).hasMessageContaining("migrate writers");
    site.migrate(POLICY, Step.WRITERS, Step.BACKFILL);
    site.awaitErasure("ada", ERASED);
    assertThatThrownBy(() -> readmit(site, "ada", "ben"))
        .hasMessageContaining("id number 2 has not been erased");
    assertThatThrownBy(() -> readmit(site, "shredlog-notices:2027-01-05"))
        .hasMessageContaining("named like a day");

    readmit(site, "ada");
    visit(site, "ada", "BACK", 0);

    assertThat(site.names()).containsExactly("null", "BEN", "BACK");
    site.migrate(POLICY, Step.CUTOVER, Step.RETIRE);
    assertThat(site.names()).containsExactly("null", "BEN", "BACK");
  }

  @Test
  void aPolicyThatNewlyFindsHerInALaterEventIsRefusedUnlessItMayDropThat() {
    Site site = back(4, GIFTS_CLEAR);
    append(site, GIFT, 0);

    assertThatThrownBy(() -> site.migrate(GIFTS_OWNED, Step.READERS, Step.READERS))
        .hasMessageContainingAll("offset 3", "--drop-readmitted");

    site.call(MigrationRoutes.READERS, DROPPING);
    site.migrate(GIFTS_OWNED, Step.READERS, Step.RETIRE);
    assertThat(site.names().get(2)).isEqualTo("BACK");
    assertThat(site.read().getLast().valueText()).doesNotContain("Hat");
  }

  @Test
  void itMayNotDropThatWhileSheIsHeld() {
    Site site = back(15, GIFTS_CLEAR);
    append(site, GIFT, 0);
    site.call(ErasureRoutes.HOLD_ADD, new ErasureRoutes.AddHold(List.of("ada"), "CASE"));

    assertThatThrownBy(() -> site.call(MigrationRoutes.READERS, DROPPING))
        .hasMessageContainingAll("offset 3", "legal hold");
    assertThat(site.read().getLast().valueText()).contains("Hat");

    site.call(ErasureRoutes.HOLD_RELEASE, new ErasureRoutes.ReleaseHold(List.of("ada"), null));
    site.call(MigrationRoutes.READERS, DROPPING);
  }

  @Test
  void suchAPolicyIsNotTakenUnsearchedWhileTheKeepersAreAway() {
    Site site = back(16, GIFTS_CLEAR);
    append(site, GIFT, 0);
    site.settings.foundersWith(Role.KEEPER).forEach(site.world.network()::isolate);
    var readers = new MigrationRoutes.Readers(Site.STREAM, GIFTS_OWNED, ConsumerInfo.Reads.OPEN);

    assertThatThrownBy(() -> site.call(MigrationRoutes.READERS, readers))
        .isInstanceOf(Refusal.class);

    site.world.network().heal();
    assertThat(site.read().getLast().valueText()).contains("Hat");
  }

  @Test
  void whatSheWritesBetweenReadersAndWritersIsKept() {
    Site site = back(17, GIFTS_CLEAR);
    site.migrate(GIFTS_OWNED, Step.READERS, Step.READERS);
    assertThat(tryAppend(site, GIFT)).isEqualTo(Outcome.TRY_AGAIN);
    visit(site, "ada", "STILL", 0);
    site.sleep(ExpectedPolicy.LEAST_LIFE.multipliedBy(2));
    assertThat(tryAppend(site, GIFT)).isEqualTo(Outcome.INVALID_RECORD);
    assertThat(tryAppend(site, GIFT.replace("ada", "cy"))).isEqualTo(Outcome.OK);

    site.migrate(GIFTS_OWNED, Step.WRITERS, Step.WRITERS);
    append(site, GIFT, 0);
    site.migrate(GIFTS_OWNED, Step.BACKFILL, Step.RETIRE);

    assertThat(site.names().subList(0, 4)).containsExactly("null", "BEN", "BACK", "STILL");
    assertThat(site.read().subList(4, 6)).allMatch(gift -> gift.valueText().contains("Hat"));
  }

  @Test
  void aStreamInPlaintextTakesNoneOfHersBetweenThemEither() {
    Site site = Site.owner(19, null);
    site.call(
        StreamRoutes.CLASSIFY,
        new StreamRoutes.Classification(Site.STREAM, StreamInfo.Contents.NO_PERSONAL_DATA));
    erase(site, "ada", "T-1", ERASED);
    readmit(site, "ada");
    site.migrate(POLICY, Step.READERS, Step.READERS);

    assertThat(tryAppend(site, "{\"type\":\"visit\",\"id\":\"ada\",\"name\":\"SOON\"}"))
        .isEqualTo(Outcome.TRY_AGAIN);
    visit(site, "ben", "BEN", 0);
    site.migrate(POLICY, Step.WRITERS, Step.WRITERS);
    visit(site, "ada", "BACK", 0);
    site.migrate(POLICY, Step.BACKFILL, Step.RETIRE);

    assertThat(site.names()).containsExactly("BEN", "BACK");
  }

  /** The event comes at each moment from before the search until after the first step. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 6, 8, 11, 15, 20, 30, 50})
  void whatSheWritesDuringTheSearchStopsThePolicyOrWaitsForIt(int afterMillis) {
    Site site = back(20 + afterMillis, GIFTS_CLEAR);
    var readers = new MigrationRoutes.Readers(Site.STREAM, GIFTS_OWNED, ConsumerInfo.Reads.OPEN);
    CompletableFuture<?> ordered =
        site.node().admin().call("tester", MigrationRoutes.READERS, readers);
    site.sleep(Duration.ofMillis(afterMillis));

    Outcome outcome = tryAppend(site, GIFT);

    if (site.world.await(ordered.handle((_, error) -> error == null))) {
      site.migrate(GIFTS_OWNED, Step.WRITERS, Step.RETIRE);
    }
    if (outcome != Outcome.OK) {
      append(site, GIFT, 0);
    }
    assertThat(site.read().getLast().valueText()).contains("Hat");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewLeaderLosesNothingOfHersBeforeTheOrderArrives(boolean byCrash) {
    Site site = back(80, GIFTS_CLEAR);
    int asked = site.node().self().id().value();
    List<Integer> others = site.logNodes().stream().filter(node -> node != asked).toList();
    site.eventually("another leads", () -> site.handOverTo(new NodeId(others.getFirst())));

    giveGiftWhileTheOrderIsOnItsWay(
        site,
        () -> {
          if (byCrash) {
            site.cluster.machine(others.getFirst()).kill();
            site.cluster.startAll();
          }
          site.eventually("a third leads", () -> site.handOverTo(new NodeId(others.getLast())));
        });
  }

  @Test
  void norDoesTheFirstReadmissionIfItComesAfterTheSearch() {
    Site site = Site.owner(81, GIFTS_CLEAR).visit("ada", "ben");
    site.call(ErasureRoutes.HOLD_ADD, new ErasureRoutes.AddHold(List.of("ben"), "CASE"));
    erase(site, "ada", "T-1", ERASED);

    giveGiftWhileTheOrderIsOnItsWay(site, () -> readmit(site, "ada"));
  }

  /** Whichever of the event and the policy is taken, the event must then have its values. */
  private static void giveGiftWhileTheOrderIsOnItsWay(Site site, Runnable first) {
    var isHeldUp = new AtomicBoolean();
    site.world
        .network()
        .intercept(
            (_, _, method, _) -> {
              if (!method.equals("metadata.commit-hurried")) {
                return Duration.ZERO;
              }
              isHeldUp.set(true);
              return null;
            });
    var readers = new MigrationRoutes.Readers(Site.STREAM, GIFTS_OWNED, ConsumerInfo.Reads.OPEN);
    CompletableFuture<?> ordered =
        site.node().admin().call("tester", MigrationRoutes.READERS, readers);
    site.eventually("the order is sent", isHeldUp::get);

    first.run();
    site.sleep(Duration.ofMillis(500));
    Outcome outcome = tryAppend(site, GIFT);
    assertThat(ordered).isNotDone();
    site.world.network().intercept((_, _, _, _) -> Duration.ZERO);

    site.world.await(ordered.handle((_, _) -> true));
    if (outcome == Outcome.OK) {
      assertThat(site.read().getLast().valueText()).contains("Hat");
      assertThatThrownBy(() -> site.call(MigrationRoutes.READERS, readers))
          .hasMessageContaining("--drop-readmitted");
    } else {
      site.migrate(GIFTS_OWNED, Step.READERS, Step.RETIRE);
      append(site, GIFT, 0);
      assertThat(site.read().getLast().valueText()).contains("Hat");
    }
  }

  @Test
  void aStricterPolicyGivesEachLifeItsOwnValues() {
    Site site = back(5, POLICY);

    site.migrate(Site.STRICTER, Step.READERS, Step.RETIRE);

    assertThat(site.cities()).containsExactly(false, true, true);
    erase(site, "ada", "T-2", ERASED);
    assertThat(site.cities()).containsExactly(false, true, false);
  }

  @Test
  void beginningToIgnoreCaseIsRefusedToo() {
    Site site = back(6, POLICY);

    assertThatThrownBy(() -> site.migrate(POLICY + "ids: ignore-case", Step.READERS, Step.READERS))
        .hasMessageContaining("--drop-readmitted");
  }

  @Test
  void anotherSpellingsOldRequestDoesNotEraseHer() {
    Site site = Site.owner(7, POLICY + "ids: ignore-case").visit("ada");
    erase(site, "Ada", "T-1", ERASED);
    erase(site, "ada", "T-2", ERASED);
    readmit(site, "Ada");
    visit(site, "ADA", "BACK", 0);

    assertThatThrownBy(() -> erase(site, "ada", "T-2", ERASED)).hasMessageContaining("readmitted");
    assertThat(site.names()).containsExactly("null", "BACK");

    erase(site, "aDa", "T-3", ERASED);
    assertThat(site.names()).containsExactly("null", "null");
  }

  @Test
  void herNewLifeIsFoundAsAnotherFormOfAnId() {
    Site site = back(8, POLICY);

    var preview = site.call(ErasureRoutes.DRY_RUN, new ErasureRoutes.Ids(List.of("Ada")));

    assertThat(preview.otherCase()).map(ErasureRoutes.OtherCase::knownAs).containsExactly("ada");
  }

  @Test
  void aHoldKeepsHerNewLifeAndAnExportHasEveryOne() {
    Site site = back(9, POLICY);
    var start = new ExportRoutes.Place(Site.STREAM, 0, 0, null);
    var found = site.call(ExportRoutes.EXPORT, new ExportRoutes.Search("ada", start));
    assertThat(found.events()).map(ExportRoutes.Exported::offset).containsExactly(0L, 2L);
    assertThat(found.events().getLast().value()).contains("BACK");
    assertThat(found.events().getLast().headers()).isEmpty();

    var held = site.call(ErasureRoutes.HOLD_ADD, new ErasureRoutes.AddHold(List.of("ada"), "CASE"));
    assertThat(List.of(held.held(), held.erasing())).containsExactly(1, 0);
    erase(site, "ada", "T-2", HELD);
    assertThatThrownBy(() -> readmit(site, "ada")).hasMessageContaining("legal hold");
    assertThat(site.names()).contains("BACK");
    site.call(ErasureRoutes.HOLD_RELEASE, new ErasureRoutes.ReleaseHold(List.of("ada"), null));
    site.awaitErasure("ada", ERASED);

    assertThat(site.names()).doesNotContain("BACK");
    String pass = site.call(ExportRoutes.EXPORT, new ExportRoutes.Search("ada", null)).pass();
    var recheck = new ExportRoutes.Recheck(List.of("ada"), pass, found.position());
    assertThat(site.call(ExportRoutes.RECHECK, recheck).people()).containsExactly(0);
  }

  @Test
  void whatWasKeptGoesOnItsOwnDate() {
    Site site = Site.owner(10, POLICY);
    site.call(PurposeHandler.SET, new PurposeHandler.Row("tax", "30d", null));
    site.migrate(TAXED, Step.READERS, Step.RETIRE);
    visit(site, "ada", "ADA", 0);
    erase(site, "ada", "T-1", ERASED_IN_PART);
    readmit(site, "ada");
    visit(site, "ada", "BACK", 0);
    site.migrateAgain(TAXED);
    assertThat(site.cities()).containsExactly(true, true);
    assertThat(show(site, "ada").kept()).singleElement().matches(kept -> kept.ids() == null);

    passDays(site, 20);
    var again = ErasureRoutes.Erase.exactly(List.of("ada"), "T-2", ERASED_IN_PART);
    assertThat(site.call(ErasureRoutes.ERASE, again).kept())
        .singleElement()
        .matches(kept -> kept.ids() == null);
    site.awaitErasure("ada", ERASED_IN_PART);
    assertThat(show(site, "ada").kept()).singleElement().matches(kept -> kept.ids() == null);
    passDays(site, 11);
    site.eventually("the first date is kept", () -> site.cities().equals(List.of(false, true)));
    assertThat(site.erasure("ada")).isEqualTo(ERASED_IN_PART);
    passDays(site, 20);
    site.awaitErasure("ada", ERASED);
    assertThat(site.cities()).containsExactly(false, false);
  }

  @Test
  void erasingWhatTwoOfHerLivesKeepCountsHerOnce() {
    Site site = Site.owner(18, POLICY);
    site.call(PurposeHandler.SET, new PurposeHandler.Row("tax", "30d", null));
    site.migrate(TAXED, Step.READERS, Step.RETIRE);
    visit(site, "ada", "ADA", 0);
    erase(site, "ada", "T-1", ERASED_IN_PART);
    readmit(site, "ada");
    visit(site, "ada", "BACK", 0);

    site.call(
        ErasureRoutes.ERASE,
        new ErasureRoutes.Erase(List.of("ada"), "T-2", null, true, null, "tax", true, null));

    assertThat(site.call(ErasureRoutes.LIST, new ErasureRoutes.Page(0L, null)).erasures())
        .allMatch(request -> request.people() == 1);
  }

  @Test
  void aBackupHasEachLifeAsTheLedgerNowSays() {
    Site owner = back(11, POLICY);
    owner.backUp(store);
    Site drill = owner.attached().restore(store);
    assertThat(drill.names()).containsExactly("null", "BEN", "BACK");
    erase(owner, "ben", "T-2", KEY_DESTROYED);
    assertThatThrownBy(() -> readmit(drill, "ben")).hasMessageContaining("drill");
    owner.loseLogNodes();

    drill.restoreAndTakeOver(store).writeOffOldDisks().awaitErasure("ben", ERASED);
    readmit(drill, "ben");
    visit(drill, "ben", "ALSO", 0);
    visit(drill, "ada", "STILL", 0);
    assertThat(drill.names()).containsExactly("null", "null", "BACK", "ALSO", "STILL");
    erase(drill, "ada", "T-3", ERASED);
    assertThat(drill.names()).containsExactly("null", "null", "null", "ALSO", "null");
  }

  @Test
  void aWrittenOffBackupOfPlaintextBringsNothingBack() {
    Site owner = Site.owner(12, null);
    visit(owner, "ada", "FUTURE", YEARS);
    owner.backUp(store);
    owner.migrate(POLICY, Step.READERS, Step.RETIRE);
    erase(owner, "ada", "T-1", KEY_DESTROYED);
    owner.writeOff("").awaitErasure("ada", ERASED);
    readmit(owner, "ada");
    owner.loseLogNodes();

    Site heir = owner.attached().restoreAndTakeOver(store);
    heir.migrate(POLICY, Step.READERS, Step.READERS);

    assertThat(heir.names()).containsExactly("null");
  }

  @Test
  void quarantineAssignsHerNothing() {
    Site site = back(13, POLICY + "unattributed: quarantine");
    append(site, "{\"type\":\"visit\",\"name\":\"WHOSE\"}", 0);
    var hers = new QuarantineRoutes.Assignment(Site.STREAM, 0, 3, List.of("ada"));

    assertThatThrownBy(() -> site.call(QuarantineRoutes.ASSIGN, hers))
        .hasMessageContaining("readmitted");
  }

  @Test
  void whatAnImportLoadsIsOfFirstLives() {
    Site site = Site.owner(14, POLICY);
    erase(site, "ada", "T-1", ERASED);
    readmit(site, "ada");
    byte[] value =
        Event.of(0, null, "{\"type\":\"visit\",\"id\":\"ada\",\"name\":\"OLD\"}").value();
    var events = EventBatch.of(List.of(new Event(0, now(site) + YEARS, null, value, List.of())));
    var batch = ByteBuffer.wrap(new BatchWriter(Compression.NONE).addAll(events).toArray());
    String stream = StreamInfo.require(site.rows(), Site.STREAM).id();
    var load = new Appender.Load(stream, Site.PARTITION, 0, List.of(batch), 1, false);

    site.world.await(site.services(site.leader()).partitions().appender().load(load));

    assertThat(site.names()).containsExactly("null");
  }

  /** A stream with an event of her first life, one of Ben's, and one of her second. */
  private static Site back(long seed, String policy) {
    Site site = Site.owner(seed, policy).visit("ada", "ben");
    erase(site, "ada", "T-1", ERASED);
    readmit(site, "ada");
    visit(site, "ada", "BACK", 0);
    return site;
  }

  private static void erase(Site site, String id, String ref, ErasureState until) {
    site.call(ErasureRoutes.ERASE, ErasureRoutes.Erase.exactly(List.of(id), ref, null));
    site.awaitErasure(id, until);
  }

  private static ReadmitHandler.Readmitted readmit(Site site, String... ids) {
    return site.call(ReadmitHandler.READMIT, new ReadmitHandler.Readmit(List.of(ids), "BACK"));
  }

  private static ErasureRoutes.Person show(Site site, String id) {
    return site.call(ErasureRoutes.SHOW, new ErasureRoutes.Ids(List.of(id))).people().getFirst();
  }

  private static void visit(Site site, String id, String name, long aheadMillis) {
    String json =
        "{\"type\":\"visit\",\"id\":\"%s\",\"city\":\"Hull\",\"name\":\"%s\"}".formatted(id, name);
    append(site, json, aheadMillis);
  }

  private static void append(Site site, String json, long aheadMillis) {
    Event event = eventAt(now(site) + aheadMillis, json);
    site.eventually("the append is taken", () -> site.tryAppend(event) == Outcome.OK);
  }

  private static Outcome tryAppend(Site site, String json) {
    return site.tryAppend(eventAt(now(site), json));
  }

  private static Event eventAt(long millis, String json) {
    return new Event(0, millis, null, Event.of(0, null, json).value(), List.of());
  }

  private static long now(Site site) {
    return site.node().env().clock().epochMillis();
  }

  private static void passDays(Site site, int days) {
    site.world.machines().forEach(machine -> machine.jumpWallClock(Duration.ofDays(days)));
    site.sleep(Duration.ofSeconds(10));
  }
}
