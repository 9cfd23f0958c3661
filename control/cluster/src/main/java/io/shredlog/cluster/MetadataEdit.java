package io.shredlog.cluster;

/** Changes that happen together or not at all. Reads see the transaction's own writes. */
public interface MetadataEdit extends Rows {
  <V> void put(Table<V> table, String key, V row);

  void delete(Table<?> table, String key);

  /** The same rows, as a hint: the commit goes ahead though what was read here has changed. */
  Rows unchecked();

  /**
   * Has the commit sent to every node at once, and not gathered with later ones. An {@link
   * Metadata#awaitSpread} that follows then finds it there.
   */
  void hurry();
}
