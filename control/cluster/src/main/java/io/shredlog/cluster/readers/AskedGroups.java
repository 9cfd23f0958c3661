package io.shredlog.cluster.readers;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The groups that a consumer asked for its position on a stream, while it had committed in none. An
 * exactly-once job's consumer never commits, and one that hangs may never get to.
 *
 * @param groups for each, oldest first, whether it has ever lacked a position that it was asked for
 */
public record AskedGroups(String key, Map<String, Boolean> groups) {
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

  /**
   * Whether that consumer's question is worth recording, and there is room. A monitor asks every
   * group, so only one that would count takes another's place.
   */
  static boolean lacks(Rows rows, String streamId, String key, String group, boolean gotNone) {
    Readership reader = rows.get(Readership.TABLE, key);
    Map<String, Boolean> asked = of(rows, key);
    Boolean known = asked.get(group);
    boolean counts = gotNone || UnclaimedGroup.isAbandoned(rows, streamId, group);
    return (reader == null || reader.groups().isEmpty())
        && (known == null
            ? asked.size() < MOST || (counts && oldestIdle(rows, streamId, asked).isPresent())
            : (gotNone && !known))
        && group.length() <= Readership.LONGEST_GROUP;
  }

  /** One that doesn't count, or isn't known to have commits. */
  private static Optional<String> oldestIdle(
      Rows rows, String streamId, Map<String, Boolean> asked) {
    return asked.entrySet().stream()
        .filter(one -> !one.getValue() || !UnclaimedGroup.isListed(rows, streamId, one.getKey()))
        .map(Map.Entry::getKey)
        .filter(group -> !UnclaimedGroup.isAbandoned(rows, streamId, group))
        .findFirst();
  }

  static void add(MetadataEdit tx, String streamId, String key, String group, boolean gotNone) {
    var asked = new LinkedHashMap<>(of(tx, key));
    if (asked.size() >= MOST && !asked.containsKey(group)) {
      oldestIdle(tx, streamId, asked).ifPresent(asked::remove);
    }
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
    var left = new LinkedHashMap<>(of(tx, key));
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
