package io.shredlog.migration.model;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;

/**
 * How far people may have been reported erased with no scrub of a stream, because it had no
 * plaintext then. Only a report that goes further shows that a scrub has been recorded.
 */
public record ScrubStart(long position) {
  /** By stream id. */
  public static final Table<ScrubStart> TABLE = new Table<>("scrub-starts", ScrubStart.class);

  public static long of(Rows rows, String streamId) {
    ScrubStart start = rows.get(TABLE, streamId);
    return start == null ? 0 : start.position;
  }

  /** Whether the stream has a policy and its plaintext, and no disk has set out to scrub it. */
  public static boolean isOpen(Rows rows, String streamId) {
    StreamInfo stream = StreamInfo.withId(rows, streamId);
    return stream != null
        && stream.migrating()
        && stream.oldestGeneration() == 0
        && rows.get(ScrubFloor.TABLE, streamId) == null
        && ScrubReach.of(rows, streamId) == 0;
  }

  /** Records a position that was reached before the transaction, if that is still open. */
  public static void raise(MetadataEdit tx, String streamId, long position) {
    ScrubStart start = tx.get(TABLE, streamId);
    if ((start == null || start.position < position) && isOpen(tx, streamId)) {
      tx.put(TABLE, streamId, new ScrubStart(position));
    }
  }

  public static void remove(MetadataEdit tx, String streamId) {
    tx.delete(TABLE, streamId);
  }
}
