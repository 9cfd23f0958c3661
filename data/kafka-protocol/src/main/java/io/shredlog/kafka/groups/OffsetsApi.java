package io.shredlog.kafka.groups;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.kafka.Guard;
import io.shredlog.kafka.Topics;
import io.shredlog.kafka.events.FetchApi.Sources;
import io.shredlog.kafka.wire.Api;
import io.shredlog.kafka.wire.Reply;
import io.shredlog.kafka.wire.Request;
import io.shredlog.partitions.LogBounds;
import io.shredlog.partitions.PartitionId;
import io.shredlog.transactions.Caller;
import io.shredlog.transactions.ProducerEpoch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.OffsetCommitResponse;
import org.apache.kafka.common.requests.OffsetDeleteRequest;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.common.requests.TxnOffsetCommitRequest;
import org.apache.kafka.coordinator.group.GroupCoordinator;
import org.jspecify.annotations.Nullable;

/**
 * Committed offsets. A commit is acknowledged once a majority of its shard has synced it. It is
 * stored with its stream's id, so that a later stream of the same name doesn't inherit it.
 */
public final class OffsetsApi {
  /** An id that no stream has. To the coordinator, zero would match any. */
  private static final Uuid NO_STREAM = Uuid.ONE_UUID;

  private static final int SHORT_NOTE = 100;

  private final NodeContext node;
  private final Guard guard;
  private final GroupGate gate;
  private final GroupReaders readers;
  private final CommittedOffsets book;
  private final GroupAudit audit;
  private final LogBounds bounds;
  private final GroupStarts starts;
  private final NoticeCommits notices;
  private final GroupCoordinator kafka;
  private final long connection = Caller.nextConnection();
  private volatile boolean overtaken;

  /** Gives the coordinator the offsets that have passed the checks. */
  private interface Writer {
    CompletableFuture<OffsetCommitResponseData> write(OffsetCommitRequestData allowed);
  }

  /** Each connection needs its own. */
  public OffsetsApi(
      NodeContext node,
      GroupGate gate,
      CommittedOffsets book,
      GroupReaders readers,
      Sources sources,
      LogBounds bounds) {
    this.bounds = bounds;
    this.readers = readers;
    this.node = node;
    this.guard = gate.guard();
    this.book = book;
    this.audit = new GroupAudit(node);
    this.starts = new GroupStarts(node, gate.coordinator(), book, sources, bounds);
    this.notices = new NoticeCommits(node, gate.coordinator());
    this.gate = gate;
    this.kafka = gate.coordinator().kafka();
  }

  public List<Api<?>> apis() {
    return List.of(
        new Api<>(ApiKeys.OFFSET_COMMIT, 1, 9, OffsetCommitRequest.class, this::commit),
        Api.of(
            ApiKeys.TXN_OFFSET_COMMIT,
            0,
            4,
            TxnOffsetCommitRequest.class,
            this::commitInTransaction),
        new Api<>(ApiKeys.OFFSET_FETCH, 1, 9, OffsetFetchRequest.class, this::fetch)
            .whenRecent(node.metadata()),
        Api.of(ApiKeys.OFFSET_DELETE, 0, 0, OffsetDeleteRequest.class, this::delete));
  }

  private CompletableFuture<Reply> commit(Request<OffsetCommitRequest> request) {
    OffsetCommitRequestData data = request.body().data();
    return gate.pass(
            request, data.groupId(), () -> check(request, data, allowed -> write(request, allowed)))
        .thenApply(reply -> overtaken ? new Reply.HangUp() : Reply.of(reply));
  }

  private CompletableFuture<OffsetCommitResponseData> write(
      Request<?> request, OffsetCommitRequestData allowed) {
    EmbeddedCoordinator coordinator = gate.coordinator();
    return coordinator
        .lateCommits()
        .unlessOvertaken(
            allowed,
            coordinator.shardOf(allowed.groupId()),
            new LateCommits.Source(request.clientId(), connection),
            () -> coordinator.commits().commit(request, allowed))
        .map(written -> written.thenCompose(reply -> onceRecorded(allowed, reply)))
        .orElseGet(
            () -> {
              overtaken = true;
              return CompletableFuture.failedFuture(Errors.NOT_COORDINATOR.exception());
            });
  }

  /** Clients repeat a commit that gets this error, and keep their connection. */
  private CompletableFuture<OffsetCommitResponseData> onceRecorded(
      OffsetCommitRequestData commit, OffsetCommitResponseData reply) {
    return after(
        List.of(gate.coordinator().firstCommits().record(FirstCommits.storedOf(commit, reply))),
        reply);
  }

  private CompletableFuture<ApiMessage> commitInTransaction(
      Request<TxnOffsetCommitRequest> request) {
    var data = request.body().data();
    if (!guard.mayTransactAs(request, data.transactionalId())) {
      return CompletableFuture.completedFuture(
          request.refuse(guard.denial(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED)));
    }
    var producer = new ProducerEpoch(data.producerId(), data.producerEpoch());
    var caller = new Caller(connection, request.peer().hasGreeted());
    Supplier<CompletableFuture<ApiMessage>> commit =
        () ->
            check(
                    request,
                    TransactionalCommits.plain(data),
                    allowed -> gate.coordinator().commits().commitInTransaction(request, allowed))
                .thenApply(TransactionalCommits::transactional);
    return gate.pass(
        request,
        data.groupId(),
        () ->
            gate.coordinator()
                .participantFor(data.groupId())
                .within(data.transactionalId(), producer, caller, data, commit));
  }

  private CompletableFuture<OffsetCommitResponseData> check(
      Request<?> request, OffsetCommitRequestData data, Writer writer) {
    OffsetCommitResponse.Builder response = OffsetCommitResponse.newBuilder(false);
    var allowed =
        data.duplicate()
            .setTopics(sift(request, data, response))
            .setRetentionTimeMs(OffsetCommitRequest.DEFAULT_RETENTION_TIME);
    return allowed.topics().isEmpty()
            || (!gate.coordinator().isFull() && gate.coordinator().firstCommits().haveRoom(allowed))
        ? store(request, allowed, response, writer)
        : addsNothing(request, allowed)
            .thenCompose(
                fits ->
                    fits
                        ? store(request, allowed, response, writer)
                        : CompletableFuture.failedFuture(
                            Errors.INVALID_COMMIT_OFFSET_SIZE.exception()));
  }

  private CompletableFuture<OffsetCommitResponseData> store(
      Request<?> request,
      OffsetCommitRequestData allowed,
      OffsetCommitResponse.Builder response,
      Writer writer) {
    if (allowed.topics().isEmpty()) {
      return CompletableFuture.completedFuture(response.build().data());
    }
    return book.commitOwn(
            allowed.groupId(),
            () ->
                audit.commit(
                    request,
                    allowed,
                    () -> storedFor(request, allowed),
                    () ->
                        notices
                            .requireOwnWord(request, allowed)
                            .thenCompose(_ -> writer.write(allowed))))
        .thenApply(
            committed -> {
              readers.committed(request, allowed, committed);

              return response.merge(committed).build().data();
            });
  }

  private CompletableFuture<OffsetFetchResponseGroup> storedFor(
      Request<?> request, OffsetCommitRequestData commit) {
    var wanted = new OffsetFetchRequestGroup().setGroupId(commit.groupId());
    for (var topic : commit.topics()) {
      var partitions = topic.partitions().stream().map(one -> one.partitionIndex()).toList();
      wanted
          .topics()
          .add(
              new OffsetFetchRequestTopics()
                  .setName(topic.name())
                  .setTopicId(topic.topicId())
                  .setPartitionIndexes(partitions));
    }
    return kafka.fetchOffsets(request, wanted, false);
  }

  /** Whether a commit only replaces offsets, with no more than a little growth of their notes. */
  private CompletableFuture<Boolean> addsNothing(
      Request<?> request, OffsetCommitRequestData commit) {
    var all = new OffsetFetchRequestGroup().setGroupId(commit.groupId()).setTopics(null);
    return kafka
        .fetchOffsets(request, all, false)
        .thenApply(
            found -> {
              Errors.forCode(found.errorCode()).maybeThrow();
              Map<PartitionId, Integer> room = new HashMap<>();
              for (var topic : found.topics()) {
                for (var one : topic.partitions()) {
                  room.put(
                      new PartitionId(topic.name(), one.partitionIndex()),
                      Math.max(SHORT_NOTE, lengthOf(one.metadata())));
                }
              }
              return commit.topics().stream()
                  .allMatch(
                      topic ->
                          topic.partitions().stream()
                              .allMatch(
                                  one ->
                                      lengthOf(one.committedMetadata())
                                          <= room.getOrDefault(
                                              new PartitionId(topic.name(), one.partitionIndex()),
                                              -1)));
            });
  }

  private static int lengthOf(@Nullable String note) {
    return note == null ? 0 : note.length();
  }

  /** The offsets that may be committed. The others go into the response as errors. */
  private List<OffsetCommitRequestTopic> sift(
      Request<?> request, OffsetCommitRequestData data, OffsetCommitResponse.Builder response) {
    Image image = node.metadata().image();
    List<OffsetCommitRequestTopic> allowed = new ArrayList<>();
    for (var topic : lastOfEach(data).entrySet()) {
      String name = topic.getKey();
      boolean mayCommit = mayMoveOffsets(request, name);
      var kept = new OffsetCommitRequestTopic().setName(name);
      for (var partition : topic.getValue().values()) {
        int index = partition.partitionIndex();
        if (!mayCommit) {
          response.addPartition(
              Uuid.ZERO_UUID, name, index, guard.denial(Errors.TOPIC_AUTHORIZATION_FAILED));
        } else if (!Topics.hasPartition(image, name, index)) {
          response.addPartition(Uuid.ZERO_UUID, name, index, Errors.UNKNOWN_TOPIC_OR_PARTITION);
        } else {
          kept.partitions().add(partition.setCommittedLeaderEpoch(CommittedOffsets.OWN));
        }
      }
      if (!kept.partitions().isEmpty()) {
        StreamInfo stream = StreamInfo.require(image, name);
        // A job's producer may have another client id than its consumer.
        if (!(request.body() instanceof TxnOffsetCommitRequest)) {
          node.consumers().seen(request.consumer(), stream);
        }
        allowed.add(kept.setTopicId(Topics.idOf(stream)));
      }
    }
    return allowed;
  }

  /** The coordinator would store a partition's last entry, so every check must see only that. */
  private static Map<String, Map<Integer, OffsetCommitRequestPartition>> lastOfEach(
      OffsetCommitRequestData data) {
    Map<String, Map<Integer, OffsetCommitRequestPartition>> last = new LinkedHashMap<>();
    for (var topic : data.topics()) {
      var partitions = last.computeIfAbsent(topic.name(), _ -> new LinkedHashMap<>());
      topic.partitions().forEach(one -> partitions.put(one.partitionIndex(), one));
    }
    return last;
  }

  private boolean mayMoveOffsets(Request<?> request, String stream) {
    return guard.allows(request, Grant.READ, stream) || guard.allows(request, Grant.ADMIN, null);
  }

  /** Whatever is named twice is answered once, so that no reply outgrows what is stored. */
  private CompletableFuture<Reply> fetch(Request<OffsetFetchRequest> request) {
    short version = request.body().version();
    Map<String, OffsetFetchRequestGroup> asked = new LinkedHashMap<>();
    request.body().groups().forEach(group -> asked.putIfAbsent(group.groupId(), group));
    return Futures.all(asked.values().stream().map(group -> fetch(request, group)).toList())
        .thenApply(
            groups ->
                request.peer().isLibrdkafka() && groups.stream().anyMatch(OffsetsApi::hasMoved)
                    ? new Reply.HangUp()
                    : Reply.of(new OffsetFetchResponse.Builder(groups).build(version).data()));
  }

  /** Told this, librdkafka finds the new coordinator and never asks it. Cut off, it asks again. */
  private static boolean hasMoved(OffsetFetchResponseGroup group) {
    return group.errorCode() == Errors.NOT_COORDINATOR.code()
        || group.errorCode() == Errors.COORDINATOR_NOT_AVAILABLE.code();
  }

  private CompletableFuture<OffsetFetchResponseGroup> fetch(
      Request<OffsetFetchRequest> request, OffsetFetchRequestGroup group) {
    int version = request.requestVersion();
    return gate.pass(
        request,
        group.groupId(),
        () ->
            awaitPositions(request, group)
                .thenCompose(
                    _ ->
                        group.topics() == null
                            ? all(request, group)
                            : some(request, group)
                                .thenCompose(this::fromFirstNotice)
                                .thenCompose(found -> fromDeclaredStarts(request, found))
                                .thenCompose(found -> awaitImport(request, found)))
                .thenApply(found -> forClient(request, group.topics() == null, found)),
        error -> OffsetFetchResponse.groupError(group, error, version));
  }

  private CompletableFuture<OffsetFetchResponseGroup> some(
      Request<OffsetFetchRequest> request, OffsetFetchRequestGroup group) {
    Map<String, Set<Integer>> asked = new LinkedHashMap<>();
    for (var topic : group.topics()) {
      asked
          .computeIfAbsent(topic.name(), _ -> new LinkedHashSet<>())
          .addAll(topic.partitionIndexes());
    }
    Image image = node.metadata().image();
    List<OffsetFetchRequestTopics> topics = new ArrayList<>();
    asked.forEach(
        (name, partitions) -> {
          StreamInfo stream = image.get(StreamInfo.TABLE, name);
          topics.add(
              new OffsetFetchRequestTopics()
                  .setName(name)
                  .setTopicId(stream == null ? NO_STREAM : Topics.idOf(stream))
                  .setPartitionIndexes(List.copyOf(partitions)));
        });
    return kafka.fetchOffsets(
        request, group.duplicate().setTopics(topics), request.body().requireStable());
  }

  /**
   * A commit on the erasure topic confirms every notice before it. So a group with none is put at
   * the start, where most clients would by default begin at the end. That holds while the topic has
   * yet to be made too, since a client asks only once.
   */
  private CompletableFuture<OffsetFetchResponseGroup> fromFirstNotice(
      OffsetFetchResponseGroup found) {
    var placed = new ArrayList<CompletableFuture<?>>();
    for (var topic : found.topics()) {
      StreamInfo stream = node.metadata().image().get(StreamInfo.TABLE, topic.name());
      for (var one : topic.partitions()) {
        if (topic.name().startsWith(StreamInfo.OWN_PREFIX)
            && one.partitionIndex() == 0
            && one.errorCode() == Errors.NONE.code()
            && one.committedOffset() == OffsetFetchResponse.INVALID_OFFSET) {
          CompletableFuture<Long> start =
              stream == null
                  ? CompletableFuture.completedFuture(0L)
                  : bounds.start(stream.group(0));
          placed.add(start.thenAccept(one::setCommittedOffset));
        }
      }
    }
    return after(placed, found);
  }

  /**
   * Withholds a position that an import has yet to reach. Sarama takes one past the log's end for
   * lost, and resets. Clients that are known to wait at the fetch can read other streams meanwhile.
   */
  private CompletableFuture<OffsetFetchResponseGroup> awaitImport(
      Request<?> request, OffsetFetchResponseGroup found) {
    Image image = node.metadata().image();
    if (request.peer().waitsPastTheEnd()) {
      return CompletableFuture.completedFuture(found);
    }
    var reached = new ArrayList<CompletableFuture<?>>();
    for (var topic : found.topics()) {
      StreamInfo stream = image.get(StreamInfo.TABLE, topic.name());
      if (stream != null && node.streams().isMirror(image, stream.name())) {
        topic.partitions().stream()
            .filter(one -> one.committedOffset() > 0)
            .map(
                one ->
                    bounds
                        .end(stream.group(one.partitionIndex()))
                        .thenAccept(end -> requireReached(one.committedOffset(), end)))
            .forEach(reached::add);
      }
    }
    return after(reached, found);
  }

  private CompletableFuture<OffsetFetchResponseGroup> fromDeclaredStarts(
      Request<?> request, OffsetFetchResponseGroup found) {
    return after(
        found.topics().stream()
            .filter(_ -> guard.mayUseGroup(request, found.groupId()))
            .filter(topic -> guard.allows(request, Grant.READ, topic.name()))
            .<CompletableFuture<?>>map(
                topic -> {
                  boolean uncommitted = GroupReaders.lacksCommit(topic);
                  return starts
                      .fill(request, found.groupId(), topic)
                      .thenRun(
                          () -> readers.asked(request, found.groupId(), topic.name(), uncommitted));
                })
            .toList(),
        found);
  }

  private static void requireReached(long position, long end) {
    if (position > end) {
      throw Refusal.unavailable("The import has not reached that position.");
    }
  }

  /** Gives the answer after some steps. If one fails, the client is told to ask again. */
  private static <T> CompletableFuture<T> after(List<CompletableFuture<?>> steps, T found) {
    return CompletableFuture.allOf(steps.toArray(CompletableFuture[]::new))
        .handle(
            (_, error) -> {
              if (error != null) {
                throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
              }
              return found;
            });
  }

  /** The coordinator compares streams' ids only for what is asked by name, so it is asked twice. */
  private CompletableFuture<OffsetFetchResponseGroup> all(
      Request<OffsetFetchRequest> request, OffsetFetchRequestGroup group) {
    return kafka
        .fetchOffsets(request, group, request.body().requireStable())
        .thenCompose(
            listed ->
                listed.topics().isEmpty()
                    ? CompletableFuture.completedFuture(listed)
                    : some(request, group.duplicate().setTopics(namesIn(listed)))
                        .thenApply(OffsetsApi::committedOnly));
  }

  private static List<OffsetFetchRequestTopics> namesIn(OffsetFetchResponseGroup listed) {
    return listed.topics().stream()
        .map(
            topic ->
                new OffsetFetchRequestTopics()
                    .setName(topic.name())
                    .setPartitionIndexes(
                        topic.partitions().stream().map(one -> one.partitionIndex()).toList()))
        .toList();
  }

  private static OffsetFetchResponseGroup committedOnly(OffsetFetchResponseGroup found) {
    for (var topic : found.topics()) {
      topic.setPartitions(
          topic.partitions().stream()
              .filter(
                  one ->
                      one.committedOffset() != OffsetFetchResponse.INVALID_OFFSET
                          || one.errorCode() != Errors.NONE.code())
              .toList());
    }
    return found.setTopics(
        found.topics().stream().filter(topic -> !topic.partitions().isEmpty()).toList());
  }

  /** Only tools that list a group's positions ask for all, and they are shown what there is. */
  private CompletableFuture<?> awaitPositions(Request<?> request, OffsetFetchRequestGroup group) {
    if (group.topics() == null) {
      return gate.voucher().refreshAll(request.clientId());
    }
    return gate.awaitPositions(
        request, group.groupId(), group.topics().stream().map(topic -> topic.name()).toList());
  }

  private OffsetFetchResponseGroup forClient(
      Request<?> request, boolean askedForAll, OffsetFetchResponseGroup found) {
    var topics = new ArrayList<>(found.topics());
    topics.removeIf(topic -> askedForAll && !guard.maySee(request, topic.name()));
    for (var topic : topics) {
      topic
          .partitions()
          .forEach(partition -> partition.setCommittedLeaderEpoch(CommittedOffsets.OWN));
      if (!guard.maySee(request, topic.name())) {
        for (var partition : topic.partitions()) {
          partition
              .setCommittedOffset(-1)
              .setMetadata("")
              .setErrorCode(guard.denial(Errors.TOPIC_AUTHORIZATION_FAILED).code());
        }
      }
    }
    return found.setTopics(topics);
  }

  private CompletableFuture<ApiMessage> delete(Request<OffsetDeleteRequest> request) {
    var data = request.body().data();
    if (!data.topics().stream().allMatch(topic -> mayMoveOffsets(request, topic.name()))) {
      return CompletableFuture.completedFuture(
          request.refuse(guard.denial(Errors.TOPIC_AUTHORIZATION_FAILED)));
    }
    return gate.pass(
        request,
        data.groupId(),
        () ->
            gate.voucher()
                .noteMoves(data.groupId(), stream -> data.topics().find(stream) != null)
                .thenCompose(
                    _ ->
                        audit.deleteOffsets(
                            request, data, () -> book.deletions.deleteOffsets(request, data))));
  }
}
