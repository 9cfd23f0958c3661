package io.shredlog.partitions;

import static io.shredlog.partitions.LogWorld.batch;
import static io.shredlog.partitions.LogWorld.order;
import static io.shredlog.partitions.LogWorld.send;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimMachine;
import io.shredlog.partitions.Appender.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader whose lease or clock check is late holds appends, and refuses only if that lasts. */
class HeldAppendsTest {
  private final LogWorld log = LogWorld.plaintext(1);
  private int leader;
  private Appender connection;

  @BeforeEach
  void settle() {
    log.world.runFor(ofSeconds(3));
    leader = log.leader();
    connection = log.appender();
  }

  @Test
  void aLeaseThatLapsesForAMomentRefusesNothingAndKeepsTheOrder() {
    loseHeartbeatsReplies();

    assertThat(sentUntilHealed(ofMillis(1500))).containsExactlyElementsOf(log.values("reader"));
  }

  @Test
  void norDoesAClockCheckThatTakesTwoSeconds() {
    loseClockReadings();

    assertThat(sentUntilHealed(ofMillis(2000))).containsExactlyElementsOf(log.values("reader"));
  }

  @Test
  void aHeldAppendIsInNoLogAndIsRefusedOnceItsLeaderStepsDown() {
    loseHeartbeatsReplies();
    log.world.runUntil("the lease lapses", () -> log.leaderNow().isEmpty());
    LogWorld.NODES.forEach(node -> log.world.network().cut(new NodeId(node), new NodeId(leader)));
    long logged = log.replica(leader).replica().status().lastIndex();
    var held = send(connection, batch(order("ada")));

    log.world.runFor(ofMillis(500));
    assertThat(held).isNotDone();
    log.world.runUntil("it steps down", () -> !log.replica(leader).replica().status().leading());
    log.world.runFor(ofMillis(20));

    assertThat(held.resultNow().outcome()).isEqualTo(Outcome.NOT_LEADER);
    assertThat(log.replica(leader).replica().status().lastIndex()).isEqualTo(logged);
    assertThat(log.onDisk(leader, order("ada"))).isFalse();
  }

  @Test
  void aClockCheckThatNeverEndsIsRefusedBeforeAClientGivesUpAndIsCounted() {
    loseClockReadings();
    var held = send(connection, batch(order("ada")));

    log.world.runFor(ofMillis(2900));

    assertThat(held.resultNow().outcome()).isEqualTo(Outcome.NOT_LEADER);
    assertThat(refusals()).isEqualTo(Map.of(RefusalCause.CLOCK_CHECK, 1L));
  }

  @Test
  void itOnlyPostponesABatchWhoseProducerHearsNoRefusal() {
    loseClockReadings();
    var unanswered = new Unanswered(new Unanswered.Line(), true, _ -> {});
    var batch = new Appender.Batch(LogWorld.ORDERS, batch(order("ada")), null, null, unanswered);

    var results = log.world.await(connection.append(List.of(batch)));

    assertThat(results.getFirst().outcome()).isEqualTo(Outcome.TRY_AGAIN);
    assertThat(unanswered.line().isStopped()).isTrue();
  }

  @Test
  void aHandoverEndsTheWaitForTheClock() {
    loseClockReadings();
    var held = send(connection, batch(order("ada")));
    log.world.runFor(ofMillis(1100));
    log.world.await(log.replica(leader).replica().transferLeadership(new NodeId(log.follower())));

    log.world.runFor(ofMillis(300));

    assertThat(held.resultNow().outcome()).isEqualTo(Outcome.NOT_LEADER);
  }

  /** Its sender's rights were checked against a lease from before the pause. */
  @Test
  void anAppendIsNotHeldUntilAPauseHasBeenWaitedOut() {
    SimMachine machine = log.cluster.machine(leader);
    machine.pause();
    machine.driftClock(1e-6);
    log.world.runFor(ofMillis(700));
    machine.driftClock(1);
    machine.resume();
    assertThat(log.world.await(send(connection, batch(order("ada")))).cause())
        .isEqualTo(RefusalCause.CLOCK_CHECK);
    log.world.runFor(ofSeconds(2));

    Result late = log.world.await(send(connection, batch(order("ben"))));

    assertThat(late.cause()).isEqualTo(RefusalCause.CLOCK_CHECK);
    assertThat(log.leader()).isEqualTo(leader);
  }

  @Test
  void refusalsAreCountedByCause() {
    log.world.await(send(connection, batch(7, 0, 5, order("ada"))));
    log.world.await(log.replica(leader).replica().transferLeadership(new NodeId(log.follower())));
    log.world.await(send(connection, batch(order("ada"))));

    assertThat(refusals())
        .isEqualTo(Map.of(RefusalCause.EARLIER_BATCH, 1L, RefusalCause.NOT_LEADER, 1L));
  }

  /** Sends an order every 50 ms, with and without a sequence, and demands that all are taken. */
  private List<String> sentUntilHealed(Duration time) {
    int count = (int) time.dividedBy(ofMillis(50));
    List<String> orders = IntStream.range(0, count + 5).mapToObj(n -> order("p" + n)).toList();
    var results = new ArrayList<CompletableFuture<Result>>();
    for (String order : orders) {
      int n = results.size();
      if (n == count) {
        assertThat(results.getLast()).isNotDone();
        log.world.network().heal();
      }
      results.add(send(connection, n % 2 == 0 ? batch(7, 0, n / 2, order) : batch(order)));
      log.world.runFor(ofMillis(50));
    }
    assertThat(results.stream().map(log.world::await).map(Result::outcome))
        .containsOnly(Outcome.OK);
    assertThat(refusals()).isEmpty();
    return orders;
  }

  private void loseHeartbeatsReplies() {
    log.world
        .network()
        .intercept(
            (_, to, method, _) ->
                to.value() == leader && method.equals("raft.signals") ? null : Duration.ZERO);
  }

  private void loseClockReadings() {
    log.world
        .network()
        .intercept(
            (from, _, method, reply) ->
                from.value() == leader && !reply && method.equals("clock.steady")
                    ? null
                    : Duration.ZERO);
  }

  private Map<RefusalCause, Long> refusals() {
    return log.partitions(leader).counters().refusedBatches().entrySet().stream()
        .filter(count -> count.getValue() > 0)
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }
}
