package io.shredlog.keeper;

import io.shredlog.env.Codec;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The ledger's erasure entries after one position and through another, in order: all of them, or
 * those of one shard. Positions are dense from 1, with one for each erased key id.
 *
 * @param packed the position and the id's two halves, for each in turn
 */
public record ErasureEntries(long after, long through, long[] packed) {
  public static final int LONGS_EACH = 3;

  public static final Codec<ErasureEntries> CODEC =
      Codec.of(ErasureEntries::toBytes, ErasureEntries::read);

  public int size() {
    return packed.length / LONGS_EACH;
  }

  public long position(int index) {
    return packed[index * LONGS_EACH];
  }

  public long hi(int index) {
    return packed[index * LONGS_EACH + 1];
  }

  public long lo(int index) {
    return packed[index * LONGS_EACH + 2];
  }

  /** Those from one index up to another, as a range of positions with no others in it. */
  public ErasureEntries slice(int from, int to) {
    return new ErasureEntries(
        from == 0 ? after : position(from - 1),
        to == size() ? through : position(to - 1),
        Arrays.copyOfRange(packed, from * LONGS_EACH, to * LONGS_EACH));
  }

  private byte[] toBytes() {
    var out = ByteBuffer.allocate((2 + packed.length) * Long.BYTES);
    out.asLongBuffer().put(after).put(through).put(packed);
    return out.array();
  }

  private static ErasureEntries read(byte[] bytes) {
    var in = ByteBuffer.wrap(bytes).asLongBuffer();
    var erasureEntries = new ErasureEntries(in.get(), in.get(), new long[in.remaining()]);
    in.get(erasureEntries.packed);
    return erasureEntries;
  }
}
