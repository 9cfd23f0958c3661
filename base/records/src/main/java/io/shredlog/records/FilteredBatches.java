package io.shredlog.records;

import java.nio.ByteBuffer;
import java.util.List;

/** The batches that only a filter or a gap makes: some of another's records, and none at all. */
public final class FilteredBatches {
  private static final short TRANSACTIONAL_CONTROL = 16 | 32;

  private FilteredBatches() {}

  /** Corrects the header of a batch whose records were picked from the header's own batch. */
  public static ByteBuffer finish(byte[] batch, int count, long endOffset) {
    var out = ByteBuffer.wrap(batch);
    long lastDelta = Math.min(endOffset - 1 - BatchHeader.baseOffset(out), Integer.MAX_VALUE);
    out.putInt(BatchHeader.LENGTH_AT, batch.length - BatchHeader.LEADER_EPOCH_AT);
    out.putInt(BatchHeader.LAST_DELTA_AT, (int) lastDelta).putInt(BatchHeader.COUNT_AT, count);
    return out.putInt(BatchHeader.CRC_AT, BatchHeader.checksum(out));
  }

  /** Corrects the header of an uncompressed batch whose records have since been compressed. */
  public static ByteBuffer withCodec(byte[] batch, int codec) {
    var out = ByteBuffer.wrap(batch);
    out.putShort(
        BatchHeader.ATTRIBUTES_AT, (short) (out.getShort(BatchHeader.ATTRIBUTES_AT) | codec));
    return finish(batch, BatchHeader.count(out), BatchHeader.lastOffset(out) + 1);
  }

  /**
   * Moves a reader that stalls or fails on an empty batch from one offset to another. Its only
   * record is blank and lies before the offset that was asked for, so every client drops it.
   */
  public static ByteBuffer placeholder(long fromOffset, long endOffset) {
    return placeholder(fromOffset, endOffset, new Event(0, 0, null, null, List.of()));
  }

  /** The same, with an event's key and value in its record. */
  public static ByteBuffer placeholder(long fromOffset, long endOffset, Event like) {
    var only =
        EventBatch.of(List.of(new Event(fromOffset - 1, 0, like.key(), like.value(), List.of())));
    return ByteBuffer.wrap(BatchWriter.uncompressed(only, endOffset - 1));
  }

  /**
   * The marker that commits a transaction, as Kafka ends one with. A client that knows markers
   * gives its application nothing, and moves past the offset.
   */
  public static ByteBuffer marker(long offset) {
    byte[] commit = {0, 0, 0, 1};
    byte[] coordinatorEpoch = new byte[Short.BYTES + Integer.BYTES];
    var marker = EventBatch.of(List.of(new Event(offset, 0, commit, coordinatorEpoch, List.of())));
    var out = ByteBuffer.wrap(BatchWriter.uncompressed(marker, offset));
    out.putShort(BatchHeader.ATTRIBUTES_AT, TRANSACTIONAL_CONTROL);
    return out.putInt(BatchHeader.CRC_AT, BatchHeader.checksum(out));
  }

  /**
   * A batch with no records, which moves its reader from one offset to another. Of a gap that is
   * longer than any batch can be, it covers the end.
   */
  public static ByteBuffer empty(long fromOffset, long endOffset) {
    var out = ByteBuffer.allocate(BatchHeader.SIZE);
    int none = -1;
    out.putLong(Math.max(fromOffset, endOffset - Integer.MAX_VALUE))
        .putInt(0)
        .putInt(none)
        .put(BatchHeader.MAGIC)
        .position(BatchHeader.LAST_DELTA_AT + Integer.BYTES);
    out.putLong(none).putLong(none).putLong(none).putShort((short) none).putInt(none);
    return finish(out.array(), 0, endOffset);
  }
}
