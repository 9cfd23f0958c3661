package io.shredlog.log.fetch;

import io.shredlog.records.BatchHeader;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The two batches that only a filter makes: some of another's records, and none at all. */
final class WireBatches {
  private static final int LENGTH_AT = 8;
  private static final int AFTER_LENGTH = 12;
  private static final int CRC_AT = 17;
  private static final int AFTER_CRC = 21;
  private static final int LAST_DELTA_AT = 23;
  private static final int COUNT_AT = 57;

  private WireBatches() {}

  /** Corrects the header of a batch whose records were picked from the header's own batch. */
  static ByteBuffer finish(byte[] batch, int count, long endOffset) {
    var out = ByteBuffer.wrap(batch);
    long lastDelta = Math.min(endOffset - 1 - BatchHeader.baseOffset(out), Integer.MAX_VALUE);
    out.putInt(LENGTH_AT, batch.length - AFTER_LENGTH);
    out.putInt(LAST_DELTA_AT, (int) lastDelta).putInt(COUNT_AT, count);
    var crc = new CRC32C();
    crc.update(batch, AFTER_CRC, batch.length - AFTER_CRC);
    return out.putInt(CRC_AT, (int) crc.getValue());
  }

  /** A batch with no records, which moves its reader from one offset to another. */
  static ByteBuffer empty(long baseOffset, long endOffset) {
    var out = ByteBuffer.allocate(BatchHeader.SIZE);
    int none = -1;
    out.putLong(baseOffset).putInt(0).putInt(none).put((byte) 2).position(LAST_DELTA_AT + 4);
    out.putLong(none).putLong(none).putLong(none).putShort((short) none).putInt(none);
    return finish(out.array(), 0, endOffset);
  }
}
