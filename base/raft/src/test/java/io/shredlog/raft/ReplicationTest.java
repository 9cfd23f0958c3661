package io.shredlog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.raft.GroupSpec.Origin;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplicationTest {
  private static final NodeId FOURTH = new NodeId(4);

  private final TestGroup group = TestGroup.founded(1);

  @Test
  void restartedReplicaAppliesManySmallEntriesInShortSteps() {
    TestGroup many = TestGroup.founded(1);
    for (int line = 0; line < 3000; line++) {
      many.propose(1, "a");
    }
    many.runSeconds(1);
    many.restartOn(2, many.machine(2).disk(), GroupSpec.Origin.FOUNDER);

    int[] applied = {0};
    many.world.runUntil(
        "it has applied them all",
        () -> {
          assertThat(many.journal(2).lines.size() - applied[0]).isLessThan(1000);
          applied[0] = many.journal(2).lines.size();
          return applied[0] == 3000;
        });
  }

  @Test
  void aDistantReplicaCatchesUpByManyMegabytesARoundTrip() {
    group.isolate(3);
    group.runSeconds(2);
    group.journal(1).keepFrom = 1;
    String line = "a".repeat(500_000);
    IntStream.range(0, 80).forEach(_ -> group.commit(line));
    group.world.network().stretch(Duration.ofMillis(35));
    group.restartOn(3, group.machine(3).disk(), GroupSpec.Origin.FOUNDER);
    group.world.network().heal();
    group.world.runUntil("it begins", () -> group.replica(3).status().lastIndex() > 8);

    group.world.runFor(Duration.ofMillis(6 * 70));

    assertThat(group.replica(3).status().lastIndex()).isGreaterThan(80);
  }

  @Test
  void proposalsAreAppliedEverywhereInCallOrder() {
    var results = IntStream.range(0, 500).mapToObj(i -> group.propose(1, "line " + i)).toList();
    group.runSeconds(1);

    assertThat(results.stream().map(CompletableFuture::resultNow))
        .isEqualTo(IntStream.rangeClosed(1, 500).boxed().toList());
    assertThat(group.journal(2).lines).isEqualTo(group.journal(1).lines);
    assertThat(group.journal(3).lines).isEqualTo(group.journal(1).lines);
  }

  @Test
  void followerRefusesAndNamesTheLeader() {
    group.commit("a");
    group.awaitLines(2, "a");

    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> group.world.await(group.propose(2, "b")))
        .matches(
            refusal ->
                refusal.kind() == Refusal.Kind.NOT_LEADER
                    && new NodeId(1).equals(refusal.leader()));
  }

  @Test
  void acknowledgedLinesSurviveLosingAllPowerAndTheLeader() {
    IntStream.rangeClosed(1, 3)
        .forEach(node -> group.machine(node).slowDisk(Duration.ofMillis(200)));
    group.commit("a");
    IntStream.rangeClosed(1, 3).forEach(node -> group.machine(node).cutPower());
    group.start(2, Origin.FOUNDER);
    group.start(3, Origin.FOUNDER);

    group.awaitLines(2, "a");
  }

  @Test
  void cutOffLeaderLeavesItsProposalInDoubtAndLaterDropsIt() {
    group.isolate(1);
    var lost = group.propose(1, "lost");
    var read = group.replica(1).confirmLeadership();
    group.runSeconds(3);
    group.commit("kept");
    group.world.network().heal();

    assertThat(Refusal.of(lost.exceptionNow()).kind()).isEqualTo(Refusal.Kind.TIMED_OUT);
    assertThat(Refusal.of(read.exceptionNow()).kind()).isEqualTo(Refusal.Kind.NOT_LEADER);
    group.awaitLines(1, "kept");
  }

  @Test
  void followerThatGaveUpOnItsLeaderLearnsOfTheLastCommitInAnIdleGroup() {
    group.commit("a");
    group.runSeconds(1);
    group
        .world
        .network()
        .intercept(
            (_, to, method, _) ->
                to.value() == 3 && method.equals("raft.signals") ? null : Duration.ZERO);
    group.commit("b");
    group.runSeconds(3);
    group.world.network().heal();

    group.awaitLines(3, "a", "b");
  }

  @Test
  void followerBehindTheLogsStartGetsSnapshotOfSeveralPieces() {
    String large = "x".repeat(5 << 20);
    group.machine(3).kill();
    group.commit(large);
    group.world.await(group.replica(1).snapshotNow());
    group.commit("b");
    group.start(3, Origin.FOUNDER);

    group.awaitLines(3, large, "b");
    assertThat(group.journal(3).restores).isEqualTo(1);
  }

  @Test
  void followerGivenSnapshotAlsoGetsTheEntriesThatAreKept() {
    group.machine(3).kill();
    List.of("a", "b", "c", "d").forEach(group::commit);
    group.journal(1).keepFrom = 4;
    group.world.await(group.replica(1).snapshotNow());
    group.start(3, Origin.FOUNDER);
    group.commit("e");

    group.awaitLines(3, "a", "b", "c", "d", "e");
    group.runSeconds(1);
    assertThat(group.replica(3).status().firstIndex()).isEqualTo(4);
    assertThat(group.world.await(group.replica(1).readFromPeer(4, 5)))
        .extracting(Entry::index)
        .containsExactly(4L, 5L);
  }

  @Test
  void replicaMovesToAnotherNode() {
    group.commit("a");
    group.start(4, Origin.JOINER);
    group.world.await(group.replica(1).addLearner(FOURTH));
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> group.world.await(group.replica(1).promote(FOURTH)))
        .withMessageContaining("not caught up");
    group.runSeconds(3);
    group.world.await(group.replica(1).promote(FOURTH));
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> group.world.await(group.replica(1).remove(new NodeId(1))));
    group.world.await(group.replica(group.awaitLeader()).remove(new NodeId(1)));
    group.world.await(group.replica(1).delete());
    group.machine(2).kill();
    group.commit("b");

    group.awaitLines(4, "a", "b");
    assertThat(group.host(1).stored()).isEmpty();
  }

  @Test
  void handOverLeavesNoProposalInDoubt() {
    group.commit("a");
    group.runSeconds(1);
    var before = group.propose(1, "b");

    group.world.await(group.replica(1).transferLeadership(new NodeId(3)));

    assertThat(group.replica(1).hasLeaderLease()).isFalse();
    assertThat(before).isCompletedWithValue(2);
    assertThat(group.awaitLeader()).isEqualTo(3);
  }
}
