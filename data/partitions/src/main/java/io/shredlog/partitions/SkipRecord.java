package io.shredlog.partitions;

import java.util.concurrent.CompletableFuture;

/**
 * The keepers' record of how far partitions have skipped, which a takeover must pass. An era is a
 * multiple of {@code LostOffsets.SKIP}. Thread-safe.
 */
public interface SkipRecord {
  /** For a node that has no backups. */
  SkipRecord NONE =
      new SkipRecord() {
        @Override
        public boolean fallsShortOf(long era) {
          return false;
        }

        @Override
        public CompletableFuture<?> raise(long era) {
          return CompletableFuture.completedFuture(null);
        }
      };

  /** Whether a takeover might give out that era's offsets again. */
  boolean fallsShortOf(long era);

  /** Completes once it has the era, or the keepers have had time enough. It never fails. */
  CompletableFuture<?> raise(long era);
}
