package io.shredlog.sealing;

import java.nio.ByteBuffer;
import java.util.HexFormat;

/** A person's name in the registry and in envelopes: 128 evenly spread bits of keyed hash. */
public record KeyId(long hi, long lo) implements Comparable<KeyId> {
  /** The size in bytes. */
  public static final int SIZE = 16;

  public static KeyId read(ByteBuffer from) {
    return new KeyId(from.getLong(), from.getLong());
  }

  public static KeyId fromHex(String hex) {
    return read(ByteBuffer.wrap(HexFormat.of().parseHex(hex)));
  }

  public void write(ByteBuffer to) {
    to.putLong(hi).putLong(lo);
  }

  public String hex() {
    return HexFormat.of().toHexDigits(hi) + HexFormat.of().toHexDigits(lo);
  }

  @Override
  public int compareTo(KeyId other) {
    return hi != other.hi ? Long.compare(hi, other.hi) : Long.compare(lo, other.lo);
  }
}
