package io.shredlog.migration;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimMachine;
import io.shredlog.migration.history.History;
import io.shredlog.migration.retire.Readiness;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A restarted node is ready for retirement if it can show that it has read its files lately. */
class ReadBackTimesTest {
  private static final String SAVED = "read-back-times";

  private final Quayside quayside = new Quayside(61, 1);
  private final SimMachine machine = quayside.machine(3);

  @BeforeEach
  void stopANodeAfterTheBackfill() {
    quayside.tracing = false;
    quayside.append(0, Orders.history(0, 200, 50));
    quayside.readers(Orders.POLICY).writers().backfill().cutover();
    quayside.world.runFor(Duration.ofSeconds(17));
    machine.cutPower();
  }

  @Test
  void itNeedNotReadThemAgainWhateverItsWallClockSays() {
    machine.jumpWallClock(Duration.ofDays(1));

    assertTrue(isReadyWithoutReading());

    quayside.retire();
    quayside.eventually(
        "the times are deleted",
        Duration.ofSeconds(20),
        () -> !machine.disk().contents().containsKey(SAVED));
  }

  @Test
  void itMustIfAnyKeeperSaysThatSixHoursHavePassed() {
    SimMachine keeper = quayside.machine(101);
    keeper.driftClock((double) Duration.ofHours(6).toMillis());
    quayside.world.runFor(Duration.ofMillis(1));
    keeper.driftClock(1);

    expectReadingFirst();
  }

  @Test
  void orIfNoKeeperCanSay() {
    List.of(101, 102, 103, 104).forEach(keeper -> quayside.machine(keeper).kill());

    expectReadingFirst();
  }

  @Test
  void orIfTheTimesAreDamaged() {
    machine.disk().flipBit(SAVED, 200);

    expectReadingFirst();
  }

  @Test
  void orIfAFileHasGone() {
    machine.disk().remove(quayside.rangeFiles(3).getFirst());

    expectReadingFirst();
  }

  private void expectReadingFirst() {
    assertFalse(isReadyWithoutReading());
    quayside.retire();
  }

  /** Reading and fetching are background work. */
  private boolean isReadyWithoutReading() {
    quayside.cluster.startAll();
    machine.holdBulkWork(Duration.ofSeconds(6));
    quayside.world.runFor(Duration.ofSeconds(5));
    var history = (History) quayside.partitions(3).hosted().getFirst().history();
    int round = Objects.requireNonNull(history.build(1)).round();
    var query = new Readiness.Query(List.of(history.group()), 1, round);
    var rpc = quayside.anyNode().env().rpc();
    var answer = rpc.call(new NodeId(3), Readiness.ASK, query, Duration.ofSeconds(1));
    return quayside.world.await(answer).replicasUnready() == 0;
  }
}
