package io.shredlog.cluster;

import java.util.List;
import java.util.stream.Stream;

/**
 * The groups that a consumer asked for its position on a stream, while it had committed in none. An
 * exactly-once job's consumer never commits, and one that hangs may never get to.
 */
public record AskedGroups(String key, List<String> groups) {
  /** By {@link ConsumerInfo#keyOf}. A row goes with its consumer's. */
  static final Table<AskedGroups> TABLE = new Table<>("asked-groups", AskedGroups.class);

  private static final int MOST = 10;

  /**
   * Those whose commits say where a reader in no group stands: all if it would start over without
   * them, and otherwise those that nobody else would be judged by.
   */
  public static List<String> countingFor(Readership reader, Rows rows) {
    if (!reader.groups().isEmpty()) {
      return List.of();
    }
    return of(rows, reader.key()).stream()
        .filter(
            group ->
                reader.startsOver() || UnclaimedGroup.isAbandoned(rows, reader.streamId(), group))
        .toList();
  }

  /** Whether that consumer's question is worth recording, and there is room. */
  static boolean lacks(Rows rows, String key, String group) {
    Readership reader = rows.get(Readership.TABLE, key);
    List<String> asked = of(rows, key);
    return (reader == null || reader.groups().isEmpty())
        && !asked.contains(group)
        && asked.size() < MOST
        && group.length() <= Readership.LONGEST_GROUP;
  }

  static void add(MetadataEdit tx, String key, String group) {
    tx.put(
        TABLE,
        key,
        new AskedGroups(key, Stream.concat(of(tx, key).stream(), Stream.of(group)).toList()));
  }

  /** The keys of the rows that have a group. */
  static List<String> keysWith(Rows rows, String group) {
    return rows.all(TABLE).stream()
        .filter(row -> row.groups.contains(group))
        .map(AskedGroups::key)
        .toList();
  }

  static void drop(MetadataEdit tx, String key, String group) {
    List<String> left = of(tx, key).stream().filter(one -> !one.equals(group)).toList();
    if (left.isEmpty()) {
      forget(tx, key);
    } else {
      tx.put(TABLE, key, new AskedGroups(key, left));
    }
  }

  static void forget(MetadataEdit tx, String key) {
    if (tx.get(TABLE, key) != null) {
      tx.delete(TABLE, key);
    }
  }

  private static List<String> of(Rows rows, String key) {
    AskedGroups row = rows.get(TABLE, key);
    return row == null ? List.of() : row.groups;
  }
}
