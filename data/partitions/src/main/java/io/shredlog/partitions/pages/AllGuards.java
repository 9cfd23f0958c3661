package io.shredlog.partitions.pages;

import io.shredlog.keyshards.ErasureGuard;
import io.shredlog.keyshards.Keys;
import java.util.List;

/**
 * What was made from several look-ups holds only while they all do. Once all have been valid
 * together, they share a lease and an epoch, so the first speaks for them until someone is erased.
 */
final class AllGuards implements ErasureGuard {
  private final Keys keys;
  private final ErasureGuard first;
  private final List<ErasureGuard> all;

  // Racing checks may set it back, which only repeats a search.
  private volatile long clearThrough = -1;

  AllGuards(Keys keys, List<ErasureGuard> all) {
    this.keys = keys;
    this.all = all;
    first = all.getFirst();
  }

  @Override
  public State check() {
    State state = first.check();
    long latest = keys.ledgerPosition();
    if (state != State.VALID || latest <= clearThrough) {
      return state;
    }
    for (ErasureGuard guard : all) {
      state = guard.check();
      if (state != State.VALID) {
        return state;
      }
    }
    clearThrough = latest;
    return state;
  }

  @Override
  public long position() {
    return all.stream().mapToLong(ErasureGuard::position).min().orElseThrow();
  }
}
