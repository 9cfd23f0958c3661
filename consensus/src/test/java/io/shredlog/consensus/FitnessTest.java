package io.shredlog.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FitnessTest {
  private final TestGroup group = TestGroup.founded(1);

  @Test
  void unfitLeaderHandsOverToTheFitVoter() {
    group.commit("a");
    group.host(2).declare(Fitness.DOUBTFUL);
    group.runSeconds(1);
    group.host(1).declare(Fitness.UNFIT);
    group.runSeconds(1);

    assertThat(group.leader()).contains(3);
    assertThat(group.replica(3).status().term()).isEqualTo(2);
  }

  @Test
  void slowNodeIsBetterThanAnUnfitOneAndNoBetterThanAnother() {
    group.commit("a");
    IntStream.rangeClosed(2, 3).forEach(node -> group.host(node).declare(Fitness.SLOW));
    group.runSeconds(1);
    group.host(1).declare(Fitness.SLOW);
    group.runSeconds(5);
    assertThat(group.replica(1).status().term()).isEqualTo(1);

    group.host(2).declare(Fitness.UNFIT);
    group.runSeconds(1);
    group.host(1).declare(Fitness.UNFIT);
    group.runSeconds(1);
    assertThat(group.leader()).contains(3);
  }

  @Test
  void unfitNodeLeavesElectionsToOthers() {
    for (int seed = 0; seed < 50; seed++) {
      TestGroup other = TestGroup.founded(seed);
      other.commit("a");
      other.host(2).declare(Fitness.UNFIT);
      other.runSeconds(1);
      other.machine(1).kill();
      other.runSeconds(2);

      assertThat(other.leader()).contains(3);
      assertThat(other.replica(3).status().term()).isEqualTo(2);
    }
  }

  @Test
  void unfitNodeWithTheOnlyWholeLogLeadsJustLongEnoughToPassItOn() {
    group.isolate(3);
    group.commit("a");
    group.host(2).declare(Fitness.UNFIT);
    group.machine(1).kill();
    group.world.network().heal();

    group.world.runUntil(
        "the fit node leads", Duration.ofSeconds(6), () -> group.replica(3).hasLeaderLease());
    group.awaitLines(3, "a");
  }

  @Test
  void whenAllAreUnfitTheLeaderStaysAndIsReplacedAsUsual() {
    IntStream.rangeClosed(1, 3).forEach(node -> group.host(node).declare(Fitness.DOUBTFUL));
    group.runSeconds(1);
    IntStream.rangeClosed(1, 3).forEach(node -> group.host(node).declare(Fitness.UNFIT));
    group.runSeconds(20);
    assertThat(group.replica(1).status().term()).isEqualTo(1);

    group.machine(1).kill();
    group.world.runUntil("another leads", Duration.ofSeconds(5), () -> group.leader().isPresent());
  }
}
