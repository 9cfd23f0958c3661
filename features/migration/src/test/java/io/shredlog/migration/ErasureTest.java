package io.shredlog.migration;

import static io.shredlog.keeper.ErasureState.ERASED;
import static io.shredlog.keeper.ErasureState.KEY_DESTROYED;
import static io.shredlog.migration.Quayside.LOG_NODES;
import static io.shredlog.migration.Quayside.ORDERS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Switches;
import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.env.Disk;
import io.shredlog.env.Nothing;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimMachine;
import io.shredlog.erasureapi.CopyHandler;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.Command;
import io.shredlog.migration.api.ExportRoutes;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.MigrationStatus.State;
import io.shredlog.migration.api.Step;
import io.shredlog.migration.history.History;
import io.shredlog.migration.history.TemporaryFile;
import io.shredlog.migration.model.Migration;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionId;
import io.shredlog.records.Event;
import io.shredlog.sealing.ids.KeyIds;
import io.shredlog.sealing.ids.PersonHasher;
import io.shredlog.sealing.ids.PersonId;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Erasures during a migration. */
class ErasureTest {
  private static final Duration A_WHILE = Duration.ofSeconds(30);

  @Test
  void aPersonErasedMidBackfillNeverGetsAKeyAndTheirCounterpartsStillOpen() {
    var quayside = new Quayside(21, 1);
    List<Event> events = quayside.append(0, Orders.history(0, 2000, 5000));
    quayside
        .readers(Orders.POLICY)
        .writers()
        .beginBackfill(200)
        .awaitStatus(s -> s.eventsSealed() > 0);
    quayside.call(MigrationRoutes.PAUSE, ORDERS);
    assertTrue(quayside.erasure("10").hasKey());
    quayside.erase(KEY_DESTROYED, "10", "1999");
    quayside.call(MigrationRoutes.RESUME, ORDERS);
    quayside.backfill().cutover().retire();

    assertFalse(quayside.erasure("10").hasKey());
    assertFalse(quayside.erasure("1999").hasKey());
    assertEquals(Orders.without(events, 10, 1999), Orders.without(quayside.read("app", 0, 0)));
    quayside.awaitErasure("1999", ERASED);
  }

  @Test
  void anEmptyPlaintextStreamHoldsErasuresUpSinceNothingStopsItsNextEvent() {
    var quayside = new Quayside(29, 2);
    quayside.erase(KEY_DESTROYED, "7");
    quayside.world.runFor(A_WHILE);
    assertEquals(KEY_DESTROYED, quayside.erasure("7").state());

    quayside.append(1, Orders.history(0, 20, 10));
    quayside.erase(KEY_DESTROYED, "8");
    quayside.world.runFor(A_WHILE);
    assertEquals(KEY_DESTROYED, quayside.erasure("8").state());
    assertTrue(quayside.copies().stream().allMatch(copy -> copy.cleanThrough() == 0));
    var wait = new ErasureRoutes.Wait(quayside.erasure("8").position(), KEY_DESTROYED, 0L);
    assertEquals(List.of("orders"), quayside.call(ErasureRoutes.WAIT, wait).readableIn());

    quayside.readers(Orders.POLICY).writers().awaitErasure("8", ERASED);
    assertEquals(List.of(), quayside.disksShowing(Orders.secretOf(7)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDiskThatDiesWithAStreamsFirstEventsIsNoLongerTakenForEmpty(boolean beforeTheSwitch) {
    var quayside = new Quayside(29, 1);
    if (beforeTheSwitch) {
      quayside.world.runFor(Duration.ofSeconds(3));
      quayside.world.await(quayside.anyNode().metadata().update(Switches::holdBack));
    }
    var elsewhere = PlaintextCopy.of("export", "backup", "an export", null);
    var metadata = quayside.anyNode().metadata();
    quayside.world.await(metadata.update(tx -> tx.put(PlaintextCopy.TABLE, "export", elsewhere)));
    quayside.erase(KEY_DESTROYED, "7");
    // As release 0.6.0 left them.
    long position = quayside.erasure("7").position();
    quayside.world.await(
        metadata.update(
            tx ->
                tx.all(PlaintextCopy.TABLE).stream()
                    .filter(copy -> copy.disk() != null)
                    .forEach(copy -> copy.cleanedThrough(position).saveIn(tx))));
    assertEquals(3, quayside.copies().stream().filter(copy -> copy.cleanThrough() > 0).count());

    int dead = quayside.leader(0) % 3 + 1;
    quayside
        .world
        .network()
        .intercept(
            (from, _, method, _) ->
                from.value() == dead && method.startsWith("metadata.") ? null : Duration.ZERO);
    quayside.append(0, Orders.history(0, 20, 10));
    quayside.world.runFor(Duration.ofMillis(100));
    quayside.machine(dead).cutPower();
    quayside.world.network().intercept((_, _, _, _) -> Duration.ZERO);
    quayside.readers(Orders.POLICY).writers();
    quayside.forget(PlaintextCopy.TABLE.name(), "export");
    quayside.world.runFor(A_WHILE);

    assertEquals(KEY_DESTROYED, quayside.erasure("7").state());
    quayside.cluster.startAll();
    quayside.awaitErasure("7", ERASED);
    assertEquals(List.of(), quayside.disksShowing(Orders.secretOf(7)));
  }

  @Test
  void theScrubErasesAPersonWhileAConsumerStillReadsTheOldStream() {
    var quayside = new Quayside(22, 2).declare("app", Reads.OPEN);
    List<Event> events = quayside.append(0, Orders.history(0, 1000, 50));
    quayside.append(1, Orders.history(1000, 200, 50));
    quayside.readers(Orders.POLICY).writers();
    assertEquals(LOG_NODES, quayside.disksShowing(Orders.secretOf(7)));

    quayside.erase(ERASED, "7");
    assertEquals(List.of(), quayside.disksShowing(Orders.secretOf(7)));
    assertEquals(LOG_NODES, quayside.disksShowing(Orders.secretOf(8)));
    quayside.backfill().erase(ERASED, "8");
    assertEquals(List.of(), quayside.disksShowing(Orders.secretOf(8)));

    List<Event> old = quayside.read("app", 0, 0);
    assertEquals(Orders.without(events, 7, 8), Orders.without(old));
    assertEquals("[\"$.buyer.name\"]", old.get(7).headerText("shredlog-erased"));
    quayside.cutover().retire();
    assertEquals(old, quayside.read("app", 0, 0));
  }

  @Test
  void aScrubRewritesOnlyTheFilesThatNameThePersonAndOutlivesARestart() {
    var quayside = new Quayside(30, 1).declare("app", Reads.OPEN);
    quayside.append(0, oneOrderEach(), 20);
    quayside.readers(Orders.POLICY).writers();

    for (int person : List.of(7, 3900, 2000)) {
      List<Long> before = fileIds(quayside);
      quayside.erase(ERASED, Integer.toString(person));
      assertEquals(List.of(), quayside.disksShowing(Orders.secretOf(person)));
      assertTrue(before.size() > 4);
      assertEquals(1, fileIds(quayside).stream().filter(id -> !before.contains(id)).count());
    }

    quayside.machine(1).cutPower();
    quayside.cluster.startAll();
    quayside.eventually("it has the marker", A_WHILE, () -> hasBoundary(quayside));
    assertTrue(plaintext(quayside).stream().allMatch(file -> file.stamp().position() == 3));
    assertTrue(hasFilters(quayside));
    quayside.backfill().cutover().retire();
    assertFalse(hasFilters(quayside));
  }

  @Test
  void aFileThatNamesNobodyErasedIsNotEvenRead() {
    var quayside = new Quayside(31, 1).declare("app", Reads.OPEN);
    quayside.append(0, oneOrderEach(), 20);
    quayside.readers(Orders.POLICY).writers().erase(ERASED, "7");
    for (int node : LOG_NODES) {
      var disk = quayside.machine(node).disk();
      String file =
          disk.contents().keySet().stream()
              .filter(path -> path.matches("groups/stream-.*log"))
              .sorted()
              .toList()
              .get(1);
      disk.flipBit(file, 8 * 1000);
    }
    List<Long> before = fileIds(quayside);

    quayside.erase(ERASED, "3900");

    // No copy is sound, so a scrub that read it could not have ended.
    assertEquals(before.get(1), fileIds(quayside).get(1));
    assertEquals(List.of(), quayside.disksShowing(Orders.secretOf(3900)));
  }

  @Test
  void aFileIsNotSkippedForSomeoneWhoIsErasedUnderAnEarlierSpelling() {
    var quayside = new Quayside(32, 1).declare("app", Reads.OPEN);
    byte[] key = "\"u\"".getBytes(UTF_8);
    byte[] value = "{\"name\":\"canary\"}".getBytes(UTF_8);
    quayside.append(0, List.of(new Event(0, 1, key, value, List.of())));
    quayside
        .readers("entities: {e: {clear: [key], people: [{id: key, owns: [$.name]}]}}")
        .writers()
        .erase(ERASED, "7");
    assertEquals(LOG_NODES, quayside.disksShowing("canary"));

    // As an earlier release erased it: only with its quotes.
    var ledger = new LedgerClient(quayside.anyNode());
    var hasher = new PersonHasher(quayside.world.await(ledger.identity()).hashKey());
    KeyIds quoted = KeyIds.of(List.of(hasher.hash(new PersonId("\"u\""))));
    quayside.world.await(
        ledger.submit(
            new Command.Erase(quoted, null, "officer", new Command.Context(null, false))));
    quayside.erase(ERASED, "8");

    assertFalse(quayside.read("app", 0, 0).getFirst().valueText().contains("canary"));
    assertEquals(List.of(), quayside.disksShowing("canary"));
  }

  private static List<Event> oneOrderEach() {
    return IntStream.range(0, 4000).mapToObj(n -> Orders.order(n, n, n)).toList();
  }

  private static Partition replica(Quayside quayside) {
    return quayside.partitions(1).find(new PartitionId("orders", 0)).orElse(null);
  }

  private static boolean hasBoundary(Quayside quayside) {
    return replica(quayside) != null && replica(quayside).state().generation() == 1;
  }

  private static List<Partition.Segment> plaintext(Quayside quayside) {
    return replica(quayside).files().segmentsBelow(replica(quayside).state().boundary(1));
  }

  private static List<Long> fileIds(Quayside quayside) {
    return plaintext(quayside).stream().map(Partition.Segment::fileId).toList();
  }

  private static boolean hasFilters(Quayside quayside) {
    return quayside.machine(1).disk().contents().keySet().stream()
        .anyMatch(path -> path.contains("/people/"));
  }

  @Test
  void aReplicaThatIsDownHoldsTheErasureAndIsNamed() {
    var quayside = new Quayside(23, 1);
    List<Event> events = quayside.append(0, Orders.history(0, 1000, 50));
    quayside.readers(Orders.POLICY).writers().beginBackfill(100);
    quayside.machine(3).kill();
    quayside.call(MigrationRoutes.PAUSE, ORDERS);
    quayside.erase(KEY_DESTROYED, "7");
    quayside.world.runFor(A_WHILE);

    var shown = quayside.call(ErasureRoutes.SHOW, new ErasureRoutes.Ids(List.of("7")));
    assertEquals(KEY_DESTROYED, shown.people().getFirst().state());
    assertTrue(shown.waitingFor().toString().contains("node-3"), shown.toString());
    assertEquals(List.of(3), quayside.disksShowing(Orders.secretOf(7)));

    quayside.cluster.startAll();
    quayside.call(MigrationRoutes.RESUME, ORDERS);
    quayside.backfill().awaitErasure("7", ERASED);
    assertEquals(List.of(), quayside.disksShowing(Orders.secretOf(7)));
    assertFalse(quayside.erasure("7").hasKey());
    assertEquals(Orders.without(events, 7), Orders.without(quayside.cutover().read("app", 0, 0)));
  }

  @Test
  void aReplicaThatMissedTheBoundaryScrubsWhatItIsSentLater() {
    var quayside = new Quayside(24, 1);
    quayside.append(0, Orders.history(0, 200, 50));
    quayside.machine(3).kill();
    quayside.append(0, Orders.history(200, 800, 50));
    quayside.readers(Orders.POLICY).writers().erase(KEY_DESTROYED, "7");
    quayside.cluster.startAll();

    quayside.awaitErasure("7", ERASED);
    assertEquals(List.of(), quayside.disksShowing(Orders.secretOf(7)));
  }

  @Test
  void anOldImageOfADiskIsScrubbedAgain() {
    var quayside = new Quayside(25, 1);
    quayside.append(0, Orders.history(0, 400, 50));
    quayside.readers(Orders.POLICY).writers();
    SimDisk image = quayside.machine(3).disk().copy();
    quayside.erase(ERASED, "7");
    quayside.machine(3).kill();
    quayside.machine(3).replaceDisk(image);
    quayside.cluster.startAll();

    quayside.world.runFor(A_WHILE);
    assertEquals(List.of(), quayside.disksShowing(Orders.secretOf(7)));
  }

  @Test
  void anOldImageDoesNotWaitForTheBackfillToBeScrubbed() {
    var quayside = new Quayside(28, 1);
    quayside.append(0, Orders.history(0, 1000, 50));
    quayside.readers(Orders.POLICY).writers();
    SimDisk image = quayside.machine(3).disk().copy();
    quayside.erase(ERASED, "7");
    quayside.beginBackfill(1).machine(3).kill();
    quayside.machine(3).replaceDisk(image);
    quayside.cluster.startAll();

    quayside.world.runFor(Duration.ofSeconds(10));
    assertEquals(List.of(), quayside.disksShowing(Orders.secretOf(7)));
  }

  @Test
  void aLostDiskBlocksRetirementByNameUntilItIsWrittenOff() {
    var quayside = new Quayside(26, 1);
    List<Event> events = quayside.append(0, Orders.history(0, 600, 50));
    quayside.readers(Orders.POLICY).writers().backfill().cutover();
    quayside.machine(2).kill();
    quayside.machine(2).replaceDisk(new SimDisk());
    quayside.cluster.startAll();
    quayside.call(MigrationRoutes.RETIRE, ORDERS);

    String obstacle = quayside.awaitStatus(s -> s.state() == State.BLOCKED).waitingFor().getFirst();
    quayside.eventually("one copy left", A_WHILE, () -> quayside.copies().size() == 1);
    PlaintextCopy lost = quayside.copies().getFirst();
    assertTrue(obstacle.contains("node-2") && obstacle.contains(lost.id()), obstacle);
    assertEquals(quayside.rangeFiles(1), quayside.rangeFiles(2));

    quayside.world.await(
        quayside
            .anyNode()
            .metadata()
            .update(tx -> tx.put(PlaintextCopy.TABLE, lost.id(), lost.writeOff("shredded"))));
    quayside.await(Step.RETIRE);
    assertEquals(events, quayside.read("app", 0, 0));
  }

  @Test
  void anExportHasAllOfOnePersonsEventsAndNobodyElsesValues() {
    var quayside = new Quayside(27, 2);
    var events = new ArrayList<>(quayside.append(0, Orders.history(0, 300, 50)));
    assertEquals(
        List.of("orders"),
        quayside.call(ExportRoutes.EXPORT, new ExportRoutes.Search("7", null)).unsearchable());
    quayside.readers(Orders.POLICY).writers();
    events.addAll(quayside.append(1, Orders.history(300, 100, 50)));
    List<String> theirs =
        events.stream()
            .map(Event::valueText)
            .filter(value -> value.contains(Orders.secretOf(7)))
            .map(value -> value.replaceAll("\"secret-(?!7-)\\d+-\"", "null"))
            .toList();

    assertEquals(theirs, export(quayside, "7"));
    quayside.backfill().cutover().retire();
    assertEquals(theirs, export(quayside, "7"));
    quayside.erase(ERASED, "7");
    assertFalse(export(quayside, "7").toString().contains(Orders.SECRET));
  }

  @Test
  void aLargeEventIsExportedOnceAndOnlyFromAPlaceOfItsOwn() {
    var quayside = new Quayside(27, 1);
    String large = Orders.order(1, 7, 7).valueText().replace("city-", "c".repeat(5 << 20));
    List<Event> events = List.of(Orders.refund(0, 7), Orders.event(1, large), Orders.refund(2, 7));
    quayside.append(0, events);
    quayside.readers(Orders.POLICY).writers();

    var start = new ExportRoutes.Place("orders", 0, 0, null);
    var first = quayside.call(ExportRoutes.EXPORT, new ExportRoutes.Search("7", start));

    assertEquals(
        List.of(0L, 2L), first.events().stream().map(ExportRoutes.Exported::offset).toList());
    assertEquals(List.of(new ExportRoutes.Place("orders", 0, 1, 2L)), first.next());
    assertEquals(
        events.stream().map(Event::valueText).sorted().toList(),
        export(quayside, "7").stream().sorted().toList());
  }

  private static List<String> export(Quayside quayside, String id) {
    var values = new ArrayList<String>();
    var left =
        new ArrayDeque<>(
            quayside.call(ExportRoutes.EXPORT, new ExportRoutes.Search(id, null)).next());
    while (!left.isEmpty()) {
      var found = quayside.call(ExportRoutes.EXPORT, new ExportRoutes.Search(id, left.pop()));
      found.events().forEach(event -> values.add(event.value()));
      found.next().forEach(left::push);
    }
    return values;
  }

  @Test
  void anErasureThatWaitsForABackfillSaysSoUntilThatIsPaused() {
    var quayside = new Quayside(23, 1);
    quayside.append(0, Orders.history(0, 2000, 50));
    quayside.readers(Orders.POLICY).writers().beginBackfill(1).erase(KEY_DESTROYED, "7");
    assertEquals(
        List.of("orders"), quayside.call(CopyHandler.BACKFILLS, Nothing.NOTHING).streams());

    var shown = quayside.call(ErasureRoutes.SHOW, new ErasureRoutes.Ids(List.of("7")));
    assertEquals(3, shown.waitingFor().stream().filter(w -> w.contains("migrate pause")).count());

    quayside.call(MigrationRoutes.PAUSE, ORDERS);
    quayside.awaitErasure("7", ERASED);
    quayside.call(MigrationRoutes.RESUME, ORDERS);
    assertEquals(List.of(), quayside.call(CopyHandler.BACKFILLS, Nothing.NOTHING).streams());
  }

  @Test
  void anAlarmNamesTheStepThatAnErasureWaitsFor() {
    var quayside = new Quayside(23, 1);
    quayside.append(0, Orders.history(0, 100, 50));
    quayside.readers(Orders.POLICY);
    quayside.erase(ErasureState.KEY_DESTROYED, "7");
    quayside.world.runFor(Duration.ofSeconds(5));

    assertTrue(
        quayside.alarms().stream()
            .anyMatch(
                a ->
                    a.kind().equals("erasure-blocked") && a.message().contains("migrate writers")));

    quayside.writers().awaitErasure("7", ErasureState.ERASED);
    quayside.awaitEndOf("erasure-blocked");
  }

  @Test
  void theAlarmAboutAPlaintextStreamIsInEveryListOnceTheControllerIsBack() {
    var quayside = new Quayside(23, 1);
    quayside.append(0, Orders.history(0, 100, 50));
    quayside.erase(ErasureState.KEY_DESTROYED, "7");
    quayside.awaitAlarm("erasure-blocked");

    // The ledger is slower to answer than the nodes are to report.
    quayside
        .world
        .network()
        .intercept(
            (_, _, method, reply) ->
                Duration.ofMillis(reply && method.equals("ledger.progress") ? 1500 : 0));

    quayside.world.runFor(Duration.ofSeconds(10));
    var controller = quayside.cluster.context(1).groups().find(GroupKind.CONTROLLER.group(0));
    int leader = Objects.requireNonNull(controller.orElseThrow().status().leader()).value();
    var followers = Stream.of(1, 2, 3).filter(id -> id != leader).map(quayside::machine).toList();

    followers.forEach(SimMachine::pause);
    quayside.world.runFor(Duration.ofSeconds(14));
    followers.forEach(SimMachine::resume);
    quayside.world.await(quayside.cluster.context(leader).metadata().latest());

    for (int look = 0; look < 60; look++) {
      var alarms = quayside.cluster.context(look % 3 + 1).alarms();
      List<String> kinds = quayside.world.await(alarms.list()).stream().map(Alarm::kind).toList();
      assertTrue(kinds.contains("erasure-blocked"), "look " + look + ": " + kinds);
      quayside.world.runFor(Duration.ofMillis(50));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void theAlarmAboutADeadNodesDiskIsThereAsSoonAsTheControllerIsBack(int frozen) {
    var quayside = new Quayside(23, 1);
    quayside.append(0, Orders.history(0, 100, 50));
    quayside.readers(Orders.POLICY).writers().machine(3).kill();
    quayside.erase(ErasureState.KEY_DESTROYED, "7");
    quayside.awaitAlarm("erasure-blocked");
    quayside.world.runFor(Duration.ofSeconds(2));

    quayside.machine(frozen).pause();
    quayside.world.runFor(Duration.ofSeconds(10));
    quayside.machine(frozen).resume();
    var asked = quayside.cluster.context(3 - frozen);
    quayside.world.await(asked.metadata().latest());

    for (int look = 0; look < 40; look++) {
      List<String> kinds =
          quayside.world.await(asked.alarms().list()).stream().map(Alarm::kind).toList();
      assertTrue(kinds.contains("erasure-blocked"), "look " + look + ": " + kinds);
      quayside.world.runFor(Duration.ofMillis(250));
    }
  }

  @Test
  void aReplicaThatIsOnlyBehindDoesNotCallItsDiskClean() {
    var quayside = new Quayside(30, 1);
    int behind = quayside.leader(0) % 3 + 1;
    quayside
        .world
        .network()
        .intercept(
            (_, to, method, _) ->
                to.value() == behind && method.startsWith("raft.") ? null : Duration.ZERO);
    quayside.append(0, Orders.history(0, 20, 10));
    quayside.erase(KEY_DESTROYED, "7");
    quayside.world.runFor(Duration.ofSeconds(3));

    assertTrue(quayside.partitions(behind).hosted().getFirst().files().holdsNoEvents());
    assertTrue(quayside.copies().stream().allMatch(copy -> copy.cleanThrough() == 0));
  }

  @Test
  void aTrimmedEventThatNobodyCanAttributeHoldsNoErasureUp() {
    var quayside = new Quayside(31, 1);
    quayside.append(0, List.of(Orders.event(0, "junk about secret-7-")));
    quayside.append(
        0, List.of(Orders.event(0, "more junk about secret-7-"), Orders.order(1, 7, 8)));
    var leader = quayside.partitions(quayside.leader(0)).hosted().getFirst();
    quayside.world.await(leader.commands().dropBefore(2));
    quayside.readers(Orders.POLICY).writers().erase(ERASED, "7");

    assertEquals(List.of(), quayside.disksShowing(Orders.secretOf(7)));
    assertEquals(1, quayside.backfill().cutover().retire().eventsVerified());
    assertEquals(2, quayside.read("app", 0, 2).getFirst().offset());
  }

  @Test
  void anErasureWaitsForAFileThatAStoppedTaskLeftUnaudited() {
    var quayside = new Quayside(77, 1).declare("app", Reads.OPEN);
    quayside.append(0, Orders.history(0, 1500, 50));
    quayside.readers(Orders.POLICY).writers().beginBackfill(1);
    quayside.call(MigrationRoutes.PAUSE, ORDERS);
    leaveUnrecordedFile(quayside);

    quayside.erase(ErasureState.ERASED, "7");

    assertEquals(List.of(), quayside.disksShowing(Orders.secretOf(7)));
  }

  @Test
  void andForOneThatIsStillBeingWritten() {
    var quayside = new Quayside(79, 1).declare("app", Reads.OPEN);
    quayside.append(0, Orders.history(0, 1500, 50));
    quayside.readers(Orders.POLICY).writers().backfill();
    var history = (History) quayside.partitions(1).hosted().getFirst().history();
    TemporaryFile draft = history.rangeFiles().draft(0);
    draft.append(ByteBuffer.wrap(Orders.secretOf(7).getBytes(UTF_8)));

    quayside.erase(KEY_DESTROYED, "7");
    quayside.world.runFor(Duration.ofSeconds(60));
    assertEquals(List.of(1), quayside.disksShowing(Orders.secretOf(7)));
    assertEquals(KEY_DESTROYED, quayside.erasure("7").state());

    draft.close();
    quayside.awaitErasure("7", ERASED);
    quayside.machine(1).cutPower();
    assertEquals(List.of(), quayside.disksShowing(Orders.secretOf(7)));
  }

  @Test
  void soItDoesIfAnEarlierReleasePausedTheBackfill() {
    var quayside = new Quayside(78, 1);
    quayside.append(0, Orders.history(0, 1500, 50));
    quayside.readers(Orders.POLICY).writers().beginBackfill(1);
    var metadata = quayside.anyNode().metadata();
    Migration running = metadata.image().all(Migration.TABLE).getFirst();
    Migration paused = running.under(running.orders().pausing(true));
    quayside.world.await(metadata.update(tx -> tx.put(Migration.TABLE, paused.streamId(), paused)));
    leaveUnrecordedFile(quayside);
    quayside.machine(1).kill();
    quayside.cluster.startAll();

    quayside.erase(KEY_DESTROYED, "7");
    quayside.world.runFor(Duration.ofSeconds(30));
    assertEquals(List.of(1), quayside.disksShowing(Orders.secretOf(7)));
    assertEquals(KEY_DESTROYED, quayside.erasure("7").state());

    AmendmentTest.inherit(quayside);
    quayside.awaitErasure("7", ERASED);
    quayside.machine(1).cutPower();
    assertEquals(List.of(), quayside.disksShowing(Orders.secretOf(7)));
  }

  /** As a faulty sealer would have left it, for the last range, which no task has reached. */
  private static void leaveUnrecordedFile(Quayside quayside) {
    StreamInfo stream = StreamInfo.require(quayside.anyNode().metadata().image(), Quayside.STREAM);
    Disk disk = quayside.cluster.context(1).env().disk();
    disk.replace(
        stream.group(0).folder() + "/ranges/1-5-0-0123456789abcdef.range",
        Orders.secretOf(7).getBytes(UTF_8));
  }
}
