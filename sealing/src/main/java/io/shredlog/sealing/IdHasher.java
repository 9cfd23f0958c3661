package io.shredlog.sealing;

import io.shredlog.records.Bytes;

/** Hashes ids that lie in records, with no garbage. Used by one thread at a time. */
public final class IdHasher {
  private final SipHash hash = new SipHash();
  private final Bytes person = new Bytes();

  /** Hashes a prefix such as {@code courier:} and then a span, both exactly as they are spelt. */
  public void hash(PersonHasher hasher, byte[] prefix, byte[] bytes, int start, int length) {
    person.clear();
    if (prefix.length > 0) {
      person.put(prefix);
    }
    person.put(bytes, start, length);
    hasher.hash(person.array(), person.size(), hash);
  }

  public long hi() {
    return hash.hi;
  }

  /** Its last bit is clear. */
  public long lo() {
    return hash.lo;
  }
}
