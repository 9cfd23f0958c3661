package io.shredlog.cluster;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The groups that a consumer asked for its position on a stream, while it had committed in none. An
 * exactly-once job's consumer never commits, and one that hangs may never get to.
 *
 * @param groups for each, whether it has ever lacked a position that it was asked for
 */
public record AskedGroups(String key, SortedMap<String, Boolean> groups) {
  /** By {@link ConsumerInfo#keyOf}. A row goes with its consumer's. */
  static final Table<AskedGroups> TABLE = new Table<>("asked-groups", AskedGroups.class);

  private static final int MOST = 10;

  /**
   * Those whose commits say where a reader in no group stands: those that had no position for it,
   * and those that nobody else would be judged by.
   */
  public static List<String> countingFor(Readership reader, Rows rows) {
    if (!reader.groups().isEmpty()) {
      return List.of();
    }
    return of(rows, reader.key()).entrySet().stream()
        .filter(
            one ->
                one.getValue() || UnclaimedGroup.isAbandoned(rows, reader.streamId(), one.getKey()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Whether that consumer's question is worth recording, and there is room. */
  static boolean lacks(Rows rows, String key, String group, boolean gotNone) {
    Readership reader = rows.get(Readership.TABLE, key);
    Map<String, Boolean> asked = of(rows, key);
    Boolean known = asked.get(group);
    return (reader == null || reader.groups().isEmpty())
        && (known == null ? asked.size() < MOST : (gotNone && !known))
        && group.length() <= Readership.LONGEST_GROUP;
  }

  static void add(MetadataEdit tx, String key, String group, boolean gotNone) {
    var asked = new TreeMap<>(of(tx, key));
    asked.merge(group, gotNone, Boolean::logicalOr);
    tx.put(TABLE, key, new AskedGroups(key, asked));
  }

  /** The keys of the rows that have a group. */
  static List<String> keysWith(Rows rows, String group) {
    return rows.all(TABLE).stream()
        .filter(row -> row.groups.containsKey(group))
        .map(AskedGroups::key)
        .toList();
  }

  static void drop(MetadataEdit tx, String key, String group) {
    var left = new TreeMap<>(of(tx, key));
    left.remove(group);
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

  private static Map<String, Boolean> of(Rows rows, String key) {
    AskedGroups row = rows.get(TABLE, key);
    return row == null ? Map.of() : row.groups;
  }
}
