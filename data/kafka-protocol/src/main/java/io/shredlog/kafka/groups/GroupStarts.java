package io.shredlog.kafka.groups;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.BegunGroups;
import io.shredlog.cluster.ConsumerInfo;
import io.shredlog.cluster.ConsumerInfo.Start;
import io.shredlog.cluster.DoubtedStarts;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.admin.OffsetRoutes.Committed;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.env.Release;
import io.shredlog.kafka.Topics;
import io.shredlog.kafka.wire.Request;
import io.shredlog.partitions.LogBounds;
import io.shredlog.partitions.PartitionId;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/**
 * Stores where a consumer's group begins, as it is declared, before the consumer is told. A filter
 * hides the events that would make a client commit, and with no position it would begin at the end
 * again after each restart or rebalance.
 */
final class GroupStarts {
  private final NodeContext node;
  private final EmbeddedCoordinator coordinator;
  private final CommittedOffsets book;

  GroupStarts(NodeContext node, EmbeddedCoordinator coordinator, CommittedOffsets book) {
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
    ConsumerInfo consumer =
        image.get(ConsumerInfo.TABLE, ConsumerInfo.keyOf(stream.id(), request.consumer()));
    Map<Integer, OffsetFetchResponsePartitions> lacking =
        topic.partitions().stream()
            .filter(one -> one.errorCode() == Errors.NONE.code() && one.committedOffset() < 0)
            .filter(one -> Topics.hasPartition(image, stream.name(), one.partitionIndex()))
            .collect(Collectors.toMap(one -> one.partitionIndex(), one -> one));
    if (consumer == null) {
      return Futures.done();
    }
    Start start = consumer.habits().start();
    if (lacking.isEmpty()) {
      // The node that stored its start may have stopped before it noted that.
      boolean begun =
          topic.partitions().stream()
              .anyMatch(one -> one.committedLeaderEpoch() == CommittedOffsets.FIRST);
      return begun && start == Start.LATEST ? book.begun.note(stream, group) : Futures.done();
    }
    if (start == null && mustSay(request, consumer, image)) {
      return noteEnds(group, stream, lacking.values())
          .handle(
              (_, _) -> {
                node.alarms().raise(waiting(group, consumer, stream));
                throw Refusal.unavailable("Its start isn't declared.");
              });
    }
    if (start == Start.LATEST) {
      requireNotLost(group, consumer, stream, lacking.values());
    }
    node.alarms().clear(waiting(group, consumer, stream));
    if (start == null) {
      return Futures.done();
    }
    // The ends come first. While they wait for a recovery, a group with no position isn't deleted.
    return Futures.all(
            lacking.values().stream().map(one -> first(group, stream, one, start)).toList())
        .thenCompose(
            firsts ->
                (start == Start.LATEST ? makeRoomFor(group, stream) : Futures.done())
                    .thenApply(_ -> firsts))
        .thenCompose(
            firsts -> {
              // The ends may have waited for a recovery.
              if (start == Start.LATEST) {
                requireNotLost(group, consumer, stream, lacking.values());
              }
              return storeIfAbsent(group, stream, firsts);
            })
        .thenCompose(_ -> start == Start.LATEST ? book.begun.note(stream, group) : Futures.done())
        .thenCompose(
            _ -> coordinator.positions(group, stream, List.copyOf(lacking.keySet()), false))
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

  /**
   * Declarations from before 0.4.0 have types and no start, and can be given none while a node of
   * 0.3.0 runs. Until then only nameless clients wait, such as kafkajs, which that release had
   * commit where it began.
   */
  private static boolean mustSay(Request<?> request, ConsumerInfo consumer, Image image) {
    return !consumer.types().isEmpty()
        && (Releases.allows(image, Release.V0_4) || request.peer().library().isEmpty());
  }

  private void requireNotLost(
      String group,
      ConsumerInfo consumer,
      StreamInfo stream,
      Collection<OffsetFetchResponsePartitions> lacking) {
    Image image = node.metadata().image();
    if (lacking.stream()
        .filter(one -> one.committedOffset() == Committed.NONE && !hasNotedEnd(one))
        .anyMatch(one -> DoubtedStarts.has(image, stream, group, one.partitionIndex()))) {
      String message =
          ("Group '%s' waits, since a recovery may have lost its position in '%s', and the end would skip events."
                  + " Stop its consumers and set its offsets, or declare '%s' with `--start earliest`.")
              .formatted(group, stream.name(), consumer.name());
      node.alarms().raise(waiting(group, consumer, stream, message));
      throw Refusal.unavailable(message);
    }
  }

  private static Alarm waiting(String group, ConsumerInfo consumer, StreamInfo stream) {
    String message =
        ("Group '%s' waits, since it lacks a position in '%s', and consumer '%s' has types but no"
                + " start. Once every node is upgraded, repeat its `shredlog consumer set` with"
                + " `--start earliest` or `--start latest`.")
            .formatted(group, stream.name(), consumer.name());
    return waiting(group, consumer, stream, message);
  }

  private static Alarm waiting(
      String group, ConsumerInfo consumer, StreamInfo stream, String message) {
    return Alarm.of("group-waiting", message)
        .onStream(stream.name())
        .onConsumer(consumer.name())
        .about(group);
  }

  /**
   * Stores where partitions end as a group begins to wait, so that {@code latest} skips nothing
   * that comes meanwhile. Such a row has no offset, so it is no position to anyone else.
   */
  private CompletableFuture<?> noteEnds(
      String group, StreamInfo stream, Collection<OffsetFetchResponsePartitions> lacking) {
    List<Integer> due =
        lacking.stream()
            .filter(one -> one.committedOffset() == Committed.NONE && !hasNotedEnd(one))
            .map(OffsetFetchResponsePartitions::partitionIndex)
            .toList();
    if (due.isEmpty() || !Releases.allows(node.metadata().image(), Release.V0_4)) {
      return Futures.done();
    }
    return Futures.all(due.stream().map(partition -> endNote(group, stream, partition)).toList())
        .thenCompose(notes -> storeIfAbsent(group, stream, notes));
  }

  private CompletableFuture<Committed> endNote(String group, StreamInfo stream, int partition) {
    return LogBounds.end(node, stream.group(partition))
        .thenApply(
            end -> new Committed(group, stream.name(), partition, Committed.NONE, end.toString()));
  }

  private static boolean hasNotedEnd(OffsetFetchResponsePartitions lacking) {
    return lacking.committedLeaderEpoch() == CommittedOffsets.FIRST;
  }

  /** kafkajs commits -2 when it means to go back to the start. */
  private CompletableFuture<Committed> first(
      String group, StreamInfo stream, OffsetFetchResponsePartitions lacking, Start start) {
    int partition = lacking.partitionIndex();
    boolean earliest =
        start == Start.EARLIEST
            || lacking.committedOffset() == ListOffsetsRequest.EARLIEST_TIMESTAMP;
    return (earliest ? LogBounds.start(node, stream.group(partition)) : latest(stream, lacking))
        .thenApply(offset -> new Committed(group, stream.name(), partition, offset, ""));
  }

  private CompletableFuture<Long> latest(StreamInfo stream, OffsetFetchResponsePartitions lacking) {
    return hasNotedEnd(lacking)
        ? CompletableFuture.completedFuture(Long.valueOf(lacking.metadata()))
        : LogBounds.end(node, stream.group(lacking.partitionIndex()));
  }

  private CompletableFuture<?> storeIfAbsent(
      String group, StreamInfo stream, List<Committed> firsts) {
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

  /** Forgets the deleted groups that share its row. A takeover would lose one that doesn't fit. */
  private CompletableFuture<?> makeRoomFor(String group, StreamInfo stream) {
    int shard = coordinator.shardOf(group);
    Image image = node.metadata().image();
    List<String> beside =
        BegunGroups.beside(image, stream, group).stream()
            .filter(other -> coordinator.shardOf(other) == shard && !other.equals(group))
            .toList();
    if (beside.isEmpty()) {
      return Futures.done();
    }
    return book.lackingPositions(shard, beside, stream.name())
        .thenAccept(
            deleted -> {
              book.begun.forget(stream, deleted);
              if (!BegunGroups.hasRoom(image, stream, group)) {
                String message =
                    "New groups with `--start latest` wait, since too many have begun on this stream. Delete the consumer groups that are no longer used.";
                node.alarms().raise(Alarm.of("group-waiting", message).onStream(stream.name()));
                throw Refusal.unavailable(message);
              }
            });
  }
}
