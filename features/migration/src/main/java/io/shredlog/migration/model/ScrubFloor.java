package io.shredlog.migration.model;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import java.util.List;
import java.util.stream.Stream;

/**
 * The furthest ledger position that all of a stream's disks have been clean through at once. People
 * up to it may have been reported erased, so it never falls, though a disk's own position can.
 */
public record ScrubFloor(long position) {
  /** By stream id. */
  public static final Table<ScrubFloor> TABLE = new Table<>("scrub-floors", ScrubFloor.class);

  /** The floor, counting a rise that has yet to be recorded, as after a disk is written off. */
  public static long of(Rows rows, String streamId) {
    ScrubFloor recorded = rows.get(TABLE, streamId);
    long present = disks(rows, streamId).mapToLong(PlaintextCopy::cleanThrough).min().orElse(0);
    return Math.max(present, recorded == null ? 0 : recorded.position);
  }

  /** Moves a disk's position either way, and keeps the floor. */
  public static void move(MetadataEdit tx, String streamId, PlaintextCopy disk, long position) {
    if (isHeldDownByAnother(tx, streamId, disk)) {
      disk.cleanedThrough(position).saveIn(tx);
      return;
    }
    long before = of(tx, streamId);
    disk.cleanedThrough(position).saveIn(tx);
    tx.put(TABLE, streamId, new ScrubFloor(Math.max(before, of(tx, streamId))));
  }

  /**
   * Whether some other disk is no further than the recorded floor, which then stays as it is. Only
   * that disk's row is checked at the commit, or every disk's report would conflict with every
   * other's.
   */
  private static boolean isHeldDownByAnother(MetadataEdit tx, String streamId, PlaintextCopy disk) {
    ScrubFloor recorded = tx.unchecked().get(TABLE, streamId);
    long floor = recorded == null ? 0 : recorded.position;
    List<String> behind =
        disks(tx.unchecked(), streamId)
            .filter(other -> other.cleanThrough() <= floor && !other.id().equals(disk.id()))
            .map(PlaintextCopy::id)
            .toList();
    // Disks choose different ones, so that a report spoils few others.
    return !behind.isEmpty()
        && tx.get(
                PlaintextCopy.TABLE, behind.get(Math.floorMod(disk.id().hashCode(), behind.size())))
            != null;
  }

  private static Stream<PlaintextCopy> disks(Rows rows, String streamId) {
    return rows.withPrefix(PlaintextCopy.TABLE, PlaintextCopy.prefixOf(streamId)).stream()
        .filter(copy -> copy.kind().equals(PlaintextCopy.DISK) && copy.writtenOff() == null);
  }

  public static void remove(MetadataEdit tx, String streamId) {
    tx.delete(TABLE, streamId);
  }
}
