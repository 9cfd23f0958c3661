package io.shredlog.keyshards;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Marks a cluster that was filled from a backup. While the row exists the cluster takes no appends,
 * makes no keys and reports nothing to the ledger. A drill keeps it for ever; a takeover deletes it
 * as its last step, once every slot is accounted for.
 *
 * @param backup the backup's id
 * @param loading whether a restore is under way: events may be lacking, and policies too
 * @param loaded the ids of the streams that were wholly loaded when a restore last ended. Releases
 *     before 0.3.0 stored none of this and the next two.
 * @param takingOver whether the old cluster is fenced, and the takeover's last step has begun
 * @param drill tells this drill from others that have had the same settings on other disks
 * @param recoveries by stream id, the sum of its partitions' numbers of recovery when it was last
 *     wholly loaded, unless that is 0. Releases before 0.7.0 stored none.
 */
public record Restoring(
    String backup,
    boolean loading,
    @Nullable List<String> loaded,
    boolean takingOver,
    @Nullable String drill,
    @Nullable Map<String, Long> recoveries) {
  public static final Table<Restoring> TABLE = new Table<>("restoring", Restoring.class);

  /** The key of the one row. */
  public static final String KEY = "cluster";

  /** What the ledger and the list of copies call this drill. */
  public String nameIn(String clusterId) {
    return drill == null ? clusterId : clusterId + "." + drill;
  }

  /** The id of the cluster that has such a name. */
  public static String clusterOf(String name) {
    int dot = name.lastIndexOf('.');
    return dot < 0 ? name : name.substring(0, dot);
  }

  public static boolean isLoading(Rows rows) {
    Restoring restoring = find(rows);
    return restoring != null && restoring.loading;
  }

  public static @Nullable Restoring find(Rows rows) {
    return rows.get(TABLE, KEY);
  }

  public void saveIn(MetadataEdit tx) {
    tx.put(TABLE, KEY, this);
  }

  public static void remove(MetadataEdit tx) {
    tx.delete(TABLE, KEY);
  }
}
