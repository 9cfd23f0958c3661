package io.shredlog.sealing;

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
  private long v0;
  private long v1;
  private long v2;
  private long v3;

  /** Hashes a span under a 16-byte key. */
  public void hash(byte[] key, byte[] bytes, int start, int length) {
    long k0 = (long) LONG.get(key, 0);
    long k1 = (long) LONG.get(key, 8);
    v0 = k0 ^ 0x736f6d6570736575L;
    v1 = k1 ^ 0x646f72616e646f6dL ^ 0xee;
    v2 = k0 ^ 0x6c7967656e657261L;
    v3 = k1 ^ 0x7465646279746573L;
    int at = start;
    int end = start + length;
    for (; at + 8 <= end; at += 8) {
      absorb((long) LONG.get(bytes, at));
    }
    long last = (long) length << 56;
    if (at + 8 <= bytes.length) {
      last |= (long) LONG.get(bytes, at) & ~(-1L << (8 * (end - at)));
    } else {
      for (int shift = 0; at < end; at++, shift += 8) {
        last |= (bytes[at] & 0xffL) << shift;
      }
    }
    absorb(last);
    v2 ^= 0xee;
    hi = squeeze();
    v1 ^= 0xdd;
    lo = squeeze();
  }

  private void absorb(long word) {
    v3 ^= word;
    rounds(2);
    v0 ^= word;
  }

  private long squeeze() {
    rounds(4);
    return v0 ^ v1 ^ v2 ^ v3;
  }

  private void rounds(int count) {
    for (int round = 0; round < count; round++) {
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
  }
}
