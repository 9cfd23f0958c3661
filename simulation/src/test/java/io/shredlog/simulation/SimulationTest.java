package io.shredlog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.simulation.raft.RaftScenario;
import io.shredlog.simulation.system.SystemScenario;
import io.shredlog.simulator.SimWorld;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A fixed set of seeds. {@code simulation/run} runs as many more as wanted. */
class SimulationTest {
  private final Coverage coverage = new Coverage();

  @Test
  void raftKeepsItsPromisesUnderEveryFault() {
    assertThat(Main.run(RaftScenario::run, 0, 300, coverage)).isEmpty();
    assertThat(coverage.tooManyWereCutShort()).isFalse();

    assertThat(coverage.counts())
        .containsKeys("old disk found out", "snapshot replaced a running state", "voter removed");
    assertThat(coverage.counts().keySet())
        .filteredOn(what -> what.startsWith("fault: "))
        .hasSize(Fault.values().length);
  }

  @Test
  void wholeSystemKeepsItsPromisesThroughMigration() {
    assertThat(Main.run(SystemScenario::run, 0, 12, coverage)).isEmpty();

    assertThat(coverage.counts())
        .containsKeys(
            "migration: retired",
            "erasure: erased",
            "read: an erased person was masked",
            "any fault in step backfill");
  }

  @Test
  void seedReplaysExactly() {
    for (Scenario scenario : List.<Scenario>of(RaftScenario::run, SystemScenario::run)) {
      assertThat(fingerprint(scenario)).isEqualTo(fingerprint(scenario));
    }
  }

  private long fingerprint(Scenario scenario) {
    var world = new SimWorld(5);
    scenario.run(world, coverage);
    return world.fingerprint();
  }
}
