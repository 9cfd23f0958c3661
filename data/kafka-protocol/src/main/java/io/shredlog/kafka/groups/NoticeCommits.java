package io.shredlog.kafka.groups;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.access.User;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.cluster.readers.Recipients;
import io.shredlog.env.Futures;
import io.shredlog.kafka.wire.Request;
import io.shredlog.partitions.ReadSoFar;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;

/**
 * Receipts take a commit on the erasure topic as the word of the consumer that has its group's
 * name. So nobody else may move such a group forward there.
 */
record NoticeCommits(NodeContext node, EmbeddedCoordinator coordinator) {
  /** Fails if the commit would speak for another. It is done at once for any other stream. */
  CompletableFuture<?> requireOwnWord(Request<?> request, OffsetCommitRequestData commit) {
    for (var topic : commit.topics()) {
      if (topic.name().startsWith(StreamInfo.OWN_PREFIX)
          && (!request.consumer().equals(commit.groupId())
              || GroupAudit.isJavaAdminClient(request))) {
        long offset =
            topic.partitions().stream().mapToLong(one -> one.committedOffset()).max().orElse(0);
        return judge(
            request, commit, StreamInfo.require(node.metadata().image(), topic.name()), offset);
      }
    }
    return Futures.done();
  }

  private CompletableFuture<?> judge(
      Request<?> request, OffsetCommitRequestData commit, StreamInfo notices, long offset) {
    String group = commit.groupId();
    if (!isConsumer(group, notices)) {
      return Futures.done();
    }
    return coordinator
        .positions(group, notices, List.of(0), false)
        .thenCompose(
            stored ->
                offset <= Math.max(0, stored.getFirst().committedOffset())
                    ? CompletableFuture.completedFuture(true)
                    : mayBeThatConsumer(request, commit, notices, offset))
        .thenAccept(
            allowed -> {
              if (!allowed) {
                String message =
                    "'%s' was refused a move of group '%s' past erasure notices, since receipts would say that this consumer had read them. Have it read and commit them itself, or rebuild its copy and run `shredlog consumer purged`."
                        .formatted(request.consumer(), group);
                node.alarms().raise(Alarm.of("notices-skipped", message).onConsumer(group));
                throw Errors.POLICY_VIOLATION.exception(message);
              }
            });
  }

  /** On an open cluster a consumer may use a second client id, so whoever has read them counts. */
  private CompletableFuture<Boolean> mayBeThatConsumer(
      Request<?> request, OffsetCommitRequestData commit, StreamInfo notices, long offset) {
    if (node.settings().secure()) {
      return CompletableFuture.completedFuture(false);
    }
    return commit.generationIdOrMemberEpoch() >= 0
        ? CompletableFuture.completedFuture(true)
        : ReadSoFar.reaches(node, notices.group(0), request.consumer(), offset);
  }

  private boolean isConsumer(String name, StreamInfo notices) {
    Image image = node.metadata().image();
    return image.get(ConsumerInfo.TABLE, ConsumerInfo.keyOf(notices.id(), name)) != null
        || image.get(User.TABLE, name) != null
        || Recipients.of(image).contains(name);
  }
}
