package io.shredlog.keys;

import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import org.jspecify.annotations.Nullable;

/**
 * Marks a cluster that was filled from a backup. While the row exists the cluster takes no appends,
 * makes no keys and reports nothing to the ledger. A drill keeps it for ever; a takeover deletes it
 * as its last step, once every slot is accounted for.
 *
 * @param backup the backup's id
 */
public record Restoring(String backup) {
  public static final Table<Restoring> TABLE = new Table<>("restoring", Restoring.class);

  /** The key of the one row. */
  public static final String KEY = "cluster";

  public static @Nullable Restoring find(Rows rows) {
    return rows.get(TABLE, KEY);
  }
}
