package io.shredlog.segmentlog;

import io.shredlog.env.ByteBudget;
import io.shredlog.env.DiskFile;
import io.shredlog.env.Env;
import io.shredlog.env.Repeat;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Frees a node's dropped files as fast as its journal's syncs allow. Thread-safe. */
final class Deletions {
  private static final long BYTES_AT_ONCE = 256 << 20;
  private static final int MOST_AT_ONCE = 8;

  private final Env env;
  private final ByteBudget turns;
  private final DeletionPace pace;

  Deletions(Env env) {
    this.env = env;
    turns = new ByteBudget(env.threads().disk(), BYTES_AT_ONCE);
    pace = new DeletionPace(env.clock().nanos());
  }

  /** Takes the time of one sync of the journal. */
  void synced(long tookNanos) {
    pace.synced(tookNanos, env.clock().nanos());
  }

  /**
   * Starts a deletion of files in its turn, on the disk workers. Freeing their pages and blocks
   * keeps a core and the file system busy, so only a few small ones, or two large ones, run at
   * once. The second keeps the disk at work while the first waits for its syncs.
   */
  CompletableFuture<Void> inTurn(long bytes, Supplier<CompletableFuture<Void>> deletion) {
    return turns.run(Math.clamp(bytes, BYTES_AT_ONCE / MOST_AT_ONCE, BYTES_AT_ONCE / 2), deletion);
  }

  /**
   * Cuts away, in pieces, nearly all of files that nobody will read again. The caller deletes them.
   */
  CompletableFuture<Void> whittle(List<String> paths) {
    var left = new ArrayDeque<>(paths);
    return Repeat.on(
        env.threads().disk(),
        () -> {
          while (!left.isEmpty() && !cutPiece(left.getFirst())) {
            left.removeFirst();
          }
          Duration rest = pace.restAfterPiece(env.clock().nanos());
          return left.isEmpty() || rest.isZero()
              ? CompletableFuture.completedFuture(!left.isEmpty())
              : env.threads().sharedLoop().sleep(rest).thenApply(_ -> true);
        });
  }

  /** False if the file is too small for that to matter, or can't be cut. */
  private boolean cutPiece(String path) {
    try (DiskFile file = env.disk().open(path)) {
      long size = file.size();
      if (size <= DeletionPace.LEAST_BYTES / 8) {
        return false;
      }
      file.truncate(Math.max(0, size - pace.nextPiece(env.clock().nanos())));
      return true;
    } catch (UncheckedIOException _) {
      // It may be gone already. If not, its deletion will say what is wrong.
      return false;
    }
  }
}
