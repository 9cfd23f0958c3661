package io.shredlog.sealing.ids;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * SipHash-2-4 with 128 bits of output, which are left in fields so that a call makes no garbage.
 */
public final class SipHash {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  public long hi;
  public long lo;

  /**
   * Hashes a span under a 16-byte key. It is one loop, so that the state stays in registers: in
   * fields, some compilations took three times as long.
   */
  public void hash(byte[] key, byte[] bytes, int start, int length) {
    long k0 = (long) LONG.get(key, 0);
    long k1 = (long) LONG.get(key, 8);
    long v0 = k0 ^ 0x736f6d6570736575L;
    long v1 = k1 ^ 0x646f72616e646f6dL ^ 0xee;
    long v2 = k0 ^ 0x6c7967656e657261L;
    long v3 = k1 ^ 0x7465646279746573L;
    // Each step is two rounds. Those up to 0 absorb a word, and two more give each half.
    int last = start + (length & -Long.BYTES);
    for (int step = -(length >>> 3); step != 5; step++) {
      long word = 0;
      if (step < 0) {
        word = (long) LONG.get(bytes, last + Long.BYTES * step);
      } else if (step == 0) {
        word = (long) length << 56 | partOfWord(bytes, last, length & 7);
      } else if (step == 1) {
        v2 ^= 0xee;
      } else if (step == 3) {
        hi = v0 ^ v1 ^ v2 ^ v3;
        v1 ^= 0xdd;
      }
      v3 ^= word;
      for (int round = 0; round < 2; round++) {
        v0 += v1;
        v2 += v3;
        v1 = Long.rotateLeft(v1, 13) ^ v0;
        v3 = Long.rotateLeft(v3, 16) ^ v2;
        v0 = Long.rotateLeft(v0, 32) + v3;
        v2 += v1;
        v1 = Long.rotateLeft(v1, 17) ^ v2;
        v3 = Long.rotateLeft(v3, 21) ^ v0;
        v2 = Long.rotateLeft(v2, 32);
      }
      v0 ^= word;
    }
    lo = v0 ^ v1 ^ v2 ^ v3;
  }

  private static long partOfWord(byte[] bytes, int start, int count) {
    if (start <= bytes.length - Long.BYTES) {
      return (long) LONG.get(bytes, start) & ~(-1L << (Byte.SIZE * count));
    }
    long word = 0;
    for (int at = start + count - 1; at >= start; at--) {
      word = word << Byte.SIZE | (bytes[at] & 0xff);
    }
    return word;
  }
}
