package io.shredlog.cluster;

import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.env.Refusal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A partition that lost every replica, and began again from a backup.
 *
 * <p>Invariant: while it is loading, it has no readers or producers, and its stream's policy
 * changes only in ways that mean nothing for events that are already sealed. So the loaded events
 * are as the version that its log names would have sealed them.
 *
 * @param loading the backup's id, until all of it is loaded
 * @param era no lost log of it reached that multiple of {@link LostOffsets#SKIP}
 */
public record RestoredPartition(
    String streamId, int partition, @Nullable String loading, long era) {
  /** By stream id and partition. */
  private static final Table<RestoredPartition> TABLE =
      new Table<>("restored-partitions", RestoredPartition.class);

  public static @Nullable RestoredPartition find(Rows rows, String streamId, int partition) {
    return rows.get(TABLE, streamId + "/" + partition);
  }

  /** The backup that a partition is being loaded from, if any. */
  public static @Nullable String loadingInto(Rows rows, String streamId, int partition) {
    RestoredPartition row = find(rows, streamId, partition);
    return row == null ? null : row.loading;
  }

  /** Refuses while any of the stream's partitions is being loaded. */
  public static void requireNoneLoading(Rows rows, StreamInfo stream) {
    for (RestoredPartition row : of(rows, stream.id())) {
      requireLoaded(rows, stream.id(), row.partition);
    }
  }

  /** Refuses to take a partition's log for all of its events while it awaits the rest. */
  public static void requireLoaded(Rows rows, String streamId, int partition) {
    String backup = loadingInto(rows, streamId, partition);
    if (backup != null) {
      throw unfinished(partition, StreamInfo.describe(rows, streamId), backup);
    }
  }

  private static Refusal unfinished(int partition, String stream, String backup) {
    return Refusal.conflict(
        "Partition %d of %s is being restored from backup %s. Finish `shredlog partition restore` first."
            .formatted(partition, stream, backup));
  }

  /** The highest era of a stream's restored partitions, or 0. */
  public static long eraOf(Rows rows, String streamId) {
    return of(rows, streamId).stream().mapToLong(RestoredPartition::era).max().orElse(0);
  }

  /** For a stream that is deleted. */
  public static void forget(MetadataEdit tx, String streamId) {
    of(tx, streamId).forEach(row -> tx.delete(TABLE, row.key()));
  }

  private static List<RestoredPartition> of(Rows rows, String streamId) {
    return rows.withPrefix(TABLE, streamId + "/");
  }

  public void save(MetadataEdit tx) {
    tx.put(TABLE, key(), this);
  }

  public RestoredPartition loaded() {
    return new RestoredPartition(streamId, partition, null, era);
  }

  private String key() {
    return streamId + "/" + partition;
  }
}
