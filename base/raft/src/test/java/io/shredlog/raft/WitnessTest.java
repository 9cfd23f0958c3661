package io.shredlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.Codec;
import io.shredlog.env.DiskId;
import io.shredlog.env.NodeId;
import io.shredlog.env.Release;
import io.shredlog.env.StoredFormat;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimMachine;
import io.shredlog.raft.GroupSpec.Origin;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Three replicas and node 9 are one another's witnesses. Where node 9 is away together with node 3,
 * they are most of node 2's, and so would be enough to vouch for it.
 */
class WitnessTest {
  private final TestGroup group = new TestGroup(1, Stream.of(1, 2, 3, 9).map(NodeId::new).toList());

  @BeforeEach
  void found() {
    start(1, 2, 3);
    group.commit("old");
    group.runSeconds(10);
  }

  @Test
  void witnessThatWasDownDoesNotVouch() {
    threeAndNine(SimMachine::kill);
    rollBackTwoAfterCommit(group.machine(2).disk().copy());
    start(2, 3, 9);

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
    threeAndNine(SimMachine::pause);
    IntStream.of(3, 9).forEach(group::isolate);
    rollBackTwoAfterCommit(group.machine(2).disk().copy());
    threeAndNine(SimMachine::resume);
    group.world.network().heal();
    start(2);

    expectNothingLost();
  }

  @Test
  void witnessWhoseClockStoodStillDoesNotTakeAnImageForADiskThatHasJustStopped() {
    threeAndNine(SimMachine::pause);
    threeAndNine(machine -> machine.driftClock(1e-6));
    IntStream.of(3, 9).forEach(group::isolate);
    rollBackTwoAfterCommit(group.machine(2).disk().copy());
    threeAndNine(machine -> machine.driftClock(1));
    threeAndNine(SimMachine::resume);
    group.world.network().heal();
    start(2);

    expectNothingLost();
  }

  @Test
  void diskThatWasVouchedForStopsVotingOnceItIsShownToBeOld() {
    threeAndNine(SimMachine::kill);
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
    start(3, 9);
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
  void witnessThatStoppedJustBeforeTheRestDoesNotSpeakForThem() {
    if (group.awaitLeader() == 3) {
      group.world.await(group.replica(3).transferLeadership(new NodeId(1)));
    }
    group.runSeconds(1);
    threeAndNine(SimMachine::kill);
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
    start(1, 2, 3, 9);
    group.runSeconds(30);
    assertThat(group.leader()).isEmpty();

    group.world.network().heal();

    group.awaitLines(2, "old", "acknowledged");
  }

  @Test
  void doubtOutlivesRestart() {
    threeAndNine(SimMachine::kill);
    rollBackTwoAfterCommit(group.machine(2).disk().copy());
    start(2, 3, 9);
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
    cutPower(1, 2, 3, 9);
    start(1, 2, 3, 9);

    expectWork(1, 2, 3);
  }

  @Test
  void twoReturnFromPowerCutWhenTheThirdIsLongDead() {
    group.machine(3).kill();
    for (int cut = 0; cut < 2; cut++) {
      group.runSeconds(7);
      cutPower(1, 2, 9);
      start(1, 9);
      group.runSeconds(60);
      start(2);
    }

    expectWork(1, 2);
  }

  @Test
  void twoWaitForTheOperatorWhenTheThirdIsLostInThePowerCut() {
    cutPower(1, 2, 3, 9);
    start(1, 2, 9);
    group.runSeconds(30);
    assertThat(group.leader()).isEmpty();

    vouchFor(1, 2);

    expectWork(1, 2);
  }

  @Test
  void vouchingDoesNotHelpDiskThatIsKnownToBeOld() {
    SimDisk image = group.machine(2).disk().copy();
    group.runSeconds(3);
    threeAndNine(SimMachine::kill);
    rollBackTwoAfterCommit(image);
    start(2, 3, 9);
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
    threeAndNine(SimMachine::kill);
    rollBackTwoAfterCommit(group.machine(2).disk().copy());
    start(2, 3, 9);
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
    for (int node : nodes) {
      if (node == TestGroup.WITNESS) {
        group.startHost(node);
      } else {
        group.start(node, Origin.FOUNDER);
      }
    }
  }

  private void threeAndNine(Consumer<SimMachine> fault) {
    IntStream.of(3, 9).mapToObj(group::machine).forEach(fault);
  }

  @Test
  void theFirstStartOnANewReleaseNeedsNoRoom() {
    var upgraded = TestGroup.founded(1);
    upgraded.commit("old");
    DiskId id = upgraded.host(2).diskId();
    SimDisk disk = upgraded.machine(2).disk();
    List<String> files = List.of("disk-id", "disk-id.spare");
    byte[] current = disk.contents().get(files.getFirst());
    byte[] earlier =
        new StoredFormat<>("SLDI", Release.PREVIOUS.level(), Codec.cbor(DiskId.class)).encode(id);
    upgraded.machine(2).kill();
    files.forEach(file -> disk.overwrite(file, earlier));
    disk.setCapacity(disk.usedBytes());

    upgraded.restartOn(2, disk, GroupSpec.Origin.FOUNDER);

    assertThat(upgraded.host(2).diskId()).isEqualTo(id);
    assertThat(files).allSatisfy(file -> assertThat(disk.contents().get(file)).isEqualTo(current));
  }
}
