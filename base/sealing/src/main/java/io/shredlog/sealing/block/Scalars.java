package io.shredlog.sealing.block;

import io.shredlog.sealing.ids.IdHasher;
import io.shredlog.sealing.ids.PersonHasher;
import io.shredlog.sealing.schema.Wire;
import java.util.Arrays;

/** Where one event's key and its value's scalars lie, by number: any of them may be an id. */
final class Scalars {
  /** The number of the record key. */
  static final int KEY = 0;

  // Beside a length, they say that the scalar is a varint, whose text is its number's.
  private static final int VARINT = 1 << 29;
  private static final int ZIGZAG = 1 << 28;

  private int[] spans = new int[128];
  private int count;

  /** The length to give for a varint. */
  static int ofVarint(int length, boolean zigzag) {
    return length | VARINT | (zigzag ? ZIGZAG : 0);
  }

  void clear() {
    count = 0;
  }

  int count() {
    return count;
  }

  void add(int start, int length) {
    if (2 * count == spans.length) {
      spans = Arrays.copyOf(spans, 4 * count);
    }
    spans[2 * count] = start;
    spans[2 * count++ + 1] = length;
  }

  /** 0 for a null key. */
  int length(int scalar) {
    return lengthIn(marks(scalar));
  }

  private static int lengthIn(int marks) {
    return Math.max(0, marks) & (ZIGZAG - 1);
  }

  int start(int scalar) {
    return spans[2 * scalar];
  }

  /** Its length, and how it is encoded. */
  int marks(int scalar) {
    return spans[2 * scalar + 1];
  }

  /** Hashes a prefix and a scalar's text. The scalar may have moved since it was added. */
  void hash(
      int scalar, byte[] bytes, int moved, byte[] prefix, PersonHasher hasher, IdHasher hash) {
    hash(bytes, start(scalar) + moved, marks(scalar), prefix, hasher, hash);
  }

  static void hash(
      byte[] bytes, int start, int marks, byte[] prefix, PersonHasher hasher, IdHasher hash) {
    if (marks < VARINT) {
      hash.hash(hasher, prefix, bytes, start, lengthIn(marks));
    } else {
      long raw = Wire.read(bytes, start, start + lengthIn(marks));
      hash.hash(hasher, prefix, (marks & ZIGZAG) != 0 ? Wire.unzigzag(raw) : raw);
    }
  }
}
