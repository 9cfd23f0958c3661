package io.shredlog.cluster.marks;

import io.shredlog.cluster.HoldStamp;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import io.shredlog.env.Release;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An offset of each partition that the metadata keeps, since its log may not. It only rises. No
 * later event gets a lower offset, whatever is recovered.
 */
public final class SavedOffset {
  /** How far an operator has trimmed. A recovery can take that out of the log. */
  public static final SavedOffset TRIMMED = new SavedOffset("trims");

  /**
   * How far retention or a job's purge has deleted, here or in a restored partition's original, but
   * for what a legal hold kept.
   */
  public static final SavedOffset EXPIRED = new SavedOffset("inherited-expiries");

  /** Where a restore or an import ended, if sealing may have taken it past a limit of size. */
  public static final SavedOffset RESTORED = new SavedOffset("restored-ends");

  /**
   * Absent before release 0.7.0, the stamp stands for the holds that all below were checked for.
   */
  private record Row(int partition, long offset, @Nullable HoldStamp checked) {}

  /** By stream id and partition. */
  private final Table<Row> table;

  private SavedOffset(String tableName) {
    table = new Table<>(tableName, Row.class);
  }

  /** 0 if there is none. It is quick enough for every fetch. */
  public long of(Image image, String streamId, int partition) {
    Row saved = image.sizeOf(table) == 0 ? null : image.get(table, keyOf(streamId, partition));
    return saved == null ? 0 : saved.offset;
  }

  public void raise(MetadataEdit tx, String streamId, int partition, long offset) {
    Row before = tx.get(table, keyOf(streamId, partition));
    if (StreamInfo.withId(tx, streamId) != null && (before == null || before.offset < offset)) {
      tx.put(table, keyOf(streamId, partition), new Row(partition, offset, null));
    }
  }

  /**
   * The same, for events that have been checked against the holds of a stamp.
   *
   * @param overridden whether the operator's word covers what earlier trims deleted too
   */
  public void raiseChecked(
      MetadataEdit tx,
      String streamId,
      int partition,
      long offset,
      HoldStamp stamp,
      boolean overridden) {
    Row before = tx.get(table, keyOf(streamId, partition));
    raise(tx, streamId, partition, offset);
    Row raised = tx.get(table, keyOf(streamId, partition));
    if (raised != null
        && (before == null || overridden || stamp.equals(before.checked))
        && Releases.allows(tx, Release.V0_7)) {
      tx.put(table, keyOf(streamId, partition), new Row(partition, raised.offset, stamp));
    }
  }

  /** The offset, unless a hold may have been placed since the events below it were checked. */
  public long checkedOf(Image image, String streamId, int partition) {
    Row saved = image.get(table, keyOf(streamId, partition));
    return saved != null && HoldStamp.of(image).equals(saved.checked) ? saved.offset : 0;
  }

  /** For a stream that is deleted. */
  public static void forget(MetadataEdit tx, String streamId) {
    for (Table<Row> table : List.of(TRIMMED.table, EXPIRED.table, RESTORED.table)) {
      tx.withPrefix(table, streamId + "/")
          .forEach(saved -> tx.delete(table, keyOf(streamId, saved.partition)));
    }
  }

  private static String keyOf(String streamId, int partition) {
    return streamId + "/" + partition;
  }
}
