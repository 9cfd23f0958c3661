package io.shredlog.raft.host;

import io.shredlog.env.Budget;
import io.shredlog.env.ByteBudget;
import io.shredlog.env.Env;
import io.shredlog.env.NodeMemory;
import io.shredlog.env.Workers;
import io.shredlog.raft.Entry;
import io.shredlog.raft.LogStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Bounds the entries that a node's replicas have read back from their logs, and that the loop has
 * yet to take. The disk's threads can read them far faster than it applies or sends them.
 */
final class LoadTurns {
  private final Env env;
  private final ByteBudget toApply;

  /** Apart, since a store may make these wait, and no commit may wait behind them. */
  private final ByteBudget toSend;

  LoadTurns(Env env, NodeMemory memory) {
    this.env = env;
    Workers loop = env.threads().raftLoop()::execute;
    toApply = new ByteBudget(loop, memory.room(Budget.LOADS_TO_APPLY));
    toSend = new ByteBudget(loop, memory.room(Budget.LOADS_TO_SEND));
  }

  /** As {@link LogStore#load}, in its turn. The room comes back once the loop has got that far. */
  CompletableFuture<List<Entry>> load(
      LogStore store, long from, long to, int maxBytes, LogStore.Use use) {
    return (use == LogStore.Use.APPLY ? toApply : toSend)
        .run(
            maxBytes,
            Runnable::run,
            () ->
                store
                    .load(from, to, maxBytes, use, env.threads().disk())
                    .whenCompleteAsync((_, _) -> {}, env.threads().raftLoop()));
  }
}
