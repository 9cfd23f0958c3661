package io.shredlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.envsim.SimDisk;
import io.shredlog.raft.GroupSpec.Origin;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Three replicas are one another's only witnesses, as in a drill. If one were enough, one could
 * hear of a run, and the other vouch for an image from before it.
 */
class TwoWitnessesTest {
  private final TestGroup group = new TestGroup(1, TestGroup.FOUNDERS);

  @BeforeEach
  void found() {
    IntStream.of(1, 2, 3).forEach(this::start);
    group.commit("old");
    group.runSeconds(10);
  }

  @Test
  void aRunThatAPausedWitnessMissesCommitsNothingSoItsImageLosesNothing() {
    group.world.await(group.host(2).close());
    group.machine(2).kill();
    SimDisk image = group.machine(2).disk().copy();
    group.machine(3).pause();
    group.machine(3).driftClock(1e-6);
    group.isolate(3);
    start(2);
    expectNoLeader();

    group.machine(2).replaceDisk(image);
    group.machine(1).pause();
    group.machine(3).driftClock(1);
    group.machine(3).resume();
    group.world.network().heal();
    start(2);
    expectNoLeader();

    group.machine(1).resume();
    expectWork(1, 2, 3);
  }

  @Test
  void norDoesOneThatAWitnessMissesAfterSeeingTheDiskStop() {
    group.machine(2).kill();
    SimDisk image = group.machine(2).disk().copy();
    group.runSeconds(10);
    group.machine(3).kill();
    start(2);
    expectNoLeader();

    group.machine(2).replaceDisk(image);
    group.machine(1).pause();
    IntStream.of(2, 3).forEach(this::start);
    expectNoLeader();

    group.machine(1).resume();
    expectWork(1, 2, 3);
  }

  @Test
  void aNodeThatRestartsWhileOneIsLostGoesOnAtTheOperatorsWord() {
    IntStream.of(2, 3).forEach(node -> group.machine(node).kill());
    start(2);
    expectNoLeader();

    group.world.await(group.host(2).vouchForDisk());

    expectWork(1, 2);
  }

  private void expectNoLeader() {
    group.runSeconds(15);
    assertThat(group.leader()).isEmpty();
    assertThat(group.host(2).diskIsInDoubt()).isTrue();
  }

  private void expectWork(int... nodes) {
    group.commit("new");
    IntStream.of(nodes).forEach(node -> group.awaitLines(node, "old", "new"));
  }

  private void start(int node) {
    group.start(node, Origin.FOUNDER);
  }
}
