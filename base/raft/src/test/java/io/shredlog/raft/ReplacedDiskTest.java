package io.shredlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.Codec;
import io.shredlog.env.NodeId;
import io.shredlog.env.StoredFormat;
import io.shredlog.envsim.SimDisk;
import io.shredlog.raft.GroupSpec.Origin;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes come back on disks that they had before others. */
class ReplacedDiskTest {
  private static final List<Integer> ALL = List.of(1, 2, 3);

  private final TestGroup group = TestGroup.founded(1);
  private final Map<Integer, SimDisk> first = new TreeMap<>();

  @BeforeEach
  void commitOnTheFirstDisks() {
    group.commit("old");
    group.runSeconds(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void replacedDisksElectNobody(int replacements) {
    IntStream.range(0, replacements).forEach(_ -> ALL.forEach(this::replace));
    commitAndStop();

    ALL.forEach(this::putBack);

    expectNoLeader();
  }

  /** On an empty folder, release 0.6.0 would make it a later disk with a lower one. */
  @Test
  void noDiskTakesAGenerationWhileItsNodeMayGoBack() {
    var early = new TestGroup(2);
    early.switched = false;
    ALL.forEach(node -> early.start(node, Origin.FOUNDER));
    early.awaitLeader();
    early.commit("old");
    early.runSeconds(3);
    assertThat(generationsAt(early)).isEmpty();

    early.switched = true;
    early.runSeconds(5);

    assertThat(generationsAt(early)).hasSize(ALL.size());
  }

  @Test
  void norDoTwoBesideANodeThatLags() {
    List.of(1, 2).forEach(this::replace);
    group.machine(3).kill();
    commitAndStop();

    List.of(1, 2).forEach(this::putBack);
    group.start(3, Origin.FOUNDER);

    expectNoLeader();
  }

  @Test
  void norDoesOneBesideAnEmptyDiskAndANodeThatLags() {
    replace(1);
    group.machine(3).kill();
    commitAndStop();

    putBack(1);
    group.restartOn(2, new SimDisk(), Origin.JOINER);
    group.start(3, Origin.FOUNDER);

    expectNoLeader();
  }

  @Test
  void norDoTheyWhenTheWitnessHasHeardOnlyTheLaterDisks() {
    ALL.forEach(this::replace);
    group.machine(TestGroup.WITNESS).replaceDisk(new SimDisk());
    group.startHost(TestGroup.WITNESS);
    commitAndStop();

    ALL.forEach(this::putBack);

    expectNoLeader();
  }

  @Test
  void norWhenTheyMissTheWitnesssAnswersAndRestart() {
    ALL.forEach(this::replace);
    commitAndStop();
    ALL.forEach(node -> group.world.network().cut(new NodeId(TestGroup.WITNESS), new NodeId(node)));
    for (int node : ALL) {
      group.machine(node).replaceDisk(first.get(node));
      group.startHost(node);
    }
    group.runSeconds(3);
    ALL.forEach(node -> group.machine(node).kill());
    group.machine(TestGroup.WITNESS).kill();
    group.world.network().heal();

    group.startHost(TestGroup.WITNESS);
    ALL.forEach(node -> group.start(node, Origin.FOUNDER));

    expectNoLeader();
  }

  @Test
  void nobodyCanVouchForOneThatAnOutsiderKnowsToBeReplaced() {
    group.outsiders.add(new NodeId(TestGroup.WITNESS));
    replace(1);
    commitAndStop();

    putBack(1);
    group.runSeconds(3);

    assertThat(group.world.await(group.host(1).vouchForDisk())).isFalse();
  }

  @Test
  void oneThatHasCaughtUpAgainIsCurrentAndItsReplacementIsOld() {
    replace(1);
    group.machine(1).kill();
    SimDisk second = group.machine(1).disk();
    putBack(1);
    group.awaitSound(1);
    group.runSeconds(3);

    group.restartOn(1, group.machine(1).disk(), Origin.FOUNDER);
    group.runSeconds(3);
    assertThat(group.host(1).rollback()).isEmpty();

    group.restartOn(1, second, Origin.JOINER);
    group.runSeconds(3);
    assertThat(group.host(1).rollback()).isPresent();
  }

  @Test
  void aWitnessThatMissedAReplacementDoesNotTakeTheNewDiskForOld() {
    group.machine(TestGroup.WITNESS).kill();
    SimDisk beforehand = group.machine(TestGroup.WITNESS).disk().copy();
    group.startHost(TestGroup.WITNESS);
    replace(1);
    group.machine(1).kill();
    group.machine(TestGroup.WITNESS).replaceDisk(beforehand);
    group.startHost(TestGroup.WITNESS);

    group.start(1, Origin.JOINER);
    group.runSeconds(3);

    assertThat(group.host(1).rollback()).isEmpty();
  }

  @Test
  void startsOnEmptyFoldersReplaceNothing() {
    ALL.forEach(node -> first.put(node, group.machine(node).disk()));
    startOnEmptyFolders();

    ALL.forEach(this::putBack);

    group.commit("new");
    group.awaitLines(1, "old", "new");
    ALL.forEach(node -> assertThat(group.host(node).rollback()).isEmpty());
  }

  @Test
  void norDoesFoundingTheGroupAfreshOnThem() {
    Map<Integer, SimDisk> own = new TreeMap<>();
    ALL.forEach(node -> own.put(node, group.machine(node).disk()));
    commitAndStop();
    ALL.forEach(node -> group.restartOn(node, new SimDisk(), Origin.FOUNDER));
    group.awaitLeader();
    commitAndStop();

    own.forEach((node, disk) -> group.restartOn(node, disk, Origin.FOUNDER));
    group.runSeconds(20);

    assertThat(ALL).allSatisfy(node -> assertThat(group.host(node).rollback()).isEmpty());
    assertThat(group.leader()).isPresent();
  }

  @Test
  void norDoTheyHideAnImage() {
    ALL.forEach(node -> first.put(node, group.machine(node).disk().copy()));
    commitAndStop();
    startOnEmptyFolders();

    ALL.forEach(this::putBack);

    expectNoLeader();
  }

  @Test
  void disksAreNotReplacedInAGroupThatHadNoLeaderMeanwhile() {
    runOnEmptyFolders(2, 3);

    List.of(2, 3).forEach(this::putBack);

    group.commit("new");
    group.awaitLines(3, "old", "new");
    assertThat(group.host(3).rollback()).isPresent();
  }

  @Test
  void butImagesOfThemAre() {
    Map<Integer, SimDisk> images = new TreeMap<>();
    List.of(2, 3).forEach(node -> images.put(node, group.machine(node).disk().copy()));
    group.runSeconds(3);
    runOnEmptyFolders(2, 3);

    images.forEach((node, image) -> group.restartOn(node, image, Origin.FOUNDER));

    expectNoLeader();
  }

  @Test
  void andSoAreDisksThatAnotherHadReplacedBefore() {
    List.of(2, 3).forEach(this::replace);
    runOnEmptyFolders(2, 3);

    List.of(2, 3).forEach(this::putBack);

    expectNoLeader();
  }

  @Test
  void aNewDiskFollowsNoLeaderUntilTheWitnessesKnow() {
    runOnEmptyFolders(2, 3);
    group.world.network().cut(new NodeId(3), new NodeId(TestGroup.WITNESS));
    putBack(2);
    group.commit("new");
    group.runSeconds(10);
    assertThat(group.replica(3).status().standing()).isEqualTo(Standing.BEHIND);

    group.world.network().heal();
    group.awaitSound(3);
    commitAndStop();
    putBack(3);
    group.restartOn(2, new SimDisk(), Origin.JOINER);
    group.start(1, Origin.FOUNDER);

    expectNoLeader();
  }

  @Test
  void anotherClustersNodeOfTheSameNumberReplacesNothing() {
    SimDisk own = group.machine(1).disk();
    group.cluster = "heir";
    replace(1);
    group.cluster = "quayside";

    group.restartOn(1, own, Origin.FOUNDER);
    group.runSeconds(3);

    assertThat(group.host(1).rollback()).isEmpty();
  }

  @Test
  void askingWhetherADiskIsOldKeepsNoMemory() {
    for (int n = 0; n < 100; n++) {
      assertThat(group.host(1).rollback()).isEmpty();
    }

    assertThat(group.host(1)).extracting("counter.rollback.numberOfDependents").isEqualTo(0);
  }

  private void replace(int node) {
    group.machine(node).kill();
    first.putIfAbsent(node, group.machine(node).disk());
    group.restartOn(node, new SimDisk(), Origin.JOINER);
    group.awaitSound(node);
    group.runSeconds(3);
  }

  /** The new disks take generations, by joining another group. */
  private void runOnEmptyFolders(int... nodes) {
    IntStream.of(nodes).forEach(node -> group.machine(node).kill());
    for (int node : nodes) {
      first.putIfAbsent(node, group.machine(node).disk());
      group.restartOn(node, new SimDisk(), Origin.JOINER);
      var other = new GroupId("other-" + node);
      var founders = List.of(new NodeId(1), new NodeId(TestGroup.WITNESS), new NodeId(node));
      for (int host : List.of(1, TestGroup.WITNESS, node)) {
        group.host(host).open(GroupSpec.of(other, founders, host != node, new Journal()));
      }
    }
    group.runSeconds(10);
    assertThat(group.leader()).isEmpty();
  }

  private void startOnEmptyFolders() {
    for (int round = 0; round < 10; round++) {
      ALL.forEach(node -> group.machine(node).kill());
      ALL.forEach(node -> group.restartOn(node, new SimDisk(), Origin.JOINER));
      group.runSeconds(3);
    }
    ALL.forEach(node -> group.machine(node).kill());
  }

  private void commitAndStop() {
    group.commit("acknowledged");
    group.runSeconds(3);
    ALL.forEach(node -> group.machine(node).kill());
  }

  private void putBack(int node) {
    group.restartOn(node, first.get(node), Origin.FOUNDER);
  }

  private void expectNoLeader() {
    group.runSeconds(20);
    assertThat(group.leader()).isEmpty();
  }

  private static List<?> generationsAt(TestGroup group) {
    var format = new StoredFormat<>("SLWI", 1, Codec.cbor(Witnessed.class));
    byte[] stored = group.machine(TestGroup.WITNESS).disk().contents().get("witnessed-disks");
    return format.decode("witnessed-disks", stored).serving();
  }

  private record Witnessed(List<Map<String, Object>> serving) {}
}
