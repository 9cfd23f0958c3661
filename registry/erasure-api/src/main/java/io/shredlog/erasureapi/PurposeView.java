package io.shredlog.erasureapi;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.marks.MovingValues;
import io.shredlog.env.Nothing;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.LedgerQueries;
import io.shredlog.keeper.ledger.Purposes;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.KeyIds;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The purposes, and the metadata by which a request that can't be undone is judged. Only the ledger
 * can say that there are none: a node that was put back to an image may not have heard of them.
 */
record PurposeView(List<Purposes.Setting> settings, Rows rows) {
  static CompletableFuture<PurposeView> read(NodeContext node, LedgerClient ledger) {
    return settings(ledger)
        .thenCompose(
            all ->
                (all.isEmpty() ? node.metadata().latest() : node.metadata().witnessed())
                    .thenApply(image -> new PurposeView(all, image)));
  }

  /** A keeper of any release answers the first call, and one that has purposes the second. */
  static CompletableFuture<List<Purposes.Setting>> settings(LedgerClient ledger) {
    return ledger
        .call(LedgerQueries.FIND, new LedgerQueries.Ids(KeyIds.of(List.of(new KeyId(0, 0)))))
        .thenCompose(
            found ->
                found.purposes() == null
                    ? CompletableFuture.completedFuture(List.of())
                    : ledger
                        .call(LedgerQueries.PURPOSES, Nothing.NOTHING)
                        .thenApply(all -> List.of(all)));
  }

  /** The purposes that an erasure would keep. */
  List<Purposes.Setting> kept() {
    return settings.stream().filter(Purposes.Setting::isKept).toList();
  }

  boolean keeps(String purpose) {
    return settings.stream().anyMatch(one -> one.isKept() && one.name().equals(purpose));
  }

  /** Whether {@link MoveGuard} has anything to guard. */
  boolean anyValuesAreMoving() {
    return !moves().isEmpty() || !MovingValues.pendingForOthers(rows).isEmpty();
  }

  List<MovingValues.Pending> moves() {
    return settings.isEmpty() ? List.of() : MovingValues.pending(rows);
  }
}
