package io.shredlog.keyshards;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Loop;
import io.shredlog.env.Repeat;
import io.shredlog.keeper.client.LedgerClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Tells a fault from an erasure in flight. A key shard or another replica may act on an erasure
 * entry that this node lacks, and for any length of time, since a lease needs only the barrier.
 */
public final class LedgerEnd {
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private final LedgerClient ledger;
  private final Loop loop;
  private final Keys keys;

  public LedgerEnd(NodeContext node, Loop loop, Keys keys) {
    this.ledger = new LedgerClient(node);
    this.loop = loop;
    this.keys = keys;
  }

  /** Completes once this node has every erasure entry that anyone had before the call. */
  public CompletableFuture<Void> reach() {
    return ledger
        .progress()
        .thenCompose(
            progress ->
                Repeat.until(
                    loop,
                    PATIENCE,
                    () -> keys.ledgerPosition() >= progress.end(),
                    "This node is behind the ledger, so it cannot judge a difference."));
  }
}
