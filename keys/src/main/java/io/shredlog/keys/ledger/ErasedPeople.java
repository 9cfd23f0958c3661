package io.shredlog.keys.ledger;

import io.shredlog.keeper.Tombstones;
import io.shredlog.keys.table.RowTable;
import io.shredlog.sealing.KeyId;
import java.nio.ByteBuffer;

/** A node's copy of every tombstone. One thread adds; any thread reads. */
public final class ErasedPeople {
  // The tombstone at position p is row p - 1.
  private final RowTable rows = new RowTable(KeyId.SIZE);

  /** The position of a person's tombstone, or 0. */
  public long positionOf(long hi, long lo) {
    return rows.find(hi, lo) + 1L;
  }

  public boolean contains(long hi, long lo) {
    return positionOf(hi, lo) != 0;
  }

  /** Who was erased at a position. */
  public KeyId at(long position) {
    if (position < 1 || position > size()) {
      throw new IllegalArgumentException("no tombstone at " + position);
    }
    int row = (int) position - 1;
    return new KeyId(rows.longAt(row, 0), rows.longAt(row, Long.BYTES));
  }

  /** The last position held. */
  public long size() {
    return rows.size();
  }

  void add(Tombstones tombstones) {
    var row = ByteBuffer.allocate(KeyId.SIZE);
    for (int i = 0; i < tombstones.size(); i++) {
      if (tombstones.position(i) != size() + 1) {
        throw new IllegalStateException("the ledger skipped from position " + size());
      }
      rows.append(row.clear().putLong(tombstones.hi(i)).putLong(tombstones.lo(i)).array(), 0);
    }
  }
}
