package io.shredlog.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.health.StatusRoutes;
import io.shredlog.env.Nothing;
import io.shredlog.envsim.SimDisk;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator who waits for {@code healthy} may then lose any one node. */
class HealthyTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);

  private final Quayside quayside = new Quayside(1, 1);

  @Test
  void aReplicaOnAnEmptyDiskIsNotHealthyUntilItHasTheMigratedHistory() {
    quayside.append(0, Orders.history(0, 300, 50));
    quayside.readers(Orders.POLICY).writers().backfill().cutover().retire();

    for (int node : Quayside.LOG_NODES) {
      staysUnhealthyWithout(node, "migration.read-file", "missing-range");
      assertThat(quayside.rangeFiles(node)).isNotEmpty();
    }
    assertThat(quayside.read("app", 0, 0)).hasSize(300);
  }

  @Test
  void aKeeperOnAnEmptyDiskIsNotHealthyUntilItHoldsTheRoot() {
    staysUnhealthyWithout(Quayside.KEEPERS.getLast(), "keeper.deposit", "keeper-behind");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, ClusterSettings.FIRST_KEEPER})
  void aNodesLastReportDoesNotSpeakForItOnceItHasStoppedOrHasAnEmptyDisk(int node) {
    quayside.eventually("it is healthy", MINUTE, this::isHealthy);
    quayside.machine(node).replaceDisk(new SimDisk());
    assertThat(isHealthy()).isFalse();

    quayside
        .world
        .network()
        .intercept(
            (_, to, method, _) ->
                to.value() == node && method.startsWith("raft.") ? null : Duration.ZERO);
    quayside.cluster.startAll();
    for (int look = 0; look < 50; look++) {
      assertThat(isHealthy()).as("at look %d", look).isFalse();
      quayside.world.runFor(Duration.ofMillis(50));
    }

    quayside.world.network().heal();
    quayside.eventually("it is healthy again", MINUTE, this::isHealthy);
  }

  private void staysUnhealthyWithout(int node, String withheld, String alarm) {
    quayside.eventually("it is healthy", MINUTE, this::isHealthy);
    quayside.machine(node).replaceDisk(new SimDisk());
    quayside
        .world
        .network()
        .intercept(
            (_, to, method, _) ->
                to.value() == node && method.equals(withheld) ? null : Duration.ZERO);
    quayside.world.runFor(Duration.ofSeconds(3));
    quayside.cluster.startAll();

    for (int look = 0; look < 300; look++) {
      assertThat(isHealthy()).as("at look %d", look).isFalse();
      quayside.world.runFor(Duration.ofMillis(150));
    }
    assertThat(quayside.alarms()).extracting(Alarm::kind).contains(alarm);

    quayside.world.network().heal();
    quayside.eventually("it is healthy again", MINUTE, this::isHealthy);
    quayside.awaitEndOf(alarm);
  }

  private boolean isHealthy() {
    return quayside.call(StatusRoutes.STATUS, Nothing.NOTHING).healthy();
  }
}
