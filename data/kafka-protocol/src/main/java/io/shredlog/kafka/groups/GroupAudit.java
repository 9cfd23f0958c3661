package io.shredlog.kafka.groups;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.audit.AuditedCall;
import io.shredlog.cluster.audit.AuditedCall.Outcome;
import io.shredlog.env.Futures;
import io.shredlog.kafka.wire.Request;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.ReadSoFar;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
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

  /** The coordinator gives these for a write that it gave up waiting for, which may yet commit. */
  private static final Set<Errors> DOUBTS =
      Set.of(Errors.COORDINATOR_NOT_AVAILABLE, Errors.NOT_COORDINATOR, Errors.REQUEST_TIMED_OUT);

  private final NodeContext node;
  private final Map<CommitSender, CommitRun> runs = new ConcurrentHashMap<>();

  GroupAudit(NodeContext node) {
    this.node = node;
  }

  static boolean isJavaAdminClient(Request<?> request) {
    return request.clientId().startsWith(JAVA_ADMIN_CLIENT);
  }

  /**
   * A tool's commit looks just like that of a consumer which picks its own partitions, and that may
   * commit many times a second. So after a connection's first for a group, those that may only be
   * progress are left to its {@link CommitRun}.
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
    CommitRun run = runs.get(CommitSender.of(request, data));
    if (run == null || isJavaAdminClient(request)) {
      return recorded(request, data, commit);
    }
    return stored
        .get()
        .thenCompose(
            present -> {
              Map<PartitionId, Long> before = offsetsIn(present);
              Map<PartitionId, Long> moved = offsetsIn(data);
              moved.entrySet().removeIf(to -> to.getValue().equals(before.get(to.getKey())));
              if (moved.isEmpty()) {
                return commit.get();
              }
              return isProgress(request.consumer(), run, before, moved)
                  .thenCompose(
                      progress ->
                          progress
                              ? run.commit(moved, commit, reply -> taken(moved, reply))
                              : recorded(request, data, commit));
            });
  }

  /** Whether each offset moves forward, and no further than a consumer may have read. */
  private CompletableFuture<Boolean> isProgress(
      String consumer, CommitRun run, Map<PartitionId, Long> before, Map<PartitionId, Long> moved) {
    if (moved.entrySet().stream()
        .anyMatch(to -> to.getValue() < before.getOrDefault(to.getKey(), -1L))) {
      return CompletableFuture.completedFuture(false);
    }
    if (!run.recordsEachSkip()) {
      return CompletableFuture.completedFuture(true);
    }
    var answers = new ArrayList<CompletableFuture<Boolean>>();
    moved.forEach(
        (id, to) -> {
          StreamInfo stream = StreamInfo.require(node.metadata().image(), id.stream());
          answers.add(ReadSoFar.reaches(node, stream.group(id.index()), consumer, to));
        });
    return Futures.all(answers)
        .thenApply(
            read -> {
              if (read.contains(false)) {
                run.countSkip();
              }
              return !read.contains(false);
            });
  }

  private static CommitRun.Taken taken(
      Map<PartitionId, Long> moved, OffsetCommitResponseData reply) {
    var taken = new LinkedHashMap<>(moved);
    for (var topic : reply.topics()) {
      topic.partitions().stream()
          .filter(one -> outcomeOf(Set.of(Errors.forCode(one.errorCode()))) == Outcome.REFUSED)
          .forEach(one -> taken.remove(new PartitionId(topic.name(), one.partitionIndex())));
    }
    return new CommitRun.Taken(taken, outcomeOf(reply) == Outcome.TIMED_OUT);
  }

  private static Map<PartitionId, Long> offsetsIn(OffsetFetchResponseGroup stored) {
    Map<PartitionId, Long> offsets = new HashMap<>();
    for (var topic : stored.topics()) {
      for (var one : topic.partitions()) {
        offsets.put(new PartitionId(topic.name(), one.partitionIndex()), one.committedOffset());
      }
    }
    return offsets;
  }

  private static Map<PartitionId, Long> offsetsIn(OffsetCommitRequestData commit) {
    Map<PartitionId, Long> offsets = new LinkedHashMap<>();
    for (var topic : commit.topics()) {
      for (var one : topic.partitions()) {
        offsets.put(new PartitionId(topic.name(), one.partitionIndex()), one.committedOffset());
      }
    }
    return offsets;
  }

  private CompletableFuture<OffsetCommitResponseData> recorded(
      Request<?> request,
      OffsetCommitRequestData data,
      Supplier<CompletableFuture<OffsetCommitResponseData>> commit) {
    var sender = CommitSender.of(request, data);
    CommitRun run = runs.get(sender);
    if (run != null) {
      run.recordNow();
    }
    Map<PartitionId, Long> offsets = offsetsIn(data);
    return AuditedCall.owing(
            node,
            request.consumer(),
            sender.operation(),
            sender.details(offsets),
            commit,
            GroupAudit::outcomeOf)
        .thenApply(
            reply -> {
              if (outcomeOf(reply) == Outcome.DONE && runs.size() < MOST_REMEMBERED) {
                runs.computeIfAbsent(sender, _ -> new CommitRun(node, sender));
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
        reply -> outcomeOf(new OffsetDeleteResponse(reply).errorCounts().keySet()));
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
        results ->
            outcomeOf(results.stream().map(one -> Errors.forCode(one.errorCode())).toList()));
  }

  private static Outcome outcomeOf(OffsetCommitResponseData reply) {
    return outcomeOf(new OffsetCommitResponse(reply).errorCounts().keySet());
  }

  private static Outcome outcomeOf(Collection<Errors> errors) {
    if (errors.stream().anyMatch(DOUBTS::contains)) {
      return Outcome.TIMED_OUT;
    }
    return errors.stream().allMatch(Errors.NONE::equals) ? Outcome.DONE : Outcome.REFUSED;
  }
}
