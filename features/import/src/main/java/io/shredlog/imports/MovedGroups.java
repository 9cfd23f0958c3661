package io.shredlog.imports;

import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.Transaction;
import io.shredlog.env.Futures;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The groups that have moved to an imported stream here, by one of two signs. */
record MovedGroups(Metadata metadata, Import row, Table<Moved> table) {
  record Moved(String group) {}

  /** Both are by stream id and group. */
  private static final Table<Moved> COMMITTED = new Table<>("import-moves", Moved.class);

  private static final Table<Moved> JOINED = new Table<>("import-joins", Moved.class);

  /**
   * Those that have committed here. Their own offsets say so too, but an operator may delete those,
   * and the source's old ones must not come back then.
   */
  static MovedGroups committed(Metadata metadata, Import row) {
    return new MovedGroups(metadata, row, COMMITTED);
  }

  /** Those that have joined for it here. Some clients commit nothing until an event comes. */
  static MovedGroups joined(Metadata metadata, Import row) {
    return new MovedGroups(metadata, row, JOINED);
  }

  boolean has(String group) {
    return metadata.image().get(table, row.keyOf(group)) != null;
  }

  CompletableFuture<Void> note(Collection<String> groups) {
    List<String> news = groups.stream().filter(group -> !has(group)).toList();
    return news.isEmpty()
        ? Futures.done()
        : metadata.update(
            tx -> {
              if (row.isStillIn(tx)) {
                news.forEach(group -> tx.put(table, row.keyOf(group), new Moved(group)));
              }
            });
  }

  static void forget(Transaction tx, Import row) {
    for (Table<Moved> table : List.of(COMMITTED, JOINED)) {
      tx.withPrefix(table, row.keyOf(""))
          .forEach(moved -> tx.delete(table, row.keyOf(moved.group)));
    }
  }
}
