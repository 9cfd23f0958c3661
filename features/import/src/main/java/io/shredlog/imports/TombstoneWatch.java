package io.shredlog.imports;

import io.shredlog.cluster.Cleanup;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import io.shredlog.env.Clock;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;

/**
 * Stops the import of a compacted topic that may have missed a tombstone, which would bring a
 * deleted row back. Kafka keeps one for {@code delete.retention.ms}. So a gap is harmless only if
 * the import began more recently than that, or has copied all that the source had more recently.
 */
final class TombstoneWatch {
  private static final int LOOKS_PER_TOMBSTONE = 8;
  private static final long SHORTEST_GAP_MILLIS = 250;

  /** A partition has everything that its source had at that time. */
  private record Level(String key, long atMillis) {}

  /** By stream id and partition. */
  private static final Table<Level> TABLE = new Table<>("import-levels", Level.class);

  /** Where the source's partitions ended, for those that have yet to get there. */
  private record Look(long atMillis, Map<Integer, Long> ends) {}

  private final Source source;
  private final Metadata metadata;
  private final Clock clock;

  /** By stream, oldest first. */
  private final Map<String, Deque<Look>> looks = new HashMap<>();

  TombstoneWatch(Source source, Metadata metadata, Clock clock) {
    this.source = source;
    this.metadata = metadata;
    this.clock = clock;
  }

  static void forget(MetadataEdit tx, Import row) {
    tx.unchecked()
        .withPrefix(TABLE, row.streamId() + "/")
        .forEach(level -> tx.delete(TABLE, level.key));
  }

  /** Refuses to let a run be copied if one of its gaps may have been a tombstone. */
  void check(Import row, SourceReader.Run run) {
    boolean hasGap = run.to() - run.from() > run.end() - run.first();
    OptionalLong limit =
        hasGap && run.from() > row.startOffsets().get(run.partition())
            ? tombstoneMillis(row)
            : OptionalLong.empty();
    if (limit.isEmpty()) {
      return;
    }
    Level level = metadata.image().get(TABLE, keyOf(row, run.partition()));
    if (clock.epochMillis() - (level == null ? row.claimedAtMillis() : level.atMillis)
        > limit.getAsLong()) {
      throw new ImportStopped(
          "Partition %d has been behind for longer than the topic's delete.retention.ms of %d, and the source has removed records since. A deleted row could come back. Raise that setting at the source, and import into a new stream."
              .formatted(run.partition(), limit.getAsLong()));
    }
  }

  /** Now and then asks where the source ends, and records when the partitions have got there. */
  void follow(Shares.Share share) {
    Import row = share.row();
    OptionalLong limit = tombstoneMillis(row);
    if (limit.isEmpty()) {
      return;
    }
    Deque<Look> recent = looks.computeIfAbsent(row.stream(), _ -> new ArrayDeque<>());
    long now = clock.epochMillis();
    if (recent.isEmpty()
        || now - recent.getLast().atMillis
            > Math.max(SHORTEST_GAP_MILLIS, limit.getAsLong() / LOOKS_PER_TOMBSTONE)) {
      List<Long> ends = source.topic(row.topic()).ends(row.startOffsets().size());
      recent.add(
          new Look(
              now,
              share.partitions().keySet().stream()
                  .collect(Collectors.toMap(index -> index, ends::get))));
    }
    if (recent.size() > LOOKS_PER_TOMBSTONE) {
      recent.removeFirst();
    }
    recent.forEach(look -> record(share, look));
  }

  private void record(Shares.Share share, Look look) {
    List<Integer> level =
        look.ends.entrySet().stream()
            .filter(end -> share.partition(end.getKey()).state().appendedEnd() >= end.getValue())
            .map(Map.Entry::getKey)
            .toList();
    if (!level.isEmpty()) {
      source.await(
          metadata.update(
              tx ->
                  level.stream()
                      .map(index -> keyOf(share.row(), index))
                      .forEach(key -> tx.put(TABLE, key, new Level(key, look.atMillis)))));
      level.forEach(look.ends::remove);
    }
  }

  /** This node copies those partitions no longer. */
  void drop(Shares.Share share) {
    looks.remove(share.row().stream());
  }

  void clear() {
    looks.clear();
  }

  private OptionalLong tombstoneMillis(Import row) {
    StreamInfo stream = metadata.image().get(StreamInfo.TABLE, row.stream());
    return stream != null
            && (stream.compacted() || stream.topicSettings().containsKey(Cleanup.TOMBSTONE_TIME))
        ? OptionalLong.of(Cleanup.tombstoneMillisIn(stream.topicSettings()))
        : OptionalLong.empty();
  }

  private static String keyOf(Import row, int partition) {
    return row.streamId() + "/" + partition;
  }
}
