package io.shredlog.partitions.pages;

import io.shredlog.keyshards.ErasureGuard;

/** What was made from two look-ups holds only while both do. */
record BothGuards(ErasureGuard first, ErasureGuard second) implements ErasureGuard {
  @Override
  public State check() {
    State state = first.check();
    return state == State.VALID ? second.check() : state;
  }

  @Override
  public long position() {
    return Math.min(first.position(), second.position());
  }
}
