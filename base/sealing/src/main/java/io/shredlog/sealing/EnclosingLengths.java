package io.shredlog.sealing;

import io.shredlog.sealing.schema.Wire;

/**
 * Gives each length that encloses holes in Avro or Protobuf its new value. Tell it of one
 * document's holes from the last to the first.
 */
final class EnclosingLengths {
  /** The room that one needs to be written in, with any padding. */
  static final int MOST_BYTES = 20;

  // At each level, how much the holes since the last length have grown. Nothing reads level 0.
  private final int[] growth = new int[PersonalSpans.MOST_LEVELS + 1];

  /** Takes a hole that is not a length. */
  void grow(int position, int bytes) {
    growth[PersonalSpans.levelOf(position)] += bytes;
  }

  /** Writes a length anew, with any padding that it had, and returns its end. */
  int rewrite(byte[] from, int start, int size, int position, byte[] out, int at) {
    int level = PersonalSpans.levelOf(position);
    int inside = growth[level + 1];
    long old = Wire.read(from, start, start + size);
    long changed = old + (PersonalSpans.marksZigzag(position) ? 2L * inside : inside);
    int end = Wire.write(changed, size == 1 ? 0 : size - Wire.size(old), out, at);
    growth[level + 1] = 0;
    growth[level] += inside + end - at - size;
    return end;
  }
}
