package io.shredlog.kafka.groups;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.readers.Readerships;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.env.Refusal;
import io.shredlog.kafka.Topics;
import io.shredlog.kafka.wire.Request;
import io.shredlog.partitions.watch.GroupCommits;
import io.shredlog.partitions.watch.GroupCommits.Question;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Ties consumers to the groups in which they commit, and gives those commits to the lag's count.
 */
public final class GroupReaders {
  private static final Method<Question, GroupCommits> IN_SHARD =
      Method.of("groups.commits-in-shard", Method.Lane.BULK, Question.class, GroupCommits.class);
  private static final Duration PER_TRY = Duration.ofSeconds(1);

  private final NodeContext node;
  private final EmbeddedCoordinator coordinator;
  private final Readerships readerships;

  /** Starts serving {@link GroupCommits#ASK}. */
  public GroupReaders(NodeContext node, EmbeddedCoordinator coordinator) {
    this.node = node;
    this.coordinator = coordinator;
    readerships = new Readerships(node);
    node.env().rpc().serve(GroupCommits.ASK, (_, asked) -> askShards(asked));
    node.env().rpc().serve(IN_SHARD, (_, asked) -> answer(asked));
  }

  /** An admin client commits for others. A consumer that picks its own partitions is no member. */
  void committed(
      Request<?> request, OffsetCommitRequestData commit, OffsetCommitResponseData reply) {
    if (commit.generationIdOrMemberEpoch() < 0 && GroupAudit.isJavaAdminClient(request)) {
      return;
    }
    for (var topic : reply.topics()) {
      StreamInfo stream = node.metadata().image().get(StreamInfo.TABLE, topic.name());
      if (stream != null
          && topic.partitions().stream().anyMatch(one -> one.errorCode() == Errors.NONE.code())) {
        readerships.commits(request.consumer(), stream.id(), commit.groupId());
      }
    }
  }

  /** A declared start is no commit. */
  static boolean lacksCommit(OffsetFetchResponseTopics topic) {
    return topic.partitions().stream()
        .filter(one -> one.errorCode() == Errors.NONE.code())
        .anyMatch(
            one ->
                one.committedOffset() < 0 || one.committedLeaderEpoch() == CommittedOffsets.FIRST);
  }

  /** One that keeps its offsets elsewhere seeks to them, and doesn't ask its group. */
  void asked(Request<?> request, String group, String name, boolean lackedCommit) {
    StreamInfo stream = node.metadata().image().get(StreamInfo.TABLE, name);
    if (stream != null && !GroupAudit.isJavaAdminClient(request)) {
      readerships.asks(request.consumer(), stream.id(), group, lackedCommit);
      if (lackedCommit) {
        readerships.startsOver(request.consumer(), stream.id());
      }
    }
  }

  /** A member answers for its group's earlier commits, though it may never get to make one. */
  void joined(Request<?> request, String group, List<String> streams) {
    String consumer = request.consumer();
    for (String name : streams) {
      StreamInfo stream = node.metadata().image().get(StreamInfo.TABLE, name);
      if (stream != null) {
        var _ =
            hasCommitted(group, stream)
                .thenAccept(
                    has -> {
                      if (has) {
                        readerships.commits(consumer, stream.id(), group);
                      }
                    });
      }
    }
  }

  /** One that joined before its group's first commit may have only quiet partitions. */
  HeartbeatResponseData beat(Request<?> request, String group, HeartbeatResponseData reply) {
    if (reply.errorCode() == Errors.NONE.code()) {
      readerships.isMember(request.consumer(), group);
    }
    return reply;
  }

  /** Both, for a member of KIP-848, which may subscribe by a pattern. It gives the reply back. */
  ConsumerGroupHeartbeatResponseData assigned(
      Request<?> request, String group, ConsumerGroupHeartbeatResponseData reply) {
    if (reply.errorCode() == Errors.NONE.code()) {
      readerships.isMember(request.consumer(), group);
    }
    if (reply.assignment() != null) {
      for (var topic : reply.assignment().topicPartitions()) {
        StreamInfo stream = Topics.withId(node.metadata().image(), topic.topicId());
        if (stream != null) {
          joined(request, group, List.of(stream.name()));
        }
      }
    }
    return reply;
  }

  void deleted(String group) {
    readerships.forget(group);
  }

  private CompletableFuture<GroupCommits> askShards(Question asked) {
    return joined(
        asked.groups().stream()
            .collect(Collectors.groupingBy(coordinator::shardOf))
            .entrySet()
            .stream()
            .map(
                shard ->
                    node.leaders()
                        .call(
                            GroupKind.GROUP_SHARD.group(shard.getKey()),
                            IN_SHARD,
                            new Question(
                                asked.streamId(),
                                asked.stream(),
                                shard.getValue(),
                                asked.partitions(),
                                asked.onlyAsked()),
                            PER_TRY,
                            GroupCommits.LIMIT)
                        .exceptionally(_ -> GroupCommits.NONE))
            .toList());
  }

  private CompletableFuture<GroupCommits> answer(Question asked) {
    StreamInfo stream = node.metadata().image().get(StreamInfo.TABLE, asked.stream());
    if (stream == null || !stream.id().equals(asked.streamId())) {
      throw Refusal.unavailable("This node doesn't know that stream.");
    }
    if (!asked.groups().stream().allMatch(coordinator::answersFor)) {
      throw Refusal.notLeader(null);
    }
    return joined(asked.groups().stream().map(group -> answerFor(group, stream, asked)).toList())
        .exceptionally(
            _ -> {
              throw Refusal.unavailable("The groups' coordinator is changing.");
            });
  }

  private CompletableFuture<GroupCommits> answerFor(
      String group, StreamInfo stream, Question asked) {
    if (asked.onlyAsked() == null || !asked.onlyAsked().contains(group)) {
      return commitsOf(group, stream, asked.partitions());
    }
    return hasCommitted(group, stream)
        .thenCompose(
            has ->
                has
                    ? commitsOf(group, stream, asked.partitions())
                    : CompletableFuture.completedFuture(new GroupCommits(Map.of(group, Map.of()))));
  }

  private CompletableFuture<Boolean> hasCommitted(String group, StreamInfo stream) {
    return positions(group, stream)
        .thenApply(
            all ->
                all.stream().anyMatch(one -> one.committedLeaderEpoch() != CommittedOffsets.FIRST));
  }

  private CompletableFuture<GroupCommits> commitsOf(
      String group, StreamInfo stream, @Nullable List<Integer> partitions) {
    return (partitions == null ? positions(group, stream) : theseOrAny(group, stream, partitions))
        .thenApply(
            positions -> {
              Map<Integer, Long> offsets = new TreeMap<>();
              positions.forEach(one -> offsets.put(one.partitionIndex(), one.committedOffset()));
              return new GroupCommits(Map.of(group, offsets));
            });
  }

  private static CompletableFuture<GroupCommits> joined(List<CompletableFuture<GroupCommits>> all) {
    return Futures.all(all)
        .thenApply(
            parts -> {
              Map<String, Map<Integer, Long>> byGroup = new TreeMap<>();
              parts.forEach(part -> byGroup.putAll(part.byGroup()));
              return new GroupCommits(byGroup);
            });
  }

  private CompletableFuture<List<OffsetFetchResponsePartitions>> positions(
      String group, StreamInfo stream) {
    return positions(group, stream, IntStream.range(0, stream.partitions()).boxed().toList());
  }

  private CompletableFuture<List<OffsetFetchResponsePartitions>> theseOrAny(
      String group, StreamInfo stream, List<Integer> partitions) {
    return positions(group, stream, partitions)
        .thenCompose(
            found ->
                found.isEmpty()
                    ? positions(group, stream).thenApply(all -> all.stream().limit(1).toList())
                    : CompletableFuture.completedFuture(found));
  }

  private CompletableFuture<List<OffsetFetchResponsePartitions>> positions(
      String group, StreamInfo stream, List<Integer> partitions) {
    return coordinator
        .positions(group, stream, partitions, false)
        .thenApply(all -> all.stream().filter(one -> one.committedOffset() >= 0).toList());
  }
}
