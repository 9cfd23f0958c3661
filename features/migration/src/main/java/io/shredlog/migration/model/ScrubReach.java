package io.shredlog.migration.model;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;

/**
 * The furthest ledger position that any disk has set out to scrub a stream to. It is recorded
 * before the scrub, so an amendment knows whose values the version before it may have removed.
 */
public record ScrubReach(long position) {
  /** By stream id. */
  public static final Table<ScrubReach> TABLE = new Table<>("scrub-reaches", ScrubReach.class);

  public static long of(Rows rows, String streamId) {
    ScrubReach reach = rows.get(TABLE, streamId);
    return reach == null ? 0 : reach.position;
  }

  public void saveIn(MetadataEdit tx, String streamId) {
    tx.put(TABLE, streamId, this);
  }

  public static void remove(MetadataEdit tx, String streamId) {
    tx.delete(TABLE, streamId);
  }
}
