package io.shredlog.keeper.ledger;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.ByteOrder.BIG_ENDIAN;

import io.shredlog.keeper.ErasureEntries;
import io.shredlog.keeper.Identity;
import io.shredlog.sealing.ids.KeyId;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/** Every erasure entry, by position and by id, off the heap. Not thread-safe. */
public final class ErasureTable {
  /**
   * What an erasure entry takes on average: its id, and a cell in an index that is over half full.
   */
  public static final int BYTES_EACH = 24;

  private static final ValueLayout.OfLong HALF = JAVA_LONG.withOrder(BIG_ENDIAN);
  private static final int CHUNK = 1 << 12;
  private static final int CHUNK_BYTES = CHUNK * KeyId.SIZE;

  // The index is in parts that grow separately, so that no one entry stalls the ledger's loop.
  private static final int PART_BITS = 8;
  private static final int PARTS = 1 << PART_BITS;
  private static final MemorySegment EMPTY_PART = Arena.global().allocate(JAVA_INT, 1);

  // Ids as a snapshot has them. Only ever appended to, so other tables and frozen copies share
  // them.
  private final List<MemorySegment> chunks = new ArrayList<>();

  // Positions, by open addressing on the id; 0 is a free cell. No part is ever full.
  private final MemorySegment[] parts = new MemorySegment[PARTS];
  private final int[] cellsUsed = new int[PARTS];
  private int end;

  // The erasure entries after the end, through this position, are staged: indexed, but not yet
  // shown.
  private int filled;

  /** The erasure entries at one moment, which another thread may write out. */
  record Frozen(List<MemorySegment> chunks, int end) {
    void writeTo(DataOutputStream out) throws IOException {
      out.writeInt(end);
      for (int first = 0; first < end; first += CHUNK) {
        long bytes = (long) Math.min(CHUNK, end - first) * KeyId.SIZE;
        out.write(chunks.get(first / CHUNK).asSlice(0, bytes).toArray(JAVA_BYTE));
      }
    }
  }

  ErasureTable() {
    Arrays.fill(parts, EMPTY_PART);
  }

  /** The last position. */
  public long end() {
    return end;
  }

  /** The position of an id's erasure entry, or 0. */
  public long positionOf(long hi, long lo) {
    long position = find(hi, lo);
    return position > end ? 0 : position;
  }

  private long find(long hi, long lo) {
    long hash = hash(hi, lo);
    MemorySegment part = parts[partOf(hash)];
    for (long cell = homeOf(hash, part); ; cell = after(cell, part)) {
      int position = part.getAtIndex(JAVA_INT, cell);
      if (position == 0 || (half(position, 0) == hi && half(position, 1) == lo)) {
        return position;
      }
    }
  }

  /** The first of the erasure entries in a range, at most {@code limit} of them. */
  public ErasureEntries range(long after, long through, int limit) {
    return ofShard(after, Math.min(through, after + limit), 0, 1);
  }

  /** The id at a position, which may be a staged one. */
  KeyId at(long position) {
    return new KeyId(half((int) position, 0), half((int) position, 1));
  }

  long positionOf(KeyId id) {
    return positionOf(id.hi(), id.lo());
  }

  /** How far the ledger runs on from a position with no erasure entry of a shard. */
  public long emptyThrough(long after, int shard, int shards) {
    long through = after;
    while (through < end && !isOfShard(through + 1, shard, shards)) {
      through++;
    }
    return through;
  }

  /** One shard's erasure entries in a range, which is cut short at the end of the ledger. */
  public ErasureEntries ofShard(long after, long through, int shard, int shards) {
    long last = Math.max(after, Math.min(through, end));
    var packed = LongStream.builder();
    for (long position = after + 1; position <= last; position++) {
      if (isOfShard(position, shard, shards)) {
        packed.add(position).add(half((int) position, 0)).add(half((int) position, 1));
      }
    }
    return new ErasureEntries(after, last, packed.build().toArray());
  }

  /** Gives an id's position, which is a new and staged one if it had none. */
  long stage(long hi, long lo) {
    long position = find(hi, lo);
    if (position > 0) {
      return position;
    }
    if (filled % CHUNK == 0) {
      chunks.add(newChunk());
    }
    chunks.getLast().setAtIndex(HALF, 2L * (filled % CHUNK), hi);
    chunks.getLast().setAtIndex(HALF, 2L * (filled % CHUNK) + 1, lo);
    index(++filled);
    return filled;
  }

  /** The last position, counting those that are staged. */
  long stagedEnd() {
    return filled;
  }

  /** Shows all that is staged. */
  void show() {
    end = filled;
  }

  Frozen freeze() {
    return new Frozen(List.copyOf(chunks), end);
  }

  /** Shares what it can with the table that it will replace, since two may not fit in memory. */
  static ErasureTable read(DataInputStream in, ErasureTable old) throws IOException {
    var table = new ErasureTable();
    int count = in.readInt();
    table.reserve(count);
    byte[] bytes = new byte[CHUNK_BYTES];
    while (table.end < count) {
      int ids = Math.min(CHUNK, count - table.end);
      in.readFully(bytes, 0, ids * KeyId.SIZE);
      var read = MemorySegment.ofArray(bytes);
      MemorySegment held =
          ids == CHUNK && table.end + CHUNK <= old.end ? old.chunks.get(table.end / CHUNK) : null;
      table.chunks.add(held != null && held.mismatch(read) < 0 ? held : newChunk().copyFrom(read));
      for (int i = 0; i < ids; i++) {
        table.index(++table.end);
      }
    }
    table.filled = count;
    return table;
  }

  /** Parts fill evenly, so each gets a size of its own, or all would grow at once. */
  private void reserve(int count) {
    for (int number = 0; count >= CHUNK && number < PARTS; number++) {
      parts[number] = newPart((long) (count * (1.5 + 0.6 * number / PARTS) / PARTS));
    }
  }

  private void index(int position) {
    int number = partOf(hashAt(position));
    MemorySegment part = parts[number];
    if (++cellsUsed[number] > fullAt(number) * cellsOf(part)) {
      parts[number] = newPart(Math.max(16 + number / 32, cellsOf(part) * 3 / 2));
      for (long cell = 0; cell < cellsOf(part); cell++) {
        int moved = part.getAtIndex(JAVA_INT, cell);
        if (moved != 0) {
          place(moved, parts[number]);
        }
      }
    }
    place(position, parts[number]);
  }

  /** Each 32 parts start at one size, and these grow at loads of their own. */
  private static double fullAt(int part) {
    return 0.66 + 0.04 * (part % 32) / 32;
  }

  private void place(int position, MemorySegment part) {
    long cell = homeOf(hashAt(position), part);
    while (part.getAtIndex(JAVA_INT, cell) != 0) {
      cell = after(cell, part);
    }
    part.setAtIndex(JAVA_INT, cell, position);
  }

  private long hashAt(int position) {
    return hash(half(position, 0), half(position, 1));
  }

  private long half(int position, int which) {
    return chunks
        .get((position - 1) / CHUNK)
        .getAtIndex(HALF, 2L * ((position - 1) % CHUNK) + which);
  }

  private boolean isOfShard(long position, int shard, int shards) {
    return Identity.shardOf(half((int) position, 0), shards) == shard;
  }

  private static MemorySegment newChunk() {
    return Arena.ofAuto().allocate(CHUNK_BYTES, Long.BYTES);
  }

  private static MemorySegment newPart(long cells) {
    return Arena.ofAuto().allocate(JAVA_INT, cells);
  }

  private static long cellsOf(MemorySegment part) {
    return part.byteSize() / Integer.BYTES;
  }

  private static long hash(long hi, long lo) {
    return (hi ^ lo) * 0x9E3779B97F4A7C15L;
  }

  private static int partOf(long hash) {
    return (int) (hash >>> (Long.SIZE - PART_BITS));
  }

  private static long homeOf(long hash, MemorySegment part) {
    return ((hash << PART_BITS >>> 32) * cellsOf(part)) >>> 32;
  }

  private static long after(long cell, MemorySegment part) {
    return cell + 1 == cellsOf(part) ? 0 : cell + 1;
  }
}
