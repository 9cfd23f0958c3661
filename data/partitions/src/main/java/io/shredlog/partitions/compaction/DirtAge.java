package io.shredlog.partitions.compaction;

import io.shredlog.partitions.compaction.CompactionState.Dirt;
import io.shredlog.partitions.replica.Applied;
import io.shredlog.partitions.replica.LocalPartition;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Tells how old the first event is that no pass has covered: by its timestamp, or its time here if
 * that is more. Call it on the replica's loop.
 */
final class DirtAge {
  private static final long CLOCK_SLACK_MILLIS = 5000;

  private final LocalPartition partition;
  private @Nullable Dirt dirt;
  private @Nullable CompletableFuture<Long> timestamp;
  private boolean misdated;

  DirtAge(LocalPartition partition, @Nullable Dirt saved) {
    this.partition = partition;
    dirt = saved;
  }

  static long firstDirty(Applied applied) {
    return Math.max(applied.compaction().through(), applied.state().expiredOffset());
  }

  /** It is -1 if there is no such event. The timestamp is read in the background, so ask again. */
  long millis(Applied applied, long ledMillis, long nowMillis) {
    long from = firstDirty(applied);
    misdated = false;
    if (from >= applied.state().stableEnd()) {
      dirt = null;
      return -1;
    }
    if (dirt == null || dirt.from() != from) {
      dirt = new Dirt(from, ledMillis);
      timestamp = null;
    }
    if (timestamp == null || timestamp.isCompletedExceptionally()) {
      timestamp = partition.reads().firstEventFrom(from).thenApply(found -> found.timestamp());
    }
    long here = ledMillis - dirt.sinceMillis();
    if (timestamp.state() != Future.State.SUCCESS) {
      return here;
    }
    long stamped = timestamp.resultNow() < 0 ? -1 : nowMillis - timestamp.resultNow();
    misdated = stamped < here - CLOCK_SLACK_MILLIS;
    return Math.max(here, stamped);
  }

  /**
   * Whether its timestamp would make it younger to the next leader, so that its time here must be
   * saved.
   */
  boolean isMisdated() {
    return misdated;
  }

  @Nullable Dirt dirt() {
    return dirt;
  }
}
