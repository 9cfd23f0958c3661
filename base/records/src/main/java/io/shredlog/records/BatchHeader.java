package io.shredlog.records;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Reads the header of the batch at a buffer's position, without decoding its records. Nothing here
 * moves the position. Call {@link #check} first on bytes that nothing else vouches for.
 */
public final class BatchHeader {
  /** The header's size in bytes. */
  public static final int SIZE = 61;

  static final int LENGTH_AT = 8;
  static final int LEADER_EPOCH_AT = 12;
  static final int MAGIC_AT = 16;
  static final int CRC_AT = 17;
  static final int ATTRIBUTES_AT = 21;
  static final int LAST_DELTA_AT = 23;
  static final int COUNT_AT = 57;
  static final byte MAGIC = 2;

  /** What a header says of its batch's events. */
  public record Span(
      int count, long baseOffset, long lastOffset, long baseTimestamp, long maxTimestamp) {}

  private BatchHeader() {}

  /** Fills in the header of a batch that is the whole buffer, and is otherwise complete. */
  static void write(
      ByteBuffer batch,
      int codec,
      Span span,
      long producerId,
      short producerEpoch,
      int baseSequence) {
    int noLeaderEpoch = -1;
    batch
        .putLong(span.baseOffset)
        .putInt(batch.limit() - LEADER_EPOCH_AT)
        .putInt(noLeaderEpoch)
        .put(MAGIC)
        .position(ATTRIBUTES_AT)
        .putShort((short) codec)
        .putInt((int) (span.lastOffset - span.baseOffset))
        .putLong(span.baseTimestamp)
        .putLong(span.maxTimestamp)
        .putLong(producerId)
        .putShort(producerEpoch)
        .putInt(baseSequence)
        .putInt(span.count)
        .rewind();
    batch.putInt(CRC_AT, checksum(batch));
  }

  /**
   * Checks that a whole version 2 batch is there and that its checksum holds.
   *
   * @throws BadBatchException if not
   */
  public static void check(ByteBuffer batch) {
    if (batch.remaining() > MAGIC_AT && batch.get(batch.position() + MAGIC_AT) != MAGIC) {
      throw new BadBatchException(
          BadBatchException.Reason.UNSUPPORTED,
          "Only message format 2 is supported. Use a client for Kafka 0.11 or later.");
    }
    if (batch.remaining() < SIZE || size(batch) < SIZE || size(batch) > batch.remaining()) {
      throw BadBatchException.corrupt("its length is wrong");
    }
    if (checksum(batch) != batch.getInt(batch.position() + CRC_AT)) {
      throw BadBatchException.corrupt("its checksum is wrong");
    }
  }

  /** Whether {@link #check} passes. */
  public static boolean isSound(ByteBuffer batch) {
    try {
      check(batch);
      return true;
    } catch (BadBatchException unsound) {
      return false;
    }
  }

  static int checksum(ByteBuffer batch) {
    var crc = new CRC32C();
    crc.update(batch.slice(batch.position() + ATTRIBUTES_AT, size(batch) - ATTRIBUTES_AT));
    return (int) crc.getValue();
  }

  /** The whole batch's size in bytes, header included. */
  public static int size(ByteBuffer batch) {
    return LEADER_EPOCH_AT + batch.getInt(batch.position() + LENGTH_AT);
  }

  /** A view of each of the batches that fill the rest of a buffer. */
  public static List<ByteBuffer> split(ByteBuffer batches) {
    var each = new ArrayList<ByteBuffer>();
    for (ByteBuffer rest = batches.duplicate(); rest.hasRemaining(); ) {
      each.add(rest.slice(rest.position(), size(rest)));
      rest.position(rest.position() + size(rest));
    }
    return each;
  }

  public static long baseOffset(ByteBuffer batch) {
    return batch.getLong(batch.position());
  }

  /** The last offset that the batch covers, which may lie past its last event. */
  public static long lastOffset(ByteBuffer batch) {
    return baseOffset(batch) + lastDelta(batch);
  }

  static int lastDelta(ByteBuffer batch) {
    return batch.getInt(batch.position() + LAST_DELTA_AT);
  }

  /** A view of what follows the header. */
  static ByteBuffer records(ByteBuffer batch) {
    return batch.slice(batch.position() + SIZE, size(batch) - SIZE);
  }

  /** The timestamp of a record that has this delta. */
  static long timestampOf(ByteBuffer batch, long delta) {
    return hasAppendTime(batch) ? maxTimestamp(batch) : baseTimestamp(batch) + delta;
  }

  /** Moves the batch and all its events to other offsets. The checksum stays valid. */
  public static void setBaseOffset(ByteBuffer batch, long offset) {
    batch.putLong(batch.position(), offset);
  }

  /** Kafka's codec number: 0 for none, then gzip, snappy, lz4 and zstd. */
  public static int codec(ByteBuffer batch) {
    return attributes(batch) & 7;
  }

  /** Whether its codec is zstd or lz4, which are compact and can be read a little at a time. */
  public static boolean isWellCompressed(ByteBuffer batch) {
    return (codec(batch) == Compression.ZSTD.codec && ZstdFrames.canBeStreamed(records(batch)))
        || codec(batch) == Compression.LZ4_CODEC;
  }

  /** Whether its codec is one that only we write, which a client must neither send nor get. */
  public static boolean hasOwnCodec(ByteBuffer batch) {
    return codec(batch) == Compression.SPLIT.codec;
  }

  public static boolean hasAppendTime(ByteBuffer batch) {
    return (attributes(batch) & 8) != 0;
  }

  public static boolean isTransactional(ByteBuffer batch) {
    return (attributes(batch) & 16) != 0;
  }

  /** Makes a sound batch of a transaction an ordinary one. Gives whether it was such a batch. */
  public static boolean takeTransactionalFlag(ByteBuffer batch) {
    if (!isSound(batch) || !isTransactional(batch)) {
      return false;
    }
    ByteBuffer own = batch.slice();
    own.putShort(ATTRIBUTES_AT, (short) (attributes(batch) & ~16));
    own.putInt(CRC_AT, checksum(own));
    return true;
  }

  public static boolean isControl(ByteBuffer batch) {
    return (attributes(batch) & 32) != 0;
  }

  public static long baseTimestamp(ByteBuffer batch) {
    return batch.getLong(batch.position() + 27);
  }

  /** Exact in a batch from {@link BatchWriter}. A producer may leave it unset. */
  public static long maxTimestamp(ByteBuffer batch) {
    return batch.getLong(batch.position() + 35);
  }

  /** The idempotent producer, or -1. */
  public static long producerId(ByteBuffer batch) {
    return batch.getLong(batch.position() + 43);
  }

  public static short producerEpoch(ByteBuffer batch) {
    return batch.getShort(batch.position() + 51);
  }

  public static int baseSequence(ByteBuffer batch) {
    return batch.getInt(batch.position() + 53);
  }

  /** How many events the batch holds. */
  public static int count(ByteBuffer batch) {
    return batch.getInt(batch.position() + COUNT_AT);
  }

  private static int attributes(ByteBuffer batch) {
    return batch.getShort(batch.position() + ATTRIBUTES_AT);
  }
}
