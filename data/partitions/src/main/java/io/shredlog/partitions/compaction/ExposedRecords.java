package io.shredlog.partitions.compaction;

import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Repeat;
import io.shredlog.partitions.LogCut;
import io.shredlog.partitions.Partition;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;

/**
 * Finds a table's anonymous records that could stand for their row again, because one that has
 * replaced them expires early: before some earlier record does. Of each key's other records, the
 * last outlives the rest. No legal hold reaches an anonymous record.
 */
public final class ExposedRecords {
  private static final int PAGE_OFFSETS = 1 << 16;

  private final Env env;
  private final KeyedEvents rows;
  private final KeyMap lastEarly;
  private final long from;
  private final long end;
  private final Map<Long, BitSet> found = new HashMap<>();
  private long latestDueMillis;
  private long mappedTo;
  private boolean anyMapped;

  private ExposedRecords(Env env, Partition partition, long from, LogCut cut, long mapBytes) {
    this.env = env;
    this.from = from;
    end = cut.end();
    mappedTo = from;
    rows =
        new KeyedEvents(env, partition, partition.asOf(cut), partition.state().oldestGeneration());
    lastEarly = new KeyMap(Math.min(mapBytes, KeyMap.bytesFor(end - from)));
  }

  /** Their offsets, from one up to a cut. It maps as many keys at a time as fit in the memory. */
  public static CompletableFuture<LongPredicate> find(
      Env env, Partition partition, long from, LogCut cut, long mapBytes) {
    return env.threads()
        .bulk()
        .compose(() -> new ExposedRecords(env, partition, from, cut, mapBytes).run());
  }

  private CompletableFuture<LongPredicate> run() {
    return Repeat.on(env.threads().bulk(), this::round).thenApply(_ -> asTest(found));
  }

  /** It doesn't keep the map's memory. */
  private static LongPredicate asTest(Map<Long, BitSet> pages) {
    return offset -> {
      BitSet page = pages.get(offset / PAGE_OFFSETS);
      return page != null && page.get((int) (offset % PAGE_OFFSETS));
    };
  }

  private CompletableFuture<Boolean> round() {
    long start = mappedTo;
    mappedTo = end;
    anyMapped = false;
    return forEach(start, () -> mappedTo, this::map)
        .thenCompose(_ -> anyMapped ? forEach(from, () -> mappedTo, this::sift) : Futures.done())
        .thenApply(_ -> mappedTo < end);
  }

  private CompletableFuture<Void> forEach(long start, LongSupplier to, IntConsumer visit) {
    return rows.forEachWindow(
        start,
        to,
        new Pins(null),
        () -> {
          for (int event = 0; event < rows.events.count(); event++) {
            if (rows.events.offset(event) < to.getAsLong() && rows.row(event).supersedes()) {
              visit.accept(event);
            }
          }
          return Futures.done();
        });
  }

  private void map(int event) {
    long offset = rows.events.offset(event);
    long dueMillis = rows.dueMillis(event).orElse(latestDueMillis);
    if (dueMillis < latestDueMillis) {
      if (!anyMapped) {
        lastEarly.clear(offset);
        anyMapped = true;
      }
      if (!lastEarly.put(rows.hi(event), rows.lo(event), offset)) {
        mappedTo = offset;
      }
    }
    latestDueMillis = Math.max(latestDueMillis, dueMillis);
  }

  private void sift(int event) {
    long offset = rows.events.offset(event);
    if (lastEarly.get(rows.hi(event), rows.lo(event)) > offset
        && rows.dueMillis(event).isPresent()) {
      found
          .computeIfAbsent(offset / PAGE_OFFSETS, _ -> new BitSet())
          .set((int) (offset % PAGE_OFFSETS));
    }
  }
}
