package io.shredlog.log;

import io.shredlog.records.BatchHeader;
import io.shredlog.sealing.Form;
import java.nio.ByteBuffer;

/**
 * One Kafka v2 batch as it is on disk, perhaps compressed. Its form comes from where it is stored,
 * never from its content.
 *
 * @param bytes a heap buffer; the batch lies between its position and its limit, so read a
 *     duplicate
 */
public record StoredBatch(ByteBuffer bytes, Form form) {
  /** The first offset that the batch covers. */
  public long baseOffset() {
    return BatchHeader.baseOffset(bytes);
  }

  /** The offset after the last that the batch covers. */
  public long endOffset() {
    return BatchHeader.lastOffset(bytes) + 1;
  }
}
