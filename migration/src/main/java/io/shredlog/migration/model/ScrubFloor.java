package io.shredlog.migration.model;

import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.Transaction;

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
    long present =
        rows.withPrefix(PlaintextCopy.TABLE, PlaintextCopy.prefixOf(streamId)).stream()
            .filter(copy -> copy.kind().equals(PlaintextCopy.DISK) && copy.writtenOff() == null)
            .mapToLong(PlaintextCopy::cleanThrough)
            .min()
            .orElse(0);
    return Math.max(present, recorded == null ? 0 : recorded.position);
  }

  /** Moves a disk's position either way, and keeps the floor. */
  public static void move(Transaction tx, String streamId, PlaintextCopy disk, long position) {
    long before = of(tx, streamId);
    tx.put(PlaintextCopy.TABLE, disk.id(), disk.cleanedThrough(position));
    tx.put(TABLE, streamId, new ScrubFloor(Math.max(before, of(tx, streamId))));
  }
}
