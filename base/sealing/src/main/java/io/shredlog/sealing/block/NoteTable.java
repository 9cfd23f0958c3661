package io.shredlog.sealing.block;

import io.shredlog.records.Bytes;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.CRC32C;

/**
 * Writes the notes of one entity type's binary holes. Events of one outline have the same notes, so
 * each text of them is stored once in a block, and is then named by its number.
 */
final class NoteTable {
  private static final int RECENT_BITS = 6;

  private record Known(byte[] notes, int number) {
    boolean isAt(byte[] bytes, int start, int end) {
      return Arrays.equals(notes, 0, notes.length, bytes, start, end);
    }
  }

  private static final Known NOTHING = new Known(new byte[0], -1);

  // Notes whose checksum another has taken are stored again.
  private final Map<Long, Known> byChecksum = new HashMap<>();
  private final CRC32C crc = new CRC32C();
  private int count;

  // By their length, which spares most events the hashing of their notes.
  private final Known[] recent = new Known[1 << RECENT_BITS];

  NoteTable() {
    Arrays.fill(recent, NOTHING);
  }

  void clear() {
    if (count > 0) {
      byChecksum.clear();
      count = 0;
      Arrays.fill(recent, NOTHING);
    }
  }

  /** The span is not empty. */
  void write(byte[] bytes, int start, int end, Bytes to) {
    int slot = (end - start) & (recent.length - 1);
    Known known = recent[slot];
    if (known.isAt(bytes, start, end)) {
      to.putVarint(known.number());
      return;
    }
    crc.reset();
    crc.update(bytes, start, end - start);
    known = byChecksum.getOrDefault(crc.getValue(), NOTHING);
    if (known.isAt(bytes, start, end)) {
      to.putVarint(known.number());
    } else {
      known = new Known(Arrays.copyOfRange(bytes, start, end), count++);
      byChecksum.put(crc.getValue(), known);
      to.putVarint(known.number());
      to.putField(bytes, start, end - start);
    }
    recent[slot] = known;
  }
}
