package io.shredlog.kafka.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.Futures;
import io.shredlog.envsim.KnownBug;
import io.shredlog.envsim.SimWorld;
import java.time.Duration;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.junit.jupiter.api.Test;

class LateCommitsTest {
  private final SimWorld world = new SimWorld(1);
  private final LateCommits commits = new LateCommits(world.machine(1).boot().clock());

  @Test
  void onlyThatMembersOlderConnectionIsRefusedAndNotForGood() {
    assertThat(isTaken("ada", 2)).isTrue();

    assertThat(isTaken("ada", 1)).isFalse();
    assertThat(isTaken("ada", 2)).isTrue();
    assertThat(isTaken("ben", 1)).isTrue();
    world.runFor(Duration.ofSeconds(16));
    assertThat(isTaken("ada", 1)).isTrue();
  }

  @Test
  @KnownBug("pilots-1")
  void soIsThatOfAConsumerThatIsNoMember() {
    isTaken("", 2);

    assertThat(isTaken("", 1)).isFalse();
  }

  private boolean isTaken(String member, long connection) {
    var commit = new OffsetCommitRequestData().setGroupId("readers").setMemberId(member);
    return !commits.unlessOvertaken(commit, connection, Futures::done).isCompletedExceptionally();
  }
}
