package io.shredlog.imports;

import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.Transaction;
import java.util.Collection;
import java.util.List;

/**
 * The groups that have committed on an imported stream here. Their own offsets say so too, but an
 * operator may delete those, and the source's old ones must not come back then.
 */
record MovedGroups(Metadata metadata, Import row) {
  private record Moved(String group) {}

  /** By stream id and group. */
  private static final Table<Moved> TABLE = new Table<>("import-moves", Moved.class);

  boolean has(String group) {
    return metadata.image().get(TABLE, keyOf(row, group)) != null;
  }

  /** Returns at once. If it fails, the next call names the same groups. */
  void note(Collection<String> groups) {
    List<String> news = groups.stream().filter(group -> !has(group)).toList();
    if (!news.isEmpty()) {
      metadata.update(
          tx -> {
            if (row.equals(tx.get(Import.TABLE, row.stream()))) {
              news.forEach(group -> tx.put(TABLE, keyOf(row, group), new Moved(group)));
            }
          });
    }
  }

  static void forget(Transaction tx, Import row) {
    tx.withPrefix(TABLE, keyOf(row, ""))
        .forEach(moved -> tx.delete(TABLE, keyOf(row, moved.group)));
  }

  private static String keyOf(Import row, String group) {
    return row.streamId() + "/" + group;
  }
}
