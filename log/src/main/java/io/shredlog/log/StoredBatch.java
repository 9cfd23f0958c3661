package io.shredlog.log;

import io.shredlog.sealing.Form;
import java.nio.ByteBuffer;

/**
 * One Kafka v2 batch as it is on disk, perhaps compressed. Its form comes from where it is stored,
 * never from its content.
 *
 * @param bytes a heap buffer; the batch lies between its position and its limit
 */
public record StoredBatch(ByteBuffer bytes, Form form) {
  private static final int LAST_OFFSET_DELTA_AT = 23;
  private static final int MAX_TIMESTAMP_AT = 35;
  private static final int COUNT_AT = 57;

  /** The first offset that the batch covers. */
  public long baseOffset() {
    return bytes.getLong(bytes.position());
  }

  /** The offset after the last that the batch covers. */
  public long endOffset() {
    return baseOffset() + bytes.getInt(bytes.position() + LAST_OFFSET_DELTA_AT) + 1;
  }

  /** The highest timestamp of its events. */
  public long maxTimestamp() {
    return bytes.getLong(bytes.position() + MAX_TIMESTAMP_AT);
  }

  /** How many events it holds. */
  public int count() {
    return bytes.getInt(bytes.position() + COUNT_AT);
  }
}
