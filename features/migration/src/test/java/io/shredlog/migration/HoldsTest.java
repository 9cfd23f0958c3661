package io.shredlog.migration;

import static io.shredlog.migration.Quayside.LOG_NODES;
import static io.shredlog.migration.Quayside.STREAM;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.marks.Closing;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.env.Refusal;
import io.shredlog.envsim.SimDisk;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.LegalHolds;
import io.shredlog.migration.api.QuarantineRoutes;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.holds.DeletionCheck;
import io.shredlog.partitions.holds.EventDeletion;
import io.shredlog.partitions.quarantine.Quarantines;
import io.shredlog.records.Event;
import io.shredlog.sealing.ids.KeyIds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Retention and deletion under legal holds. The events' timestamps are long past. */
class HoldsTest {
  private static final PartitionId FIRST = new PartitionId(STREAM, 0);
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private static Quayside sealed(long seed, long retentionMillis, long retentionBytes) {
    return new Quayside(
        seed,
        new Streams.NewStream(
            STREAM, 1, Contents.SEALED, Orders.POLICY, retentionMillis, retentionBytes));
  }

  static ErasureRoutes.HoldsChanged hold(Quayside quayside, int person, String ref) {
    return quayside.call(
        ErasureRoutes.HOLD_ADD, new ErasureRoutes.AddHold(List.of("" + person), ref));
  }

  static void release(Quayside quayside, int person) {
    quayside.call(
        ErasureRoutes.HOLD_RELEASE, new ErasureRoutes.ReleaseHold(List.of("" + person), null));
  }

  private static void retainForASecond(Quayside quayside) {
    quayside.call(
        StreamRoutes.ALTER, new Streams.Alteration(STREAM, null, 1000L, null, null, null));
  }

  private static PartitionState state(Quayside quayside) {
    return quayside.partitions(quayside.leader(0)).find(FIRST).orElseThrow().state();
  }

  private static List<Event> about(List<Event> events, int... people) {
    return events.stream()
        .filter(
            event ->
                IntStream.of(people)
                    .anyMatch(
                        p ->
                            String.valueOf(event.valueText()).contains("{\"id\":" + p + ",")
                                || String.valueOf(event.valueText())
                                    .contains("{\"id\":" + p + "}")))
        .toList();
  }

  private static void awaitOnly(Quayside quayside, List<Event> wanted) {
    quayside.eventually(
        "all has expired",
        PATIENCE,
        () -> state(quayside).expiredOffset() == state(quayside).appendedEnd());
    quayside.world.runFor(Duration.ofSeconds(25));
    assertEquals(wanted, quayside.read("app", 0, state(quayside).startOffset()));
  }

  private static long logBytes(Quayside quayside, int node) {
    String folder = quayside.partitions(node).find(FIRST).orElseThrow().folder();
    return quayside.machine(node).disk().contents().entrySet().stream()
        .filter(file -> file.getKey().startsWith(folder))
        .mapToLong(file -> file.getValue().length)
        .sum();
  }

  @Test
  void heldEventsOfMigratedHistoryAndOfTheLogOutliveRetentionUntilReleased() {
    var quayside = new Quayside(1, 1);
    var events = new ArrayList<>(quayside.append(0, Orders.history(0, 1000, 50)));
    quayside.readers(Orders.POLICY).writers().backfill().cutover().retire();
    events.addAll(quayside.append(0, Orders.history(1000, 1000, 50)));
    String ownsNothing = "{\"type\":\"refund\",\"n\":2000,\"buyer\":{\"id\":7}}";
    events.addAll(quayside.append(0, List.of(Orders.event(2000, ownsNothing))));
    hold(quayside, 7, "CASE-7");
    hold(quayside, 9, "CASE-9");
    retainForASecond(quayside);

    awaitOnly(quayside, about(events, 7, 9));
    LOG_NODES.forEach(node -> assertEquals(List.of(), quayside.rangeFiles(node)));
    LOG_NODES.forEach(node -> assertTrue(logBytes(quayside, node) < 40_000));
    Event third = about(events, 7, 9).get(2);
    assertEquals(
        third.offset(),
        quayside
            .world
            .await(quayside.partitions(quayside.leader(0)).offsetAt(FIRST, third.timestamp()))
            .offset());

    release(quayside, 9);
    awaitOnly(quayside, about(events, 7));
    release(quayside, 7);
    awaitOnly(quayside, List.of());
    assertEquals(2001, state(quayside).startOffset());
    LOG_NODES.forEach(node -> assertTrue(logBytes(quayside, node) < 3000));
    assertEquals(List.of(), quayside.alarms().stream().filter(a -> a.stream() != null).toList());
  }

  @Test
  void releasedEventsGoThoughAMigrationHasPutThemInARangeWithUnexpiredOnes() {
    var quayside = sealed(18, Duration.ofDays(1).toMillis(), 0);
    hold(quayside, 7, "CASE-7");
    List<Event> old = quayside.append(0, Orders.history(0, 100, 50));
    awaitOnly(quayside, about(old, 7));
    long now = quayside.anyNode().env().clock().epochMillis();
    String order = "{\"type\":\"refund\",\"n\":100,\"buyer\":{\"id\":8}}";
    var unexpired = new Event(100, now, null, order.getBytes(UTF_8), List.of());
    List<Event> fresh = quayside.append(0, List.of(unexpired));
    quayside.readers(Orders.POLICY + "# Again.\n").writers().backfill().cutover().retire();

    release(quayside, 7);

    quayside.world.runFor(Duration.ofSeconds(60));
    assertEquals(fresh, quayside.read("app", 0, state(quayside).startOffset()));
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("migration.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyReplicaKeepsThemThroughCrashesAndLostDisks(long seed) {
    var quayside = sealed(seed, 1000, 0);
    hold(quayside, 7, "CASE-7");
    var events = new ArrayList<Event>();
    for (int turn = 0; turn < 12; turn++) {
      events.addAll(quayside.append(0, Orders.history(events.size(), 200, 20)));
      quayside.world.runFor(Duration.ofMillis(quayside.world.random().nextInt(1100)));
      int victim = quayside.leader(0);
      if (turn % 4 == 3) {
        quayside.world.runFor(Duration.ofSeconds(20));
        quayside.machine(victim).replaceDisk(new SimDisk());
        quayside.cluster.startAll();
        quayside.world.runFor(Duration.ofSeconds(40));
      } else {
        quayside.machine(victim).cutPower();
        quayside.cluster.startAll();
      }
    }

    awaitOnly(quayside, about(events, 7));
    for (int node : LOG_NODES) {
      quayside.machine(node).kill();
      assertEquals(about(events, 7), quayside.read("app", 0, state(quayside).startOffset()));
      quayside.cluster.startAll();
      quayside.world.runFor(Duration.ofSeconds(10));
    }
  }

  @Test
  void heldEventsNeitherFillTheDiskNorPushLiveOnesOut() {
    var quayside = sealed(2, 0, 100_000);
    hold(quayside, 7, "CASE-7");
    var events = new ArrayList<Event>();
    for (int turn = 0; turn < 20; turn++) {
      events.addAll(quayside.append(0, Orders.history(events.size(), 1000, 200)));
      quayside.world.runFor(Duration.ofSeconds(3));
    }
    quayside.world.runFor(Duration.ofSeconds(10));

    int expired = (int) state(quayside).expiredOffset();
    var wanted = new ArrayList<>(about(events.subList(0, expired), 7));
    wanted.addAll(events.subList(expired, events.size()));
    assertEquals(wanted, quayside.read("app", 0, state(quayside).startOffset()));
    assertTrue(events.size() - expired > 300, "live events were pushed out");
    LOG_NODES.forEach(node -> assertTrue(logBytes(quayside, node) < 200_000));
  }

  @ParameterizedTest
  @CsvSource({"300000, 8000", "400000, 12000", "350000, 10000", "200000, 8000"})
  void norDoTheyOnceTheyAreReleased(long limit, int events) {
    var quayside = sealed(7, 0, limit);
    hold(quayside, 7, "CASE-7");
    quayside.append(0, IntStream.range(0, events).mapToObj(n -> Orders.order(n, 7, n)).toList());
    quayside.world.runFor(Duration.ofSeconds(20));
    long expired = state(quayside).expiredOffset();
    assertTrue(expired > 3000);

    release(quayside, 7);
    quayside.world.runFor(Duration.ofSeconds(30));

    assertEquals(state(quayside).expiredOffset(), state(quayside).startOffset());
    assertTrue(state(quayside).startOffset() < expired + 500, "live events were pushed out");
  }

  @Test
  void whatAPurgeTakesFromBetweenThemIsNotServedFromACache() {
    var quayside = sealed(7, 0, 0);
    hold(quayside, 0, "CASE-0");
    List<Event> events = quayside.append(0, Orders.history(0, 100, 50));
    assertEquals(events, quayside.read("app", 0, 0));

    quayside.call(EventDeletion.TRIM, new EventDeletion.Trim(STREAM, 0, 100, null, true));

    assertEquals(about(events, 0), quayside.read("app", 0, 0));
  }

  @Test
  void aSecondMigrationTakesThemAlong() {
    var quayside = sealed(3, 1000, 0);
    hold(quayside, 7, "CASE-7");
    List<Event> events = quayside.append(0, Orders.history(0, 1000, 50));
    awaitOnly(quayside, about(events, 7));

    quayside.readers(Orders.STRICTER).writers().backfill().cutover().retire();

    awaitOnly(quayside, about(events, 7));
    assertEquals(List.of(), quayside.disksShowing("city-7-"));
  }

  @Test
  void nothingExpiresWhileNobodyCanSayWhoIsHeld() {
    var quayside = sealed(4, 0, 0);
    quayside.append(0, Orders.history(0, 100, 50));
    Quayside.KEEPERS.forEach(keeper -> quayside.machine(keeper).kill());
    retainForASecond(quayside);
    quayside.world.runFor(Duration.ofSeconds(30));
    assertEquals(0, state(quayside).expiredOffset());

    quayside.cluster.startAll();
    awaitOnly(quayside, List.of());
  }

  @Test
  void aStreamIsNotDeletedUnderAHoldOnSomeoneInIt() {
    var quayside = new Quayside(5, 1);
    quayside.append(0, Orders.history(0, 100, 50));
    retainForASecond(quayside);
    assertEquals(List.of(STREAM), hold(quayside, 999, "OTHER").retentionSuspended());
    quayside.readers(Orders.POLICY);
    quayside.append(0, Orders.history(0, 100, 50));
    hold(quayside, 7, "CASE-7");
    var overriding = new StreamRoutes.Deletion(STREAM, true);

    String inPlaintext = quayside.refusal(StreamRoutes.DELETE, overriding);
    assertTrue(inPlaintext.contains("legal hold CASE-7."), inPlaintext);
    quayside.writers().backfill().cutover().retire();
    quayside.world.runFor(Duration.ofSeconds(10));
    quayside.machine(quayside.leader(0)).cutPower();
    quayside.cluster.startAll();
    quayside.leader(0);
    assertEquals(inPlaintext, quayside.refusal(StreamRoutes.DELETE, overriding));

    release(quayside, 7);
    quayside.call(StreamRoutes.DELETE, new StreamRoutes.Deletion(STREAM, null));
    assertFalse(exists(quayside));
  }

  @Test
  void aStreamWithNoPolicyIsDeletedUnderAHoldOnlyByOverride() {
    var quayside = new Quayside(6, 1);
    quayside.append(0, Orders.history(0, 100, 50));
    hold(quayside, 999, "CASE-999");

    String refusal = quayside.refusal(StreamRoutes.DELETE, new StreamRoutes.Deletion(STREAM, null));
    assertTrue(refusal.contains("CASE-999") && refusal.contains("--override-holds"), refusal);
    assertTrue(exists(quayside));
    quayside.call(StreamRoutes.DELETE, new StreamRoutes.Deletion(STREAM, true));
    assertFalse(exists(quayside));
  }

  @Test
  void retentionWithNoPolicyWaitsForEveryHoldButThoseThatAreOverridden() {
    var quayside = new Quayside(8, 1);
    retainForASecond(quayside);
    hold(quayside, 999, "CASE-1");
    List<Event> events = quayside.append(0, Orders.history(0, 100, 50));
    quayside.world.runFor(Duration.ofSeconds(10));
    assertEquals(events, quayside.read("app", 0, 0));
    assertTrue(alarms(quayside).contains("retention-held"));

    quayside.call(StreamRoutes.ALTER, new Streams.Alteration(STREAM, null, null, null, null, true));
    quayside.eventually("they expire", PATIENCE, () -> state(quayside).startOffset() == 100);
    quayside.awaitEndOf("retention-held");

    hold(quayside, 998, "CASE-1");
    quayside.append(0, Orders.history(100, 100, 50));
    quayside.world.runFor(Duration.ofSeconds(10));
    assertEquals(100, state(quayside).startOffset());
  }

  @Test
  void eventsThatNameNobodyOutliveRetentionWhileAnyoneIsHeld() {
    var quayside = quarantining(9);
    hold(quayside, 999, "CASE-1");
    quayside.append(0, Orders.history(0, 100, 50));
    List<Event> nameless =
        quayside.append(0, List.of(Orders.event(100, "junk"), Orders.event(101, "more")));
    quayside.append(0, Orders.history(102, 100, 50));
    retainForASecond(quayside);

    awaitOnly(quayside, nameless);
    assertTrue(alarms(quayside).contains("retention-held"));
    quayside.call(
        QuarantineRoutes.ASSIGN, new QuarantineRoutes.Assignment(STREAM, 0, 100, List.of("7")));
    awaitOnly(quayside, nameless.subList(1, 2));

    release(quayside, 999);
    awaitOnly(quayside, List.of());
  }

  @Test
  void aSearchIsNotTrustedAfterAnEventIsAssigned() {
    var quayside = quarantining(10);
    quayside.append(0, List.of(Orders.event(0, "junk")));
    hold(quayside, 7, "CASE-7");
    quayside.refusal(StreamRoutes.DELETE, new StreamRoutes.Deletion(STREAM, null));

    quayside.call(
        QuarantineRoutes.ASSIGN, new QuarantineRoutes.Assignment(STREAM, 0, 0, List.of("7")));

    String refusal = quayside.refusal(StreamRoutes.DELETE, new StreamRoutes.Deletion(STREAM, true));
    assertTrue(refusal.contains("events of people under legal hold CASE-7"), refusal);
  }

  @Test
  void aQuarantineKeyStaysWhileAnEventUnderItNamesSomeoneHeld() {
    var quayside = quarantining(11);
    quayside.append(0, List.of(Orders.order(0, 7, 8), Orders.event(1, "junk")));
    hold(quayside, 7, "CASE-7");
    var holds = new LegalHolds(quayside.anyNode());
    var rows = quayside.anyNode().metadata().image();
    var key = KeyIds.of(Quarantines.listed(rows).stream().map(Quarantines::keyOf).toList());
    var check = new DeletionCheck(quayside.anyNode(), holds);
    StreamInfo stream = StreamInfo.require(rows, STREAM);
    quayside.world.await(check.checkUnder(stream, key));

    quayside.append(
        0, List.of(Orders.event(2, "{\"type\":\"order\",\"buyer\":{\"id\":7},\"note\":1,\"sel")));
    String refusal =
        assertThrows(Refusal.class, () -> quayside.world.await(check.checkUnder(stream, key)))
            .getMessage();
    assertTrue(refusal.contains("offset 2 ") && refusal.contains("CASE-7"), refusal);

    quayside.call(
        QuarantineRoutes.ASSIGN, new QuarantineRoutes.Assignment(STREAM, 0, 2, List.of("7")));
    quayside.world.await(check.checkUnder(stream, key));
    var late = holds.eraseAfter(() -> askToHold(quayside, 9), key, "quarantine", "tester");
    assertTrue(
        assertThrows(Refusal.class, () -> quayside.world.await(late))
            .getMessage()
            .contains("meanwhile"));
  }

  @Test
  void aHoldThatIsAcknowledgedDuringTheSearchStopsTheDeletion() {
    var quayside = sealed(12, 0, 0);
    quayside.append(0, Orders.history(0, 100, 50));
    var streams = quayside.anyNode().streams();
    streams.guardDeletion((_, _) -> askToHold(quayside, 7).thenApply(_ -> false));

    assertThrows(Refusal.class, () -> quayside.world.await(streams.delete(STREAM)));

    assertTrue(exists(quayside));
  }

  @Test
  void soDoesAHeldPersonsEventThatIsAppendedDuringIt() {
    var quayside = sealed(13, 0, 0);
    hold(quayside, 7, "CASE-7");
    var real = new DeletionCheck(quayside.anyNode(), new LegalHolds(quayside.anyNode()));
    var slow = new CompletableFuture<Void>();
    var streams = quayside.anyNode().streams();
    streams.guardDeletion((stream, _) -> real.check(stream, false).thenCombine(slow, (a, _) -> a));
    CompletableFuture<Void> deletion = streams.delete(STREAM);
    quayside.world.runFor(Duration.ofSeconds(3));

    quayside.append(0, List.of(Orders.order(0, 7, 8)));
    slow.complete(null);

    assertThrows(Refusal.class, () -> quayside.world.await(deletion));
    assertEquals(List.of(), quayside.anyNode().metadata().image().all(Closing.TABLE));
  }

  @Test
  void aStreamThatADeadNodeWasDeletingTakesNoAppendsOnlyForAWhile() {
    var quayside = sealed(14, 0, 0);
    var metadata = quayside.anyNode().metadata();
    String id = StreamInfo.require(metadata.image(), STREAM).id();
    quayside.world.await(metadata.update(tx -> tx.put(Closing.TABLE, id, new Closing(id, "x"))));
    quayside.world.await(metadata.awaitSpread());
    long began = quayside.world.nanos();

    quayside.append(0, List.of(Orders.order(0, 7, 8)));

    long seconds = Duration.ofNanos(quayside.world.nanos() - began).toSeconds();
    assertTrue(seconds >= 19 && seconds <= 41, seconds + " s");
  }

  @Test
  void oneWrongClockExpiresNothingAndRaisesAnAlarm() {
    var quayside = sealed(15, Duration.ofDays(36_500).toMillis(), 0);
    List<Event> events = quayside.append(0, Orders.history(0, 100, 50));

    var wrong = quayside.machine(quayside.leader(0));
    wrong.jumpWallClock(Duration.ofDays(73_000));

    quayside.world.runFor(Duration.ofSeconds(20));

    assertEquals(events, quayside.read("app", 0, 0));
    assertTrue(alarms(quayside).contains("clock-skew"));

    wrong.jumpWallClock(Duration.ofDays(-73_000));
    quayside.awaitEndOf("clock-skew");
  }

  @Test
  void underVersion1AnUndeclaredFieldOutlivesTheErasureOfSomeoneElseInItsEvent() {
    var quayside = quarantining(17);
    hold(quayside, 8, "CASE-8");
    String sale =
        "{\"type\":\"order\",\"buyer\":{\"id\":7},\"seller\":{\"id\":8},\"seller_iban\":\"GB29\"}";
    quayside.append(0, List.of(Orders.event(0, sale)));

    quayside.erase(ErasureState.KEY_DESTROYED, "7");

    assertEquals(sale, quayside.read("app", 0, 0).getFirst().valueText());
  }

  private static Quayside quarantining(long seed) {
    String policy = Orders.POLICY + "unattributed: quarantine\n";
    return new Quayside(seed, new Streams.NewStream(STREAM, 1, Contents.SEALED, policy, 0, 0));
  }

  private static CompletableFuture<?> askToHold(Quayside quayside, int person) {
    var request = new ErasureRoutes.AddHold(List.of("" + person), "LATE");
    return quayside.anyNode().admin().call("tester", ErasureRoutes.HOLD_ADD, request);
  }

  private static List<String> alarms(Quayside quayside) {
    return quayside.alarms().stream().map(Alarm::kind).toList();
  }

  private static boolean exists(Quayside quayside) {
    return quayside
            .world
            .await(quayside.anyNode().metadata().latest())
            .get(StreamInfo.TABLE, STREAM)
        != null;
  }

  @Test
  void retentionThatCannotLearnOfHoldsForAMinuteRaisesAnAlarm() {
    var quayside = sealed(16, 20_000, 0);
    quayside.append(0, Orders.history(0, 100, 50));
    Quayside.KEEPERS.subList(0, 2).forEach(keeper -> quayside.machine(keeper).kill());
    quayside.awaitAlarm("retention-overdue");
    assertEquals(0, state(quayside).startOffset());

    quayside.cluster.startAll();
    quayside.eventually("they expire", PATIENCE, () -> state(quayside).startOffset() == 100);
    quayside.awaitEndOf("retention-overdue");
  }
}
