package io.shredlog.kafka.groups;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.admin.OffsetRoutes.Committed;
import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.cluster.readers.ConsumerInfo.Start;
import io.shredlog.cluster.readers.GroupOrigin;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.kafka.Topics;
import io.shredlog.kafka.events.FetchApi.Sources;
import io.shredlog.kafka.groups.GroupPlaces.Lack;
import io.shredlog.kafka.wire.Request;
import io.shredlog.partitions.LogBounds;
import io.shredlog.partitions.PartitionId;
import io.shredlog.raft.GroupId;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Answers for a group that lacks a position. One that has had any is never taken for new: it goes
 * on from where it began, or waits. A declared start is stored before the consumer is told, since a
 * filter hides the events that would make a client commit.
 */
final class GroupStarts {
  /** A consumer's question about one group and stream. It may have no row yet. */
  private record Asking(
      String group, StreamInfo stream, String name, @Nullable ConsumerInfo consumer) {
    @Nullable Start start() {
      return consumer == null ? null : consumer.habits().start();
    }

    /** Declarations from before 0.4.0 have types and no start. */
    boolean mustSay() {
      return consumer != null && start() == null && !consumer.types().isEmpty();
    }

    Committed at(int partition, long offset, String note) {
      return new Committed(group, stream.name(), partition, offset, note);
    }

    Alarm waiting(String message) {
      return Alarm.of("group-waiting", message)
          .onStream(stream.name())
          .onConsumer(name)
          .about(group);
    }
  }

  private final NodeContext node;
  private final EmbeddedCoordinator coordinator;
  private final CommittedOffsets book;
  private final Sources sources;
  private final LogBounds bounds;

  GroupStarts(
      NodeContext node,
      EmbeddedCoordinator coordinator,
      CommittedOffsets book,
      Sources sources,
      LogBounds bounds) {
    this.bounds = bounds;
    this.sources = sources;
    this.node = node;
    this.coordinator = coordinator;
    this.book = book;
  }

  /** Puts such positions into an answer where they are due. If it fails, the client must wait. */
  CompletableFuture<?> fill(Request<?> request, String group, OffsetFetchResponseTopics topic) {
    Image image = node.metadata().image();
    StreamInfo stream = image.get(StreamInfo.TABLE, topic.name());
    if (stream == null || stream.isOwn()) {
      return Futures.done();
    }
    if (topic.partitions().stream().anyMatch(one -> one.committedOffset() >= 0)) {
      book.origins.check(group, stream.name());
    }
    ConsumerInfo consumer =
        image.get(ConsumerInfo.TABLE, ConsumerInfo.keyOf(stream.id(), request.consumer()));
    var asking = new Asking(group, stream, request.consumer(), consumer);
    Map<Integer, OffsetFetchResponsePartitions> lacking =
        topic.partitions().stream()
            .filter(one -> one.errorCode() == Errors.NONE.code() && one.committedOffset() < 0)
            .filter(one -> Topics.hasPartition(image, stream.name(), one.partitionIndex()))
            .collect(Collectors.toMap(one -> one.partitionIndex(), one -> one));
    boolean goesByItsClient =
        asking.start() == null && !asking.mustSay() && GroupOrigin.of(image, stream, group) == null;
    CompletableFuture<?> filled =
        lacking.isEmpty() || goesByItsClient
            ? Futures.done()
            : placesOf(asking)
                .thenCompose(places -> prepare(asking, places, lacking.keySet()))
                .thenCompose(places -> place(asking, places, lacking));
    return filled.thenRun(() -> node.alarms().clear(asking.waiting("")));
  }

  private CompletableFuture<GroupPlaces> placesOf(Asking asking) {
    Image image = node.metadata().image();
    GroupOrigin origin = GroupOrigin.of(image, asking.stream, asking.group);
    boolean onlyCopied =
        origin != null
            && !origin.committed()
            && node.streams().isMirror(image, asking.stream.name());
    return coordinator
        .positions(asking.group, asking.stream, false)
        .thenCombine(
            origin == null
                ? CompletableFuture.completedFuture(Set.<Integer>of())
                : coordinator.resetPartitions(asking.group, asking.stream),
            (stored, reset) -> new GroupPlaces(origin, stored, reset, onlyCopied));
  }

  /** Refuses unless the group may go on, and has the keepers save where a new one begins. */
  private CompletableFuture<GroupPlaces> prepare(
      Asking asking, GroupPlaces places, Set<Integer> asked) {
    if (asking.start() != Start.EARLIEST
        && asked.stream().anyMatch(partition -> places.lackIn(partition) == Lack.LOST)) {
      throw waits(
          asking,
          "Group '%s' waits, since a recovery or a takeover may have lost its position in '%s'. Stop its consumers and set its offsets, or declare '%s' with `--start earliest`. To start it afresh, delete it.");
    }
    if (asking.mustSay()) {
      return noteEnds(asking, places)
          .handle(
              (_, _) -> {
                throw waits(
                    asking,
                    "Group '%s' waits, since it lacks a position in '%s', and consumer '%s' has types but no start. Once every node is upgraded, repeat its `shredlog consumer set` with `--start earliest` or `--start latest`.");
              });
    }
    if (asking.start() != Start.LATEST || places.hasSavedFirsts()) {
      return CompletableFuture.completedFuture(places);
    }
    return noteEnds(asking, places)
        .thenCompose(_ -> placesOf(asking))
        .thenCompose(noted -> book.origins.begin(asking.stream, noted.asOrigin(asking.group)))
        .thenCompose(_ -> placesOf(asking));
  }

  private Refusal waits(Asking asking, String pattern) {
    String message = pattern.formatted(asking.group, asking.stream.name(), asking.name);
    node.alarms().raise(asking.waiting(message));
    return Refusal.unavailable(message);
  }

  /**
   * Stores where partitions end as a group first asks, so that {@code latest} skips nothing that
   * comes while it waits. Such a row has no offset, so it is no position to anyone else.
   */
  private CompletableFuture<?> noteEnds(Asking asking, GroupPlaces places) {
    return Futures.all(
            places.partitionsThatAre(Lack.NEW).stream()
                .map(
                    partition ->
                        endOf(asking, partition)
                            .thenApply(end -> asking.at(partition, Committed.NONE, end.toString())))
                .toList())
        .thenCompose(notes -> storeIfAbsent(asking.group, asking.stream, notes));
  }

  /** Stores the positions that are due, and puts what is then stored into the answer. */
  private CompletableFuture<?> place(
      Asking asking, GroupPlaces places, Map<Integer, OffsetFetchResponsePartitions> lacking) {
    // A takeover has no commits in the partitions that are younger than its backup.
    Set<Lack> known =
        LostOffsets.replacesPartitions(node.metadata().image(), asking.stream.id())
            ? Set.of(Lack.BEGUN, Lack.NONE, Lack.ADDED)
            : Set.of(Lack.BEGUN, Lack.NONE);
    List<Integer> due =
        lacking.keySet().stream()
            .filter(partition -> asking.start() != null || known.contains(places.lackIn(partition)))
            .toList();
    return Futures.all(
            due.stream()
                .map(
                    partition ->
                        first(asking, places, partition)
                            .thenApply(offset -> asking.at(partition, offset, "")))
                .toList())
        .thenCompose(firsts -> storeIfAbsent(asking.group, asking.stream, firsts))
        .thenCompose(_ -> coordinator.positions(asking.group, asking.stream, due, false))
        .thenAccept(
            stored -> {
              if (stored.stream().anyMatch(one -> one.committedOffset() < 0)) {
                throw Refusal.unavailable("Its position isn't stored yet.");
              }
              stored.forEach(
                  one ->
                      Objects.requireNonNull(lacking.get(one.partitionIndex()))
                          .setCommittedOffset(one.committedOffset())
                          .setMetadata(one.metadata()));
            });
  }

  private CompletableFuture<Long> first(Asking asking, GroupPlaces places, int partition) {
    GroupId log = asking.stream.group(partition);
    if (asking.start() == Start.EARLIEST) {
      return bounds.start(log);
    }
    return switch (places.lackIn(partition)) {
      case REWOUND, ADDED -> bounds.start(log);
      case RESET -> endOf(asking, partition);
      case NEW, LOST -> throw Refusal.unavailable("Its positions have just changed.");
      case NONE, BEGUN, NOTED ->
          withinLog(asking, partition, places.placeIn(partition).orElseThrow());
    };
  }

  /**
   * A client would reset from an offset that retention or a recovery has left outside the log. An
   * import's log has yet to reach its source's end.
   */
  private CompletableFuture<Long> withinLog(Asking asking, int partition, long offset) {
    GroupId log = asking.stream.group(partition);
    CompletableFuture<Long> most =
        sources.feed(asking.stream.name())
            ? CompletableFuture.completedFuture(offset)
            : bounds.end(log);
    return bounds
        .start(log)
        .thenCombine(most, (start, end) -> Math.max(start, Math.min(end, offset)));
  }

  /** The end that a client would be told, which until an import's promotion is its source's. */
  private CompletableFuture<Long> endOf(Asking asking, int partition) {
    var id = new PartitionId(asking.stream.name(), partition);
    return sources
        .endOf(asking.name, id, false, false)
        .thenCombine(bounds.end(asking.stream.group(partition)), Math::max);
  }

  private CompletableFuture<?> storeIfAbsent(
      String group, StreamInfo stream, List<Committed> firsts) {
    if (firsts.isEmpty()) {
      return Futures.done();
    }
    if (coordinator.isFull()) {
      throw Refusal.unavailable("There is no room for more positions.");
    }
    CommitOrder.Watch watch = coordinator.commits().watch(group);
    return absent(group, stream, firsts)
        .thenCompose(absent -> watch.exclusively(committed -> store(absent, committed)))
        .whenComplete((_, _) -> watch.close());
  }

  private CompletableFuture<List<Committed>> absent(
      String group, StreamInfo stream, List<Committed> firsts) {
    Map<Integer, Committed> byPartition =
        firsts.stream().collect(Collectors.toMap(Committed::partition, first -> first));
    return coordinator
        .positions(group, stream, List.copyOf(byPartition.keySet()), true)
        .thenApply(
            now ->
                now.stream()
                    .filter(
                        one -> one.committedOffset() < 0 && one.errorCode() == Errors.NONE.code())
                    .map(one -> byPartition.get(one.partitionIndex()))
                    .toList());
  }

  private CompletableFuture<?> store(List<Committed> firsts, Set<PartitionId> committed) {
    List<Committed> due =
        firsts.stream()
            .filter(one -> !committed.contains(new PartitionId(one.stream(), one.partition())))
            .toList();
    return due.isEmpty() ? Futures.done() : book.writeFirst(due);
  }
}
