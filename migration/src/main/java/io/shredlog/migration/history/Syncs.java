package io.shredlog.migration.history;

import io.shredlog.runtime.ByteBudget;
import io.shredlog.runtime.Env;
import io.shredlog.runtime.Futures;
import java.util.concurrent.CompletableFuture;

/**
 * Takes a node's drafts to the disk in turn. An append's sync waits behind whatever the disk has
 * been given, so that is kept small however many ranges are being written. Thread-safe.
 */
public final class Syncs {
  private static final long STEP_BYTES = 2 << 20;
  private static final long MOST_BYTES_AT_ONCE = 8 << 20;

  private final ByteBudget turns;

  public Syncs(Env env) {
    this.turns = new ByteBudget(env.threads().disk(), MOST_BYTES_AT_ONCE);
  }

  /** Syncs a draft if it has grown by a step. Call it after each write. */
  public CompletableFuture<Void> ifDue(Draft draft) {
    return draft.unsyncedBytes() < STEP_BYTES ? Futures.done() : now(draft);
  }

  /** Syncs a draft. */
  public CompletableFuture<Void> now(Draft draft) {
    return turns.run(
        draft.unsyncedBytes(),
        () -> {
          draft.sync();
          return Futures.done();
        });
  }
}
