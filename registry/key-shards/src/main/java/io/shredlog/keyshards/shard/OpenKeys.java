package io.shredlog.keyshards.shard;

import static io.shredlog.sealing.KeyBatch.KEY_SIZE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.shredlog.keeper.ShardKeyring;
import io.shredlog.keyshards.ledger.ErasedPeople;
import io.shredlog.keyshards.table.ReadAhead;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.ref.Cleaner;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One table's keys, unwrapped once under one keyring and kept by slot, off the heap. One thread at
 * a time fills it; any thread reads, with no lock.
 *
 * <p>Invariant: each word is either zero or that word of the slot's key. So a reader that meets no
 * zero has the whole key, whatever it raced with, and any other unwraps the key itself.
 */
final class OpenKeys {
  private static final Cleaner CLEANER = Cleaner.create();
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  /** A chunk of the largest size is one huge page. */
  private static final int MOST_CHUNK_BITS = 16;

  private static final int LEAST_CHUNK_BITS = 7;
  private static final int MOST_CHUNKS = 1 << 13;

  /** An erasure waits for no more unwrapping than this. */
  private static final int ROWS_PER_LOCK = 256;

  private static final int ROWS_PER_STEP = 16 * ROWS_PER_LOCK;

  private record Chunk(long number, MemorySegment keys) {}

  private final ShardTable table;
  private final ShardKeyring keyring;
  private final ErasedPeople erased;
  private final int chunkBits;
  private final AtomicReferenceArray<Chunk> chunks;
  private final Arena arena = Arena.ofShared();
  private final Cleaner.Cleanable freeing = CLEANER.register(this, arena::close);
  private final long[] id = new long[2];
  private volatile int filledRows;
  private volatile boolean closed;

  OpenKeys(ShardTable table, ShardKeyring keyring, ErasedPeople erased, long mostBytes) {
    this.erased = erased;
    this.table = table;
    this.keyring = keyring;
    this.chunkBits = chunkBitsFor(table);
    this.chunks = new AtomicReferenceArray<>(Math.clamp(mostBytes / chunkBytes(), 0, MOST_CHUNKS));
  }

  boolean isOf(ShardTable rows) {
    return table.equals(rows);
  }

  /** Whether the table has grown enough to deserve larger chunks. */
  boolean outgrown() {
    return chunkBits != chunkBitsFor(table);
  }

  boolean isBehind() {
    return !closed && filledRows < table.size();
  }

  long bytes() {
    return IntStream.range(0, chunks.length()).filter(at -> chunks.get(at) != null).count()
        * chunkBytes();
  }

  /** Writes out a slot's key, if it is here. A negative slot never is. */
  boolean copy(long slot, byte[] into, int offset) {
    Chunk chunk = chunkOf(slot);
    if (chunk == null) {
      return false;
    }
    boolean whole = true;
    for (int at = 0; whole && at < KEY_SIZE; at += Long.BYTES) {
      long word = wordOf(chunk, slot, at);
      WORDS.set(into, offset + at, word);
      whole = word != 0;
    }
    if (!whole) {
      Arrays.fill(into, offset, offset + KEY_SIZE, (byte) 0);
    }
    return whole;
  }

  /** Whether any word of a slot's key is here. */
  boolean holdsAnyOf(long slot) {
    Chunk chunk = chunkOf(slot);
    return chunk != null
        && IntStream.range(0, KEY_SIZE / Long.BYTES)
            .anyMatch(word -> wordOf(chunk, slot, word * Long.BYTES) != 0);
  }

  /** Brings some slots' keys into the processor's cache, with the waits overlapping. */
  void readAhead(long[] slots, int from, int to, ReadAhead ahead) {
    for (int i = from; i < to; i++) {
      Chunk chunk = chunkOf(slots[i]);
      if (chunk != null) {
        ahead.want(chunk.keys, startOf(slots[i]));
      }
    }
    try {
      ahead.read();
    } catch (IllegalStateException freedMeanwhile) {
      // The keys are then found to be missing.
    }
  }

  /** Unwraps the next rows, for about a millisecond. */
  void fillSome() {
    int end = (int) Math.min(table.size(), (long) filledRows + ROWS_PER_STEP);
    while (filledRows < end && !closed) {
      fill(filledRows, Math.min(end, filledRows + ROWS_PER_LOCK));
    }
  }

  /** Zeroes a key. Puncture its slot first, so that it can't be filled in again. */
  synchronized void forget(long slot) {
    Chunk chunk = closed ? null : chunkOf(slot);
    if (chunk != null) {
      chunk.keys.asSlice(startOf(slot), KEY_SIZE).fill((byte) 0);
    }
  }

  /** Zeroes every key, and frees the memory at once. */
  synchronized void close() {
    closed = true;
    for (int place = 0; place < chunks.length(); place++) {
      Chunk chunk = chunks.getAndSet(place, null);
      if (chunk != null) {
        chunk.keys.fill((byte) 0);
      }
    }
    freeing.clean();
  }

  private synchronized void fill(int from, int to) {
    byte[] key = new byte[KEY_SIZE];
    for (int row = from; row < to && !closed; row++) {
      Chunk chunk = isLiving(row) ? chunkMadeFor(table.slot(row)) : null;
      if (chunk != null && table.unwrap(row, keyring, key, 0)) {
        long start = startOf(table.slot(row));
        for (int at = 0; at < KEY_SIZE; at += Long.BYTES) {
          chunk.keys.set(JAVA_LONG, start + at, (long) WORDS.get(key, at));
        }
      }
    }
    Arrays.fill(key, (byte) 0);
    filledRows = to;
  }

  /** A row may arrive after its person's erasure entry, which then had no slot to puncture. */
  private boolean isLiving(int row) {
    table.copyId(row, id, 0);
    return table.erasedAt(row) == 0 && !erased.contains(id[0], id[1]);
  }

  /** Null if another chunk has the place, as happens once the memory allowed is used up. */
  private @Nullable Chunk chunkMadeFor(long slot) {
    if (chunks.length() > 0 && chunks.get(placeOf(slot)) == null) {
      chunks.set(
          placeOf(slot), new Chunk(slot >>> chunkBits, arena.allocate(chunkBytes(), chunkBytes())));
    }
    return chunkOf(slot);
  }

  private @Nullable Chunk chunkOf(long slot) {
    Chunk chunk = slot < 0 || chunks.length() == 0 ? null : chunks.get(placeOf(slot));
    return chunk != null && chunk.number == slot >>> chunkBits ? chunk : null;
  }

  // Each epoch's slots start at a multiple of 2^32, and its chunks well away from the last's.
  private int placeOf(long slot) {
    int within = (int) slot >>> chunkBits;
    return (within + (int) (slot >>> Integer.SIZE) * (chunks.length() * 5 / 8)) % chunks.length();
  }

  private long wordOf(Chunk chunk, long slot, int at) {
    try {
      return chunk.keys.get(JAVA_LONG, startOf(slot) + at);
    } catch (IllegalStateException freedMeanwhile) {
      return 0;
    }
  }

  private long startOf(long slot) {
    return (slot & ((1L << chunkBits) - 1)) * KEY_SIZE;
  }

  private long chunkBytes() {
    return (long) KEY_SIZE << chunkBits;
  }

  private static int chunkBitsFor(ShardTable table) {
    int bits = Integer.SIZE - Integer.numberOfLeadingZeros(table.size());
    return Math.clamp(bits, LEAST_CHUNK_BITS, MOST_CHUNK_BITS);
  }
}
