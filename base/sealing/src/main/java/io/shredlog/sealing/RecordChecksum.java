package io.shredlog.sealing;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The checksum that ends a record sealed after keys were lost, or with binary holes. With it, a
 * record that is intact and has no key can be told from one that was altered.
 */
final class RecordChecksum {
  static final int SIZE = Integer.BYTES;

  private RecordChecksum() {}

  /** Writes the checksum of a span just after it, or that of its {@link NamesAsText}. */
  static void write(byte[] record, int start, int end, boolean asText) {
    ByteBuffer.wrap(record)
        .putInt(end, asText ? ofText(record, start, end) : of(record, start, end));
  }

  /** Whether a span ends with the checksum of the rest of it. */
  static boolean holds(byte[] record, int start, int end) {
    int stored = ByteBuffer.wrap(record).getInt(end - SIZE);
    return stored == of(record, start, end - SIZE) || stored == ofText(record, start, end - SIZE);
  }

  private static int ofText(byte[] record, int start, int end) {
    byte[] text = new NamesAsText().of(record, start, end);
    return text == null ? of(record, start, end) : of(text, 0, text.length);
  }

  private static int of(byte[] record, int start, int end) {
    var crc = new CRC32C();
    crc.update(record, start, end - start);
    return (int) crc.getValue();
  }
}
