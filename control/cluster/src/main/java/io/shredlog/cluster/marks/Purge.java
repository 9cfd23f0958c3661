package io.shredlog.cluster.marks;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a plaintext stream had deleted when it was classified as having no personal data. The
 * operator's word can't cover that, so a disk stays a {@link PlaintextCopy} while it may have any.
 *
 * @param partitions in order
 */
public record Purge(List<Extent> partitions) {
  /** By stream id, for as long as that word stands. */
  public static final Table<Purge> TABLE = new Table<>("purges", Purge.class);

  public static final Purge NONE = new Purge(List.of());

  /**
   * How far one partition has deleted.
   *
   * @param expiredOffset trims and retention have deleted the events below it
   * @param passes the passes of compaction that have begun
   */
  public record Extent(long expiredOffset, long passes) {
    public static final Extent NONE = new Extent(0, 0);

    public boolean covers(Extent other) {
      return expiredOffset >= other.expiredOffset && passes >= other.passes;
    }
  }

  public static @Nullable Purge find(Rows rows, @Nullable String streamId) {
    return streamId == null ? null : rows.get(TABLE, streamId);
  }

  public Extent of(int partition) {
    return partition < partitions.size() ? partitions.get(partition) : Extent.NONE;
  }

  public boolean deletedAny() {
    return !partitions.stream().allMatch(Extent.NONE::equals);
  }

  public void saveIn(MetadataEdit tx, String streamId) {
    tx.put(TABLE, streamId, this);
  }

  public static void remove(MetadataEdit tx, String streamId) {
    tx.delete(TABLE, streamId);
  }
}
