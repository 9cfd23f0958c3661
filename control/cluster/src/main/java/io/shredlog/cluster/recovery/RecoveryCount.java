package io.shredlog.cluster.recovery;

import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import io.shredlog.raft.GroupId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The numbers that a group's recoveries have been given. A survivor may never have heard of an
 * earlier recovery, and would otherwise use its terms and its offsets again.
 *
 * @param standing those that may have taken effect, in order. Release 0.5.0 lists none.
 */
public record RecoveryCount(long highest, @Nullable List<Long> standing) {
  /** By the group's name. */
  private static final Table<RecoveryCount> TABLE =
      new Table<>("recovery-counts", RecoveryCount.class);

  private static final RecoveryCount NONE = new RecoveryCount(0);

  public RecoveryCount(long highest) {
    this(highest, null);
  }

  /**
   * Gives a number, from that one on, that no other recovery of a log node's group has had. Other
   * groups must be recovered while the metadata is away, so they get the one that they ask for.
   */
  static CompletableFuture<Long> claim(Metadata metadata, GroupId group, long least) {
    if (!isKeptFor(metadata.image(), group)) {
      return CompletableFuture.completedFuture(least);
    }
    return metadata.transact(
        tx -> {
          RecoveryCount before = rowOf(tx, group);
          long number = Math.max(least, before.highest + 1);
          List<Long> standing = before.copyOfStanding();
          standing.add(number);

          tx.put(TABLE, group.name(), new RecoveryCount(number, standing));
          return number;
        });
  }

  static boolean isKeptFor(Rows rows, GroupId group) {
    Placement placement = Placement.find(rows, group);
    return placement != null && placement.kind().role() == Role.LOG;
  }

  /** Lists a recovery that a log has been through, if it is from before they were listed. */
  static void adopt(MetadataEdit tx, GroupId group, long number) {
    if (isKeptFor(tx, group) && number > inForce(tx, group)) {
      RecoveryCount before = rowOf(tx, group);
      List<Long> standing = before.copyOfStanding();
      standing.add(number);
      tx.put(TABLE, group.name(), new RecoveryCount(Math.max(number, before.highest), standing));
    }
  }

  /** For a recovery that is known to have had no effect. */
  static void withdraw(MetadataEdit tx, GroupId group, long number) {
    RecoveryCount before = rowOf(tx, group);
    List<Long> standing = before.copyOfStanding();
    if (standing.remove(Long.valueOf(number))) {
      tx.put(TABLE, group.name(), new RecoveryCount(before.highest, standing));
    }
  }

  /** It is 0 until the group's first recovery, and rises before each takes effect. */
  public static long of(Rows rows, GroupId group) {
    return rowOf(rows, group).highest;
  }

  /** The last that stands, or 0. A log whose last recovery has a lower number has been given up. */
  public static long inForce(Rows rows, GroupId group) {
    List<Long> standing = rowOf(rows, group).standing;
    return standing == null || standing.isEmpty() ? 0 : standing.getLast();
  }

  /** For a group that is deleted. */
  public static void forget(MetadataEdit tx, GroupId group) {
    if (tx.get(TABLE, group.name()) != null) {
      tx.delete(TABLE, group.name());
    }
  }

  private static RecoveryCount rowOf(Rows rows, GroupId group) {
    return Objects.requireNonNullElse(rows.get(TABLE, group.name()), NONE);
  }

  private List<Long> copyOfStanding() {
    return new ArrayList<>(Objects.requireNonNullElse(standing, List.of()));
  }
}
