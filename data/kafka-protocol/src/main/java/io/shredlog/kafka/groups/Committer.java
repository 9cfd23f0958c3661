package io.shredlog.kafka.groups;

import io.shredlog.kafka.groups.GroupRecords.Row;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupCurrentMemberAssignmentKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupCurrentMemberAssignmentValue;
import org.apache.kafka.coordinator.group.generated.GroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;

/** In whose name offsets are committed. A group that has members takes commits only from them. */
record Committer(String memberId, int epoch) {
  static final Committer ADMIN = new Committer("", -1);

  /** One of the group's members, if it has any. */
  static Committer anyIn(String group, Collection<Row> rows) {
    return allIn(group, rows).stream().findFirst().orElse(ADMIN);
  }

  /** The group's members by its shard's rows, under either protocol. */
  private static List<Committer> allIn(String group, Collection<Row> rows) {
    List<Committer> members = new ArrayList<>();
    for (Row row : rows) {
      var record = row.decoded();
      if (record.key() instanceof GroupMetadataKey key
          && key.group().equals(group)
          && record.value().message() instanceof GroupMetadataValue value) {
        value
            .members()
            .forEach(one -> members.add(new Committer(one.memberId(), value.generation())));
      }
      if (record.key() instanceof ConsumerGroupCurrentMemberAssignmentKey key
          && key.groupId().equals(group)
          && record.value().message() instanceof ConsumerGroupCurrentMemberAssignmentValue value
          && value.memberEpoch() > 0) {
        members.add(new Committer(key.memberId(), value.memberEpoch()));
      }
    }
    return members;
  }
}
