package io.shredlog.sealing.block;

import io.shredlog.sealing.ids.IdHasher;
import io.shredlog.sealing.ids.PersonHasher;
import java.util.Arrays;

/**
 * The key ids that assembled events still lack. A hash is one long chain of steps, so the processor
 * can overlap several if they come one after another.
 */
final class DueKeyIds {
  private static final int START = 0;
  private static final int MARKS = 1;
  private static final int CODE = 2;
  private static final int PLACE = 3;
  private static final int COLUMNS = 4;
  private static final int MANY = 32;

  private final IdHasher hash = new IdHasher();
  private final PersonHasher hasher;
  private final byte[][] prefixes;
  private int[] rows = new int[2 * MANY * COLUMNS];
  private int used;

  DueKeyIds(PersonHasher hasher, byte[][] prefixes) {
    this.hasher = hasher;
    this.prefixes = prefixes;
  }

  /** Stands for those added so far. */
  int mark() {
    return used;
  }

  /** The code is twice the prefix's number, plus the key id's last bit. */
  void add(int scalarStart, int scalarMarks, int code, int place) {
    if (used == rows.length) {
      rows = Arrays.copyOf(rows, 2 * used);
    }
    rows[used + START] = scalarStart;
    rows[used + MARKS] = scalarMarks;
    rows[used + CODE] = code;
    rows[used + PLACE] = place;
    used += COLUMNS;
  }

  /** Says that the places added since a mark have moved. */
  void move(int mark, int distance) {
    for (int row = mark; row < used; row += COLUMNS) {
      rows[row + PLACE] += distance;
    }
  }

  void forget() {
    used = 0;
  }

  /** Between events, writes them once they are enough to overlap, while those are still cached. */
  void writeIfMany(byte[] events) {
    if (used >= MANY * COLUMNS) {
      write(events);
    }
  }

  /** Writes them all into the events. */
  void write(byte[] events) {
    for (int row = 0; row < used; row += COLUMNS) {
      int code = rows[row + CODE];
      Scalars.hash(events, rows[row + START], rows[row + MARKS], prefixes[code >> 1], hasher, hash);
      LongAccess.setBigEndian(events, rows[row + PLACE], hash.hi());
      LongAccess.setBigEndian(events, rows[row + PLACE] + Long.BYTES, hash.lo() | (code & 1));
    }
    used = 0;
  }
}
