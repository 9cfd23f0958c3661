package io.shredlog.erasureapi;

import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.LedgerCalls;
import io.shredlog.keeper.ledger.LedgerQueries;
import io.shredlog.keeper.ledger.LedgerQueries.Reference;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Finds what was asked for under a reference and added no erasure entry. */
record References(LedgerClient ledger) {
  private static final Reference NOTHING = Reference.of(false, List.of());

  /** It has no place among the ledger's positions, so it goes with the page that starts at 0. */
  CompletableFuture<Reference> onFirstPage(@Nullable String ref, long after) {
    if (ref == null || after > 0) {
      return CompletableFuture.completedFuture(NOTHING);
    }
    return ledger.call(LedgerQueries.REFERENCE, new LedgerCalls.Named(ledger.cluster(), ref));
  }
}
