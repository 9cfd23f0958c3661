package io.shredlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimDisk;
import io.shredlog.raft.GroupSpec.Origin;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A group gains node 4. Its voters then elect with no witness, so none of them is sound. */
class FormerVotersTest {
  private static final NodeId NEWCOMER = new NodeId(4);

  private final TestGroup group = TestGroup.founded(1);

  @BeforeEach
  void commit() {
    group.commit("old");
    group.start(4, Origin.JOINER);
    group.runSeconds(1);
  }

  @Test
  void votersThatHaveForgottenAMoveNeedTheConsentOfItsLearner() {
    addLearner();
    forgetAMove();

    expectNoLeaderUntilTheNewcomerReturns();
  }

  @Test
  void aLearnerThatLacksNothingConsents() {
    addLearner();
    restartUnwitnessed(1, 2, 3, 4);

    group.commit("new");
    group.awaitLines(4, "old", "new");
  }

  @Test
  void aSoundMajorityNeedsNoLearner() {
    addLearner();
    IntStream.of(1, 4).forEach(node -> group.machine(node).kill());

    group.commit("new");
  }

  @Test
  void aLearnerDoesNotHoldUpTheVotersForAnEntryThatTheirLeaderNeverSynced() {
    addLearner();
    IntStream.of(2, 3).forEach(group::isolate);
    loseAnUnsyncedEntry();
    group.world.network().heal();
    restartUnwitnessed(1, 2, 3);

    group.commit("new");
    group.awaitLines(4, "old", "new");
  }

  @Test
  void norTheLoneVoterThatARecoveryLeft() {
    IntStream.of(2, 3).forEach(node -> group.restartOn(node, new SimDisk(), Origin.JOINER));
    group.runSeconds(5);
    group.world.await(group.replica(1).recoverAlone());
    group.awaitLines(2, "old");
    group.runSeconds(5);
    loseAnUnsyncedEntry();
    restartUnwitnessed(1);

    group.commit("new");
    group.awaitLines(2, "old", "new");
  }

  private void addLearner() {
    group.world.await(group.replica(1).addLearner(NEWCOMER));
    group.runSeconds(5);
  }

  /** Node 1 is left stopped. */
  private void loseAnUnsyncedEntry() {
    group.machine(1).slowDisk(Duration.ofHours(1));
    group.propose(1, "never synced");
    group.world.runFor(Duration.ofMillis(200));
    group.machine(1).cutPower();
    group.machine(1).slowDisk(Duration.ofMillis(1));
  }

  /**
   * The group moves from node 3 to node 4 while node 2 is down. Node 1 then goes back to an image,
   * and node 3 is given an empty replica again.
   */
  private void forgetAMove() {
    group.machine(2).kill();
    SimDisk image = group.machine(1).disk().copy();
    addLearner();
    group.world.await(group.replica(1).promote(NEWCOMER));
    group.world.await(group.replica(1).remove(new NodeId(3)));
    group.world.await(group.replica(3).delete());
    group.commit("moved");
    group.runSeconds(3);
    group.machine(4).kill();
    group.machine(1).replaceDisk(image);
    restartUnwitnessed(1, 2, 3);
  }

  private void restartUnwitnessed(int... nodes) {
    group.machine(TestGroup.WITNESS).kill();
    IntStream.of(nodes).forEach(node -> group.machine(node).kill());
    IntStream.of(nodes).forEach(node -> group.start(node, Origin.JOINER));
  }

  private void expectNoLeaderUntilTheNewcomerReturns() {
    group.runSeconds(20);
    assertThat(group.leader()).isEmpty();

    group.start(4, Origin.JOINER);
    group.commit("new");
    IntStream.of(1, 2, 4).forEach(node -> group.awaitLines(node, "old", "moved", "new"));
  }
}
