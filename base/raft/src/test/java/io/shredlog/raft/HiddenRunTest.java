package io.shredlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimDisk;
import io.shredlog.raft.GroupSpec.Origin;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk is imaged as its witnesses lose touch with it, and works on where they can't see. */
class HiddenRunTest {
  private static final List<NodeId> WITNESS = List.of(new NodeId(TestGroup.WITNESS));
  private static final List<NodeId> ALL = Stream.of(1, 2, 3, 9).map(NodeId::new).toList();

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void imageFromWhenTheOtherWitnessesWereCutOffIsNotBelieved(int secondsLater) {
    TestGroup group = found(ALL);
    IntStream.of(3, 9).forEach(group::isolate);
    group.runSeconds(secondsLater);

    rollBackTwoAfterCommit(group);

    expectNothingLost(group);
  }

  @Test
  void imageFromWhenItAloneLostItsWitnessIsNotBelieved() {
    TestGroup group = found(WITNESS);
    group.isolate(3);
    group.world.network().partition(List.of(new NodeId(2)), WITNESS);

    rollBackTwoAfterCommit(group);

    expectNothingLost(group);
  }

  @Test
  void imageFromWhenItsPartnerHadLongBeenCutOffFromTheWitnessIsNotBelieved() {
    TestGroup group = found(WITNESS);
    group.world.network().partition(List.of(new NodeId(1)), WITNESS);
    group.runSeconds(20);
    group.isolate(3);
    group.world.network().partition(List.of(new NodeId(2)), WITNESS);

    rollBackTwoAfterCommit(group);

    expectNothingLost(group);
  }

  @Test
  void twoAreKilledTogetherAndOneReturns() {
    TestGroup group = found(ALL);
    IntStream.of(1, 2).forEach(node -> group.machine(node).kill());
    group.runSeconds(20);

    group.start(2, Origin.FOUNDER);

    group.commit("new");
  }

  @Test
  void oneLosesPowerWhenAnotherIsLongDead() {
    TestGroup group = found(WITNESS);
    group.machine(1).cutPower();
    group.runSeconds(7);
    group.machine(2).cutPower();
    group.runSeconds(20);

    group.start(2, Origin.FOUNDER);

    group.commit("new");
  }

  private static TestGroup found(List<NodeId> witnesses) {
    var group = new TestGroup(1, witnesses);
    IntStream.of(1, 2, 3).forEach(node -> group.start(node, Origin.FOUNDER));
    group.commit("old");
    group.runSeconds(10);
    return group;
  }

  private static void rollBackTwoAfterCommit(TestGroup group) {
    SimDisk image = group.machine(2).disk().copy();
    group.runSeconds(3);
    group.commit("acknowledged");
    group.runSeconds(20);
    group.machine(2).replaceDisk(image);
    group.machine(1).pause();
    group.world.network().heal();
    group.start(2, Origin.FOUNDER);
  }

  private static void expectNothingLost(TestGroup group) {
    group.runSeconds(15);
    assertThat(group.leader()).isEmpty();

    group.machine(1).resume();
    IntStream.of(1, 2, 3).forEach(node -> group.awaitLines(node, "old", "acknowledged"));
  }

  @Test
  void aRestartJustAfterARollbackWasFoundDoesNotHideIt() {
    var group = new TestGroup(1);
    group.outsiders.addAll(WITNESS);
    group.specified = GroupSpec::asOneOfMany;
    IntStream.rangeClosed(1, 3).forEach(node -> group.start(node, Origin.FOUNDER));
    group.commit("old");
    group.runSeconds(10);
    List<SimDisk> images =
        IntStream.rangeClosed(1, 3).mapToObj(node -> group.machine(node).disk().copy()).toList();
    group.commit("acknowledged");
    group.runSeconds(10);
    IntStream.rangeClosed(1, 3)
        .forEach(node -> group.machine(node).replaceDisk(images.get(node - 1)));

    for (int node = 1; node <= 3; node++) {
      group.startHost(node);
      group.runSeconds(3);
      group.machine(node).kill();
    }
    IntStream.rangeClosed(1, 3).forEach(node -> group.start(node, Origin.FOUNDER));
    group.runSeconds(20);

    assertThat(group.leader()).isEmpty();
  }
}
