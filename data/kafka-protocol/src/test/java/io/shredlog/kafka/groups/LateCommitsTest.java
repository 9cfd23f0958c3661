package io.shredlog.kafka.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.Env;
import io.shredlog.envsim.KnownBug;
import io.shredlog.envsim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.junit.jupiter.api.Test;

class LateCommitsTest {
  private final SimWorld world = new SimWorld(1);
  private final Env env = world.machine(1).boot();
  private final LateCommits commits = new LateCommits(env.clock(), env.threads().sharedLoop());
  private final List<Long> written = new ArrayList<>();
  private boolean hungUp;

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
  void soIsThatOfAConsumerThatIsNoMember() {
    isTaken("", 2);

    var late = commit("", 0, 1);
    world.runFor(Duration.ofMillis(900));
    hungUp = true;
    world.runFor(Duration.ofSeconds(1));

    assertThat(late).isCompletedExceptionally();
    assertThat(written).containsExactly(2L);
  }

  @Test
  @KnownBug("pilots-1")
  void evenIfItsConnectionsEndIsHeldBack() {
    isTaken("", 2);

    isTaken("", 1);
    world.runFor(Duration.ofSeconds(5));
    hungUp = true;

    assertThat(written).containsExactly(2L);
  }

  @Test
  void aLiveProcessWithTheSameClientIdIsOnlyDelayedAndOnlyForTheSamePartition() {
    isTaken("", 2);
    assertThat(commit("", 1, 1)).isCompleted();

    var older = commit("", 0, 1);
    world.runFor(Duration.ofSeconds(2));

    assertThat(older).isCompleted();
    assertThat(commit("", 0, 1)).isCompleted();
  }

  private boolean isTaken(String member, long connection) {
    return !commit(member, 0, connection).isCompletedExceptionally();
  }

  private CompletableFuture<Boolean> commit(String member, int partition, long connection) {
    var topic = new OffsetCommitRequestTopic().setName("read");
    topic.partitions().add(new OffsetCommitRequestPartition().setPartitionIndex(partition));
    var commit = new OffsetCommitRequestData().setGroupId("readers").setMemberId(member);
    return commits.unlessOvertaken(
        commit.setTopics(List.of(topic)),
        new LateCommits.Source("app", connection, () -> hungUp),
        () -> CompletableFuture.completedFuture(written.add(connection)));
  }
}
