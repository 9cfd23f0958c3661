package io.shredlog.partitions.retention;

import io.shredlog.env.Futures;
import io.shredlog.env.Repeat;
import io.shredlog.env.Workers;
import io.shredlog.partitions.Partitions.FoundOffset;
import io.shredlog.partitions.StoredBatch;
import io.shredlog.partitions.StoredPage;
import io.shredlog.partitions.pages.TimeSearch;
import io.shredlog.partitions.replica.LocalPartition;
import java.util.concurrent.CompletableFuture;

/**
 * Finds events with no timestamp, for one term of leadership. A file is known only by its latest
 * timestamp, so it is read before it expires by time, unless this leader checked its events as it
 * took them. Called on the replica's loop.
 */
final class UndatedEvents {
  private static final int PAGE_BYTES = 512 << 10;

  /** Appends that were taken before the refusals began have long been committed by then. */
  private static final int TICKS_IN_FLIGHT = 10;

  private final LocalPartition partition;
  private final Workers workers;
  private CompletableFuture<?> search = Futures.done();
  private int ticksRefused;
  private long checkedFrom;
  private long lastFrom;
  // Written by the search, and read between searches.
  private volatile long reached;
  private volatile boolean undatedIsNext;

  UndatedEvents(LocalPartition partition, Workers workers) {
    this.partition = partition;
    this.workers = workers;
  }

  /** Says, once a second, whether appends with no timestamp are being refused. */
  void noteRefused(boolean refused) {
    ticksRefused = refused ? Math.min(ticksRefused + 1, TICKS_IN_FLIGHT + 1) : 0;
    if (ticksRefused <= TICKS_IN_FLIGHT) {
      checkedFrom = partition.state().appendedEnd();
    }
  }

  /**
   * How far towards an offset the events are known to be dated, not counting those before {@code
   * from}. It reads on, so ask again.
   */
  long datedThrough(long from, long wanted) {
    if (search.isDone()) {
      // A longer retention makes events count again that were skipped.
      if (from > reached || from < lastFrom) {
        reached = from;
        undatedIsNext = false;
      }
      lastFrom = from;
      long to = Math.min(wanted, Math.max(checkedFrom, partition.loadedEnd()));
      if (reached >= to) {
        return wanted;
      }
      int generation = partition.state().oldestGeneration();
      search =
          Repeat.on(
              workers,
              () ->
                  undatedIsNext || reached >= to
                      ? Repeat.STOP
                      : partition
                          .largeEvents()
                          .run(
                              workers,
                              limit ->
                                  partition
                                      .readStored(generation, reached, PAGE_BYTES, limit)
                                      .thenApplyAsync(this::pass, workers)));
    }
    return Math.max(from, reached);
  }

  private boolean pass(StoredPage page) {
    for (StoredBatch batch : page.batches()) {
      FoundOffset undated = TimeSearch.within(batch.bytes(), reached, time -> time < 0);
      if (undated != null) {
        reached = undated.offset();
        undatedIsNext = true;
        return false;
      }
    }
    reached = page.endOffset();
    return true;
  }
}
