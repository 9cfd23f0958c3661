package io.shredlog.keyshards.ledger;

import io.shredlog.keeper.ErasureEntries;
import io.shredlog.keyshards.table.IdHash;
import io.shredlog.keyshards.table.RowTable;
import io.shredlog.sealing.ids.KeyId;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLongArray;

/** A node's copy of every erasure entry. One thread adds; any thread reads. */
public final class ErasedPeople {
  /** The filter for so few erasure entries stays in the processor's nearest cache. */
  private static final int FEW = 1024;

  /** A Bloom filter, whose number of words is a power of two. */
  private record Filter(AtomicLongArray words) {
    void add(long hash) {
      words.set(wordOf(hash), words.get(wordOf(hash)) | bitsOf(hash));
    }

    boolean rulesOut(long hash) {
      return (~words.get(wordOf(hash)) & bitsOf(hash)) != 0;
    }

    private int wordOf(long hash) {
      return (int) (hash >>> 48) & (words.length() - 1);
    }

    private static long bitsOf(long hash) {
      return 1L << (hash >>> 30) | 1L << (hash >>> 36) | 1L << (hash >>> 42);
    }
  }

  // The erasure entry at position p is row p - 1.
  private final RowTable rows = new RowTable(KeyId.SIZE);

  // Nearly everyone asked about is living. This Bloom filter says so from the processor's cache,
  // until there are about a million erasure entries.
  private final Filter filter = new Filter(new AtomicLongArray(1 << 15));
  private final Filter filterOfFew = new Filter(new AtomicLongArray(FEW / 2));

  /**
   * A test of the size would go one way until a storm, which would then undo much compiled code.
   */
  private volatile Filter inUse = filterOfFew;

  /** The position of a person's erasure entry, or 0. */
  public long positionOf(long hi, long lo) {
    return inUse.rulesOut(IdHash.of(hi, lo)) ? 0 : rows.find(hi, lo) + 1L;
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

  void add(ErasureEntries erasureEntries) {
    var row = ByteBuffer.allocate(KeyId.SIZE);
    for (int i = 0; i < erasureEntries.size(); i++) {
      if (erasureEntries.position(i) != size() + 1) {
        throw new IllegalStateException("the ledger skipped from position " + size());
      }
      long hash = IdHash.of(erasureEntries.hi(i), erasureEntries.lo(i));
      filter.add(hash);
      filterOfFew.add(hash);
      rows.append(
          row.clear().putLong(erasureEntries.hi(i)).putLong(erasureEntries.lo(i)).array(), 0);
    }
    inUse = size() <= FEW ? filterOfFew : filter;
  }
}
