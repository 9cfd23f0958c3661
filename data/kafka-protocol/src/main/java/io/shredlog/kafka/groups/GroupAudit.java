package io.shredlog.kafka.groups;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.audit.AuditedCall;
import io.shredlog.env.Futures;
import io.shredlog.kafka.wire.Request;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.ReadSoFar;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResultCollection;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetCommitResponse;
import org.apache.kafka.common.requests.OffsetDeleteResponse;

/** Puts on the audit trail what one connection does to groups' offsets from outside the groups. */
final class GroupAudit {
  private static final String JAVA_ADMIN_CLIENT = "adminclient-";
  private static final int MOST_REMEMBERED = 1000;

  private final NodeContext node;
  private final Set<String> committedFor = ConcurrentHashMap.newKeySet();

  GroupAudit(NodeContext node) {
    this.node = node;
  }

  /**
   * A tool's commit looks just like that of a consumer which picks its own partitions, and that may
   * commit many times a second. So after a connection's first for a group, one that only follows
   * its sender's reading is left out.
   *
   * @param stored gives the group's present offsets
   */
  CompletableFuture<OffsetCommitResponseData> commit(
      Request<?> request,
      OffsetCommitRequestData data,
      Supplier<CompletableFuture<OffsetFetchResponseGroup>> stored,
      Supplier<CompletableFuture<OffsetCommitResponseData>> commit) {
    if (data.generationIdOrMemberEpoch() >= 0) {
      return commit.get();
    }
    if (!committedFor.contains(data.groupId())
        || request.clientId().startsWith(JAVA_ADMIN_CLIENT)) {
      return recorded(request, data, commit);
    }
    return stored
        .get()
        .thenCompose(before -> followsReading(request.consumer(), data, before))
        .thenCompose(follows -> follows ? commit.get() : recorded(request, data, commit));
  }

  /** Whether each offset stays, or moves forward no further than the consumer has read. */
  private CompletableFuture<Boolean> followsReading(
      String consumer, OffsetCommitRequestData data, OffsetFetchResponseGroup stored) {
    Map<PartitionId, Long> before = new HashMap<>();
    for (var topic : stored.topics()) {
      for (var one : topic.partitions()) {
        before.put(new PartitionId(topic.name(), one.partitionIndex()), one.committedOffset());
      }
    }
    var answers = new ArrayList<CompletableFuture<Boolean>>();
    for (var topic : data.topics()) {
      StreamInfo stream = StreamInfo.require(node.metadata().image(), topic.name());
      for (var one : topic.partitions()) {
        long from = before.getOrDefault(new PartitionId(topic.name(), one.partitionIndex()), -1L);
        long to = one.committedOffset();
        answers.add(
            to > from
                ? ReadSoFar.reaches(node, stream.group(one.partitionIndex()), consumer, to)
                : CompletableFuture.completedFuture(to == from));
      }
    }
    return Futures.all(answers).thenApply(all -> !all.contains(false));
  }

  private CompletableFuture<OffsetCommitResponseData> recorded(
      Request<?> request,
      OffsetCommitRequestData data,
      Supplier<CompletableFuture<OffsetCommitResponseData>> commit) {
    String offsets =
        data.topics().stream()
            .flatMap(
                topic ->
                    topic.partitions().stream()
                        .map(
                            p ->
                                topic.name()
                                    + "/"
                                    + p.partitionIndex()
                                    + "@"
                                    + p.committedOffset()))
            .collect(Collectors.joining(" "));
    return AuditedCall.owing(
            node,
            request.consumer(),
            "offsets set",
            Map.of("group", data.groupId(), "offsets", offsets),
            commit,
            GroupAudit::succeeded)
        .thenApply(
            reply -> {
              if (succeeded(reply) && committedFor.size() < MOST_REMEMBERED) {
                committedFor.add(data.groupId());
              }
              return reply;
            });
  }

  CompletableFuture<OffsetDeleteResponseData> deleteOffsets(
      Request<?> request,
      OffsetDeleteRequestData data,
      Supplier<CompletableFuture<OffsetDeleteResponseData>> delete) {
    String partitions =
        data.topics().stream()
            .flatMap(
                topic ->
                    topic.partitions().stream().map(p -> topic.name() + "/" + p.partitionIndex()))
            .collect(Collectors.joining(" "));
    return AuditedCall.owing(
        node,
        request.consumer(),
        "offsets delete",
        Map.of("group", data.groupId(), "partitions", partitions),
        delete,
        reply -> hasNoError(new OffsetDeleteResponse(reply).errorCounts()));
  }

  CompletableFuture<DeletableGroupResultCollection> deleteGroups(
      Request<?> request,
      List<String> groups,
      Supplier<CompletableFuture<DeletableGroupResultCollection>> delete) {
    return AuditedCall.owing(
        node,
        request.consumer(),
        "group delete",
        Map.of("group", String.join(" ", groups)),
        delete,
        results -> results.stream().allMatch(one -> one.errorCode() == Errors.NONE.code()));
  }

  private static boolean succeeded(OffsetCommitResponseData reply) {
    return hasNoError(new OffsetCommitResponse(reply).errorCounts());
  }

  private static boolean hasNoError(Map<Errors, Integer> counts) {
    return counts.keySet().stream().allMatch(Errors.NONE::equals);
  }
}
