package io.shredlog.cluster.marks;

import java.util.Base64;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * A Bloom filter of key ids, which are hashes already. It takes up to 8 KiB, errs for one id in a
 * hundred once it has 5,000, and comes to have everyone.
 */
public final class KeyFilter {
  private final BitSet bits;

  public KeyFilter() {
    bits = new BitSet();
  }

  /** Reads a {@link #text}. */
  public KeyFilter(String text) {
    bits = BitSet.valueOf(Base64.getDecoder().decode(text));
  }

  public void add(long idHi) {
    bitsOf(idHi).forEach(bits::set);
  }

  public KeyFilter addAll(KeyFilter other) {
    bits.or(other.bits);
    return this;
  }

  public boolean mayHave(long idHi) {
    return bitsOf(idHi).allMatch(bits::get);
  }

  /** It is empty if the filter is. */
  public String text() {
    return Base64.getEncoder().encodeToString(bits.toByteArray());
  }

  private static IntStream bitsOf(long idHi) {
    return IntStream.range(0, 3).map(n -> (char) (idHi >>> (Character.SIZE * n)));
  }
}
