package io.shredlog.keyshards.client;

import io.shredlog.keyshards.ErasureGuard;
import io.shredlog.keyshards.ledger.LedgerView;
import io.shredlog.sealing.ids.KeyIds;

/** A look-up's ids, and how far the ledger has been searched for them. */
final class LedgerErasureGuard implements ErasureGuard {
  private final LedgerView view;
  private final KeyIds ids;
  private final long position;
  private final int epoch;
  // Racing checks may set it back, which only repeats a search.
  private volatile long clearThrough;
  private volatile boolean stale;

  LedgerErasureGuard(LedgerView view, KeyIds ids, long position) {
    this.view = view;
    this.ids = ids;
    this.position = position;
    this.epoch = view.epoch();
    this.clearThrough = position;
  }

  @Override
  public State check() {
    boolean leased = view.leased();
    long latest = view.position();
    if (!stale && latest > clearThrough) {
      if (anyErasedSince()) {
        stale = true;
      } else {
        clearThrough = latest;
      }
    }
    return stale || epoch != view.epoch() ? State.STALE : leased ? State.VALID : State.NO_LEASE;
  }

  @Override
  public long position() {
    return position;
  }

  private boolean anyErasedSince() {
    for (int i = 0; i < ids.size(); i++) {
      if (view.erased().positionOf(ids.hi(i), ids.lo(i)) > position) {
        return true;
      }
    }
    return false;
  }
}
