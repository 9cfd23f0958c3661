package io.shredlog.partitions;

import static io.shredlog.partitions.LogWorld.NODES;
import static io.shredlog.partitions.LogWorld.ORDERS;
import static io.shredlog.partitions.LogWorld.POLICY;
import static io.shredlog.partitions.LogWorld.at;
import static io.shredlog.partitions.LogWorld.batchOf;
import static io.shredlog.partitions.LogWorld.nameless;
import static io.shredlog.partitions.LogWorld.order;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.cluster.time.AgreedTime;
import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimDisk;
import io.shredlog.keyshards.Restoring;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Form;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class UpkeepTest {
  private static final String[] MANY =
      IntStream.range(0, 60).mapToObj(n -> order("p" + n + ".")).toArray(String[]::new);

  private static void damage(LogWorld log, int node, String text) {
    var disk = log.cluster.machine(node).disk();
    disk.contents()
        .forEach(
            (path, bytes) -> {
              int at = new String(bytes, ISO_8859_1).indexOf(text);
              if (at >= 0 && path.endsWith(".log")) {
                disk.flipBit(path, 8L * at);
              }
            });
    assertThat(log.onDisk(node, text)).isFalse();
  }

  private static void scrubNames(LogWorld log, int node) {
    Partition replica = log.replica(node);
    log.world.runUntil("it has the marker", () -> replica.state().generation() == 1);
    for (Partition.Segment segment : replica.files().segmentsBelow(replica.state().boundary(1))) {
      log.world.await(
          replica
              .files()
              .rewrite(
                  segment,
                  new ScrubStamp(1, 5),
                  LargeEvents.ORDINARY_BYTES,
                  batches ->
                      CompletableFuture.completedFuture(
                          batches.stream().map(UpkeepTest::withoutName).toList())));
    }
  }

  private static StoredBatch withoutName(StoredBatch batch) {
    Event event = new EventBatch().read(batch.bytes().duplicate()).event(0);
    String value = nameless(Objects.requireNonNull(event.valueText()));
    return new StoredBatch(batchOf(at(event.offset(), event.timestamp(), value)), Form.MASKED);
  }

  @Test
  void damageIsNeverServedAndIsMendedFromAPeer() {
    var log = LogWorld.plaintext(1);
    log.append(MANY);
    int leader = log.leader();
    damage(log, leader, "Secret p3.");
    damage(log, leader, "Secret p59.");
    damage(log, log.follower(), "Secret p3.");

    assertThat(log.values("reader")).isSubsetOf(MANY);
    log.world.runUntil(
        "all is mended, read or not",
        () ->
            log.onDisk(leader, "Secret p59.")
                && NODES.stream().allMatch(node -> log.onDisk(node, "Secret p3.")));
    log.append("after");
    assertThat(log.values("reader")).hasSize(61).startsWith(MANY);
  }

  @Test
  void aNodeThatReturnsWithNoReplicasEmptiesItsJournal() {
    var log = LogWorld.sealed(1);
    log.append(order("ada"), order("bob"));
    int leader = log.leader();
    int away = log.follower();
    log.world.runUntil("it has the events", () -> log.replica(away).state().appendedEnd() == 2);
    log.cluster.machine(away).kill();
    assertThat(log.onDisk(away, "Oslo")).isTrue();
    log.world.runFor(Duration.ofSeconds(5));
    log.world.await(log.cluster.context(leader).streams().delete("orders"));

    log.cluster.start(away);
    log.world.runFor(Duration.ofSeconds(20));
    assertThat(log.onDisk(away, "Oslo")).isFalse();
  }

  @Test
  void aScrubbedReplicaDoesNotMendItselfFromAnUnscrubbedOne() {
    var log = LogWorld.plaintext(2);
    log.append(MANY);
    log.attach(1, POLICY);
    log.startSealing(1);
    int scrubbed = log.leader();
    scrubNames(log, scrubbed);
    assertThat(log.replica(scrubbed).files().segmentsBelow(60))
        .hasSizeGreaterThan(2)
        .allMatch(segment -> segment.stamp().position() == 5);
    damage(log, scrubbed, "\"p3.\"");
    log.world.runFor(Duration.ofSeconds(20));

    assertThat(log.onDisk(scrubbed, "Secret")).isFalse();
    assertThat(log.alarms()).extracting(Alarm::kind).contains("damaged-log");

    scrubNames(log, log.follower());
    log.world.runUntil("it is mended", () -> log.onDisk(scrubbed, "\"p3.\""));
    assertThat(log.onDisk(scrubbed, "Secret")).isFalse();
    assertThat(log.alarms()).extracting(Alarm::kind).doesNotContain("damaged-log");
  }

  @Test
  void anUnscrubbedLeaderSendsNothingOfAnErasedPersonToAnEmptyDisk() {
    var log = LogWorld.plaintext(3);
    log.append(MANY);
    log.attach(1, POLICY);
    log.startSealing(1);
    log.erase("p3.");
    log.world.runFor(Duration.ofSeconds(30));
    int fresh = log.follower();
    log.cluster.machine(fresh).replaceDisk(new SimDisk());
    log.cluster.startAll();
    log.world.runUntil("it has caught up", () -> log.onDisk(fresh, "Secret p59."));

    assertThat(log.onDisk(log.leader(), "Secret p3.")).isTrue();
    assertThat(log.onDisk(fresh, "Secret p3.")).isFalse();
    Partition copy = log.replica(fresh);
    log.world.runUntil(
        "it can serve", () -> copy.state().generation() == 1 && log.keys(fresh).leased());
    ViewPage page = log.world.await(copy.read(new View(0, true, true), 3, 4, 1000));
    assertThat(new EventBatch().read(page.batch()).event(0).valueText())
        .isEqualTo(nameless(MANY[3]));
  }

  @Test
  void retentionBySizeDropsWholeFilesOnEveryReplica() {
    var log = LogWorld.retaining(0, 5000);
    log.append(MANY);
    log.world.runUntil("the oldest are gone", () -> !log.onAnyDisk("Secret p0."));
    long start =
        log.world
            .await(log.partitions(log.leader()).offsetAt(ORDERS, Partitions.EARLIEST))
            .offset();

    assertThat(start).isBetween(1L, 40L);
    assertThat(log.fetch("reader", start - 1).outcome()).isEqualTo(Outcome.OFFSET_OUT_OF_RANGE);
    assertThat(log.read("reader", start))
        .extracting(Event::valueText)
        .isEqualTo(List.of(MANY).subList((int) start, 60));
  }

  @Test
  void expiredEventsLeaveTheDisksThoughAnUnlinkFails() {
    var log = LogWorld.retaining(20_000, 0);
    log.offer(batchOf(at(0, log.cluster.context(1).env().clock().epochMillis(), order("ada"))));
    LogWorld.NODES.forEach(node -> log.cluster.machine(node).disk().failNextDeletionOf(".log"));

    log.world.runFor(Duration.ofSeconds(60));

    assertThat(log.onAnyDisk("Secret")).isFalse();
  }

  @Test
  void retentionByTimeEmptiesAnIdlePartitionButWaitsForAMigration() {
    for (boolean migrating : List.of(false, true)) {
      var log = LogWorld.retaining(20_000, 0);
      long now = log.cluster.context(1).env().clock().epochMillis();
      log.offer(batchOf(at(0, now, order("ada"))));
      if (migrating) {
        log.attach(1, POLICY);
      }
      log.world.runFor(Duration.ofSeconds(10));
      assertThat(log.values("reader")).hasSize(1);
      log.world.runFor(Duration.ofSeconds(20));

      assertThat(log.replica(log.leader()).state().startOffset()).isEqualTo(migrating ? 0 : 1);
      assertThat(log.onAnyDisk("Secret")).isEqualTo(migrating);
    }
  }

  @Test
  void anEventWithNoTimestampIsRefusedWhereRetentionWouldDeleteItAtOnce() {
    assertThat(LogWorld.retaining(3_600_000, 0).offer(batchOf(at(0, -1, order("ada")))).outcome())
        .isEqualTo(Outcome.INVALID_RECORD);
    assertThat(LogWorld.retaining(0, 5000).offer(batchOf(at(0, -1, order("ada")))).outcome())
        .isEqualTo(Outcome.OK);
  }

  @Test
  void theLatestTimestampIsFoundAfterRetentionHasDroppedALaterOne() {
    var log = LogWorld.retaining(0, 5000);
    log.offer(batchOf(at(0, 9_000_000, order("ada"))));
    for (int n = 1; n < 60; n++) {
      log.offer(batchOf(at(0, n == 55 || n == 57 ? 7000 : n, MANY[n])));
    }
    log.world.runUntil("the oldest are gone", () -> !log.onAnyDisk("Secret ada"));

    assertThat(
            log.world.await(
                log.partitions(log.leader()).offsetAt(ORDERS, Partitions.MAX_TIMESTAMP)))
        .isEqualTo(new Partitions.FoundOffset(Outcome.OK, 55, 7000));
  }

  @Test
  void aLeaderWhoseClockIsBehindRefusesNoEventThatIsStampedRightly() {
    var log = LogWorld.retaining(5000, 0);
    long now = log.cluster.context(1).env().clock().epochMillis();
    log.cluster.machine(log.leader()).jumpWallClock(Duration.ofHours(-2));
    log.world.runFor(Duration.ofSeconds(6));

    assertThat(log.offer(batchOf(at(0, now, order("ada")))).outcome()).isEqualTo(Outcome.OK);
  }

  @Test
  void norDoesItOnceTheOtherClocksHaveFallenSilent() {
    var log = LogWorld.retaining(5000, 0);
    log.world.runFor(Duration.ofSeconds(6));
    long now = log.cluster.context(1).env().clock().epochMillis();
    log.cluster.machine(log.leader()).jumpWallClock(Duration.ofHours(-2));
    silenceClocks(log);
    log.world.runFor(Duration.ofSeconds(40));

    assertThat(log.offer(batchOf(at(0, now, order("ada")))).outcome()).isEqualTo(Outcome.OK);
  }

  @Test
  void oneThatHasHeardNoneSinceItsStartHasSuchAnEventSentAgain() {
    var log = LogWorld.retaining(5000, 0);
    long now = log.cluster.context(1).env().clock().epochMillis();
    silenceClocks(log);
    for (int node = 1; node <= 3; node++) {
      log.cluster.machine(node).kill();
    }
    log.cluster.startAll();
    log.world.runFor(Duration.ofSeconds(10));
    log.cluster.machine(log.leader()).jumpWallClock(Duration.ofHours(-2));

    assertThat(log.offer(batchOf(at(0, now, order("ada")))).message())
        .isEqualTo(AgreedTime.UNKNOWN);
  }

  private static void silenceClocks(LogWorld log) {
    log.world
        .network()
        .intercept((_, _, method, _) -> method.equals("clock.now") ? null : Duration.ZERO);
  }

  @Test
  void anEventStampedInMicrosecondsIsRefusedAndOneThatIsStoredStopsNoExpiry() {
    var log = LogWorld.retaining(5000, 0);
    long now = log.cluster.context(1).env().clock().epochMillis();
    assertThat(log.offer(batchOf(at(0, 1000 * now, order("ada")))).outcome())
        .isEqualTo(Outcome.INVALID_TIMESTAMP);

    var imported = List.of(batchOf(at(0, 1000 * now, order("ada"))));
    log.world.await(
        log.appender().load(new Appender.Load(log.streamId(), ORDERS, 0, imported, 1, false)));
    Stream.of(MANY).forEach(value -> log.offer(batchOf(at(0, now, value))));
    log.world.runFor(Duration.ofSeconds(3));
    assertThat(log.values("reader")).hasSize(61);

    log.world.runFor(Duration.ofSeconds(20));
    assertThat(log.onAnyDisk("Secret")).isFalse();
  }

  @Test
  void anUndatedEventAmongOldOnesStaysUntilItHasBeenHereForThePeriod() {
    var log = LogWorld.plaintext(1);
    Stream.of(MANY).forEach(value -> log.offer(batchOf(at(0, 1000, value))));
    log.offer(batchOf(at(0, 1000, order("old")), at(1, -1, order("undated"))));
    Stream.of(MANY).forEach(value -> log.offer(batchOf(at(0, 1000, value))));

    retainFor(log, log.leader(), 60_000);
    log.world.runFor(Duration.ofSeconds(30));
    assertThat(log.replica(log.leader()).state().startOffset()).isBetween(1L, 61L);

    log.world.runFor(Duration.ofSeconds(100));
    assertThat(log.onAnyDisk("Secret")).isFalse();
  }

  @Test
  void aLeaderThatHearsNothingOfTheControllerDeletesNothingByALiftedRetention() {
    var log = LogWorld.retaining(30_000, 0);
    log.world.runFor(Duration.ofSeconds(10));
    int leader = log.leader();
    long now = log.cluster.context(1).env().clock().epochMillis();
    log.offer(batchOf(at(0, now, order("ada"))));
    int controller = log.follower();
    var group = log.cluster.context(leader).groups().find(GroupKind.CONTROLLER.group(0));
    if (group.orElseThrow().status().leading()) {
      log.world.await(group.orElseThrow().transferLeadership(new NodeId(controller)));
    }
    log.world
        .network()
        .intercept(
            (from, to, method, _) ->
                (from.value() == leader || to.value() == leader) && method.startsWith("metadata.")
                    ? null
                    : Duration.ZERO);
    log.world.runFor(Duration.ofSeconds(10));

    retainFor(log, controller, 0);
    log.world.runFor(Duration.ofSeconds(40));
    assertThat(
            StreamInfo.require(log.cluster.context(leader).metadata().image(), "orders")
                .retentionMillis())
        .isEqualTo(30_000);
    assertThat(log.leader()).isEqualTo(leader);
    assertThat(log.replica(leader).state().startOffset()).isZero();
  }

  private static void retainFor(LogWorld log, int through, long millis) {
    var change = new Streams.Alteration("orders", null, millis, null, null, true);
    log.world.await(log.cluster.context(through).admin().call("admin", StreamRoutes.ALTER, change));
  }

  @Test
  void nothingExpiresWhileTheClusterIsRestoredFromABackup() {
    var log = LogWorld.retaining(5000, 0);
    long now = log.cluster.context(1).env().clock().epochMillis();
    log.offer(batchOf(at(0, now, order("ada"))));
    var metadata = log.cluster.context(1).metadata();
    var restoring = new Restoring("backup", true, null, false, null, null);
    log.world.await(metadata.update(tx -> tx.put(Restoring.TABLE, Restoring.KEY, restoring)));

    log.world.runFor(Duration.ofSeconds(20));
    assertThat(log.replica(log.leader()).state().startOffset()).isZero();

    log.world.await(metadata.update(tx -> tx.delete(Restoring.TABLE, Restoring.KEY)));
    log.world.runUntil("it expires", () -> !log.onAnyDisk("Secret"));
  }

  @Test
  void retentionStopsWhereTheSourceOfAnImportBegins() {
    var log = LogWorld.retaining(0, 1000);
    var metadata = log.cluster.context(1).metadata();
    String id = log.replica(1).streamId();
    log.world.await(
        metadata.update(tx -> tx.put(SourceStarts.TABLE, id, new SourceStarts(List.of(30L)))));
    log.append(MANY);

    log.world.runFor(Duration.ofSeconds(10));

    assertThat(log.replica(log.leader()).state().startOffset()).isBetween(1L, 30L);
  }
}
