package io.shredlog.kafka.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.transactions.Caller;
import java.util.List;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.junit.jupiter.api.Test;

class LateCommitsTest {
  private static final int SHARD = 3;

  private final LateCommits commits = new LateCommits();
  private final long older = Caller.nextConnection();
  private final long newer = Caller.nextConnection();

  @Test
  void onlyThatMembersOlderConnectionIsRefused() {
    assertThat(isTaken("ada", 0, newer)).isTrue();

    assertThat(isTaken("ada", 1, older)).isFalse();
    assertThat(isTaken("ada", 0, newer)).isTrue();
    assertThat(isTaken("ben", 0, older)).isTrue();
  }

  @Test
  void soIsThatOfAConsumerThatIsNoMemberUntilItConnectsAgain() {
    isTaken("", 0, newer);

    assertThat(isTaken("", 0, older)).isFalse();
    assertThat(isTaken("", 0, older)).isFalse();
    assertThat(isTaken("", 1, older)).as("in another partition").isTrue();
    assertThat(isTaken("", 0, Caller.nextConnection())).isTrue();
  }

  @Test
  void soIsEveryConnectionFromBeforeTheShardCameHere() {
    commits.took(SHARD + 1);
    assertThat(isTaken("ada", 0, older)).isTrue();

    commits.took(SHARD);

    assertThat(isTaken("ada", 0, older)).isFalse();
    assertThat(isTaken("ada", 0, Caller.nextConnection())).isTrue();
  }

  @Test
  void consumersWithLikeNamesDoNotCloseEachOthersConnections() {
    assertThat(isTaken("w1", "t21", "", 0, newer)).isTrue();
    assertThat(isTaken("w2", "t11", "", 0, older)).isTrue();
  }

  private boolean isTaken(String member, int partition, long connection) {
    return isTaken("app", "read", member, partition, connection);
  }

  private boolean isTaken(
      String client, String stream, String member, int partition, long connection) {
    var topic = new OffsetCommitRequestTopic().setName(stream);
    topic.partitions().add(new OffsetCommitRequestPartition().setPartitionIndex(partition));
    var commit = new OffsetCommitRequestData().setGroupId("readers").setMemberId(member);
    return commits
        .unlessOvertaken(
            commit.setTopics(List.of(topic)),
            SHARD,
            new LateCommits.Source(client, connection),
            () -> true)
        .isPresent();
  }
}
