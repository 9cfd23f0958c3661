package io.shredlog.imports;

import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import io.shredlog.env.Futures;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The groups that have moved to an imported stream here, by one of two signs. */
record MovedGroups(Metadata metadata, Import row, Table<Moved> table) {
  record Moved(String group) {}

  /** Both are by stream id and group. */
  private static final Table<Moved> COMMITTED = new Table<>("import-moves", Moved.class);

  private static final Table<Moved> KEEPING = new Table<>("import-joins", Moved.class);

  /**
   * Those that have committed here. Their own offsets say so too, but an operator may delete those,
   * and the source's old ones must not come back then.
   */
  static MovedGroups committed(Metadata metadata, Import row) {
    return new MovedGroups(metadata, row, COMMITTED);
  }

  /**
   * Those that keep their positions if the source drops them: they have had members here, or an
   * operator has accepted them. Some clients commit nothing until an event comes.
   */
  static MovedGroups keeping(Metadata metadata, Import row) {
    return new MovedGroups(metadata, row, KEEPING);
  }

  boolean has(String group) {
    return metadata.image().get(table, row.keyOf(group)) != null;
  }

  CompletableFuture<Void> note(Collection<String> groups) {
    List<String> news = groups.stream().filter(group -> !has(group)).toList();
    return news.isEmpty()
        ? Futures.done()
        : metadata.update(tx -> noteIn(tx, news)).thenRun(() -> {});
  }

  void noteIn(MetadataEdit tx, Collection<String> groups) {
    if (row.isStillIn(tx)) {
      groups.forEach(group -> tx.put(table, row.keyOf(group), new Moved(group)));
    }
  }

  /** Returns at once. */
  void drop(Collection<String> groups) {
    List<String> keys = groups.stream().filter(this::has).map(row::keyOf).toList();
    if (!keys.isEmpty()) {
      var _ = metadata.update(tx -> keys.forEach(key -> tx.delete(table, key)));
    }
  }

  /** Commits since the backup are lost, so the source's may again be the later ones. */
  static void inherit(MetadataEdit tx, Rows old, Import row) {
    old.withPrefix(KEEPING, row.keyOf(""))
        .forEach(moved -> tx.put(KEEPING, row.keyOf(moved.group), moved));
  }

  static void forget(MetadataEdit tx, Import row) {
    for (Table<Moved> table : List.of(COMMITTED, KEEPING)) {
      tx.withPrefix(table, row.keyOf(""))
          .forEach(moved -> tx.delete(table, row.keyOf(moved.group)));
    }
  }
}
