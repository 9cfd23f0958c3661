package io.shredlog.keyshards.shard;

import static io.shredlog.sealing.KeyBatch.KEY_SIZE;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.shredlog.keeper.ShardKeyring;
import io.shredlog.keyshards.ledger.ErasedPeople;
import io.shredlog.keyshards.table.IdHash;
import io.shredlog.keyshards.table.ReadAhead;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.KeyIds;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.ref.Cleaner;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * One table's recorded keys, unwrapped once under one keyring and found by id. Each lies beside its
 * id, off the heap, so a look-up waits for memory twice at most. One thread at a time fills it; any
 * thread reads, with no lock.
 *
 * <p>Invariant: a place is only ever one person's, and each word of its key is either zero or
 * right. So a reader that meets the id and no zero has the whole key, whatever it raced with, and
 * any other unwraps the key itself.
 */
final class OpenKeys {
  /** Where keys are wanted: an entry's starts at {@code first + entry * stride}. */
  record Target(byte[] bytes, int first, int stride) {}

  private static final Cleaner CLEANER = Cleaner.create();
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final VarHandle CELLS = MethodHandles.arrayElementVarHandle(int[].class);

  // A place has the id's two words, and then the key's four.
  private static final int PLACE_BYTES = KeyId.SIZE + KEY_SIZE;
  private static final int PLACE_WORDS = PLACE_BYTES / Long.BYTES;
  private static final int KEY_WORD = 2;
  private static final int NO_PLACE = -1;

  /** A chunk of the largest size is one huge page. */
  private static final int MOST_CHUNK_BYTES = 2 << 20;

  private static final int LEAST_CHUNK_BYTES = 2 << 10;
  private static final int MOST_CHUNKS = 1 << 12;

  /** A place is its chunk's number above so many bits. */
  private static final int CHUNK_SHIFT = 16;

  /** An erasure waits for no more unwrapping than this. */
  private static final int ROWS_PER_LOCK = 256;

  private static final int ROWS_PER_STEP = 16 * ROWS_PER_LOCK;

  private final ShardTable table;
  private final ShardKeyring keyring;
  private final ErasedPeople erased;
  private final LongPredicate isRecorded;
  private final int chunkBytes;
  private final int placesPerChunk;
  private final MemorySegment[] chunks;
  private final int placeMask;
  private final Arena arena = Arena.ofShared();
  private final Cleaner.Cleanable freeing = CLEANER.register(this, arena::close);
  private final long[] id = new long[2];

  // Open addressing, and never full. A cell is a place plus one, under the bits of the id's hash
  // that there is room for. It is set after its place.
  private volatile int[] index = new int[2];
  private volatile int places;
  private volatile int filledRows;
  private volatile long lastSlot;
  private volatile boolean closed;

  @SuppressWarnings("UnusedVariable") // Written only so that the compiler keeps some reads.
  private long sink;

  /** The test says of a slot whether its key may be handed out. */
  OpenKeys(
      ShardTable table,
      ShardKeyring keyring,
      ErasedPeople erased,
      LongPredicate isRecorded,
      long mostBytes) {
    this.erased = erased;
    this.table = table;
    this.keyring = keyring;
    this.isRecorded = isRecorded;
    this.chunkBytes = chunkBytesFor(table);
    this.placesPerChunk = chunkBytes / PLACE_BYTES;
    this.chunks = new MemorySegment[Math.clamp(mostBytes / chunkBytes, 0, MOST_CHUNKS)];
    this.placeMask = -1 >>> Integer.numberOfLeadingZeros((chunks.length + 1) << CHUNK_SHIFT);
  }

  boolean isOf(ShardTable rows) {
    return table.equals(rows);
  }

  /** Whether the table has grown enough to deserve larger chunks. */
  boolean outgrown() {
    return chunkBytes != chunkBytesFor(table);
  }

  boolean isBehind() {
    int row = filledRows;
    return !closed
        && places < chunks.length * placesPerChunk
        && row < table.size()
        && isRecorded.test(table.slot(row));
  }

  long bytes() {
    return closed || places == 0
        ? 0
        : (long) Math.ceilDiv(places, placesPerChunk) * chunkBytes
            + (long) index.length * Integer.BYTES;
  }

  /**
   * Writes out the keys that are here for some entries of the ids. It moves the other entries to
   * the front of their array, in order, and returns how many they are.
   */
  int copy(KeyIds ids, int[] entries, Target into) {
    // A drill needs no records, until it takes over.
    if (!isRecorded.test(lastSlot)) {
      return entries.length;
    }
    int[] cells = index;
    int[] group = new int[ReadAhead.GROUP];
    int left = 0;
    for (int from = 0; from < entries.length; from += group.length) {
      int count = Math.min(group.length, entries.length - from);
      guessPlaces(cells, ids, entries, from, count, group);
      for (int n = 0; n < count; n++) {
        int entry = entries[from + n];
        long hi = ids.hi(entry);
        long lo = ids.lo(entry);
        int place = group[n] == NO_PLACE || holds(group[n], hi, lo) ? group[n] : find(hi, lo);
        if (place == NO_PLACE || !copy(place, into.bytes, into.first + entry * into.stride)) {
          entries[from + n] = entries[left];
          entries[left++] = entry;
        }
      }
    }
    return left;
  }

  private boolean copy(int place, byte[] into, int offset) {
    long first = word(place, KEY_WORD);
    long second = word(place, KEY_WORD + 1);
    long third = word(place, KEY_WORD + 2);
    long fourth = word(place, KEY_WORD + 3);
    if (first == 0 || second == 0 || third == 0 || fourth == 0) {
      return false;
    }
    WORDS.set(into, offset, first);
    WORDS.set(into, offset + Long.BYTES, second);
    WORDS.set(into, offset + 2 * Long.BYTES, third);
    WORDS.set(into, offset + 3 * Long.BYTES, fourth);
    return true;
  }

  /** Those of the ids whose keys are not here, in order. */
  KeyIds lacking(KeyIds ids) {
    int[] entries = IntStream.range(0, ids.size()).toArray();
    byte[] unwanted = new byte[KEY_SIZE];
    int count = copy(ids, entries, new Target(unwanted, 0, 0));
    Arrays.fill(unwanted, (byte) 0);
    return ids.pick(Arrays.copyOf(entries, count));
  }

  /** Whether any word of a person's key is here. */
  boolean holdsAnyOf(long hi, long lo) {
    int place = find(hi, lo);
    return place != NO_PLACE
        && IntStream.range(KEY_WORD, PLACE_WORDS).anyMatch(nth -> word(place, nth) != 0);
  }

  /** Unwraps the next rows, for about a millisecond unless the index must grow. */
  void fillSome() {
    int end = (int) Math.min(table.size(), (long) filledRows + ROWS_PER_STEP);
    if (cellsFor((long) places + end - filledRows) > index.length) {
      reindex(cellsFor((long) places + table.size() - filledRows));
    }
    while (filledRows < end && isBehind()) {
      fill(Math.min(end, filledRows + ROWS_PER_LOCK));
    }
  }

  /** Zeroes a key. Puncture its slot first, so that it can't be filled in again. */
  synchronized void forget(long hi, long lo) {
    int place = closed ? NO_PLACE : find(hi, lo);
    for (int nth = KEY_WORD; place != NO_PLACE && nth < PLACE_WORDS; nth++) {
      set(place, nth, 0);
    }
  }

  /** Zeroes every key, and frees the memory at once. */
  synchronized void close() {
    for (int chunk = 0; !closed && chunk < Math.ceilDiv(places, placesPerChunk); chunk++) {
      chunks[chunk].fill((byte) 0);
    }
    closed = true;
    freeing.clean();
  }

  private synchronized void fill(int end) {
    byte[] key = new byte[KEY_SIZE];
    int room = closed ? 0 : chunks.length * placesPerChunk;
    int used = places;
    int row = filledRows;
    long last = lastSlot;
    readAhead(index, row, end, this::hashOfRow);
    for (; row < end && used < room && isRecorded.test(table.slot(row)); row++) {
      last = Math.max(last, table.slot(row));
      if (isLiving(row) && table.unwrap(row, keyring, key, 0)) {
        if (find(id[0], id[1]) == NO_PLACE) {
          add(nthPlace(used++), key);
        } else {
          // Only the table can say which of two rows counts.
          forget(id[0], id[1]);
        }
      }
    }
    Arrays.fill(key, (byte) 0);
    lastSlot = last;
    places = used;
    filledRows = row;
  }

  /** A row may arrive after its person's erasure entry, which then had no slot to puncture. */
  private boolean isLiving(int row) {
    table.copyId(row, id, 0);
    return table.erasedAt(row) == 0 && !erased.contains(id[0], id[1]);
  }

  private void add(int place, byte[] key) {
    if (startOf(place) == 0) {
      chunks[place >>> CHUNK_SHIFT] = arena.allocate(chunkBytes, chunkBytes);
    }
    set(place, 0, id[0]);
    set(place, 1, id[1]);
    for (int nth = KEY_WORD; nth < PLACE_WORDS; nth++) {
      set(place, nth, (long) WORDS.get(key, (nth - KEY_WORD) * Long.BYTES));
    }
    list(place, index);
  }

  /** It takes no lock, since only the thread that fills adds places. */
  private void reindex(int cellCount) {
    int[] cells = new int[cellCount];
    for (int nth = 0; nth < places && !closed; nth++) {
      if (nth % ROWS_PER_LOCK == 0) {
        readAhead(cells, nth, Math.min(places, nth + ROWS_PER_LOCK), n -> hashAt(nthPlace(n)));
      }
      list(nthPlace(nth), cells);
    }
    index = cells;
  }

  private void list(int place, int[] cells) {
    long hash = hashAt(place);
    int at = homeOf(hash, cells);
    while (cells[at] != 0) {
      at = (at + 1) & (cells.length - 1);
    }
    CELLS.setRelease(cells, at, ((int) hash & ~placeMask) | (place + 1));
  }

  private void guessPlaces(
      int[] cells, KeyIds ids, int[] entries, int from, int count, int[] group) {
    for (int n = 0; n < count; n++) {
      group[n] = homeOf(hashOf(ids, entries[from + n]), cells);
    }
    readAhead(cells, group, count);
    for (int n = 0; n < count; n++) {
      group[n] = placeAt(cells, nextLike(hashOf(ids, entries[from + n]), cells, group[n]));
    }
    long sum = 0;
    for (int n = 0; n < count; n++) {
      sum += group[n] == NO_PLACE ? 0 : word(group[n], 0) + word(group[n], PLACE_WORDS - 1);
    }
    keep(sum);
  }

  private void readAhead(int[] cells, int from, int to, IntToLongFunction hashes) {
    int[] homes = new int[to - from];
    Arrays.setAll(homes, n -> homeOf(hashes.applyAsLong(from + n), cells));
    readAhead(cells, homes, homes.length);
  }

  /** In so short a loop, the waits for memory overlap. */
  private void readAhead(int[] cells, int[] homes, int count) {
    long sum = 0;
    for (int n = 0; n < count; n++) {
      sum += cells[homes[n]];
    }
    keep(sum);
  }

  private void keep(long sumOfReads) {
    if (sumOfReads == Long.MIN_VALUE) {
      sink = sumOfReads;
    }
  }

  private int find(long hi, long lo) {
    int[] cells = index;
    long hash = IdHash.of(hi, lo);
    for (int at = homeOf(hash, cells); ; at = (at + 1) & (cells.length - 1)) {
      at = nextLike(hash, cells, at);
      int place = placeAt(cells, at);
      if (place == NO_PLACE || holds(place, hi, lo)) {
        return place;
      }
    }
  }

  /** The first cell from there that is free, or has the hash's bits. */
  private int nextLike(long hash, int[] cells, int start) {
    int at = start;
    while (cells[at] != 0 && ((cells[at] ^ (int) hash) & ~placeMask) != 0) {
      at = (at + 1) & (cells.length - 1);
    }
    return at;
  }

  private int placeAt(int[] cells, int at) {
    return ((int) CELLS.getAcquire(cells, at) & placeMask) - 1;
  }

  private boolean holds(int place, long hi, long lo) {
    return word(place, 0) == hi && word(place, 1) == lo;
  }

  private long word(int place, int nth) {
    try {
      return chunks[place >>> CHUNK_SHIFT].get(
          JAVA_LONG_UNALIGNED, startOf(place) + (long) nth * Long.BYTES);
    } catch (IllegalStateException freedMeanwhile) {
      return 0;
    }
  }

  private void set(int place, int nth, long word) {
    chunks[place >>> CHUNK_SHIFT].set(
        JAVA_LONG_UNALIGNED, startOf(place) + (long) nth * Long.BYTES, word);
  }

  private long hashAt(int place) {
    return IdHash.of(word(place, 0), word(place, 1));
  }

  private long hashOfRow(int row) {
    table.copyId(row, id, 0);
    return IdHash.of(id[0], id[1]);
  }

  private int nthPlace(int nth) {
    return (nth / placesPerChunk) << CHUNK_SHIFT | (nth % placesPerChunk);
  }

  /** So many keys leave a third of these free, at least. */
  private int cellsFor(long keys) {
    long most = Math.min(keys, (long) chunks.length * placesPerChunk);
    return 2 * Integer.highestOneBit((int) (most + most / 2 + 1));
  }

  private static long startOf(int place) {
    return (long) (place & ((1 << CHUNK_SHIFT) - 1)) * PLACE_BYTES;
  }

  private static long hashOf(KeyIds ids, int entry) {
    return IdHash.of(ids.hi(entry), ids.lo(entry));
  }

  private static int homeOf(long hash, int[] cells) {
    return (int) (hash >>> Integer.SIZE) & (cells.length - 1);
  }

  /** Each change of size means unwrapping every key again, so there are few sizes. */
  private static int chunkBytesFor(ShardTable table) {
    int rows = table.size();
    return rows < 1 << 12 ? LEAST_CHUNK_BYTES : rows < 1 << 15 ? 64 << 10 : MOST_CHUNK_BYTES;
  }
}
