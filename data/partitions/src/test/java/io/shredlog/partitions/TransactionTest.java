package io.shredlog.partitions;

import static io.shredlog.partitions.LogWorld.order;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.cluster.recovery.PartitionRecovery;
import io.shredlog.cluster.recovery.Tears;
import io.shredlog.env.Futures;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.Release;
import io.shredlog.envsim.SimMachine;
import io.shredlog.partitions.holds.EventDeletion;
import io.shredlog.partitions.replica.LocalPartition;
import io.shredlog.raft.GroupId;
import io.shredlog.records.BatchHeader;
import io.shredlog.records.Event;
import io.shredlog.transactions.Caller;
import io.shredlog.transactions.Opening;
import io.shredlog.transactions.TransactionCalls;
import io.shredlog.transactions.TransactionNumber;
import io.shredlog.transactions.TransactionShards;
import io.shredlog.transactions.coordinator.PausedCommits;
import io.shredlog.transactions.coordinator.TransactionRoutes;
import io.shredlog.transactions.coordinator.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions on a sealed stream, one fault or feature at a time. */
class TransactionTest {
  private static final Duration TIMEOUT = ofSeconds(30);

  private final LogWorld log = LogWorld.sealed(1);
  private final SimProducer producer = SimProducer.started(log, "job", TIMEOUT);

  static List<String> valuesIn(LogWorld log, PartitionEvents source, long end) {
    var values = new ArrayList<String>();
    var page = new EventPage();
    var view = new View(log.replica(log.leader()).state().generation(), true, true);
    for (long offset = 0; offset < end; offset = page.endOffset()) {
      log.world.await(source.readInto(page, view, offset, end, 1 << 20));
      page.events().events().forEach(event -> values.add(event.valueText()));
    }
    return values;
  }

  private void assertReads(String... buyers) {
    assertThat(log.values("reader")).isEqualTo(Stream.of(buyers).map(LogWorld::order).toList());
  }

  private NodeContext node() {
    return log.cluster.context(log.leader());
  }

  private GroupId group() {
    return GroupKind.partition(log.streamId(), 0);
  }

  private Opening opening() {
    return ((LocalPartition) log.replica(log.leader()))
        .participant()
        .openingOf(producer.epoch.id());
  }

  private void handOverTo(int node) {
    log.world.runFor(ofSeconds(1));
    log.world.await(log.replica(log.leader()).replica().transferLeadership(new NodeId(node)));
    log.world.runUntil("it leads", () -> log.leaderNow().orElse(0) == node);
  }

  @Test
  void aSearchByTimeReachesAsFarAsTheEndThatTheSameReaderIsGiven() {
    producer.write(0, order("ada"));
    long later = SimMachine.TRUE_EPOCH_MILLIS + 60_000;
    log.offer(LogWorld.batchOf(LogWorld.at(0, later, order("ben"))));
    Partitions leader = log.partitions(log.leader());

    assertThat(log.world.await(leader.offsetAt(LogWorld.ORDERS, later, true)).offset()).isOne();
    assertThat(log.world.await(leader.offsetAt(LogWorld.ORDERS, Partitions.LATEST, true)).offset())
        .isEqualTo(2);
    assertThat(log.world.await(leader.offsetAt(LogWorld.ORDERS, later)).offset()).isEqualTo(-1);
    assertThat(log.world.await(leader.offsetAt(LogWorld.ORDERS, Partitions.LATEST)).offset())
        .isZero();
  }

  @Test
  void aReturningLeaderDoesNotWaitForABatchThatWasSentAgainToAnother() {
    producer.write(0, order("ada"));
    assertThat(producer.end(false)).isEqualTo(Verdict.OK);
    assertThat(producer.add(0)).isEqualTo(Verdict.OK);
    assertThat(producer.send(0, order("ben"), 1)).isNotEqualTo(Outcome.OK);
    int first = log.leader();

    handOverTo(first % 3 + 1);
    producer.write(0, order("ben"));
    handOverTo(first);
    producer.write(0, order("cy"));

    assertThat(producer.end(true)).isEqualTo(Verdict.OK);
    assertReads("ben", "cy");
  }

  @Test
  void readersWaitAtAnOpenOneThroughAnElectionAndThenMissNothing() {
    log.append(order("ada"));
    producer.write(0, order("ben"));
    log.append(order("cy"));
    log.declare("picky", ConsumerInfo.Reads.OPEN, 1, "order");
    log.cluster.machine(log.leader()).cutPower();

    assertReads("ada");
    for (long offset = 1; offset <= 3; offset++) {
      Fetch.Part part = log.fetch("picky", offset);
      assertThat(part.outcome()).isEqualTo(Outcome.OK);
      assertThat(part.batches()).isEmpty();
    }
    assertThat(producer.end(true)).isEqualTo(Verdict.OK);
    log.world.runFor(ofSeconds(1));
    assertReads("ada", "ben", "cy");
  }

  @Test
  void aFilteredReaderIsNotMovedPastAnOpenOneAndAnAbortedTypeIsMissedByNobody() {
    log.attach(2, LogWorld.POLICY + "# again\n");
    log.declare("reader", Reads.OPEN, 1);
    log.declare("refunds", Reads.OPEN, 1, "refund");
    log.declare("archive", Reads.SEALED, 1);
    log.append(order("ada"));
    producer.write(0, LogWorld.event("refund", "aborted"));
    producer.end(false);
    producer.write(0, LogWorld.event("refund", "ben"));
    log.append(order("cy"));

    Fetch.Part part = log.fetch(LogWorld.fetchOf("refunds", 0, 1 << 20, true));
    assertThat(part.highWatermark()).isEqualTo(2);
    assertThat(part.batches()).allMatch(batch -> BatchHeader.lastOffset(batch) < 2);
    assertThat(log.values("archive")).containsExactly(LogWorld.nameless(order("ada")));
    producer.end(true);
    assertThat(log.values("refunds")).containsExactly(LogWorld.event("refund", "ben"));
    assertThat(log.values("reader")).hasSize(3);
    assertThat(log.alarms()).map(Alarm::kind).doesNotContain("consumer-missed-type");
  }

  @Test
  void abortedAndOpenEventsStayHiddenAfterASnapshotAndARestart() {
    producer.write(0, order("ada"));
    log.append(order("ben"));
    producer.end(false);
    producer.write(0, order("cy"));
    LogWorld.NODES.forEach(node -> log.world.await(log.replica(node).replica().snapshotNow()));
    LogWorld.NODES.forEach(node -> log.cluster.machine(node).cutPower());
    log.cluster.startAll();
    log.world.runFor(ofSeconds(10));

    assertReads("ben");
    assertThat(producer.end(true)).isEqualTo(Verdict.OK);
    assertReads("ben", "cy");
  }

  @Test
  void aNewInstanceFencesTheOldAndAbortsItsTransaction() {
    producer.write(0, order("ada"));
    var next = SimProducer.started(log, "job", TIMEOUT);
    next.write(0, order("ben"));

    assertThat(producer.epoch.epoch()).isZero();
    assertThat(producer.send(0, order("cy"), 9)).isEqualTo(Outcome.OLD_PRODUCER_EPOCH);
    assertThat(producer.end(true)).isEqualTo(Verdict.FENCED);
    assertThat(producer.init(TIMEOUT, producer.epoch)).isEqualTo(Verdict.FENCED);
    next.end(true);
    assertReads("ben");
  }

  @Test
  void oneThatTimesOutIsAbortedAndItsProducerMayTakeANewEpoch() {
    producer.write(0, order("ada"));
    log.append(order("ben"));
    log.world.runFor(TIMEOUT.plusSeconds(2));

    assertReads("ben");
    assertThat(producer.end(true)).isEqualTo(Verdict.FENCED);
    assertThat(producer.init(TIMEOUT, producer.epoch)).isEqualTo(Verdict.OK);
  }

  @Test
  void timeWithoutTheKeepersDoesNotCount() {
    producer.write(0, order("ada"));
    log.stopKeepers();
    var caller = new Caller(Caller.nextConnection(), true);
    assertThat(
            log.world.await(
                log.partitions(producer.coordinator())
                    .transactions()
                    .end("job", producer.epoch, true, caller)))
        .isEqualTo(Verdict.ASK_AGAIN);
    log.world.runFor(TIMEOUT.multipliedBy(2));
    log.cluster.startAll();

    assertThat(producer.end(true)).isEqualTo(Verdict.OK);
    log.world.runFor(ofSeconds(3));
    assertReads("ada");
  }

  @Test
  void anAbortDoesNotWaitForTheKeepers() {
    producer.write(0, order("ada"));
    log.stopKeepers();

    assertThat(producer.end(false)).isEqualTo(Verdict.OK);
    assertThat(log.replica(log.leader()).state().stableEnd()).isOne();
  }

  @Test
  void anAbortedBatchIsNotAcknowledgedForTheNextTransaction() {
    producer.write(0, order("ada"));
    producer.end(false);
    producer.sequences[0] = 0;
    producer.add(0);

    assertThat(producer.send(0, order("ada"), 9)).isEqualTo(Outcome.NEW_EPOCH_NEEDED);
  }

  /** librdkafka keeps its epoch through the abort, and the refused batch keeps its sequences. */
  @Test
  void aProducerThatSkipsARefusedBatchIsToldToTakeANewEpoch() {
    producer.write(0, order("ada"));
    producer.sequences[0]++;
    producer.end(false);
    producer.add(0);

    assertThat(producer.send(0, order("ben"), 9)).isEqualTo(Outcome.NEW_EPOCH_NEEDED);
  }

  @Test
  void butNotOneWhoseBatchOnlyFollowsOneThatIsChallenged() {
    producer.write(0, order("ada"));
    producer.end(false);
    producer.add(0);
    for (int sequence : List.of(1, 2)) {
      producer.sequences[0] = sequence;
      assertThat(producer.send(0, order("ben"), 1)).isEqualTo(Outcome.TIMED_OUT);
    }

    producer.sequences[0] = 1;
    producer.write(0, order("ben"));
    producer.write(0, order("ben"));
    producer.end(true);
    assertThat(log.values("reader")).containsExactly(order("ben"), order("ben"));
  }

  @Test
  void aLateOpeningOrEndTouchesNoOtherTransaction() {
    producer.write(0, order("ada"));
    Opening first = opening();
    producer.end(true);
    log.world.await(
        node()
            .leaders()
            .call(group(), TransactionCalls.OPEN, new TransactionCalls.Open(group(), first)));
    producer.write(0, order("ben"));
    log.world.await(
        node()
            .leaders()
            .call(group(), TransactionCalls.OPEN, new TransactionCalls.Open(group(), first)));
    log.world.await(
        node()
            .leaders()
            .call(
                group(),
                TransactionCalls.END,
                new TransactionCalls.End(group(), first.ending(true))));

    assertReads("ada");
    producer.end(false);
    log.append(order("cy"));
    assertReads("ada", "cy");
  }

  @Test
  void oneThatNoCoordinatorKnowsIsAbortedWithAnAlarm() {
    var lost = new Opening("job", new TransactionNumber(1, 99), producer.epoch, 0);
    log.world.await(
        node()
            .leaders()
            .call(group(), TransactionCalls.OPEN, new TransactionCalls.Open(group(), lost)));
    assertThat(producer.send(0, order("ada"), 9)).isEqualTo(Outcome.OK);
    log.append(order("ben"));
    log.world.runFor(ofSeconds(12));

    assertReads("ben");
    assertThat(log.alarms()).extracting(Alarm::kind).contains("transaction-lost");
  }

  @Test
  void aDeposedCoordinatorDoesNotCallOneUnknown() {
    int old = producer.coordinator();
    log.world.network().isolate(new NodeId(old));
    var successors = new Opening("job", new TransactionNumber(99, 1), producer.epoch, 0);

    assertThatThrownBy(
            () ->
                log.world.await(
                    log.cluster
                        .context(old)
                        .env()
                        .rpc()
                        .call(new NodeId(old), TransactionCalls.ASK, successors, ofSeconds(9))))
        .isInstanceOf(Refusal.class);
  }

  @Test
  void anOperatorIsToldOfALongOneAndCanAbortIt() {
    producer.init(ofMinutes(60), null);
    producer.write(0, order("ada"));
    log.append(order("ben"));
    log.world.runFor(ofSeconds(130));

    assertThat(log.alarms()).extracting(Alarm::kind).contains("transaction-long");
    assertThat(
            log.world.await(
                node()
                    .admin()
                    .call("admin", TransactionRoutes.LIST, new TransactionRoutes.Which(false))))
        .singleElement()
        .extracting(TransactionRoutes.Listed::participants)
        .isEqualTo(List.of("orders-0"));
    log.world.await(
        node().admin().call("admin", TransactionRoutes.ABORT, new TransactionRoutes.Named("job")));
    assertReads("ben");
    assertThat(producer.end(true)).isEqualTo(Verdict.FENCED);
  }

  @Test
  void aTrimStopsAtAnOpenOne() {
    log.append(order("ada"));
    producer.write(0, order("ben"));

    assertThat(
            log.world
                .await(
                    node()
                        .admin()
                        .call(
                            "admin",
                            EventDeletion.TRIM,
                            new EventDeletion.Trim("orders", 0, EventDeletion.END, null)))
                .startOffset())
        .isEqualTo(1);
    producer.end(true);
    assertThat(log.read("reader", 1)).extracting(Event::valueText).containsExactly(order("ben"));
  }

  @Test
  void aCutLeavesOutWhatWasOpenThoughItIsCommittedSince() {
    producer.write(0, order("ada"));
    log.append(order("ben"));
    Partition partition = log.replica(log.leader());
    LogCut cut = log.world.await(PausedCommits.during(node(), partition::cut));
    producer.write(0, order("cy"));
    producer.end(true);

    assertThat(valuesIn(log, partition.asOf(cut), cut.end())).containsExactly(order("ben"));
  }

  private void pauseAgainAndAgain() {
    PausedCommits.during(node(), Futures::done).thenRun(this::pauseAgainAndAgain);
  }

  @Test
  void pausesThatMeetTheNextTransactionsBeginningLoseNothing() {
    pauseAgainAndAgain();
    var expected = new ArrayList<String>();
    for (int i = 0; i < 120; i++) {
      // An opening mends a missed end of the last two, so the partition is used less often.
      int partition = i % 4 == 0 ? 0 : 1;
      producer.write(partition, order("buyer" + i));
      assertThat(producer.end(true)).isEqualTo(Verdict.OK);
      log.world.runFor(Duration.ofMillis(i % 7));
      if (partition == 0) {
        expected.add("buyer" + i);
      }
    }
    assertReads(expected.toArray(String[]::new));
  }

  @Test
  void aDeletedStreamHoldsNoProducerUp() {
    producer.write(0, order("ada"));
    log.world.await(node().streams().delete("orders"));
    log.world.runFor(ofSeconds(2));

    assertThat(producer.end(true)).isEqualTo(Verdict.OK);
    assertThat(producer.init(TIMEOUT, null)).isEqualTo(Verdict.OK);
  }

  @Test
  void aStreamThatIsMadeAgainFencesNobody() {
    producer.write(0, order("ada"));
    log.world.await(node().streams().delete("orders"));
    log.world.await(
        log.cluster
            .context(1)
            .streams()
            .create(new Streams.NewStream("orders", 2, Contents.PLAINTEXT, null, 0, 0)));
    log.world.runFor(ofSeconds(3));

    assertThat(producer.send(0, order("ben"), 9)).isEqualTo(Outcome.NEW_EPOCH_NEEDED);
    assertThat(producer.end(false)).isEqualTo(Verdict.OK);
    assertThat(producer.init(TIMEOUT, producer.epoch)).isEqualTo(Verdict.OK);
    producer.write(0, order("ben"));
  }

  @Test
  void aPauseThatFailsHoldsNoCommitAfterwards() {
    producer.write(0, order("ada"));
    // This id has the same hash, and so the same coordinator.
    var neighbour = SimProducer.started(log, "jpC", ofMinutes(60));
    neighbour.write(1, order("ben"));
    lose(List.of(2, 3), group());
    assertThat(producer.end(true)).isEqualTo(Verdict.OK);
    assertThatThrownBy(
            () -> log.world.await(PausedCommits.during(log.cluster.context(1), Futures::done)))
        .isInstanceOf(Refusal.class);

    long failedAt = log.world.nanos();
    assertThat(neighbour.end(true)).isEqualTo(Verdict.OK);
    assertThat(Duration.ofNanos(log.world.nanos() - failedAt)).isLessThan(ofSeconds(3));
  }

  private void failToPauseAgainAndAgain() {
    PausedCommits.during(node(), () -> node().env().threads().sharedLoop().sleep(ofSeconds(10)))
        .whenComplete(
            (_, _) ->
                node()
                    .env()
                    .threads()
                    .sharedLoop()
                    .after(Duration.ofMillis(200), this::failToPauseAgainAndAgain));
  }

  @Test
  void aBackupThatKeepsFailingLeavesCommitsMostOfTheTime() {
    failToPauseAgainAndAgain();
    long heldNanos = 0;
    for (long until = log.world.nanos() + ofSeconds(55).toNanos(); log.world.nanos() < until; ) {
      producer.write(0, order("ada"));
      long began = log.world.nanos();
      assertThat(producer.end(true)).isEqualTo(Verdict.OK);
      heldNanos += log.world.nanos() - began;
      log.world.runFor(ofSeconds(1));
    }
    assertThat(Duration.ofNanos(heldNanos)).isLessThan(ofSeconds(25));
  }

  private void lose(List<Integer> nodes, GroupId... groups) {
    for (int node : nodes) {
      log.cluster.machine(node).cutPower();
      Stream.of(groups).forEach(lost -> log.cluster.machine(node).disk().remove(lost.folder()));
    }
    log.world.runFor(ofSeconds(6));
    log.cluster.startAll();
    log.world.runFor(ofSeconds(10));
  }

  private PartitionRecovery.Survey[] loseAndRecover(List<Integer> nodes, GroupId... groups) {
    lose(nodes, groups);
    return recoverAll();
  }

  private PartitionRecovery.Survey[] recoverAll() {
    return log.world.await(
        log.cluster
            .context(1)
            .admin()
            .call("admin", PartitionRecovery.RECOVER_ALL, Nothing.NOTHING));
  }

  @Test
  void aRecoveryNamesTheIdsAndFencesTheirProducers() {
    producer.write(0, order("ada"));

    assertThat(loseAndRecover(List.of(2, 3), group(), TransactionShards.of("job")))
        .filteredOn(one -> one.best() != null)
        .hasSize(2)
        .allSatisfy(one -> assertThat(one.doubts()).anyMatch(doubt -> doubt.contains("'job'")));
    assertThat(producer.end(true)).isEqualTo(Verdict.FENCED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRecoveryNamesAnIdThatItsCoordinatorHasLostAltogether(boolean oneSurvives) {
    log.world.runFor(ofSeconds(1));
    log.cluster.machine(3).cutPower();
    var fresh = SimProducer.started(log, "fresh", TIMEOUT);
    fresh.write(0, order("debit"));
    fresh.write(1, order("credit"));
    assertThat(fresh.end(true)).isEqualTo(Verdict.OK);
    log.world.runFor(ofSeconds(1));
    List.of(1, 2).forEach(node -> log.world.await(log.replica(node).replica().snapshotNow()));

    var surveys =
        loseAndRecover(
            oneSurvives ? List.of(1, 2) : LogWorld.NODES,
            TransactionShards.of("fresh"),
            GroupKind.partition(log.streamId(), 1));

    assertThat(Stream.of(surveys).flatMap(one -> one.doubts().stream()))
        .anyMatch(doubt -> doubt.contains("'fresh'"));
  }

  @Test
  void aPartitionsRecoveryAbortsJustThoseThatAreOpenThere() {
    producer.init(ofMinutes(60), null);
    producer.write(0, order("ada"));
    var elsewhere = SimProducer.started(log, "elsewhere", ofMinutes(60));
    elsewhere.write(1, order("ben"));

    loseAndRecover(List.of(2, 3), group());

    assertThat(producer.end(true)).isEqualTo(Verdict.FENCED);
    assertThat(elsewhere.end(true)).isEqualTo(Verdict.OK);
  }

  @Test
  void aCoordinatorWithNoSurvivorStartsEmptyAndFreesTheReaders() {
    producer.write(0, order("ada"));
    log.append(order("ben"));

    loseAndRecover(LogWorld.NODES, TransactionShards.of("job"));
    log.world.runFor(ofSeconds(15));

    assertReads("ben");
    assertThat(producer.end(true)).isEqualTo(Verdict.UNKNOWN_ID);
    assertThat(producer.init(TIMEOUT, null)).isEqualTo(Verdict.OK);
  }

  @Test
  void anEpochThatOnlyLostCoordinatorsKnewIsNotGrantedAgain() {
    log.world.runFor(ofSeconds(1));
    log.cluster.machine(3).cutPower();
    var replaced = SimProducer.started(log, "job", TIMEOUT);
    loseAndRecover(List.of(1, 2), TransactionShards.of("job"));

    SimProducer.started(log, "job", TIMEOUT).write(0, order("debit"));
    assertThat(replaced.end(true)).isEqualTo(Verdict.FENCED);
    assertReads();
  }

  @Test
  void oneWhoseEndARecoveryLostTakesNoBatchOfTheNext() {
    producer.init(ofMinutes(60), null);
    producer.write(0, order("ada"));
    log.world.runFor(ofSeconds(1));
    log.cluster.machine(3).cutPower();
    producer.end(true);
    producer.add(0);
    loseAndRecover(List.of(1, 2), group());

    producer.send(0, order("aborted"), 100);
    log.world.runFor(ofSeconds(15));
    assertReads("ada");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSurvivorThatIsManyTransactionsBehindEndsItsLastAsThatWasDecided(boolean commit) {
    producer.write(0, order("ada"));
    producer.end(true);
    producer.write(0, order("ben"));
    log.world.runFor(ofSeconds(1));
    log.cluster.machine(3).cutPower();
    assertThat(producer.end(commit)).isEqualTo(Verdict.OK);
    for (int later = 1; later < 30; later++) {
      producer.write(1, order("cy"));
      assertThat(producer.end(later % 10 != 0)).isEqualTo(Verdict.OK);
    }

    loseAndRecover(List.of(1, 2), group());
    log.world.runFor(ofSeconds(15));

    assertReads(commit ? new String[] {"ada", "ben"} : new String[] {"ada"});
  }

  @Test
  void aShardOfGroupsThatStartsEmptyAbortsAndNamesThoseThatAreOpenThere() {
    var shard = openOnAShardOfGroups();
    lose(LogWorld.NODES, shard.group());
    BareGroupShards.hostIn(log);

    assertThat(Stream.of(recoverAll()).flatMap(one -> one.doubts().stream()))
        .anyMatch(doubt -> doubt.contains("'job'"));
    assertThat(producer.end(true)).isEqualTo(Verdict.FENCED);
  }

  @Test
  void aRecoveryAbortsThoseWhoseCoordinatorRegainsItsMajorityOnlyAfterwards() {
    assertAMissedRecoveryAbortsAndNames();
  }

  private void assertAMissedRecoveryAbortsAndNames() {
    recoverAShardOfGroupsWithoutTheCoordinator();
    log.world.runFor(ofSeconds(15));

    assertThat(producer.add(0)).isEqualTo(Verdict.FENCED);
    assertThat(log.alarms())
        .filteredOn(alarm -> alarm.kind().equals("transaction-torn"))
        .singleElement()
        .satisfies(alarm -> assertThat(alarm.message()).contains("'job'"));
  }

  @Test
  void soItDoesBeforeTheSwitch() {
    log.world.await(
        node()
            .metadata()
            .update(
                tx -> {
                  tx.put(new Table<>("release", Release.class), "in-use", Release.PREVIOUS);
                  Releases.forget(tx, new NodeId(104));
                }));

    assertAMissedRecoveryAbortsAndNames();

    assertThat(Releases.inUse(node().metadata().image())).isEqualTo(Release.PREVIOUS);
  }

  @Test
  void thatCoordinatorDoesNotCommitThemAsItsFirstAct() {
    recoverAShardOfGroupsWithoutTheCoordinator();

    assertThat(producer.end(true)).isEqualTo(Verdict.FENCED);
    log.world.runFor(ofSeconds(15));
    assertReads();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 8})
  void norDoesOneThatWasOnlyOutOfTheRecoverysReach(int secondsLater) {
    producer.init(ofMinutes(10), null);
    producer.write(0, order("ada"));
    GroupId shard = TransactionShards.of("job");
    var asking =
        Stream.of(1, 2, 3)
            .map(log.cluster::context)
            .filter(one -> !one.groups().find(shard).orElseThrow().status().leading())
            .findFirst()
            .orElseThrow();
    NodeId apart = asking.self().id();
    log.world
        .network()
        .intercept(
            (from, _, method, _) ->
                from.equals(apart) && method.matches("recovery.status|transaction.*")
                    ? null
                    : Duration.ZERO);
    Placement lost = Placement.find(asking.metadata().image(), group());
    log.world.await(asking.env().rpc().call(apart, Tears.TORN, lost, ofSeconds(30)));
    log.world.network().intercept((_, _, _, _) -> Duration.ZERO);
    log.world.runFor(ofSeconds(secondsLater));

    assertThat(producer.end(true)).isEqualTo(Verdict.FENCED);
    producer.init(TIMEOUT, null);
    producer.write(0, order("ben"));
    assertThat(producer.end(true)).isEqualTo(Verdict.OK);
    assertReads("ben");
  }

  private void recoverAShardOfGroupsWithoutTheCoordinator() {
    var shard = openOnAShardOfGroups();
    log.world.runFor(ofSeconds(1));
    List.of(2, 3).forEach(node -> log.cluster.machine(node).kill());
    Stream.of(shard.group(), TransactionShards.of("job"))
        .forEach(lost -> log.cluster.machine(3).disk().remove(lost.folder()));
    log.world.runFor(ofSeconds(6));
    log.cluster.start(3);
    log.world.runFor(ofSeconds(10));
    var target = new PartitionRecovery.Target(null, shard.number());
    log.world.await(
        log.cluster.context(1).admin().call("admin", PartitionRecovery.RECOVER, target));
    log.cluster.startAll();
  }

  private Placement openOnAShardOfGroups() {
    BareGroupShards.hostIn(log);
    producer.init(ofMinutes(60), null);
    producer.write(0, order("ada"));
    var shard = Placement.find(node().metadata().image(), GroupKind.GROUP_SHARD.group(0));
    log.world.await(
        log.partitions(producer.coordinator())
            .transactions()
            .add("job", producer.epoch, List.of(shard), new Caller(Caller.nextConnection(), true)));
    return shard;
  }

  @Test
  void everyReplicaDescribesTheProducers() {
    producer.write(0, order("ada"));
    log.world.runFor(ofSeconds(2));
    for (int node : LogWorld.NODES) {
      assertThat(log.world.await(log.partitions(node).producers(new PartitionId("orders", 0))))
          .map(ProducerView::openFrom)
          .containsExactly(0L);
    }
  }
}
