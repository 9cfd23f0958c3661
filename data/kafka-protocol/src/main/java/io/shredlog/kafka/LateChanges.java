package io.shredlog.kafka;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.admin.RequestScopes;
import io.shredlog.env.Clock;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.RequestScope;
import io.shredlog.kafka.groups.CommittedOffsets;
import io.shredlog.kafka.groups.EmbeddedCoordinator;
import io.shredlog.kafka.wire.Api;
import io.shredlog.kafka.wire.Limits;
import io.shredlog.kafka.wire.Reply;
import io.shredlog.kafka.wire.Request;
import io.shredlog.partitions.NewerEvents;
import io.shredlog.partitions.holds.EventDeletion;
import io.shredlog.raft.GroupId;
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
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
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
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.OffsetDeleteRequest;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a request that its sender has given up on from destroying what is newer than it. Kafka's
 * requests don't say when they were sent, and a proxy hides a cut. So one that ends a long silence
 * is refused if what it would destroy has changed in that silence. Thread-safe.
 *
 * <p>The commits of a group's members are no such change. Waiting for those to end, and then
 * resetting or deleting the group, is how it is done.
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
          ApiKeys.ALTER_CLIENT_QUOTAS,
          ApiKeys.DELETE_RECORDS,
          ApiKeys.DELETE_GROUPS,
          ApiKeys.OFFSET_DELETE,
          ApiKeys.OFFSET_COMMIT);

  /** A change so early in a silence may be the work of the connection's own last request. */
  private static final long OWN_WORK_NANOS = Duration.ofSeconds(3).toNanos();

  /** No connection is silent for longer. */
  private static final Duration MEMORY = Limits.USUAL_IDLE.multipliedBy(2);

  private sealed interface Subject {}

  private record Topic(String name) implements Subject {}

  /** All of a group's offsets, when they are set or deleted other than by a commit. */
  private record Reset(String group) implements Subject {}

  /** Another node may have taken commits before this one began to lead it. */
  private record Shard(int number) implements Subject {}

  /** One that was committed by no member of its group. */
  private record Position(String group, String topic, int partition) implements Subject {}

  /** One request doesn't overtake another that ended the same silence. */
  private record Change(long atNanos, RequestScopes.@Nullable Silence after) {}

  private final NodeContext node;
  private final Guard guard;
  private final EmbeddedCoordinator coordinator;
  private final Clock clock;
  private final RequestScopes requestScopes;
  private final Supplier<CompletableFuture<Void>> awake;
  private final Map<Subject, Change> changes = new ConcurrentHashMap<>();
  private Map<String, List<?>> streams = Map.of();
  private long streamsVersion;

  LateChanges(
      NodeContext node,
      Guard guard,
      EmbeddedCoordinator coordinator,
      CommittedOffsets offsets,
      Supplier<CompletableFuture<Void>> awake) {
    this.coordinator = coordinator;
    this.awake = awake;
    this.node = node;
    this.guard = guard;
    clock = node.env().clock();
    requestScopes = new RequestScopes(node);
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
    boolean isChange = CHANGES.contains(api.key());
    if (!isChange && api.key() != ApiKeys.METADATA) {
      return api;
    }
    return new Api<>(
        api.key(),
        api.minVersion(),
        api.maxVersion(),
        api.type(),
        request -> {
          Supplier<CompletableFuture<Reply>> work = () -> api.handler().apply(request);
          return isChange ? run(request, work) : outlastDoubt(request, work);
        });
  }

  /**
   * kafka-python asks again only once, at whichever node it has just asked for the controller. If
   * that question ended a silence too, its answer waits until what follows is no longer doubted.
   */
  private CompletableFuture<Reply> outlastDoubt(
      Request<?> request, Supplier<CompletableFuture<Reply>> work) {
    return request.sender().silence() != null
            && request.peer().mayBeKafkaPython()
            && request.body() instanceof MetadataRequest metadata
            && metadata.isAllTopics()
            && guard.mayManageAny(request)
        ? node.env()
            .threads()
            .sharedLoop()
            .sleep(RequestScopes.CLOSING_WAIT)
            .thenCompose(_ -> work.get())
        : work.get();
  }

  private CompletableFuture<Reply> run(
      Request<?> request, Supplier<CompletableFuture<Reply>> work) {
    RequestScopes.Silence silence = request.sender().silence();
    boolean isCommit = request.body() instanceof OffsetCommitRequest;
    // Commits must keep their order, and only their shard's true leader can make one.
    Supplier<CompletableFuture<Void>> ready = isCommit ? Futures::done : awake;
    return requestScopes
        .run(
            request.sender(),
            () -> {
              RequestScope.dependOn(guard.rightsOf(request));
              return silence == null
                  ? ready.get().thenCompose(_ -> work.get())
                  : afterSilence(request, silence, ready.get(), work);
            })
        .thenApply(reply -> noteOffsets(request, reply));
  }

  private CompletableFuture<Reply> afterSilence(
      Request<?> request,
      RequestScopes.Silence silence,
      CompletableFuture<Void> ready,
      Supplier<CompletableFuture<Reply>> work) {
    var newer = new NewerEvents(node, silence.sinceNanos());
    return ready
        .thenCompose(_ -> isOvertaken(request, silence, newer))
        .thenCompose(overtaken -> overtaken ? askAgain(request) : work.get())
        .thenApply(
            reply -> {
              if (newer.wereSpared()
                  && reply instanceof Reply.Plain(DeleteTopicsResponseData deleted)) {
                // librdkafka may report a timeout as a success.
                deleted.responses().stream()
                    .filter(topic -> topic.errorCode() == Errors.REQUEST_TIMED_OUT.code())
                    .forEach(topic -> topic.setErrorCode(Errors.NOT_CONTROLLER.code()));
              }
              return reply;
            });
  }

  /**
   * Only a client that still waits can ask again. Java's, kafka-python and kafkajs do so when told
   * that a deletion has reached the wrong node. Any other refusal closes the connection.
   */
  private static CompletableFuture<Reply> askAgain(Request<?> request) {
    if (request.body() instanceof DeleteTopicsRequest) {
      return CompletableFuture.completedFuture(Reply.of(request.refuse(Errors.NOT_CONTROLLER)));
    }
    throw RequestScope.tooLate("The request may be older than a change that it would undo");
  }

  private CompletableFuture<Boolean> isOvertaken(
      Request<?> request, RequestScopes.Silence silence, NewerEvents newer) {
    List<? extends Subject> subjects = subjectsOf(request.body()).toList();
    if (!(request.body() instanceof DeleteTopicsRequest)
        && subjects.stream().noneMatch(Topic.class::isInstance)) {
      return CompletableFuture.completedFuture(anyChanged(subjects, silence));
    }
    // It will be denied, and must not tell which streams are busy.
    if (!guard.mayManageAny(request)) {
      return CompletableFuture.completedFuture(false);
    }
    return node.metadata()
        .latest()
        .thenCompose(
            image -> {
              noteStreams();
              return anyChanged(subjects, silence)
                  ? CompletableFuture.completedFuture(true)
                  : newer.existIn(emptiedBy(request.body(), image).toList());
            });
  }

  private boolean anyChanged(List<? extends Subject> subjects, RequestScopes.Silence silence) {
    return subjects.stream()
        .flatMap(subject -> Stream.ofNullable(changes.get(subject)))
        .anyMatch(
            last ->
                !silence.equals(last.after)
                    && last.atNanos - silence.sinceNanos() > OWN_WORK_NANOS);
  }

  /** A trim to a given offset takes only events that its sender knew of. */
  private static Stream<GroupId> emptiedBy(AbstractRequest body, Image image) {
    return switch (body) {
      case DeleteTopicsRequest delete ->
          delete.topics().stream()
              .flatMap(
                  topic ->
                      Stream.ofNullable(
                          topic.name() == null
                              ? Topics.withId(image, topic.topicId())
                              : image.get(StreamInfo.TABLE, topic.name())))
              .flatMap(stream -> stream.groups().stream());
      case DeleteRecordsRequest trim ->
          trim.data().topics().stream()
              .flatMap(
                  topic ->
                      topic.partitions().stream()
                          .filter(part -> part.offset() == EventDeletion.END)
                          .map(DeleteRecordsPartition::partitionIndex)
                          .filter(number -> Topics.hasPartition(image, topic.name(), number))
                          .map(number -> StreamInfo.require(image, topic.name()).group(number)));
      default -> Stream.empty();
    };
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
          delete.data().groupsNames().stream().flatMap(this::ofGroup);
      case OffsetDeleteRequest delete -> ofGroup(delete.data().groupId());
      case OffsetCommitRequest commit when isByNoMember(commit) ->
          Stream.concat(
              ofGroup(commit.data().groupId()),
              commit.offsets().keySet().stream()
                  .map(p -> new Position(commit.data().groupId(), p.topic(), p.partition())));
      default -> Stream.empty();
    };
  }

  private static boolean isByNoMember(OffsetCommitRequest commit) {
    return commit.data().generationIdOrMemberEpoch() < 0;
  }

  private Stream<Subject> ofGroup(String group) {
    return Stream.of(new Reset(group), new Shard(coordinator.shardOf(group)));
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
        && isByNoMember(commit)
        && reply instanceof Reply.Plain(OffsetCommitResponseData response)) {
      String group = commit.data().groupId();
      var now = new Change(clock.nanos(), request.sender().silence());
      for (var topic : response.topics()) {
        for (var partition : topic.partitions()) {
          if (partition.errorCode() == Errors.NONE.code()) {
            changes.put(new Position(group, topic.name(), partition.partitionIndex()), now);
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
