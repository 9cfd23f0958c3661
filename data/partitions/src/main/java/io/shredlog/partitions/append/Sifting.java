package io.shredlog.partitions.append;

import io.shredlog.partitions.Appender;
import io.shredlog.partitions.Appender.RecordError;
import io.shredlog.records.AppendTime;
import io.shredlog.records.BadBatchException;
import io.shredlog.records.BatchHeader;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.EventBatch;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes the bad events out of an unnumbered batch. */
final class Sifting {
  private Sifting() {}

  /** The batch without those events, or null if that leaves none, or it is too large to read. */
  static @Nullable ByteBuffer without(ByteBuffer batch, List<RecordError> errors) {
    var bad = new BitSet();
    errors.forEach(error -> bad.set(error.index()));
    boolean stamped = AppendTime.isStamped(batch);
    EventBatch all;
    try {
      ByteBuffer produced = stamped ? AppendTime.asProduced(batch) : batch.duplicate();
      all = new EventBatch().read(produced, Appender.MAX_BATCH_BYTES);
    } catch (BadBatchException tooLarge) {
      return null;
    }
    var good = new EventBatch();
    for (int n = bad.nextClearBit(0); n < all.count(); n = bad.nextClearBit(n + 1)) {
      good.beginEvent().put(all.bytes(), all.bodyStart(n), all.bodyLength(n));
      good.endEvent(good.count(), all.timestamp(n));
    }
    if (good.count() == 0) {
      return null;
    }
    var rest = ByteBuffer.wrap(new BatchWriter(Compression.NONE).addAll(good).toArray());
    if (stamped) {
      AppendTime.stamp(rest, BatchHeader.maxTimestamp(batch));
    }
    return rest;
  }
}
