package io.shredlog.cluster.marks;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Table;

/**
 * Marks a stream that takes no appends before its deletion, while its last offsets are read and the
 * last of it is searched for held people's events; or no loads before its promotion. Either commits
 * only if its own mark still stands, so anyone may lift one.
 *
 * @param token drawn for one deletion or promotion
 */
public record Closing(String streamId, String token) implements PassingMark {
  /** By stream id. */
  public static final Table<Closing> TABLE = new Table<>("closing", Closing.class);

  @Override
  public Table<Closing> table() {
    return TABLE;
  }

  public void saveIn(MetadataEdit tx) {
    tx.put(TABLE, streamId, this);
  }
}
