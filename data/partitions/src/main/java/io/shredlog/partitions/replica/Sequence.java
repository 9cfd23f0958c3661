package io.shredlog.partitions.replica;

import io.shredlog.partitions.Appender;

/** Where a batch stands among its producer's. A producer that is not idempotent has the id -1. */
public record Sequence(long producerId, short epoch, int first, int count) implements Origin {
  public static final Sequence NONE = new Sequence(-1, (short) -1, -1, 0);

  /** How far one sequence number is past another; negative if behind. They have 31 bits. */
  public static int distance(int from, int to) {
    return (to - from) << 1 >> 1;
  }

  public boolean idempotent() {
    return producerId >= 0;
  }

  public boolean mayBeReused() {
    return idempotent() && (producerId & Appender.REUSES_SEQUENCES) != 0;
  }
}
