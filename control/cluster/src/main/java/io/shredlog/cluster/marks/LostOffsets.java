package io.shredlog.cluster.marks;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.RestoredPartition;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.recovery.RecoveryCount;

/**
 * Marks a loaded stream whose original may have gone further than the copy. Consumers may stand at
 * offsets that only the original had, so each partition's first append skips far past them.
 *
 * @param era the least multiple of {@link #SKIP} to go on from, since the original may have skipped
 *     too
 */
public record LostOffsets(String streamId, long era) {
  /** More offsets than a lost log can have been ahead by. */
  public static final long SKIP = 1_000_000_000_000L;

  /** More skips than a lost partition can have made unheard of, by being recovered. */
  public static final long SLACK = 32;

  private static final Table<LostOffsets> TABLE = new Table<>("lost-offsets", LostOffsets.class);

  /** It must be done before the stream takes appends. */
  public static void mark(MetadataEdit tx, String streamId) {
    mark(tx, streamId, 0);
  }

  /** The same, where offsets may have been given out in every era before that one. */
  public static void mark(MetadataEdit tx, String streamId, long era) {
    LostOffsets before = tx.get(TABLE, streamId);
    if (before == null || before.era < era) {
      tx.put(TABLE, streamId, new LostOffsets(streamId, era));
    }
  }

  /**
   * An era that no partition of the stream has reached, by what the metadata and the witnesses
   * know. A recovery skips once for each step of its number, which is at least how many old disks
   * the cluster has met. Not every one is on record. One more skip passes the events that followed.
   *
   * @param end how far any partition is known to have got
   */
  public static long eraPast(Rows rows, StreamInfo stream, long end, long rollbacksMet) {
    long recovery =
        stream.groups().stream()
            .mapToLong(group -> RecoveryCount.of(rows, group))
            .reduce(rollbacksMet, Math::max);
    long began = Math.max(end, UsedOffsets.firstIn(rows, stream.name(), stream.id()));
    return Math.max(Math.ceilDiv(began, SKIP), RestoredPartition.eraOf(rows, stream.id()))
        + skipsFrom(rows, stream.id(), 0)
        + SLACK
        + (recovery == 0 ? 0 : recovery + 1);
  }

  /** How many skips come before the first append to a partition that ends there. */
  public static long skipsFrom(Rows rows, String streamId, long endOffset) {
    LostOffsets lost = rows.get(TABLE, streamId);
    return lost == null ? 0 : Math.max(1, lost.era - endOffset / SKIP);
  }

  /** Whether the stream goes on from partitions that were lost, and that clients may remember. */
  public static boolean replacesPartitions(Rows rows, String streamId) {
    LostOffsets lost = rows.get(TABLE, streamId);
    return lost != null && lost.era > 0;
  }

  /** How many offsets lie between two that were not skipped, less those that were. */
  public static long between(long from, long to) {
    return Math.max(0, to - from) % SKIP;
  }

  /** Whether a partition's log may have been loaded, with the whole stream or by itself. */
  public static boolean marked(Rows rows, String streamId, int partition) {
    return marked(rows, streamId) || RestoredPartition.find(rows, streamId, partition) != null;
  }

  public static boolean marked(Rows rows, String streamId) {
    return rows.get(TABLE, streamId) != null;
  }
}
