package io.shredlog.kafka.groups;

import io.shredlog.kafka.wire.Request;
import io.shredlog.partitions.PartitionId;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.requests.TxnOffsetCommitRequest;
import org.jspecify.annotations.Nullable;

/** Who commits for a group, as the audit trail tells it. A transaction's offsets are only sent. */
record CommitSender(String user, String group, @Nullable String transactionalId) {
  static CommitSender of(Request<?> request, OffsetCommitRequestData commit) {
    return new CommitSender(
        request.consumer(),
        commit.groupId(),
        request.body() instanceof TxnOffsetCommitRequest sent
            ? sent.data().transactionalId()
            : null);
  }

  String operation() {
    return transactionalId == null ? "offsets set" : "offsets send";
  }

  Map<String, String> details(Map<PartitionId, Long> offsets) {
    var details = new TreeMap<>(Map.of("group", group));
    details.put(
        "offsets",
        offsets.entrySet().stream()
            .map(at -> at.getKey().stream() + "/" + at.getKey().index() + "@" + at.getValue())
            .collect(Collectors.joining(" ")));
    if (transactionalId != null) {
      details.put("transactional_id", transactionalId);
    }
    return details;
  }
}
