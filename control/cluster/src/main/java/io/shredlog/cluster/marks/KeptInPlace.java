package io.shredlog.cluster.marks;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Table;

/**
 * Marks a stream whose replicas are not moved merely to even the nodes, because copying them would
 * slow work that is more urgent. They still leave a node that is lost or draining, and a zone that
 * has two.
 */
public record KeptInPlace(String streamId) {
  /** By stream id. */
  public static final Table<KeptInPlace> TABLE = new Table<>("kept-in-place", KeptInPlace.class);

  /** Sets or lifts the mark. */
  public static void set(MetadataEdit tx, String streamId, boolean kept) {
    if (kept != (tx.get(TABLE, streamId) != null)) {
      if (kept) {
        tx.put(TABLE, streamId, new KeptInPlace(streamId));
      } else {
        tx.delete(TABLE, streamId);
      }
    }
  }
}
