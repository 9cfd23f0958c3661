package io.shredlog.keyshards.shard;

import io.shredlog.keeper.ShardExtent;
import io.shredlog.keyshards.ledger.LedgerView;
import java.util.concurrent.CompletableFuture;

/**
 * While a shard is being recovered, only a replica that takes part may load its keyring. Any other
 * may have keys that the recovery is about to give up, and a node that had cached one would go on
 * sealing under it. Afterwards the keyring lacks their slots. Thread-safe.
 */
final class RecoveryGate {
  private final int shard;
  private final LedgerView view;

  /** The epoch of the latest recovery of which this replica has applied a command. */
  private volatile long joinedEpoch;

  RecoveryGate(int shard, LedgerView view) {
    this.shard = shard;
    this.view = view;
  }

  /** On the replica's loop. */
  void applied(byte[] command) {
    long epoch = ShardFormat.recoveryOf(command);
    if (epoch > joinedEpoch) {
      joinedEpoch = epoch;
    }
  }

  /** The answer holds until the node hears of another epoch. */
  CompletableFuture<Boolean> isOpenTo(ShardTable table) {
    if (!view.recordsExtents() || reached(table) >= view.epoch()) {
      return CompletableFuture.completedFuture(true);
    }
    return view.ledger()
        .witness(shard, ShardExtent.EMPTY)
        .thenApply(
            furthest ->
                reached(table) >= furthest.epoch()
                    || !furthest.equals(ShardExtent.recovering(furthest.epoch())));
  }

  private long reached(ShardTable table) {
    return Math.max(joinedEpoch, table.extent().epoch());
  }
}
