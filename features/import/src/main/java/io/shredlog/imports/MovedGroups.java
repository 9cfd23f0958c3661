package io.shredlog.imports;

import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import io.shredlog.env.Futures;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The groups that have moved to an imported stream here, by one of two signs. */
public record MovedGroups(Metadata metadata, Import row, Table<Moved> table) {
  /**
   * One group's sign.
   *
   * @param deleted whether a client has asked to delete its commits. Absent for the other sign, and
   *     where releases before 0.5.0, which don't say, may have deleted them.
   */
  public record Moved(String group, @Nullable Boolean deleted) {
    boolean addsTo(@Nullable Moved known) {
      return known == null
          || (deleted != null && (known.deleted == null || (deleted && !known.deleted)));
    }
  }

  /** Both are by stream id and group. */
  public static final Table<Moved> COMMITTED = new Table<>("import-moves", Moved.class);

  private static final Table<Moved> KEEPING = new Table<>("import-joins", Moved.class);

  /**
   * Those that have committed here. Their own offsets say so too, but an operator may delete those,
   * and the source's old ones must not come back then.
   */
  public static MovedGroups committed(Metadata metadata, Import row) {
    return new MovedGroups(metadata, row, COMMITTED);
  }

  /**
   * Those that keep their positions if the source drops them: they have had members here, or an
   * operator has accepted them. Some clients commit nothing until an event comes.
   */
  public static MovedGroups keeping(Metadata metadata, Import row) {
    return new MovedGroups(metadata, row, KEEPING);
  }

  public boolean has(String group) {
    return metadata.image().get(table, row.keyOf(group)) != null;
  }

  /**
   * Otherwise only its shard can say whether it has a position of its own: that may have gone back
   * to before the move, while the keepers brought this sign forward.
   */
  public boolean mayHaveDeleted(String group) {
    Moved moved = metadata.image().get(table, row.keyOf(group));
    return moved != null && !Boolean.FALSE.equals(moved.deleted);
  }

  public CompletableFuture<Void> note(Collection<String> groups) {
    Boolean deleted = table.equals(COMMITTED) ? false : null;
    return add(groups.stream().map(group -> new Moved(group, deleted)).toList());
  }

  CompletableFuture<Void> noteDeletion(String group) {
    return add(List.of(new Moved(group, true)));
  }

  private CompletableFuture<Void> add(List<Moved> signs) {
    List<Moved> news = newsAmong(metadata.image(), signs);
    return news.isEmpty()
        ? Futures.done()
        : metadata.update(tx -> addIn(tx, news)).thenRun(() -> {});
  }

  void noteIn(MetadataEdit tx, Collection<String> groups) {
    addIn(tx, groups.stream().map(group -> new Moved(group, null)).toList());
  }

  private void addIn(MetadataEdit tx, List<Moved> signs) {
    if (row.isStillIn(tx)) {
      newsAmong(tx, signs).forEach(sign -> tx.put(table, row.keyOf(sign.group), sign));
    }
  }

  private List<Moved> newsAmong(Rows rows, List<Moved> signs) {
    return signs.stream()
        .filter(sign -> sign.addsTo(rows.get(table, row.keyOf(sign.group))))
        .toList();
  }

  /** Returns at once. */
  public void drop(Collection<String> groups) {
    List<String> keys = groups.stream().filter(this::has).map(row::keyOf).toList();
    if (!keys.isEmpty()) {
      var _ = metadata.update(tx -> keys.forEach(key -> tx.delete(table, key)));
    }
  }

  /**
   * The signs for a backup. Those of earlier releases count too: the backup has the group's own
   * commit unless that was deleted.
   */
  public static List<Moved> toSave(Rows rows, String streamId) {
    return rows.withPrefix(COMMITTED, streamId + "/").stream()
        .filter(moved -> !Boolean.FALSE.equals(moved.deleted))
        .toList();
  }

  public static void restore(MetadataEdit tx, String streamId, List<Moved> signs) {
    signs.stream()
        .filter(sign -> sign.addsTo(tx.get(COMMITTED, streamId + "/" + sign.group)))
        .forEach(sign -> tx.put(COMMITTED, streamId + "/" + sign.group, sign));
  }

  /**
   * Commits since the backup are lost, so the source's may again be the later ones, unless the
   * group is known to have been deleted.
   */
  public static void inherit(MetadataEdit tx, String streamId, Rows old, String oldId) {
    old.withPrefix(KEEPING, oldId + "/")
        .forEach(moved -> tx.put(KEEPING, streamId + "/" + moved.group, moved));
    restore(
        tx, streamId, toSave(old, oldId).stream().filter(moved -> moved.deleted != null).toList());
  }

  public static void forget(MetadataEdit tx, String streamId) {
    for (Table<Moved> table : List.of(COMMITTED, KEEPING)) {
      tx.withPrefix(table, streamId + "/")
          .forEach(moved -> tx.delete(table, streamId + "/" + moved.group));
    }
  }
}
