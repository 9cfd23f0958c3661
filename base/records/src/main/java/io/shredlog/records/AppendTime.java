package io.shredlog.records;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * Batches whose events have the time at which they were appended. Kafka's format gives all the
 * events of such a batch one timestamp, which is in its header.
 */
public final class AppendTime {
  private static final int MAX_TIMESTAMP_AT = 35;
  private static final short FLAG = 8;

  private AppendTime() {}

  /** Gives a producer's events this time. A batch that is unsound stays so, to be refused. */
  public static void stamp(ByteBuffer batch, long epochMillis) {
    if (BatchHeader.isSound(batch)) {
      mark(batch.slice(), epochMillis);
    }
  }

  public static boolean isStamped(ByteBuffer batch) {
    return (batch.slice().getShort(BatchHeader.ATTRIBUTES_AT) & FLAG) != 0;
  }

  /** A copy of a stamped batch, whose events have the times that their producer gave them. */
  public static ByteBuffer asProduced(ByteBuffer batch) {
    ByteBuffer copy = ByteBuffer.allocate(batch.remaining()).put(batch.duplicate()).flip();
    copy.putShort(
        BatchHeader.ATTRIBUTES_AT, (short) (copy.getShort(BatchHeader.ATTRIBUTES_AT) & ~FLAG));
    return copy.putInt(BatchHeader.CRC_AT, BatchHeader.checksum(copy));
  }

  /** The same events and offsets as an uncompressed batch, in one marked batch for each time. */
  public static List<ByteBuffer> split(ByteBuffer batch) {
    if (BatchHeader.count(batch) == 0 || BatchHeader.isControl(batch)) {
      return List.of(batch);
    }
    EventBatch events = new EventBatch().read(batch.duplicate());
    var writer = new BatchWriter(Compression.NONE);
    for (int event = 0; event < events.count(); event++) {
      if (event > 0 && events.timestamp(event) != events.timestamp(event - 1)) {
        writer.endBatch();
      }
      writer.add(events, event);
    }
    List<ByteBuffer> each =
        BatchHeader.split(writer.coverThrough(BatchHeader.lastOffset(batch)).buffer());
    each.forEach(one -> mark(one, BatchHeader.maxTimestamp(one)));
    return each;
  }

  private static void mark(ByteBuffer batch, long epochMillis) {
    short attributes = batch.getShort(BatchHeader.ATTRIBUTES_AT);
    batch.putShort(BatchHeader.ATTRIBUTES_AT, (short) (attributes | FLAG));
    batch.putLong(MAX_TIMESTAMP_AT, epochMillis);
    batch.putInt(BatchHeader.CRC_AT, BatchHeader.checksum(batch));
  }
}
