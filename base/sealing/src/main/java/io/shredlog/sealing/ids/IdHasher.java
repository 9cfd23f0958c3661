package io.shredlog.sealing.ids;

import io.shredlog.records.Bytes;
import io.shredlog.sealing.schema.ScalarText;

/** Hashes ids that lie in records, with no garbage. Used by one thread at a time. */
public final class IdHasher {
  private final SipHash hash = new SipHash();
  private final Bytes person = new Bytes();

  /** Hashes a prefix such as {@code courier:} and then a span, both exactly as they are spelt. */
  public void hash(PersonHasher hasher, byte[] prefix, byte[] bytes, int start, int length) {
    if (prefix.length == 0) {
      hasher.hash(bytes, start, length, hash);
      return;
    }
    begin(prefix);
    person.put(bytes, start, length);
    hasher.hash(person.array(), person.size(), hash);
  }

  /** Hashes a prefix and then a number's digits. */
  public void hash(PersonHasher hasher, byte[] prefix, long number) {
    begin(prefix);
    ScalarText.put(number, person);
    hasher.hash(person.array(), person.size(), hash);
  }

  private void begin(byte[] prefix) {
    person.clear();
    if (prefix.length > 0) {
      person.put(prefix);
    }
  }

  public long hi() {
    return hash.hi;
  }

  /** Its last bit is clear. */
  public long lo() {
    return hash.lo;
  }
}
