package io.shredlog.backup;

import static io.shredlog.backup.Site.STREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.backup.api.BackupInfo;
import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.backup.client.AdminCalls;
import io.shredlog.backup.client.BackupJob;
import io.shredlog.backup.client.Repository;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.env.Refusal;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimWorld;
import io.shredlog.migration.api.Step;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.Fetch;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.Partitions;
import io.shredlog.partitions.compaction.CompactionRoutes;
import io.shredlog.records.BatchHeader;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup of a table restores a table that once stood. */
class CompactedBackupTest {
  private static final CompactionRoutes.OfStream TABLE = new CompactionRoutes.OfStream(STREAM);
  private static final String CART = "{\"type\":\"cart\",\"items\":1}";

  private final MemoryStore store = new MemoryStore();

  private static Site table(long seed, String policy) {
    Site site = Site.owner(seed, policy);
    alter(site, 1000L, "compact");
    return site;
  }

  private static void alter(Site site, Long retentionMillis, String cleanup) {
    var settings = Map.of("cleanup.policy", cleanup, "delete.retention.ms", "0");
    site.call(
        StreamRoutes.ALTER,
        new Streams.Alteration(STREAM, null, retentionMillis, null, settings, null));
  }

  private static void put(Site site, String person, String name) {
    String value =
        name == null
            ? null
            : "{\"type\":\"visit\",\"id\":\"%s\",\"name\":\"%s\"}".formatted(person, name);
    site.eventually(
        "it is written", () -> site.tryAppend(Event.of(0, person, value)) == Outcome.OK);
  }

  private static void compact(Site site) {
    site.call(CompactionRoutes.COMPACT, TABLE);
    site.sleep(Duration.ofSeconds(15));
  }

  private static List<String> namesIn(Site site) {
    return eventsIn(site).stream().map(Site::nameIn).toList();
  }

  private static List<Event> eventsIn(Site site) {
    var events = new ArrayList<Event>();
    var next = new AtomicLong();
    site.eventually(
        "the consumer reaches the end",
        () -> {
          Fetch.Part part = site.fetch(site.leader(), next.get());
          for (ByteBuffer batch : part.batches()) {
            events.addAll(new EventBatch().read(batch.duplicate()).events());
            next.set(BatchHeader.lastOffset(batch) + 1);
          }
          return part.outcome() == Outcome.OK && next.get() >= part.highWatermark();
        });
    return events;
  }

  private Site takeOver(Site owner) {
    owner.loseLogNodes();
    Site heir = owner.attached().restoreAndTakeOver(store);
    heir.sleep(Duration.ofSeconds(60));
    return heir;
  }

  @Test
  void aLaterBackupSharesNoRowWhoseTombstoneIsGoneAndATakeoverKeepsTheTable() {
    Site owner = table(1, Site.POLICY);
    put(owner, "ada", "A");
    put(owner, "ben", "B");
    owner.backUp(store);
    put(owner, "ada", null);
    compact(owner);
    owner.backUp(store);
    assertThat(owner.backUp(store).newBytes()).as("between passes, chunks are shared").isZero();

    Site heir = takeOver(owner);
    assertThat(namesIn(heir)).containsExactly("B");
    put(heir, "ben", "C");
    compact(heir);
    assertThat(namesIn(heir)).containsExactly("C");
  }

  @Test
  void aTombstonesTimeBeginsAgainAfterATakeover() {
    Site owner = table(7, Site.POLICY);
    owner.call(
        StreamRoutes.ALTER,
        new Streams.Alteration(
            STREAM, null, null, null, Map.of("delete.retention.ms", "120000"), null));
    put(owner, "ada", "A");
    put(owner, "ada", null);
    put(owner, "ben", "B");
    compact(owner);
    owner.sleep(Duration.ofSeconds(80));
    owner.backUp(store);

    Site heir = takeOver(owner);
    compact(heir);
    compact(heir);
    assertThat(eventsIn(heir)).map(Event::offset).containsExactly(1L, 2L);
    heir.sleep(Duration.ofSeconds(110));
    assertThat(namesIn(heir)).containsExactly("B");
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("walk.count", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theTableOutlivesTakeoversFromBackupsAmongPassesMigrationsAndFaults(long seed) {
    var random = new Random(seed);
    Site site =
        Site.owner(new SimWorld(seed), 16 << 10).withStream(seed % 2 == 0 ? null : Site.POLICY);
    alter(site, null, "compact");
    Map<String, String> wanted = new TreeMap<>();
    for (int owner = 0; owner < 2; owner++) {
      for (int turn = 0; turn < 6; turn++) {
        for (int n = random.nextInt(150); n > 0; n--) {
          String person = "p" + random.nextInt(200);
          String name = random.nextInt(4) == 0 ? null : "N" + random.nextInt(1 << 20);
          put(site, person, wanted.compute(person, (_, _) -> name));
        }
        int steps = turn - 1 - (int) (seed % 5);
        if (owner == 0 && steps >= 0) {
          Step next = Step.values()[Step.READERS.ordinal() + steps];
          site.migrate(Site.STRICTER, next, next);
        } else {
          site.call(CompactionRoutes.COMPACT, TABLE);
          site.sleep(Duration.ofMillis(random.nextInt(2500)));
        }
        if (random.nextBoolean()) {
          site.cluster.machine(site.leader()).cutPower();
          site.cluster.startAll();
          site.sleep(Duration.ofSeconds(3));
        }
        site.backUp(store);
      }
      site = takeOver(site);
      Map<String, String> found = new TreeMap<>();
      eventsIn(site).forEach(event -> found.put(event.keyText(), Site.nameIn(event)));
      found.values().removeIf("gone"::equals);
      assertThat(found).isEqualTo(wanted);
    }
  }

  /** Backs up, and supersedes a row and forces a pass between finding its end and copying it. */
  private void backUpBesideAPass(Site owner, Duration stall) {
    put(owner, "ada", "A");
    var once = new AtomicBoolean();
    var calls =
        new AdminCalls() {
          @Override
          public <Q, R> R call(Route<Q, R> route, Q request) {
            if (route.equals(BackupRoutes.EVENTS) && !once.getAndSet(true)) {
              put(owner, "ada", "B");
              compact(owner);
              owner.sleep(stall);
            }
            return owner.call(route, request);
          }
        };
    new BackupJob(calls, new Repository(store), owner).run(List.of(), false);
  }

  @Test
  void passesWaitForABackup() {
    Site owner = table(2, Site.POLICY);
    backUpBesideAPass(owner, Duration.ofSeconds(30));
    assertThat(namesIn(owner.attached().restore(store))).startsWith("A");
    owner.sleep(Duration.ofSeconds(10));
    assertThat(namesIn(owner)).containsExactly("B");
  }

  @Test
  void aBackupThatStallsUntilAPassOvertakesItBeginsAgain() {
    Site owner = table(3, Site.POLICY);
    backUpBesideAPass(owner, Duration.ofMinutes(6));
    assertThat(owner.backups())
        .extracting(BackupInfo::state)
        .containsExactly(BackupInfo.State.REVOKED, BackupInfo.State.COMPLETE);
    assertThat(namesIn(owner.attached().restore(store))).containsExactly("B");
  }

  @Test
  void aTakeoverCompactsNoStreamThatHadStoppedBeingCompacted() {
    Site owner = table(4, Site.POLICY);
    put(owner, "ada", "A");
    put(owner, "ada", "B");
    owner.backUp(store);
    alter(owner, 0L, "delete");
    Site heir = takeOver(owner);
    assertThatThrownBy(() -> compact(heir)).hasMessageContaining("is not compacted");
    assertThat(namesIn(heir)).containsExactly("A", "B");
  }

  @Test
  void aTakeoverExpiresNothingOfAStreamThatHadBecomeATable() {
    Site owner = Site.owner(5, Site.POLICY).visit("ada");
    alter(owner, 30_000L, "delete");
    owner.backUp(store);
    alter(owner, null, "compact");
    assertThat(namesIn(takeOver(owner))).containsExactly("ADA");
  }

  @Test
  void aRowWhoseSealedKeyIsLostIsHiddenAndKept() {
    Site site =
        table(
            6,
            "entities: {visit: {people: [{id: key, owns: [$]}]}, no_value: {people: [{id: key}]}}");
    List<SimDisk> images = site.images();
    put(site, "ben", "B");
    site.sleep(Duration.ofSeconds(2));
    var lost = ByteBuffer.wrap(BatchWriter.uncompressed(EventBatch.of(site.readSealed()), 0));
    site.putBack(images);
    site.sleep(Duration.ofSeconds(10));
    site.recoverPartitions(0);
    site.beginKeyRecovery(null).complete();
    String id = StreamInfo.require(site.node().metadata().image(), STREAM).id();
    Partitions leader = site.services(site.leader()).partitions();
    site.eventually(
        "it is loaded",
        () ->
            site.world
                    .await(
                        leader
                            .appender()
                            .load(
                                new Appender.Load(
                                    id, Site.PARTITION, 0, List.of(lost.duplicate()), 1, true)))
                    .outcome()
                == Outcome.OK);
    put(site, "ben", "C");
    put(site, "ben", "D");

    compact(site);
    assertThat(namesIn(site)).containsExactly("D");
    var stored = leader.find(Site.PARTITION).orElseThrow().readStored(1, 0, 1, Integer.MAX_VALUE);
    assertThat(site.world.await(stored).batches().getFirst().baseOffset()).isZero();
  }

  @Test
  void aStreamThatAnEarlierReleaseSetToCompactUnderAnUnfitPolicyLosesNothing() {
    Site owner =
        Site.owner(
            30,
            """
    version: 2
    entities:
      visit:
        clear: [$.type, $.id]
        people: [{id: key, owns: [key]}, {id: $.id, kind: guide, owns: [$.name]}]
    """);
    put(owner, "ada", "A");
    put(owner, "ada", "B");
    owner.edit(
        tx ->
            tx.put(
                StreamInfo.TABLE,
                STREAM,
                StreamInfo.require(tx, STREAM)
                    .altered(
                        0,
                        0,
                        0,
                        Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "1000"))));

    owner.sleep(Duration.ofSeconds(75));

    assertThat(namesIn(owner)).containsExactly("A", "B");
    assertThat(owner.hasAlarm("compaction-overdue")).isTrue();
    alter(owner, null, "delete");
    owner.eventually("the alarm ends", () -> !owner.hasAlarm("compaction-overdue"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRowStaysDeletedInABackupThoughItsAnonymousTombstoneExpires(boolean wasSavedBefore) {
    Site owner = anonymousCarts();
    writeCart(owner, "a", CART);
    if (wasSavedBefore) {
      owner.backUp(store);
    }
    writeCart(owner, "a", null);
    owner.backUp(store);

    assertThat(restoredDaysLater(owner)).isEmpty();
  }

  @Test
  void aBackupKeepsAnonymousRowsThatAreWrittenAgainOrDeletedAfterItsEnd() {
    Site owner = anonymousCarts();
    List.of("a", "b", "c").forEach(session -> writeCart(owner, session, CART));
    writeCart(owner, "b", null);
    writeCart(owner, "b", CART);
    owner.backUp(store, BackupRoutes.EVENTS, () -> writeCart(owner, "c", null));

    assertThat(restoredDaysLater(owner)).map(Event::offset).containsExactly(0L, 2L, 4L);
  }

  /** Release 0.4.0's command names no end, so nothing is left out. */
  @Test
  void aBackupThatMayBringADeletedRowBackIsRestoredOnlyOnTheOperatorsWord() {
    Site owner = anonymousCarts();
    writeCart(owner, "a", CART);
    writeCart(owner, "a", null);
    backUpAsEarlierReleasesDid(owner);
    Site drill = owner.attached();

    assertThatThrownBy(() -> drill.restore(store)).hasMessageContaining("--accept-deleted-rows");
    assertThat(drill.rows().get(StreamInfo.TABLE, STREAM)).isNull();
    drill.restore(store, STREAM);
    drill.restoreJob(store).acceptingDeletedRows(true).run(List.of());

    assertThat(eventsIn(drill)).hasSize(2);
  }

  @Test
  void aDrillDoubtsAllOfAnImportedTableThatAnEarlierReleaseBackedUp() {
    Site owner = cartsUnder(null);
    writeCart(owner, "a", CART);
    owner.edit(tx -> tx.put(Site.Feeds.TABLE, STREAM, "an import"));
    backUpAsEarlierReleasesDid(owner);
    assertThat(owner.attached().restore(store).rows().all(Site.Feeds.ON_DRILL))
        .containsExactly("doubted below [1, 0]");

    owner.backUp(store);
    assertThat(owner.attached().restore(store).rows().all(Site.Feeds.ON_DRILL))
        .containsExactly("withheld");
  }

  /** With --keep-all, nothing in such a backup says that the source was compacted. */
  @Test
  void soItDoesOfOneThatKeepsEveryEvent() {
    Site owner = Site.owner(9, null).visit("ada");
    owner.edit(tx -> tx.put(Site.Feeds.TABLE, STREAM, "an import"));
    backUpAsEarlierReleasesDid(owner);

    assertThat(owner.attached().restore(store).rows().all(Site.Feeds.ON_DRILL))
        .singleElement()
        .asString()
        .startsWith("doubted");
  }

  private void backUpAsEarlierReleasesDid(Site owner) {
    var calls =
        new AdminCalls() {
          @Override
          @SuppressWarnings("unchecked")
          public <Q, R> R call(Route<Q, R> route, Q request) {
            if (route.equals(BackupRoutes.FEEDS)) {
              throw Refusal.notFound("There is no such route.");
            }
            return owner.call(
                route,
                request instanceof BackupRoutes.EventsFrom read
                    ? (Q) new BackupRoutes.EventsFrom(read.place(), read.offset(), null)
                    : request);
          }
        };
    new BackupJob(calls, new Repository(store), owner).run(List.of(), false);
  }

  private static Site anonymousCarts() {
    String policy =
        """
        version: 2
        type: $.type
        entities:
          cart: {anonymous: {expire: 30d}, people: [{id: "key:$.user", owns: [key, $.items]}]}
          no_value: {anonymous: {expire: 1d}, people: [{id: "key:$.user", owns: [key]}]}
        """;
    return cartsUnder(policy);
  }

  private static Site cartsUnder(String policy) {
    var contents = policy == null ? StreamInfo.Contents.PLAINTEXT : StreamInfo.Contents.SEALED;
    Site owner = Site.owner(new SimWorld(9), 1 << 20);
    var compacted = Map.of("cleanup.policy", "compact");
    owner.world.await(
        owner
            .node()
            .streams()
            .create(new Streams.NewStream(STREAM, 2, contents, policy, 0, 0, false, compacted)));
    return owner;
  }

  private static void writeCart(Site owner, String session, String value) {
    Event row = Event.of(0, "{\"user\":null,\"session\":\"%s\"}".formatted(session), value);
    long now = owner.node().env().clock().epochMillis();
    var stamped = new Event(0, now, row.key(), row.value(), List.of());
    owner.eventually("it is written", () -> owner.tryAppend(stamped) == Outcome.OK);
  }

  private List<Event> restoredDaysLater(Site owner) {
    owner.world.machines().forEach(machine -> machine.jumpWallClock(Duration.ofDays(3)));
    owner.sleep(Duration.ofSeconds(90));
    return eventsIn(owner.attached().restore(store));
  }
}
