package io.shredlog.cluster.marks;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Table;
import org.jspecify.annotations.Nullable;

/**
 * Marks a stream whose plaintext can be scrubbed, as its writers are sealed. It serves only to tell
 * users what an erasure waits for.
 *
 * @param afterBackfill a backfill is running, and the scrub gives way to it
 */
public record ScrubTurn(boolean afterBackfill) {
  /** By stream id. */
  public static final Table<ScrubTurn> TABLE = new Table<>("scrub-turns", ScrubTurn.class);

  /** Sets or lifts the mark. */
  public static void set(MetadataEdit tx, String streamId, @Nullable ScrubTurn turn) {
    if (turn != null) {
      tx.put(TABLE, streamId, turn);
    } else if (tx.get(TABLE, streamId) != null) {
      tx.delete(TABLE, streamId);
    }
  }
}
