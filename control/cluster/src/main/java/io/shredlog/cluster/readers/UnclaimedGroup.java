package io.shredlog.cluster.readers;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A group that has commits on a stream, though no {@link Readership} names it. They were made
 * before an upgrade, or restored, imported or set by a tool, and stored offsets name no consumer.
 */
public record UnclaimedGroup(String streamId, String group) {
  private static final int MOST_ON_A_STREAM = 10_000;

  /** Those of consumers that were removed, until they are deleted. They are nobody else's. */
  private static final Table<UnclaimedGroup> ABANDONED =
      new Table<>("abandoned-groups", UnclaimedGroup.class);

  /** The names of a stream's, while it has a reader in no group, whose they may be. */
  public static List<String> on(Rows rows, String streamId) {
    List<Readership> readers = Readership.of(rows, streamId);
    if (readers.stream().noneMatch(reader -> reader.groups().isEmpty())) {
      return List.of();
    }
    Set<String> claimed =
        readers.stream().flatMap(reader -> reader.groups().stream()).collect(Collectors.toSet());
    return Stream.concat(
            GroupOrigin.committingOn(rows, streamId).stream(),
            rows.withPrefix(EarlierGroups.UNCLAIMED, ConsumerInfo.keyOf(streamId, "")).stream()
                .map(UnclaimedGroup::group))
        .distinct()
        .filter(group -> !claimed.contains(group) && group.length() <= Readership.LONGEST_GROUP)
        .filter(group -> !isAbandoned(rows, streamId, group))
        .limit(MOST_ON_A_STREAM)
        .toList();
  }

  /** For a consumer that is about to be removed. */
  public static void abandon(MetadataEdit tx, ConsumerInfo consumer) {
    Readership reader = tx.get(Readership.TABLE, consumer.key());
    if (reader != null) {
      reader.groups().stream()
          .map(group -> new UnclaimedGroup(reader.streamId(), group))
          .forEach(row -> tx.put(ABANDONED, row.key(), row));
    }
  }

  static boolean isListed(Rows rows, String streamId, String group) {
    String key = ConsumerInfo.keyOf(streamId, group);
    GroupOrigin origin = rows.get(GroupOrigin.TABLE, key);
    return origin == null ? rows.get(EarlierGroups.UNCLAIMED, key) != null : origin.committed();
  }

  static boolean isAbandoned(Rows rows, String streamId, String group) {
    return rows.get(ABANDONED, ConsumerInfo.keyOf(streamId, group)) != null;
  }

  static List<UnclaimedGroup> abandoned(Rows rows, String group) {
    return rows.all(ABANDONED).stream().filter(row -> row.group.equals(group)).toList();
  }

  /** For a group that has been deleted. */
  static void forgetGroup(MetadataEdit tx, String group) {
    abandoned(tx, group).forEach(row -> tx.delete(ABANDONED, row.key()));
  }

  /** For a stream that is being deleted. */
  public static void forget(MetadataEdit tx, String streamId) {
    for (Table<UnclaimedGroup> table : List.of(EarlierGroups.UNCLAIMED, ABANDONED)) {
      tx.withPrefix(table, ConsumerInfo.keyOf(streamId, ""))
          .forEach(row -> tx.delete(table, row.key()));
    }
  }

  public String key() {
    return ConsumerInfo.keyOf(streamId, group);
  }
}
