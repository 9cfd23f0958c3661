package io.shredlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A machine that is slow over its commands on another thread. */
class LongCommandTest {
  private final TestGroup group = TestGroup.founded(1);
  private final int leader = group.awaitLeader();
  private final CompletableFuture<Void> backlog = new CompletableFuture<>();

  @Test
  void theLeaderCommitsAndIsConfirmedMeanwhileButWritesNoSnapshot() {
    group.journal(leader).backlog = backlog;
    assertThat(group.world.await(group.propose(leader, "slow"))).isEqualTo(1);

    var snapshot = group.replica(leader).snapshotNow();
    group.world.await(group.replica(leader).confirmLeadership());
    assertThat(group.world.await(group.propose(leader, "urgent"))).isEqualTo(2);
    group.world.runFor(Duration.ofSeconds(3));

    assertThat(snapshot).isNotDone();
    backlog.complete(null);
    group.world.await(snapshot);
    group.awaitLines(leader, "slow", "urgent");
  }

  @Test
  void itIsGivenOnlySoMuchAhead() {
    group.journal(leader).backlog = backlog;
    String large = "x".repeat(8 << 20);
    for (int given = 0; given < 8; given++) {
      group.world.await(group.propose(leader, large));
    }

    var next = group.propose(leader, "next");
    group.world.runFor(Duration.ofSeconds(1));

    assertThat(next).isNotDone();
    backlog.complete(null);
    assertThat(group.world.await(next)).isEqualTo(9);
  }
}
