package io.shredlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimDisk;
import io.shredlog.raft.GroupSpec.Origin;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 4 has become a voter in the place of node 1, which leads and has yet to be removed. */
class ReplacedVoterTest {
  private static final List<NodeId> STAYING = List.of(new NodeId(2), new NodeId(3));
  private final TestGroup group = TestGroup.founded(1);

  @BeforeEach
  void promote() {
    group.commit("old");
    for (int node : List.of(4, 5)) {
      group.start(node, Origin.JOINER);
      group.world.await(group.replica(1).addLearner(new NodeId(node)));
    }
    group.runSeconds(5);
    group.world.await(group.replica(1).promote(new NodeId(4), new NodeId(1)));
  }

  @Test
  void theTwoThatStayGoOnAloneAlsoAfterARestart() {
    List.of(1, 4).forEach(node -> group.machine(node).kill());
    group.commit("without them");
    group.runSeconds(20);
    group.world.await(group.replica(2).snapshotNow());
    group.machine(2).kill();
    group.start(2, Origin.FOUNDER);
    group.awaitSound(2);
    group.runSeconds(5);
    group.commit("restarted");
    group.awaitLines(2, "old", "without them", "restarted");
    assertThat(group.replica(2).status().membership().staying()).isEqualTo(STAYING);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theOthersCannotChangeTheVotersSoAsToDecideBesideThem(boolean byAdding) {
    group.runSeconds(1);
    group.world.network().partition(List.of(new NodeId(1), new NodeId(4), new NodeId(5)), STAYING);
    var change = otherChange(1, byAdding);
    group.world.runFor(Duration.ofMillis(100));
    var split = group.propose(1, "split");
    group.runSeconds(10);
    assertThat(change).isCompletedExceptionally();
    assertThat(split).isCompletedExceptionally();

    group.commit("new");
    group.world.network().heal();
    group.awaitLines(4, "old", "new");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anotherChangeSucceedsAtTheSecondTry(boolean byAdding) {
    var first = otherChange(1, byAdding);
    group.runSeconds(1);
    assertThat(first).isCompletedExceptionally();
    group.world.await(otherChange(1, byAdding));
    assertThat(group.replica(1).status().membership().voters()).hasSize(byAdding ? 5 : 3);
  }

  @Test
  void anotherChangeDoesNotStopTheTwoThatAreLeft() {
    List.of(1, 4).forEach(node -> group.machine(node).kill());
    group.runSeconds(10);
    var refused = otherChange(group.awaitLeader(), true);
    group.runSeconds(10);
    assertThat(refused).isCompletedExceptionally();
    group.commit("new");
  }

  @Test
  void nobodyLeadsOnceBothThatStayHaveForgottenWhatTheyDecided() {
    group.runSeconds(1);
    group.world.network().partition(List.of(new NodeId(1), new NodeId(4), new NodeId(5)), STAYING);
    group.runSeconds(10);
    group.commit("only on two");
    List.of(2, 3).forEach(node -> group.restartOn(node, new SimDisk(), Origin.JOINER));
    group.world.network().heal();
    group.runSeconds(30);
    assertThat(group.leader()).isEmpty();
  }

  private CompletableFuture<Void> otherChange(int leader, boolean byAdding) {
    Replica<?> replica = group.replica(leader);
    return byAdding ? replica.promote(new NodeId(5)) : replica.remove(new NodeId(3));
  }
}
