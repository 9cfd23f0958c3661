package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import javax.net.SocketFactory;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.junit.jupiter.api.Test;

/** After a short cut, a client's kernel delivers a commit on a connection that it has given up. */
class OvertakenCommitTest extends SharedCluster {
  private static final TopicPartition PARTITION = new TopicPartition("read", 0);

  @Test
  void aMembersLaterCommitOnANewConnectionStands() throws IOException {
    cluster.shredlog().run("stream", "create", "read", "--partitions", 1, "--no-personal-data");
    try (var member =
        Account.on(cluster, "reader").consumer("group.id=readers", "enable.auto.commit=false")) {
      member.subscribe(List.of("read"));
      Program.await(
          () -> member.poll(Polls.BRIEFLY).isEmpty() && !member.assignment().isEmpty(),
          () -> "the assignment");

      // Only the coordinator takes any of them.
      for (int node = 0; node < cluster.nodes().size(); node++) {
        try (var old = wire(node)) {
          old.call(commit(member.groupMetadata(), 10), 7);
          try (var fresh = wire(node)) {
            fresh.call(commit(member.groupMetadata(), 100), 7);
          }
          old.call(commit(member.groupMetadata(), 20), 7);
        }
      }

      assertThat(member.committed(Set.of(PARTITION)).get(PARTITION).offset()).isEqualTo(100);
    }
  }

  private static Wire wire(int node) throws IOException {
    return new Wire(SocketFactory.getDefault(), cluster.bootstrap(), node, "reader");
  }

  private static OffsetCommitRequestData commit(ConsumerGroupMetadata member, long offset) {
    var position = new OffsetCommitRequestPartition().setCommittedOffset(offset);
    return new OffsetCommitRequestData()
        .setGroupId(member.groupId())
        .setMemberId(member.memberId())
        .setGenerationIdOrMemberEpoch(member.generationId())
        .setTopics(
            List.of(
                new OffsetCommitRequestTopic().setName("read").setPartitions(List.of(position))));
  }
}
