package io.shredlog.kafka;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.admin.Errands;
import io.shredlog.env.Clock;
import io.shredlog.env.Errand;
import io.shredlog.env.Loop;
import io.shredlog.kafka.groups.CommittedOffsets;
import io.shredlog.kafka.groups.EmbeddedCoordinator;
import io.shredlog.kafka.wire.Api;
import io.shredlog.kafka.wire.Limits;
import io.shredlog.kafka.wire.Reply;
import io.shredlog.kafka.wire.Request;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AlterConfigsRequest;
import org.apache.kafka.common.requests.DeleteGroupsRequest;
import org.apache.kafka.common.requests.DeleteRecordsRequest;
import org.apache.kafka.common.requests.DeleteTopicsRequest;
import org.apache.kafka.common.requests.IncrementalAlterConfigsRequest;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.OffsetDeleteRequest;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a request that its sender has given up on from undoing what was done since. Kafka's
 * requests don't say when they were sent, and a proxy hides a cut. So one that ends a long silence
 * is refused if what it acts on has changed in that silence. Thread-safe.
 */
final class LateChanges {
  /** The requests that would do harm if they were carried out late. */
  private static final Set<ApiKeys> CHANGES =
      Set.of(
          ApiKeys.CREATE_TOPICS,
          ApiKeys.DELETE_TOPICS,
          ApiKeys.CREATE_PARTITIONS,
          ApiKeys.ALTER_CONFIGS,
          ApiKeys.INCREMENTAL_ALTER_CONFIGS,
          ApiKeys.DELETE_RECORDS,
          ApiKeys.DELETE_GROUPS,
          ApiKeys.OFFSET_DELETE,
          ApiKeys.OFFSET_COMMIT);

  /** A change so early in a silence may be the work of the connection's own last request. */
  private static final long OWN_WORK_NANOS = Duration.ofSeconds(3).toNanos();

  /** No connection is silent for longer. */
  private static final Duration MEMORY = Limits.standard().idle().multipliedBy(2);

  private sealed interface Subject {}

  private record Topic(String name) implements Subject {}

  private record Group(String id) implements Subject {}

  /** All of a group's offsets, when they are set or deleted other than by a commit. */
  private record Reset(String group) implements Subject {}

  /** Another node may have taken commits before this one began to lead it. */
  private record Shard(int number) implements Subject {}

  private record Position(String group, String topic, int partition) implements Subject {}

  /** One request doesn't overtake another that ended the same silence. */
  private record Change(long atNanos, Errands.@Nullable Silence after) {}

  private final NodeContext node;
  private final EmbeddedCoordinator coordinator;
  private final Clock clock;
  private final Errands errands;
  private final Supplier<CompletableFuture<Void>> awake;
  private final Map<Subject, Change> changes = new ConcurrentHashMap<>();
  private Map<String, List<?>> streams = Map.of();
  private long streamsVersion;

  LateChanges(
      NodeContext node,
      EmbeddedCoordinator coordinator,
      CommittedOffsets offsets,
      Supplier<CompletableFuture<Void>> awake) {
    this.coordinator = coordinator;
    this.awake = awake;
    this.node = node;
    clock = node.env().clock();
    errands = new Errands(node);
    coordinator.onTaking(shard -> note(new Shard(shard)));
    offsets.onSetting(group -> note(new Reset(group)));
    Loop loop = node.env().threads().sharedLoop();
    node.metadata().watch(loop, _ -> noteStreams());
    loop.every(
        MEMORY,
        () -> changes.values().removeIf(last -> clock.nanos() - last.atNanos > MEMORY.toNanos()));
  }

  /** The same API, which changes nothing for a client that may have given up on its request. */
  <Q extends AbstractRequest> Api<Q> guard(Api<Q> api) {
    return CHANGES.contains(api.key())
        ? new Api<>(
            api.key(),
            api.minVersion(),
            api.maxVersion(),
            api.type(),
            request -> run(request, () -> api.handler().apply(request)))
        : api;
  }

  /** A refusal closes the connection. */
  private CompletableFuture<Reply> run(
      Request<?> request, Supplier<CompletableFuture<Reply>> work) {
    Errands.Silence silence = request.sender().silence();
    boolean isCommit = request.body() instanceof OffsetCommitRequest;
    if (silence != null && request.peer().isJava() && !isCommit) {
      // Its admin client asks again by itself if it is still waiting, which no other can be made
      // to.
      throw Errand.tooLate("The request may have been held up on its way");
    }
    Supplier<CompletableFuture<Reply>> checked =
        () ->
            silence == null
                ? work.get()
                : requireNotOvertaken(request, silence).thenCompose(_ -> work.get());
    // Commits must keep their order, and only their shard's true leader can make one.
    return errands
        .run(
            request.sender(),
            isCommit ? checked : () -> awake.get().thenCompose(_ -> checked.get()))
        .thenApply(reply -> noteOffsets(request, reply));
  }

  private CompletableFuture<Void> requireNotOvertaken(Request<?> request, Errands.Silence silence) {
    List<? extends Subject> subjects = subjectsOf(request.body()).toList();
    CompletableFuture<?> informed =
        subjects.stream().anyMatch(Topic.class::isInstance)
            ? node.metadata().latest().thenRun(this::noteStreams)
            : CompletableFuture.completedFuture(null);
    return informed.thenRun(
        () -> {
          for (Subject subject : subjects) {
            Change last = changes.get(subject);
            if (last != null
                && !silence.equals(last.after)
                && last.atNanos - silence.sinceNanos() > OWN_WORK_NANOS) {
              throw Errand.tooLate("The request may be older than a change that it would undo");
            }
          }
        });
  }

  /** A member's commit has its generation to date it, and a topic's id names one stream. */
  private Stream<? extends Subject> subjectsOf(AbstractRequest body) {
    return switch (body) {
      case DeleteTopicsRequest delete ->
          delete.topicNames().stream().filter(Objects::nonNull).map(Topic::new);
      case DeleteRecordsRequest trim -> trim.data().topics().stream().map(t -> new Topic(t.name()));
      case AlterConfigsRequest alter ->
          alter.data().resources().stream().map(r -> new Topic(r.resourceName()));
      case IncrementalAlterConfigsRequest alter ->
          alter.data().resources().stream().map(r -> new Topic(r.resourceName()));
      case DeleteGroupsRequest delete ->
          delete.data().groupsNames().stream()
              .flatMap(group -> ofGroup(group, Stream.of(new Group(group))));
      case OffsetDeleteRequest delete ->
          ofGroup(delete.data().groupId(), Stream.of(new Group(delete.data().groupId())));
      case OffsetCommitRequest commit when commit.data().generationIdOrMemberEpoch() < 0 ->
          ofGroup(
              commit.data().groupId(),
              commit.offsets().keySet().stream()
                  .map(p -> new Position(commit.data().groupId(), p.topic(), p.partition())));
      default -> Stream.empty();
    };
  }

  private Stream<Subject> ofGroup(String group, Stream<? extends Subject> more) {
    return Stream.concat(Stream.of(new Reset(group), new Shard(coordinator.shardOf(group))), more);
  }

  private void note(Subject subject) {
    changes.put(subject, new Change(clock.nanos(), null));
  }

  private Reply noteOffsets(Request<?> request, Reply reply) {
    if (reply instanceof Reply.Plain(DeleteGroupsResponseData response)) {
      response.results().stream()
          .filter(result -> result.errorCode() == Errors.NONE.code())
          .forEach(result -> note(new Reset(result.groupId())));
    } else if (request.body() instanceof OffsetDeleteRequest delete
        && reply instanceof Reply.Plain(OffsetDeleteResponseData response)
        && response.errorCode() == Errors.NONE.code()) {
      note(new Reset(delete.data().groupId()));
    } else if (request.body() instanceof OffsetCommitRequest commit
        && reply instanceof Reply.Plain(OffsetCommitResponseData response)) {
      String group = commit.data().groupId();
      var now = new Change(clock.nanos(), request.sender().silence());
      for (var topic : response.topics()) {
        for (var partition : topic.partitions()) {
          if (partition.errorCode() == Errors.NONE.code()) {
            changes.put(new Position(group, topic.name(), partition.partitionIndex()), now);
            changes.put(new Group(group), now);
          }
        }
      }
    }
    return reply;
  }

  private synchronized void noteStreams() {
    Image image = node.metadata().image();
    if (image.versionOf(StreamInfo.TABLE) == streamsVersion) {
      return;
    }
    streamsVersion = image.versionOf(StreamInfo.TABLE);
    Map<String, List<?>> before = streams;
    streams =
        image.all(StreamInfo.TABLE).stream()
            .collect(Collectors.toMap(StreamInfo::name, LateChanges::choicesOf));
    streams.forEach(
        (name, choices) -> {
          if (!choices.equals(before.get(name))) {
            note(new Topic(name));
          }
        });
  }

  private static List<?> choicesOf(StreamInfo stream) {
    return List.of(
        stream.id(),
        stream.retentionMillis(),
        stream.retentionBytes(),
        stream.appendTime(),
        stream.topicSettings());
  }
}
