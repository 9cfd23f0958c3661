package io.shredlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.NodeId;
import io.shredlog.envsim.KnownBug;
import io.shredlog.envsim.SimDisk;
import io.shredlog.raft.GroupSpec.Origin;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three replicas are one another's only witnesses, so a witness can have been away. */
class WitnessTest {
  private final TestGroup group = new TestGroup(1, TestGroup.FOUNDERS);

  @BeforeEach
  void found() {
    group.machine(TestGroup.WITNESS).kill();
    start(1, 2, 3);
    group.commit("old");
    group.runSeconds(10);
  }

  @Test
  void witnessThatWasDownDoesNotVouch() {
    group.machine(3).kill();
    rollBackTwoAfterCommit(group.machine(2).disk().copy());
    start(2, 3);

    expectNothingLost();
  }

  @Test
  void imageOfADiskWithNoByteFreeIsFoundOld() {
    SimDisk disk = group.machine(2).disk();
    disk.setCapacity(disk.usedBytes());
    group.runSeconds(5);
    SimDisk image = disk.copy();
    image.setCapacity(1L << 40);
    group.runSeconds(20);
    group.machine(2).replaceDisk(image);
    start(2);
    group.runSeconds(10);

    assertThat(group.host(2).whenDiskFoundOld()).isDone();
  }

  @Test
  void diskThatStoppedWithNoByteFreeIsNotTakenForAnImage() {
    SimDisk disk = group.machine(2).disk();
    disk.setCapacity(disk.usedBytes());
    group.runSeconds(20);
    cutPower(2);
    disk.setCapacity(1L << 40);
    start(2);
    group.runSeconds(10);

    assertThat(group.host(2).whenDiskFoundOld()).isNotDone();
    assertThat(group.host(2).diskIsInDoubt()).isFalse();
  }

  @Test
  void witnessThatWasFrozenDoesNotVouch() {
    group.machine(3).pause();
    group.isolate(3);
    rollBackTwoAfterCommit(group.machine(2).disk().copy());
    group.machine(3).resume();
    group.world.network().heal();
    start(2);

    expectNothingLost();
  }

  @Test
  void witnessWhoseClockStoodStillDoesNotTakeAnImageForADiskThatHasJustStopped() {
    group.machine(3).pause();
    group.machine(3).driftClock(1e-6);
    group.isolate(3);
    rollBackTwoAfterCommit(group.machine(2).disk().copy());
    group.machine(3).driftClock(1);
    group.machine(3).resume();
    group.world.network().heal();
    start(2);

    expectNothingLost();
  }

  /** With only two witnesses, one is enough to hear of a run, and the other to vouch. */
  @Test
  @KnownBug("hunch-110")
  void witnessWhoseClockStoodStillDoesNotVouchForAnImageFromACleanStop() {
    group.world.await(group.host(2).close());
    group.machine(2).kill();
    SimDisk image = group.machine(2).disk().copy();
    group.machine(3).pause();
    group.machine(3).driftClock(1e-6);
    group.isolate(3);
    start(2);
    rollBackTwoAfterCommit(image);
    group.machine(3).driftClock(1);
    group.machine(3).resume();
    group.world.network().heal();
    start(2);

    expectNothingLost();
  }

  @Test
  void diskThatWasVouchedForStopsVotingOnceItIsShownToBeOld() {
    group.machine(3).kill();
    rollBackTwoAfterCommit(group.machine(2).disk().copy());
    start(2);
    vouchFor(2);
    // Node 1 returns only for long enough to say what it has heard.
    group
        .world
        .network()
        .intercept((_, _, method, _) -> method.equals("raft.disk") ? Duration.ZERO : null);
    group.machine(1).resume();
    group.world.await(group.host(2).whenDiskFoundOld());
    group.runSeconds(1);
    group.machine(1).pause();
    group.world.network().heal();
    start(3);
    vouchFor(3);
    group.runSeconds(15);

    assertThat(group.leader()).isEmpty();
    assertThat(group.world.await(group.host(2).vouchForDisk())).isFalse();
    group.machine(1).resume();
    IntStream.of(1, 2, 3).forEach(node -> group.awaitLines(node, "old", "acknowledged"));
    group.awaitSound(2);
  }

  @Test
  void groupThatHasGoneOnSinceWrongVouchingIsNotStoppedByTheNews() {
    vouchForOldDisk();
    group.machine(1).resume();
    group.world.await(group.host(2).whenDiskFoundOld());
    group.runSeconds(5);

    group.commit("later");
    group.awaitLines(2, "old", "forked", "later");
  }

  @Test
  void witnessThatSawTheDiskStopAndThenLeftDoesNotVouch() {
    group.machine(2).kill();
    SimDisk image = group.machine(2).disk().copy();
    group.runSeconds(10);
    group.machine(3).kill();
    start(2);
    rollBackTwoAfterCommit(image);
    start(2, 3);

    expectNothingLost();
  }

  @Test
  void witnessThatStoppedJustBeforeTheRestDoesNotSpeakForThem() {
    if (group.awaitLeader() == 3) {
      group.world.await(group.replica(3).transferLeadership(new NodeId(1)));
    }
    group.runSeconds(1);
    group.machine(3).kill();
    SimDisk image = group.machine(2).disk().copy();
    group.commit("acknowledged");
    group.runSeconds(2);
    group.machine(1).kill();
    group.machine(2).replaceDisk(image);
    // Node 1 tells both others where it stopped. It takes no other part, and node 2 can't ask it.
    group
        .world
        .network()
        .intercept(
            (from, to, method, reply) -> {
              boolean withOne = from.value() == 1 || to.value() == 1;
              boolean ownReport = method.equals("raft.disk") && (reply ? to : from).value() == 1;
              return withOne && !ownReport ? null : Duration.ZERO;
            });
    start(1, 2, 3);
    group.runSeconds(30);
    assertThat(group.leader()).isEmpty();

    group.world.network().heal();

    group.awaitLines(2, "old", "acknowledged");
  }

  @Test
  void doubtOutlivesRestart() {
    group.machine(3).kill();
    rollBackTwoAfterCommit(group.machine(2).disk().copy());
    start(2, 3);
    group.runSeconds(30);
    group.machine(2).kill();
    start(2);

    expectNothingLost();
  }

  @Test
  void witnessThatStayedVouches() {
    group.machine(3).kill();
    group.commit("acknowledged");
    group.runSeconds(20);
    group.machine(1).kill();
    group.runSeconds(20);
    start(3);

    group.awaitLines(3, "old", "acknowledged");
  }

  @Test
  void allReturnFromPowerCut() {
    cutPower(1, 2, 3);
    start(1, 2, 3);

    expectWork(1, 2, 3);
  }

  @Test
  void twoReturnFromPowerCutWhenTheThirdIsLongDead() {
    group.machine(3).kill();
    for (int cut = 0; cut < 2; cut++) {
      group.runSeconds(7);
      cutPower(1, 2);
      start(1);
      group.runSeconds(60);
      start(2);
    }

    expectWork(1, 2);
  }

  @Test
  void twoWaitForTheOperatorWhenTheThirdIsLostInThePowerCut() {
    cutPower(1, 2, 3);
    start(1, 2);
    group.runSeconds(30);
    assertThat(group.leader()).isEmpty();

    vouchFor(1, 2);

    expectWork(1, 2);
  }

  @Test
  void vouchingDoesNotHelpDiskThatIsKnownToBeOld() {
    SimDisk image = group.machine(2).disk().copy();
    group.runSeconds(3);
    group.machine(3).kill();
    rollBackTwoAfterCommit(image);
    start(2, 3);
    group.runSeconds(1);

    vouchFor(2, 3);

    group.runSeconds(10);
    assertThat(group.leader()).isEmpty();
    assertThat(group.replica(2).status().standing()).isEqualTo(Standing.BEHIND);
  }

  @Test
  void frozenReplicaKeepsWhatWrongVouchingLost() {
    vouchForOldDisk();
    group.machine(1).resume();

    expectOneToKeepItsLines();
  }

  @Test
  void restartedReplicaKeepsWhatWrongVouchingLost() {
    vouchForOldDisk();
    group.machine(1).cutPower();
    start(1);

    expectOneToKeepItsLines();
  }

  private void vouchForOldDisk() {
    group.machine(3).kill();
    rollBackTwoAfterCommit(group.machine(2).disk().copy());
    start(2, 3);
    vouchFor(2, 3);
    group.runSeconds(3);
    group.commit("forked");
  }

  private void expectOneToKeepItsLines() {
    for (int life = 0; life < 2; life++) {
      group.runSeconds(10);
      assertThat(group.replica(1).status().standing()).isEqualTo(Standing.CONTRADICTED);
      group.machine(1).cutPower();
      start(1);
    }

    cutPower(2, 3);
    group.world.await(group.replica(1).recoverAlone());
    group.awaitLines(1, "old", "acknowledged");
  }

  /** Leaves node 1 frozen, and node 2 stopped. */
  private void rollBackTwoAfterCommit(SimDisk image) {
    group.runSeconds(3);
    group.commit("acknowledged");
    group.runSeconds(20);
    group.machine(2).replaceDisk(image);
    group.machine(1).pause();
  }

  private void expectNothingLost() {
    group.runSeconds(15);
    assertThat(group.leader()).isEmpty();
    assertThat(group.host(2).diskIsInDoubt()).isTrue();

    group.machine(1).resume();
    IntStream.of(1, 2, 3).forEach(node -> group.awaitLines(node, "old", "acknowledged"));
  }

  private void expectWork(int... nodes) {
    group.commit("new");
    IntStream.of(nodes).forEach(node -> group.awaitLines(node, "old", "new"));
  }

  private void vouchFor(int... nodes) {
    IntStream.of(nodes).forEach(node -> group.world.await(group.host(node).vouchForDisk()));
  }

  private void cutPower(int... nodes) {
    IntStream.of(nodes).forEach(node -> group.machine(node).cutPower());
  }

  private void start(int... nodes) {
    IntStream.of(nodes).forEach(node -> group.start(node, Origin.FOUNDER));
  }
}
