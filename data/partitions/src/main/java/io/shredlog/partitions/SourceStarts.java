package io.shredlog.partitions;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import java.util.List;

/**
 * Where each partition begins in the topic that a stream is imported from. Retention stops there:
 * Kafka keeps events well past its limits, and a consumer that has yet to move may be among them.
 */
public record SourceStarts(List<Long> offsets) {
  /** By stream id. */
  public static final Table<SourceStarts> TABLE = new Table<>("source-starts", SourceStarts.class);

  /** The offset of a partition that holds retention up no longer. */
  public static final long NONE = Long.MAX_VALUE;

  /** The offset from which retention must keep a partition's events. */
  public static long of(Rows rows, String streamId, int partition) {
    SourceStarts starts = rows.get(TABLE, streamId);
    PlaintextCopy source = rows.get(PlaintextCopy.TABLE, PlaintextCopy.idOfSource(streamId));
    // After a takeover there may be no import to remove the row.
    boolean gone = source != null && source.writtenOff() != null;
    return starts == null || gone || partition >= starts.offsets.size()
        ? NONE
        : starts.offsets.get(partition);
  }

  public void saveIn(MetadataEdit tx, String streamId) {
    tx.put(TABLE, streamId, this);
  }

  public static void remove(MetadataEdit tx, String streamId) {
    tx.delete(TABLE, streamId);
  }
}
