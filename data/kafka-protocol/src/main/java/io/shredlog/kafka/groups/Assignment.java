package io.shredlog.kafka.groups;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.kafka.Topics;
import io.shredlog.kafka.groups.GroupRecords.Row;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.types.SchemaException;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupCurrentMemberAssignmentKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupCurrentMemberAssignmentValue;
import org.apache.kafka.coordinator.group.generated.GroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;

/** Says that a member of a group has been given some partition of a stream. */
record Assignment(String group, String stream) {
  /** All that a shard's rows show, under either protocol. */
  static Set<Assignment> allIn(Collection<Row> rows, Image image) {
    Set<Assignment> all = new HashSet<>();
    for (Row row : rows) {
      var record = row.decoded();
      if (record.key() instanceof GroupMetadataKey key
          && record.value().message() instanceof GroupMetadataValue value
          && value.protocolType().equals(ConsumerProtocol.PROTOCOL_TYPE)) {
        value.members().stream()
            .flatMap(member -> partitionsIn(member.assignment()).stream())
            .forEach(partition -> all.add(new Assignment(key.group(), partition.topic())));
      }
      if (record.key() instanceof ConsumerGroupCurrentMemberAssignmentKey key
          && record.value().message() instanceof ConsumerGroupCurrentMemberAssignmentValue value) {
        for (var topic : value.assignedPartitions()) {
          StreamInfo stream = Topics.withId(image, topic.topicId());
          if (stream != null) {
            all.add(new Assignment(key.groupId(), stream.name()));
          }
        }
      }
    }
    return all;
  }

  /** The bytes are a client's, and are empty for a member that was given nothing. */
  private static List<TopicPartition> partitionsIn(byte[] assignment) {
    try {
      var bytes = ByteBuffer.wrap(assignment);
      ConsumerProtocol.deserializeVersion(bytes);
      return ConsumerProtocol.deserializeAssignment(bytes, (short) 0).partitions();
    } catch (SchemaException _) {
      return List.of();
    }
  }
}
