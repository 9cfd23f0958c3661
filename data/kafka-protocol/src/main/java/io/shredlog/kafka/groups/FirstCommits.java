package io.shredlog.kafka.groups;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.admin.OffsetRoutes.Committed;
import io.shredlog.cluster.readers.GroupOrigin;
import io.shredlog.env.Futures;
import io.shredlog.kafka.groups.GroupRecords.Row;
import io.shredlog.kafka.groups.OriginWriter.Note;
import io.shredlog.partitions.PartitionId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;

/**
 * Holds back the answer to a group's first commit in a partition until the keepers have recorded
 * it, so that whatever loses that commit leaves the group waiting instead of new. Later commits
 * need neither the keepers nor the controller. Thread-safe.
 */
final class FirstCommits {
  /** A member's heartbeats wait behind its commit. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  final OriginWriter writer;

  private final NodeContext node;

  FirstCommits(NodeContext node) {
    this.node = node;
    writer = new OriginWriter(node);
  }

  /** The offsets that the coordinator took. */
  static List<Committed> storedOf(OffsetCommitRequestData commit, OffsetCommitResponseData reply) {
    var refused = new HashSet<PartitionId>();
    for (var topic : reply.topics()) {
      topic.partitions().stream()
          .filter(one -> one.errorCode() != Errors.NONE.code())
          .forEach(one -> refused.add(new PartitionId(topic.name(), one.partitionIndex())));
    }
    var stored = new ArrayList<Committed>();
    for (var topic : commit.topics()) {
      for (var one : topic.partitions()) {
        if (refused.isEmpty()
            || !refused.contains(new PartitionId(topic.name(), one.partitionIndex()))) {
          stored.add(
              new Committed(
                  commit.groupId(), topic.name(), one.partitionIndex(), one.committedOffset(), ""));
        }
      }
    }
    return stored;
  }

  /** The offsets among a shard's rows. */
  static List<Committed> among(List<Row> rows) {
    var offsets = new ArrayList<Committed>();
    for (Row row : rows) {
      var record = row.decoded();
      if (record.key() instanceof OffsetCommitKey key
          && record.value().message() instanceof OffsetCommitValue value) {
        offsets.add(new Committed(key.group(), key.topic(), key.partition(), value.offset(), ""));
      }
    }
    return offsets;
  }

  /** Whether the group is recorded on each of the commit's streams, or can be. */
  boolean haveRoom(OffsetCommitRequestData commit) {
    Image image = node.metadata().image();
    return commit.topics().stream()
        .flatMap(topic -> Stream.ofNullable(OriginWriter.recordedStream(image, topic.name())))
        .allMatch(
            stream ->
                writer.fits(
                    new Note(stream, GroupOrigin.ordinary(stream, commit.groupId(), true))));
  }

  /** Completes once the keepers know that groups have had those positions. Usually they do. */
  CompletableFuture<Void> record(List<Committed> offsets) {
    Image image = node.metadata().image();
    var due = new ArrayList<CompletableFuture<Void>>();
    offsets.stream()
        .filter(one -> one.offset() != Committed.NONE)
        .collect(
            groupingBy(
                one -> new Assignment(one.group(), one.stream()), LinkedHashMap::new, toList()))
        .forEach(
            (reading, some) -> {
              StreamInfo stream = OriginWriter.recordedStream(image, reading.stream());
              if (stream != null) {
                boolean committed = some.stream().anyMatch(one -> one.offset() >= 0);
                GroupOrigin origin =
                    GroupOrigin.ordinary(stream, reading.group(), committed)
                        .alsoPlacedIn(some.stream().map(Committed::partition).toList());
                due.add(writer.addIfItFits(new Note(stream, origin)));
              }
            });
    return node.env()
        .threads()
        .sharedLoop()
        .within(
            PATIENCE,
            Futures.all(due).thenAccept(_ -> {}),
            "The keepers have yet to record the group. Try again.");
  }
}
