package io.shredlog.sealing;

import io.shredlog.records.CacheLines;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.KeyIds;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The people that some events need, each once, with what the registry says of them. Entries are
 * numbered from 0 in the order added. Reusable, and used by one thread at a time.
 */
public final class KeyBatch {
  /** The size of a data key in bytes. */
  public static final int KEY_SIZE = 32;

  /** What is known of a person. An unreachable registry leaves them {@link #PENDING}. */
  public enum Outcome {
    /** Not looked up yet. */
    PENDING,
    /** Their key is here. */
    LIVE,
    /** The ledger has their erasure entry. */
    ERASED,
    /** No key and no erasure entry. */
    UNKNOWN,
    /** No erasure entry, and the key was not asked for. Enough for masking. */
    NOT_ERASED
  }

  private static final Outcome[] OUTCOMES = Outcome.values();

  private long[] ids = new long[2 * 16];
  private byte[] outcomes = new byte[16];
  private long[] positions = new long[16];
  private byte[] keys = new byte[16 * KEY_SIZE];

  // Open addressing, at most half full. A slot holds 32 bits of hash, so that a probe seldom
  // reads an id, and under them an entry's number plus one.
  private long[] slots = new long[32];
  private int size;
  private boolean keysWereLost;
  private final BitSet firstKeys = new BitSet();

  /** Forgets everyone, zeroes the keys and keeps the memory. */
  public KeyBatch clear() {
    Arrays.fill(keys, 0, size * KEY_SIZE, (byte) 0);
    if (size > slots.length / 32) {
      Arrays.fill(slots, 0);
    } else {
      // Newest first, so that the probe sequence of each remaining entry stays whole.
      for (int entry = size - 1; entry >= 0; entry--) {
        slots[slotOf(hi(entry), lo(entry))] = 0;
      }
    }
    size = 0;
    setKeysWereLost(false);
    return this;
  }

  /** Returns the person's entry, adding it as {@link Outcome#PENDING} if it is new. */
  public int add(long hi, long lo) {
    if (size == outcomes.length) {
      grow();
    }
    int slot = slotOf(hi, lo);
    if (slots[slot] == 0) {
      ids[2 * size] = hi;
      ids[2 * size + 1] = lo;
      outcomes[size] = (byte) Outcome.PENDING.ordinal();
      slots[slot] = slotFor(hi, lo, size++);
    }
    return (int) slots[slot] - 1;
  }

  /** Brings into the processor's cache the places of so many ids, which are given in halves. */
  void readAhead(long[] halves, int count) {
    long sum = 0;
    for (int id = 0; id < count; id++) {
      sum += slots[hash(halves[2 * id], halves[2 * id + 1]) & (slots.length - 1)];
    }
    CacheLines.keep(sum);
  }

  /** Brings into the processor's cache the entries that a column names. It may have negatives. */
  void readAhead(IntRows entries) {
    long sum = 0;
    for (int row = 0; row < entries.size(); row++) {
      int entry = Math.max(0, entries.get(row, 0));
      sum += ids[2 * entry] + outcomes[entry] + keys[entry * KEY_SIZE];
    }
    CacheLines.keep(sum);
  }

  public int add(KeyId id) {
    return add(id.hi(), id.lo());
  }

  /** The person's entry, or -1. */
  public int indexOf(long hi, long lo) {
    return (int) slots[slotOf(hi, lo)] - 1;
  }

  private int slotOf(long hi, long lo) {
    int mask = slots.length - 1;
    int hash = hash(hi, lo);
    int slot = hash & mask;
    for (long held; (held = slots[slot]) != 0; slot = (slot + 1) & mask) {
      if ((int) (held >>> 32) == hash && hi((int) held - 1) == hi && lo((int) held - 1) == lo) {
        break;
      }
    }
    return slot;
  }

  private static int hash(long hi, long lo) {
    return (int) (((hi ^ lo) * 0x9e3779b97f4a7c15L) >>> 32);
  }

  private static long slotFor(long hi, long lo, int entry) {
    return (long) hash(hi, lo) << 32 | (entry + 1);
  }

  private void grow() {
    ids = Arrays.copyOf(ids, 4 * size);
    outcomes = Arrays.copyOf(outcomes, 2 * size);
    positions = Arrays.copyOf(positions, 2 * size);
    byte[] outgrown = keys;
    keys = Arrays.copyOf(keys, 2 * size * KEY_SIZE);
    Arrays.fill(outgrown, (byte) 0);
    slots = new long[4 * size];
    for (int entry = 0; entry < size; entry++) {
      slots[slotOf(hi(entry), lo(entry))] = slotFor(hi(entry), lo(entry), entry);
    }
  }

  public int size() {
    return size;
  }

  public long hi(int entry) {
    return ids[2 * entry];
  }

  public long lo(int entry) {
    return ids[2 * entry + 1];
  }

  public KeyId id(int entry) {
    return new KeyId(hi(entry), lo(entry));
  }

  /** Every entry's id, in order. */
  public KeyIds ids() {
    return new KeyIds(Arrays.copyOf(ids, 2 * size));
  }

  public Outcome outcome(int entry) {
    return OUTCOMES[outcomes[entry]];
  }

  boolean isLive(int entry) {
    return outcomes[entry] == Outcome.LIVE.ordinal();
  }

  /** How many entries have that outcome. */
  public int count(Outcome outcome) {
    int count = 0;
    for (int entry = 0; entry < size; entry++) {
      count += outcomes[entry] == outcome.ordinal() ? 1 : 0;
    }
    return count;
  }

  /**
   * Whether the registry has ever given up keys, in a recovery or a takeover. If so, a person with
   * no key may have had one, and a person's key may not be their first.
   */
  public boolean keysWereLost() {
    return keysWereLost;
  }

  /** It also forgets whose keys are their first. */
  public void setKeysWereLost(boolean lost) {
    keysWereLost = lost;
    firstKeys.clear();
  }

  /** Whether the entry's key is known to be from before any were lost, so that it replaced none. */
  public boolean isFirstKey(int entry) {
    return firstKeys.get(entry);
  }

  public void setFirstKey(int entry) {
    firstKeys.set(entry);
  }

  /** The ledger position of an erased person's erasure entry. */
  public long erasedAt(int entry) {
    return positions[entry];
  }

  /** A copy of every entry's key, in order, for lending. Whoever takes it zeroes it after use. */
  public byte[] exportKeys() {
    return Arrays.copyOf(keys, size * KEY_SIZE);
  }

  /** Marks the entry live, under the key of another batch's entry. */
  public void setLive(int entry, KeyBatch other, int otherEntry) {
    setLive(entry, other.keys, otherEntry * KEY_SIZE);
  }

  /**
   * The array that holds the keys, only for the inner loops that fill and use them; the build
   * checks who calls it. An entry's key starts at {@code entry * KEY_SIZE}. Adding people may
   * replace it.
   */
  public byte[] secretKeys() {
    return keys;
  }

  /** Marks the entry live, once its key has been written into {@link #secretKeys}. */
  public void setLive(int entry) {
    outcomes[entry] = (byte) Outcome.LIVE.ordinal();
  }

  public void setLive(int entry, byte[] key, int keyStart) {
    System.arraycopy(key, keyStart, keys, entry * KEY_SIZE, KEY_SIZE);
    setLive(entry);
  }

  public void setErased(int entry, long ledgerPosition) {
    setKeyless(entry, Outcome.ERASED);
    positions[entry] = ledgerPosition;
  }

  public void setUnknown(int entry) {
    setKeyless(entry, Outcome.UNKNOWN);
  }

  public void setNotErased(int entry) {
    setKeyless(entry, Outcome.NOT_ERASED);
  }

  /** Forgets the entry's outcome, so that it can be looked up again. */
  public void setPending(int entry) {
    setKeyless(entry, Outcome.PENDING);
  }

  private void setKeyless(int entry, Outcome outcome) {
    Arrays.fill(keys, entry * KEY_SIZE, (entry + 1) * KEY_SIZE, (byte) 0);
    outcomes[entry] = (byte) outcome.ordinal();
  }
}
