package io.shredlog.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.envsim.SimWorld;
import io.shredlog.scenarios.system.KafkaScenario;
import io.shredlog.scenarios.system.LivesScenario;
import io.shredlog.scenarios.system.PeopleScenario;
import io.shredlog.scenarios.system.PurposeScenario;
import io.shredlog.scenarios.system.TableScenario;
import io.shredlog.scenarios.system.TransferScenario;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A fixed set of seeds. {@code testing/scenarios/run} runs as many more as wanted. */
class SimulationTest {
  private final Coverage coverage = new Coverage();

  @Test
  void raftKeepsItsPromisesUnderEveryFault() {
    assertThat(Main.run(Scenario.RAFT, 0, 300, coverage)).isEmpty();
    assertThat(coverage.tooManyWereCutShort()).isFalse();

    assertThat(coverage.counts())
        .containsKeys("old disk found out", "snapshot replaced a running state", "voter removed");
    assertThat(coverage.counts().keySet())
        .filteredOn(what -> what.startsWith("fault: "))
        .hasSize(Fault.values().length);
  }

  @Test
  void wholeSystemKeepsItsPromisesThroughMigration() {
    assertThat(Main.run(Scenario.SYSTEM, 0, 12, coverage)).isEmpty();

    assertThat(coverage.counts())
        .containsKeys(
            "migration: retired",
            "erasure: erased",
            "read: an erased person was masked",
            "any fault in step backfill");
  }

  @Test
  void everyKafkaClientSeesThePromisesKeptThroughMigration() {
    assertThat(Main.run(Scenario.KAFKA, 0, 8, coverage)).isEmpty();
    assertThat(coverage.counts().keySet()).containsAll(KafkaScenario.required().toList());
  }

  @Test
  void aCompactedStreamAlwaysFoldsToItsTable() {
    assertThat(Main.run(Scenario.TABLE, 10, 6, coverage)).isEmpty();
    assertThat(coverage.counts().keySet()).containsAll(TableScenario.required().toList());
  }

  @Test
  void transactionsAreWholeOrAbsentThroughAMigrationAndNoneHangs() {
    assertThat(Main.run(Scenario.TRANSFER, 0, 4, coverage)).isEmpty();
    assertThat(coverage.counts().keySet()).containsAll(TransferScenario.required().toList());
  }

  @Test
  void soAreTheyWhileBackupsPauseTheirCommits() {
    assertThat(Main.run(Scenario.PAUSES, 0, 2, coverage)).isEmpty();
  }

  @Test
  void noReadShowsAnEndedLifeOrLacksAPresentOne() {
    assertThat(Main.run(Scenario.LIVES, 0, 3, coverage)).isEmpty();
    assertThat(coverage.counts().keySet()).containsAll(LivesScenario.required().toList());
  }

  @Test
  void aPersonGoesUnderAllHerIdsAndNoBystanderDoes() {
    assertThat(Main.run(Scenario.PEOPLE, 0, 3, coverage)).isEmpty();
    assertThat(coverage.counts().keySet()).containsAll(PeopleScenario.required().toList());
  }

  @Test
  void eachPurposeGoesWhenItShouldAndNoSooner() {
    assertThat(Main.run(Scenario.PURPOSE, 0, 4, coverage)).isEmpty();
    assertThat(coverage.counts().keySet()).containsAll(PurposeScenario.required().toList());
  }

  @Test
  void aDisasterInAMigrationCostsOnlyWhatTheManualSays() {
    assertThat(Main.run(Scenario.RECOVERY, 0, 28, coverage)).isEmpty();

    for (String disaster :
        List.of("all nodes were restored", "two nodes were lost", "a cluster was taken over")) {
      assertThat(coverage.counts().keySet()).anyMatch(what -> what.startsWith(disaster));
    }
  }

  @Test
  void seedReplaysExactly() {
    for (Scenario scenario : Scenario.values()) {
      assertThat(fingerprint(scenario)).isEqualTo(fingerprint(scenario));
    }
  }

  @Test
  void everyPlantedBugStillFitsTheSource(@TempDir Path classes) throws IOException {
    assertThat(new PlantedBugs(Path.of(System.getProperty("shredlog.root"))).compileAll(classes))
        .hasSizeGreaterThanOrEqualTo(15);
  }

  private long fingerprint(Scenario scenario) {
    var world = new SimWorld(5);
    scenario.run(world, coverage);
    return world.fingerprint();
  }
}
