package io.shredlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A command whose machine prepares it in slices. */
class LongCommandTest {
  private static final int SLICES = 50_000;

  private final TestGroup group = TestGroup.founded(1);

  @Test
  void theLeaderIsConfirmedMeanwhileAndOnlyWhatMayOvertakeIsAnsweredEarly() {
    int leader = group.awaitLeader();
    Journal journal = group.journal(leader);
    journal.slicesLeft = SLICES;

    var slow = group.propose(leader, "slow");
    var next = group.propose(leader, "next");
    var urgent = group.propose(leader, "urgent");
    group.world.runUntil("it has begun", () -> journal.slicesLeft < SLICES);
    group.world.await(group.replica(leader).confirmLeadership());

    assertThat(group.world.await(urgent)).isZero();
    assertThat(journal.lines).isEmpty();
    assertThat(group.world.await(slow)).isEqualTo(1);
    assertThat(group.world.await(next)).isEqualTo(2);
    group.awaitLines(leader, "slow", "next", "urgent");
  }
}
