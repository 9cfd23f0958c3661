package io.shredlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.raft.GroupSpec.Origin;
import io.shredlog.raft.core.Terms;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 3 is recovered while the others are down. */
class LastRecoveryTest {
  private final TestGroup group = TestGroup.founded(1);

  @BeforeEach
  void recover() {
    group.commit("old");
    group.runSeconds(2);
    List.of(1, 2).forEach(node -> group.machine(node).kill());
    group.runSeconds(5);
    group.world.await(group.replica(3).recoverAlone());
    group.commit("new");
  }

  @Test
  void itsLogCountsTheRecoveryAfterDroppingItsEntries() {
    group.world.await(group.replica(3).snapshotNow());
    group.machine(3).kill();
    group.start(3, Origin.FOUNDER);
    group.commit("later");

    assertThat(group.replica(3).status().lastRecovery()).isEqualTo(1);
  }

  @Test
  void thoseThatOnlyHeardOfItsTermDoNotEvenAfterDroppingTheirs() {
    group.isolate(3);
    List.of(1, 2).forEach(node -> group.start(node, Origin.FOUNDER));
    group.runSeconds(10);
    int leader = group.replica(1).hasLeaderLease() ? 1 : 2;
    group.world.network().heal();
    group.world.runUntil(
        "one hears of the term", () -> Terms.recoveries(group.replica(leader).status().term()) > 0);
    group.machine(3).kill();
    group.commit("doomed");

    Replica<Integer> elected = group.replica(group.awaitLeader());
    group.world.await(elected.snapshotNow());
    group.runSeconds(1);

    assertThat(Terms.recoveries(elected.status().lastTerm())).isEqualTo(1);
    assertThat(elected.status().firstIndex()).isGreaterThan(elected.status().lastIndex());
    assertThat(elected.status().lastRecovery()).isZero();
  }
}
