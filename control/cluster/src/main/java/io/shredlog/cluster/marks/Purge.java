package io.shredlog.cluster.marks;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a plaintext stream had deleted when it was classified as having no personal data. The
 * operator's word can't cover that, so a disk stays a {@link PlaintextCopy} while it may have any.
 *
 * @param partitions in order
 * @param restarts by partition, the number of a recovery since which its log has begun afresh, with
 *     none of those events. Releases before 0.7.0 stored none.
 */
public record Purge(List<Extent> partitions, @Nullable Map<Integer, Long> restarts) {
  public Purge(List<Extent> partitions) {
    this(partitions, null);
  }

  /** By stream id, for as long as that word stands. */
  public static final Table<Purge> TABLE = new Table<>("purges", Purge.class);

  public static final Purge NONE = new Purge(List.of());

  /**
   * How far one partition has deleted.
   *
   * @param expiredOffset trims and retention have deleted the events below it
   * @param passes the passes of compaction that have begun
   * @param recovery the log's last, if it has had passes. One that has been recovered since may
   *     count as many, and lack the events that superseded others. Releases before 0.7.0 stored 0.
   */
  public record Extent(long expiredOffset, long passes, long recovery) {
    public Extent(long expiredOffset, long passes) {
      this(expiredOffset, passes, 0);
    }

    public static final Extent NONE = new Extent(0, 0);

    public boolean covers(Extent other) {
      return expiredOffset >= other.expiredOffset
          && passes >= other.passes
          && (other.passes == 0 || recovery == other.recovery);
    }

    public Extent after(long lastRecovery) {
      return new Extent(expiredOffset, passes, passes == 0 ? 0 : lastRecovery);
    }
  }

  public static @Nullable Purge find(Rows rows, @Nullable String streamId) {
    return streamId == null ? null : rows.get(TABLE, streamId);
  }

  /** What a log must have deleted, given the number of the last recovery that went on from it. */
  public Extent of(int partition, long lastRecovery) {
    boolean afresh = restarts != null && Objects.equals(restarts.get(partition), lastRecovery);
    return afresh || partition >= partitions.size() ? Extent.NONE : partitions.get(partition);
  }

  /** Excuses only that log. One that was given up may yet be found, with all that it had. */
  public Purge restarted(int partition, long recovery) {
    var all = new TreeMap<>(Objects.requireNonNullElse(restarts, Map.<Integer, Long>of()));
    all.put(partition, recovery);
    return new Purge(partitions, all);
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
