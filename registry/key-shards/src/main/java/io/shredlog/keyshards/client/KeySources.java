package io.shredlog.keyshards.client;

import io.shredlog.keeper.ErasureEntries;
import io.shredlog.keeper.LeaseHolder;
import io.shredlog.keyshards.TableMark;
import io.shredlog.keyshards.shard.HostedShards;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The tables that this node's bulk look-ups have had keys from. Thread-safe.
 *
 * <p>Invariant: every key in the bulk cache is behind one of the marks here. So a mark is noted
 * before its keys are cached, and the cache is wiped whenever the marks are forgotten.
 */
final class KeySources implements LeaseHolder.Sink {
  /** Each restart of a replica leaves a mark behind. */
  private static final int MOST_MARKS_A_SHARD = 12;

  private final HostedShards hosted;
  private final LeasedCache cache;
  private final int mostMarks;
  private final Map<Long, TableMark> marks = new HashMap<>();
  private long breaks;

  KeySources(HostedShards hosted, LeasedCache cache, int shards) {
    this.hosted = hosted;
    this.cache = cache;
    this.mostMarks = MOST_MARKS_A_SHARD * shards;
  }

  /**
   * Notes where an answer came from, and says whether its keys may be cached. A shard of release
   * 0.1.0 doesn't say. Ask the cache for admission first.
   */
  synchronized boolean note(@Nullable TableMark mark) {
    if (mark == null) {
      breaks++;
      return false;
    }
    if (marks.size() >= mostMarks) {
      wipe();
    }
    marks.merge(mark.copy(), mark, TableMark::longer);
    return true;
  }

  /** See {@link io.shredlog.keyshards.Keys#trace}. */
  synchronized Supplier<Optional<List<TableMark>>> trace() {
    long breaksBefore = breaks;
    Supplier<Optional<List<TableMark>>> local = hosted.trace();
    return () -> local.get().flatMap(here -> with(here, breaksBefore));
  }

  private synchronized Optional<List<TableMark>> with(List<TableMark> here, long breaksBefore) {
    return breaks == breaksBefore
        ? Optional.of(TableMark.union(here, List.copyOf(marks.values())))
        : Optional.empty();
  }

  @Override
  public void apply(ErasureEntries erasureEntries) {
    cache.apply(erasureEntries);
  }

  @Override
  public void heardOfEpoch(int epoch) {
    wipe();
  }

  @Override
  public synchronized void wipe() {
    breaks++;
    marks.clear();
    cache.wipe();
  }
}
