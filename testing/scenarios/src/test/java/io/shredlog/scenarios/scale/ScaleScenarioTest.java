package io.shredlog.scenarios.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.envsim.SimWorld;
import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The scenario checks its own answers. Here it has relays, and is held to linear growth. */
class ScaleScenarioTest {
  @Test
  void noMachinesWorkGrowsWithTheSquareOfTheCluster() {
    Map<String, Phase> small = run(64);
    Map<String, Phase> large = run(128);

    small.forEach(
        (name, before) -> {
          Phase after = large.get(name);
          requireLinear(name + ", controller", before.controller(), after.controller());
          requireLinear(name + ", keeper", before.keeper(), after.keeper());
          requireLinear(name + ", log node", before.log(), after.log());
        });
    assertThat(large.get("300 cutovers").log().messages())
        .as("a cutover asks no log node to hear from all the others")
        .isLessThan(small.get("300 cutovers").log().messages() * 5 / 4);
  }

  @Test
  void groupsFindNewLeadersAndReplicasAfterATenthOfTheNodesIsLost() {
    var scenario = new ScaleScenario(new SimWorld(2), 40, _ -> {});
    scenario.migrate(10);
    scenario.loseATenth();
  }

  /** Twice the nodes cost twice as much if linear, and four times if square. */
  private static void requireLinear(String what, Phase.Peak before, Phase.Peak after) {
    assertThat(after.messages()).as(what + ", messages").isLessThan(3 * before.messages() + 2000);
    assertThat(after.bytesSent())
        .as(what + ", bytes")
        .isLessThan(3 * before.bytesSent() + 1_000_000);
  }

  private static Map<String, Phase> run(int logNodes) {
    var phases = new LinkedHashMap<String, Phase>();
    new ScaleScenario(new SimWorld(1), logNodes, phase -> phases.put(phase.name(), phase))
        .migrate(1000);
    return phases;
  }
}
