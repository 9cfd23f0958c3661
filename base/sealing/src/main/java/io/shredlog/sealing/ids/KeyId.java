package io.shredlog.sealing.ids;

import java.nio.ByteBuffer;
import java.util.HexFormat;

/**
 * A person's name in the registry and in envelopes: 127 evenly spread bits of keyed hash, and a
 * last bit that is set for an id whose letter case is ignored.
 */
public record KeyId(long hi, long lo) implements Comparable<KeyId> {
  /** The size in bytes. */
  public static final int SIZE = 16;

  static final long CASE_BLIND = 1;

  public static KeyId read(ByteBuffer from) {
    return new KeyId(from.getLong(), from.getLong());
  }

  public static KeyId fromHex(String hex) {
    return read(ByteBuffer.wrap(HexFormat.of().parseHex(hex)));
  }

  /** Whether this stands for every spelling of an id. Erasing any one of them erases it too. */
  public boolean caseBlind() {
    return (lo & CASE_BLIND) != 0;
  }

  /** For a case-blind id, the exact id of the spelling that it was hashed from. */
  public KeyId exact() {
    return new KeyId(hi, lo & ~CASE_BLIND);
  }

  /** The other way round. */
  public KeyId blind() {
    return new KeyId(hi, lo | CASE_BLIND);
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
