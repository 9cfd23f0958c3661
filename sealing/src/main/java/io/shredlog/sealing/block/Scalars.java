package io.shredlog.sealing.block;

import java.util.Arrays;

/** Where one event's key and its value's scalars lie, by number: any of them may be an id. */
final class Scalars {
  /** The number of the record key. */
  static final int KEY = 0;

  private int[] spans = new int[128];
  private int count;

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

  int start(int scalar) {
    return spans[2 * scalar];
  }

  int length(int scalar) {
    return spans[2 * scalar + 1];
  }
}
