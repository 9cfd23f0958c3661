package io.shredlog.imports;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import io.shredlog.env.Release;
import org.jspecify.annotations.Nullable;

/**
 * The last time at which an imported partition lacked no tombstone: it had all that its source had,
 * or nothing. A partition has no level if it was copied unwatched, by an older release or before a
 * takeover.
 *
 * @param through it holds for a log that reaches this offset
 * @param tombstoneMillis the shortest {@link TopicSettings#tombstoneMillis} seen since
 */
record Level(String key, long atMillis, long through, long tombstoneMillis) {
  /** By stream id and partition. */
  private static final Table<Level> TABLE = new Table<>("import-levels", Level.class);

  Level(Import row, int partition, long atMillis, long through, long tombstoneMillis) {
    this(keyOf(row, partition), atMillis, through, tombstoneMillis);
  }

  static @Nullable Level of(Rows rows, Import row, int partition) {
    return rows.get(TABLE, keyOf(row, partition));
  }

  /** Notes that nothing has been copied of the partitions from {@code first} on. */
  static void begin(MetadataEdit tx, Import row, int first, long atMillis, long tombstoneMillis) {
    for (int partition = first; partition < row.startOffsets().size(); partition++) {
      new Level(row, partition, atMillis, 0, tombstoneMillis).store(tx);
    }
  }

  static void forget(MetadataEdit tx, Import row) {
    tx.unchecked()
        .withPrefix(TABLE, row.streamId() + "/")
        .forEach(level -> tx.delete(TABLE, level.key));
  }

  Level having(long seenTombstoneMillis) {
    return new Level(key, atMillis, through, Math.min(tombstoneMillis, seenTombstoneMillis));
  }

  /** Whether the source may have removed a tombstone that came after this. */
  boolean hasLapsed(long nowMillis) {
    return nowMillis - atMillis > tombstoneMillis;
  }

  /** Does nothing while an older release may copy too. */
  void store(MetadataEdit tx) {
    if (Releases.allows(tx.unchecked(), Release.V0_4)) {
      tx.put(TABLE, key, this);
    }
  }

  private static String keyOf(Import row, int partition) {
    return row.streamId() + "/" + partition;
  }
}
