package io.shredlog.cluster.recovery;

import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import io.shredlog.raft.GroupId;
import java.util.concurrent.CompletableFuture;

/**
 * The highest number that any recovery of a group has been given. A survivor may never have heard
 * of an earlier recovery, and would otherwise use its terms and its offsets again.
 */
public record RecoveryCount(long highest) {
  /** By the group's name. */
  private static final Table<RecoveryCount> TABLE =
      new Table<>("recovery-counts", RecoveryCount.class);

  /**
   * Gives a number, from that one on, that no other recovery of a log node's group has had. Other
   * groups must be recovered while the metadata is away, so they get the one that they ask for.
   */
  static CompletableFuture<Long> claim(Metadata metadata, GroupId group, long least) {
    Placement placement = Placement.find(metadata.image(), group);
    if (placement == null || placement.kind().role() != Role.LOG) {
      return CompletableFuture.completedFuture(least);
    }
    return metadata.transact(
        tx -> {
          RecoveryCount before = tx.get(TABLE, group.name());
          long number = before == null ? least : Math.max(least, before.highest + 1);
          tx.put(TABLE, group.name(), new RecoveryCount(number));
          return number;
        });
  }

  /** It is 0 until the group's first recovery, and rises before each takes effect. */
  public static long of(Rows rows, GroupId group) {
    RecoveryCount count = rows.get(TABLE, group.name());
    return count == null ? 0 : count.highest;
  }

  /** For a group that is deleted. */
  public static void forget(MetadataEdit tx, GroupId group) {
    if (tx.get(TABLE, group.name()) != null) {
      tx.delete(TABLE, group.name());
    }
  }
}
