package io.shredlog.keeper.client;

import io.shredlog.env.Loop;
import io.shredlog.env.Timer;
import io.shredlog.keeper.ErasureEntries;
import io.shredlog.keeper.Ledger;
import io.shredlog.keeper.ledger.LedgerCalls;
import io.shredlog.keeper.ledger.LedgerCalls.Report;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Carries erasure entries to a key shard and their slots back. Each request reports on the last.
 */
final class ShardFeed {
  private static final Duration RETRY_AFTER = Duration.ofMillis(100);

  private final Loop loop;
  private final LedgerClient ledger;
  private final int shard;
  private final Ledger.Shard target;
  private volatile boolean cancelled;

  private ShardFeed(Loop loop, LedgerClient ledger, int shard, Ledger.Shard target) {
    this.loop = loop;
    this.ledger = ledger;
    this.shard = shard;
    this.target = target;
  }

  static Timer start(Loop loop, LedgerClient ledger, int shard, Ledger.Shard target) {
    var feed = new ShardFeed(loop, ledger, shard, target);
    loop.execute(() -> feed.ask(null));
    return () -> feed.cancelled = true;
  }

  private void ask(@Nullable Report report) {
    if (!cancelled) {
      long applied = Math.max(target.appliedThrough(), report == null ? 0 : report.through());
      var request = new LedgerCalls.ShardState(ledger.cluster(), shard, applied, report);
      loop.when(ledger.call(LedgerCalls.FEED, request), this::erase, _ -> retry());
    }
  }

  private void erase(ErasureEntries erasureEntries) {
    if (cancelled || erasureEntries.through() == erasureEntries.after()) {
      ask(null);
    } else {
      loop.when(
          target.erase(erasureEntries),
          slots -> ask(new Report(erasureEntries.after(), erasureEntries.through(), slots)),
          _ -> retry());
    }
  }

  private void retry() {
    loop.after(RETRY_AFTER, () -> ask(null));
  }
}
