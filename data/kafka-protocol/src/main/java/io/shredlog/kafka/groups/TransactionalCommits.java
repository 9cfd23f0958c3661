package io.shredlog.kafka.groups;

import java.util.ArrayList;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData.TxnOffsetCommitResponsePartition;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData.TxnOffsetCommitResponseTopic;

/**
 * Turns a commit of offsets in a transaction into a plain one and back, so that both pass the same
 * checks.
 */
final class TransactionalCommits {
  private TransactionalCommits() {}

  static OffsetCommitRequestData plain(TxnOffsetCommitRequestData commit) {
    var plain =
        new OffsetCommitRequestData()
            .setGroupId(commit.groupId())
            .setGenerationIdOrMemberEpoch(commit.generationIdOrMemberEpoch())
            .setMemberId(commit.memberId());
    for (var topic : commit.topics()) {
      var offsets =
          topic.partitions().stream()
              .map(
                  one ->
                      new OffsetCommitRequestPartition()
                          .setPartitionIndex(one.partitionIndex())
                          .setCommittedOffset(one.committedOffset())
                          .setCommittedMetadata(one.committedMetadata()))
              .toList();
      plain
          .topics()
          .add(new OffsetCommitRequestTopic().setName(topic.name()).setPartitions(offsets));
    }
    return plain;
  }

  static OffsetCommitResponseData plain(TxnOffsetCommitResponseData reply) {
    var plain = new OffsetCommitResponseData();
    for (var topic : reply.topics()) {
      var lines = new OffsetCommitResponseTopic().setName(topic.name());
      topic
          .partitions()
          .forEach(
              one ->
                  lines
                      .partitions()
                      .add(
                          new OffsetCommitResponsePartition()
                              .setPartitionIndex(one.partitionIndex())
                              .setErrorCode(one.errorCode())));
      plain.topics().add(lines);
    }
    return plain;
  }

  /** The request as it was sent, with the offsets that the checks have left. */
  static TxnOffsetCommitRequestData transactional(
      TxnOffsetCommitRequestData sent, OffsetCommitRequestData allowed) {
    var commit = sent.duplicate().setTopics(new ArrayList<>());
    for (var topic : allowed.topics()) {
      var offsets =
          topic.partitions().stream()
              .map(
                  one ->
                      new TxnOffsetCommitRequestPartition()
                          .setPartitionIndex(one.partitionIndex())
                          .setCommittedOffset(one.committedOffset())
                          .setCommittedMetadata(one.committedMetadata())
                          .setCommittedLeaderEpoch(one.committedLeaderEpoch()))
              .toList();
      commit
          .topics()
          .add(
              new TxnOffsetCommitRequestTopic()
                  .setName(topic.name())
                  .setTopicId(topic.topicId())
                  .setPartitions(offsets));
    }
    return commit;
  }

  static TxnOffsetCommitResponseData transactional(OffsetCommitResponseData plain) {
    var reply = new TxnOffsetCommitResponseData();
    for (var topic : plain.topics()) {
      var lines =
          topic.partitions().stream()
              .map(
                  one ->
                      new TxnOffsetCommitResponsePartition()
                          .setPartitionIndex(one.partitionIndex())
                          .setErrorCode(one.errorCode()))
              .toList();
      reply
          .topics()
          .add(new TxnOffsetCommitResponseTopic().setName(topic.name()).setPartitions(lines));
    }
    return reply;
  }
}
