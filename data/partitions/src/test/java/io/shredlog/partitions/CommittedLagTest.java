package io.shredlog.partitions;

import static io.shredlog.cluster.readers.ConsumerInfo.Reads.OPEN;
import static io.shredlog.partitions.LogWorld.POLICY;
import static io.shredlog.partitions.LogWorld.event;
import static io.shredlog.partitions.LogWorld.order;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.cluster.readers.GroupOrigin;
import io.shredlog.cluster.readers.Readerships;
import io.shredlog.partitions.watch.GroupCommits;
import io.shredlog.partitions.watch.LogRoutes;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Lag and stalls of consumers that commit. The test stands in for the groups' coordinators. */
class CommittedLagTest {
  private final LogWorld log = LogWorld.plaintext(9);
  private final Map<String, Map<Integer, Long>> commits = new TreeMap<>();

  @BeforeEach
  void beginMigrating() {
    log.attach(1, POLICY);
    log.startSealing(1);
    log.declare("billing", OPEN, 0);
    serveCommits();
  }

  private void serveCommits() {
    for (int node : LogWorld.NODES) {
      log.world.runUntil("it has joined", () -> log.cluster.joined(node));
      log.cluster
          .context(node)
          .env()
          .rpc()
          .serve(
              GroupCommits.ASK,
              (_, _) -> CompletableFuture.completedFuture(new GroupCommits(commits)));
    }
  }

  private void commit(String consumer, String group, int partition, long offset) {
    commits.computeIfAbsent(group, _ -> new TreeMap<>()).put(partition, offset);
    new Readerships(log.cluster.context(log.leader())).commits(consumer, log.streamId(), group);
    pass(1);
  }

  private void pass(int seconds) {
    log.world.runFor(Duration.ofSeconds(seconds));
  }

  private LogRoutes.Lags lags(String consumer) {
    var asked = new LogRoutes.OfConsumers("orders", consumer);
    return log.world.await(
        log.cluster.context(log.leader()).admin().call("admin", LogRoutes.LAG, asked));
  }

  private long behind(String consumer) {
    return lags(consumer).consumers().getFirst().offsetsBehind();
  }

  private List<String> stalled() {
    return log.alarms().stream()
        .filter(alarm -> alarm.kind().equals("consumer-stalled"))
        .map(Alarm::consumer)
        .toList();
  }

  @Test
  void oneThatFetchedAheadStandsAtItsCommitThoughItsLeaderChanges() {
    log.append(order("a"), order("b"), order("c"));
    log.read("billing", 0);
    commit("billing", "g", 0, 1);
    assertThat(behind("billing")).isEqualTo(2);
    assertThat(lags("billing").consumers().getFirst().groups()).containsExactly("g");

    pass(30);
    log.cluster.machine(log.leader()).kill();
    pass(22);

    assertThat(stalled()).containsExactly("billing");
    assertThat(behind("billing")).isEqualTo(2);
  }

  @Test
  void aConsumerThatKeepsResumingAtItsCommitIsStalledAndOneThatReplaysIsNot() {
    log.declare("replayer", OPEN, 0);
    log.append(order("a"), order("b"), order("c"));
    commit("billing", "g", 0, 1);

    for (int life = 0; life < 20; life++) {
      log.read("billing", 1);
      log.read("replayer", 0);
      pass(3);
    }
    assertThat(stalled()).containsExactly("billing");
    assertThat(behind("billing")).isEqualTo(2);

    commit("billing", "g", 0, 3);
    pass(19);
    assertThat(stalled()).isEmpty();
  }

  @Test
  void unusedGroupsKeepNoJobFromBeingJudgedByItsOwn() {
    log.append(order("a"), order("b"), order("c"));
    fetchAllAndStay(new AtomicBoolean(), 4);
    askUnusedGroups("earlier-", 10);

    ask("job");
    commits.put("job", new TreeMap<>(Map.of(0, 1L)));
    pass(5);
    assertThat(behind("billing")).isEqualTo(2);

    noteCommitted("job");
    askUnusedGroups("later-", 20);
    pass(5);
    assertThat(behind("billing")).isEqualTo(2);
  }

  private void noteCommitted(String group) {
    var metadata = log.cluster.context(1).metadata();
    var stream = StreamInfo.require(metadata.image(), "orders");
    log.world.await(
        metadata.update(tx -> GroupOrigin.ordinary(stream, group, true).addTo(tx, stream)));
  }

  private void askUnusedGroups(String prefix, int count) {
    for (int n = 0; n < count; n++) {
      commits.put(prefix + n, Map.of());
      ask(prefix + n);
    }
  }

  private void ask(String group) {
    new Readerships(log.cluster.context(log.leader())).asks("billing", log.streamId(), group, true);
    pass(1);
  }

  @Test
  void oneThatKeepsCrashingBeforeItsFirstCommitIsStalledUntilItStays() {
    log.append(order("a"), order("b"), order("c"));
    new Readerships(log.cluster.context(log.leader())).startsOver("billing", log.streamId());

    for (int life = 0; life < 10; life++) {
      var crashed = new AtomicBoolean();
      fetchAllAndStay(crashed, 4);
      crashed.set(true);
      pass(2);
    }
    assertThat(stalled()).containsExactly("billing");
    assertThat(behind("billing")).isEqualTo(3);

    fetchAllAndStay(new AtomicBoolean(), 30);
    assertThat(stalled()).isEmpty();
    assertThat(behind("billing")).isZero();
  }

  private void fetchAllAndStay(AtomicBoolean gone, int seconds) {
    for (int second = 0; second < seconds; second++) {
      var wants =
          List.of(new Fetch.Want(new PartitionId("orders", 0), second == 0 ? 0 : 3, 1 << 20));
      log.fetch(
          new Fetch(
              new Fetch.Reader("billing", true), wants, 1, 1 << 20, Duration.ZERO, gone::get));
      pass(1);
    }
  }

  @Test
  void aPartitionWithNoCommitWaitsFromWhereItsFetchesBeganEvenAfterARestart() {
    log.declare("latest", OPEN, 0);
    log.append(order("a"), order("b"));
    log.read("billing", 0);
    log.read("latest", 2);
    commit("billing", "g", 1, 0);
    commit("latest", "h", 1, 0);
    log.append(order("c"));
    log.read("billing", 2);
    log.read("latest", 2);
    pass(10);

    LogWorld.NODES.forEach(node -> log.cluster.machine(node).cutPower());
    log.cluster.startAll();
    serveCommits();
    pass(15);

    assertThat(behind("billing")).isEqualTo(3);
    assertThat(behind("latest")).isEqualTo(1);
  }

  @Test
  void theLowestOfItsGroupsCountsUntilThatIsDeleted() {
    log.append(order("a"), order("b"), order("c"));
    log.read("billing", 0);
    commit("billing", "stranded", 0, 1);
    commit("billing", "well", 0, 3);
    assertThat(behind("billing")).isEqualTo(2);

    commits.put("stranded", Map.of());

    assertThat(behind("billing")).isZero();
  }

  @Test
  void membersWithNamesOfTheirOwnAreJudgedByTheirGroup() {
    log.declare("other", OPEN, 0);
    log.append(order("a"), order("b"));
    log.fetch("billing", 0);
    commit("billing", "g", 0, 1);
    log.read("other", 1);
    commit("other", "g", 0, 2);

    pass(60);

    assertThat(stalled()).isEmpty();
    assertThat(behind("billing")).isZero();
  }

  @Test
  void aCommitThatWaitsForARareTypeHasItsWholeLimitOnceThatComes() {
    log.declare("billing", OPEN, 0, "refund");
    log.append(event("refund", "a"), order("a"));
    log.fetch("billing", 2);
    commit("billing", "g", 0, 1);
    pass(120);

    log.append(event("refund", "b"));
    log.read("billing", 2);
    pass(35);
    assertThat(stalled()).isEmpty();
    pass(15);

    assertThat(stalled()).containsExactly("billing");
  }

  @Test
  void whatItsFetchesFoundUnwantedIsNoLag() {
    log.declare("billing", OPEN, 0, "refund");
    log.append(event("refund", "a"), order("a"), order("b"));
    log.read("billing", 0);
    commit("billing", "g", 0, 1);

    assertThat(behind("billing")).isZero();
  }

  @Test
  void aConnectSinkHasAMinuteMore() {
    log.append(order("a"), order("b"));
    log.read("billing", 0);
    commit("billing", "connect-warehouse", 0, 1);

    pass(65);
    assertThat(stalled()).isEmpty();
    pass(50);
    assertThat(stalled()).containsExactly("billing");
  }

  @Test
  void whileItsCoordinatorIsAwayItsLagIsUnknownAndItsTimeStands() {
    log.append(order("a"), order("b"));
    log.read("billing", 0);
    commit("billing", "g", 0, 1);
    pass(10);

    commits.clear();
    pass(60);

    assertThat(lags("billing").consumers()).isEmpty();
    assertThat(lags("billing").unknown()).containsExactly("billing");
    assertThat(stalled()).isEmpty();
  }

  @Test
  void eventsThatCameLatelyAreToldFromOldOnes() {
    log.append(order("a"));
    log.read("billing", 0);
    commit("billing", "g", 0, 1);
    pass(6);

    log.append(order("b"));
    assertThat(lags("billing").consumers().getFirst().recent()).isTrue();
    pass(15);
    assertThat(lags("billing").consumers().getFirst().recent()).isFalse();
  }

  @Test
  void anEventThatIsStampedAheadGrowsOldAllTheSame() {
    log.read("billing", 0);
    commit("billing", "g", 0, 0);
    long now = log.cluster.context(1).env().clock().epochMillis();
    log.offer(LogWorld.batchOf(LogWorld.at(0, now + 3_000_000, order("a"))));

    pass(120);

    assertThat(lags("billing").consumers().getFirst().types().getFirst().lagSeconds())
        .isBetween(55.0, 120.0);
  }

  @Test
  void abortedEventsAreNoLagThoughMoreStandBeforeThemThanThereArePages() {
    var producer = SimProducer.started(log, "job", Duration.ofSeconds(30));
    for (int n = 0; n < 70; n++) {
      producer.write(0, order("a"));
    }
    producer.end(false);
    for (int n = 0; n < 70; n++) {
      log.declare("c" + n, OPEN, 0);
      commit("c" + n, "g" + n, 0, n);
    }

    var asked = new LogRoutes.OfConsumers("orders", null);
    assertThat(
            log.world
                .await(log.cluster.context(1).admin().call("admin", LogRoutes.LAG, asked))
                .consumers())
        .hasSize(70)
        .allMatch(lag -> lag.counted() && lag.offsetsBehind() == 0);
  }

  @Test
  void offsetsThatARecoverySkippedAreNoLag() {
    var restored =
        List.of(LogWorld.batchOf(LogWorld.at(0, 1, order("a")), LogWorld.at(1, 1, order("b"))));
    var load = new Appender.Load(log.streamId(), LogWorld.ORDERS, 0, restored, 2, false);
    assertThat(log.world.await(log.appender().load(load)).outcome()).isEqualTo(Outcome.OK);
    var node = log.cluster.context(log.leader());
    log.world.await(node.metadata().update(tx -> LostOffsets.mark(tx, log.streamId(), 3)));
    pass(1);
    log.append(order("c"), order("d"), order("e"));
    var stats =
        log.world
            .await(node.admin().call("admin", LogRoutes.STATS, new LogRoutes.OfStream("orders")))
            .partitions()
            .getFirst();
    long end = stats.endOffset();
    assertThat(end).isGreaterThan(LostOffsets.SKIP);

    new TreeMap<>(Map.of(1L, 4L, 2L, 3L, 3L, 3L, 50L, 3L, end - 4, 3L, end - 1, 1L, end, 0L))
        .forEach(
            (position, waiting) -> {
              commit("billing", "g", 0, position);
              assertThat(behind("billing")).as("from %d", position).isEqualTo(waiting);
              assertThat(stats.offsetsFrom(position)).as("from %d", position).isEqualTo(waiting);
            });
  }

  @Test
  void aGroupThatNobodyClaimsIsJudgedItselfWhileAReaderIsInNone() {
    log.append(order("a"), order("b"), order("c"));
    log.read("billing", 0);
    commits.put("invoices", new TreeMap<>(Map.of(0, 1L)));
    noteCommitted("invoices");
    pass(60);

    assertThat(behind("invoices")).isEqualTo(2);
    assertThat(stalled()).containsExactly("invoices");

    commit("billing", "another", 0, 3);
    pass(19);
    assertThat(stalled()).isEmpty();
  }

  @Test
  void whatALastingTransactionHoldsUpIsLagAndOneAtWorkHoldsNothing() {
    log.append(order("a"));
    commit("billing", "g", 0, 1);
    var producer = SimProducer.started(log, "job", Duration.ofMinutes(10));
    producer.write(0, order("b"));
    log.append(order("c"), order("d"));
    pass(5);
    assertThat(behind("billing")).isZero();

    pass(11);
    assertThat(lags("billing").consumers().getFirst())
        .matches(lag -> lag.offsetsBehind() == 3 && lag.heldOffsets() == 3 && !lag.counted());

    producer.end(false);
    pass(1);
    assertThat(lags("billing").consumers().getFirst())
        .matches(lag -> lag.offsetsBehind() == 2 && lag.heldOffsets() == 0 && lag.counted());
  }

  @Test
  void aStallIsToldSoonAfterItsLimitWheneverTheCommitsWereLastHeard() {
    long end = 0;
    for (int phaseMillis : List.of(0, 300, 600, 900, 1200, 1500, 1800)) {
      commit("billing", "g", 0, end);
      pass(10);
      log.world.runFor(
          Duration.ofMillis(2000 - log.world.nanos() / 1_000_000 % 2000 + phaseMillis));
      log.append(order("a"));
      end++;
      long appendedNanos = log.world.nanos();

      pass(44);
      while (!isToldNow() && log.world.nanos() - appendedNanos < 60e9) {
        log.world.runFor(Duration.ofMillis(50));
      }

      // One round sees the event, and one brings the commits as they are at the limit.
      assertThat((log.world.nanos() - appendedNanos) / 1e9).isBetween(45.0, 47.2);
    }
  }

  private boolean isToldNow() {
    return log.world.await(log.cluster.context(log.leader()).alarms().list()).stream()
        .anyMatch(alarm -> alarm.kind().equals("consumer-stalled"));
  }
}
