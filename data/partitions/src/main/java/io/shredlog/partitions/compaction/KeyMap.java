package io.shredlog.partitions.compaction;

import java.util.Arrays;
import java.util.stream.Stream;

/**
 * The last offset of each record key in a stretch of a partition. A key takes 16 bytes: 96 bits of
 * its {@linkplain KeyedEvents hash}, and its offset from the stretch's start. Among 45 million
 * keys, two are taken for one with a chance of about 1 in 10^14 at most.
 */
public final class KeyMap {
  private static final int SLOT_BYTES = 2 * Long.BYTES;
  private static final int LINE_LONGS = 64 / Long.BYTES;
  private static final double MOST_LOAD = 0.85;
  private static final long OFFSET_BITS = 0xffff_ffffL;

  /** Pieces of 256 KiB need no free stretch of the heap. */
  private static final int PIECE_SHIFT = 14;

  private static final int PIECE_SLOTS = 1 << PIECE_SHIFT;

  private final long[][] pieces;
  private final int slots;
  private long from;
  private int room;

  /** Keeps the compiler from dropping the reads. */
  private long prefetched;

  /** A map that takes that much memory. {@link #clear} it before use. */
  public KeyMap(long bytes) {
    slots = Math.clamp(bytes / SLOT_BYTES, 2, Integer.MAX_VALUE);
    pieces = new long[Math.ceilDiv(slots, PIECE_SLOTS)][2 * Math.min(slots, PIECE_SLOTS)];
  }

  /** The memory in which that many keys surely fit. */
  public static long bytesFor(long keys) {
    return SLOT_BYTES * (2 + (long) (Math.clamp(keys, 0, OFFSET_BITS) / MOST_LOAD));
  }

  /** Forgets every key, for a stretch that starts at an offset. */
  public void clear(long start) {
    from = start;
    room = (int) (slots * MOST_LOAD);
    Stream.of(pieces).forEach(piece -> Arrays.fill(piece, 0));
  }

  /**
   * Brings a window's slots into the processor's cache. Nothing branches on what is read, so the
   * waits for memory overlap, as those of {@link #find} can't.
   */
  void prefetch(KeyedEvents rows) {
    long seen = prefetched;
    for (int event = 0; event < rows.events.count(); event++) {
      int slot = firstSlot(rows.lo(event));
      long[] piece = pieces[slot >>> PIECE_SHIFT];
      int at = 2 * (slot & (PIECE_SLOTS - 1));
      seen += piece[at] + piece[Math.min(at + LINE_LONGS, piece.length - 1)];
    }
    prefetched = seen;
  }

  /** Notes a key's later offset. Gives false if there is no room for the key, or for the offset. */
  public boolean put(long hi, long lo, long offset) {
    int slot = find(hi, lo);
    long[] piece = pieces[slot >>> PIECE_SHIFT];
    int at = 2 * (slot & (PIECE_SLOTS - 1));
    if (offset - from >= OFFSET_BITS || (piece[at + 1] == 0 && --room < 0)) {
      return false;
    }
    piece[at] = hi;
    piece[at + 1] = (lo & ~OFFSET_BITS) | (offset - from + 1);
    return true;
  }

  /** The key's last offset, or -1. */
  public long get(long hi, long lo) {
    int slot = find(hi, lo);
    long stored = pieces[slot >>> PIECE_SHIFT][2 * (slot & (PIECE_SLOTS - 1)) + 1];
    return stored == 0 ? -1 : from + (stored & OFFSET_BITS) - 1;
  }

  private int firstSlot(long lo) {
    return (int) (((lo & OFFSET_BITS) * slots) >>> Integer.SIZE);
  }

  /** The key's slot, or the free one that it would take. */
  private int find(long hi, long lo) {
    int slot = firstSlot(lo);
    while (true) {
      long[] piece = pieces[slot >>> PIECE_SHIFT];
      int at = 2 * (slot & (PIECE_SLOTS - 1));
      if (piece[at + 1] == 0 || (piece[at] == hi && ((piece[at + 1] ^ lo) & ~OFFSET_BITS) == 0)) {
        return slot;
      }
      slot = slot + 1 == slots ? 0 : slot + 1;
    }
  }
}
