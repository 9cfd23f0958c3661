package io.shredlog.partitions.compaction;

import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Workers;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.holds.HeldEvents;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Tells which events a legal hold keeps, by reading a little ahead of whoever asks. */
public final class Pins {
  private final @Nullable LongFunction<HeldEvents> readerFrom;
  private Set<Long> offsets = Set.of();
  private long start;
  private long end;

  /** Those that a reader from each offset picks, or none. */
  public Pins(@Nullable LongFunction<HeldEvents> readerFrom) {
    this.readerFrom = readerFrom;
  }

  /** Learns of some events from an offset on, and gives where they end. */
  CompletableFuture<Long> cover(long from, long to, Workers workers) {
    if (readerFrom == null) {
      return CompletableFuture.completedFuture(to);
    }
    if (start <= from && from < end) {
      return CompletableFuture.completedFuture(Math.min(to, end));
    }
    return readerFrom
        .apply(from)
        .readTo(to, workers)
        .thenApply(
            read -> {
              offsets = read.offsets();
              start = from;
              end = read.endOffset();
              return end;
            });
  }

  boolean mayHaveAny() {
    return readerFrom != null;
  }

  boolean has(long offset) {
    return readerFrom != null && offsets.contains(offset);
  }

  /**
   * For each pinned event's key, its later tombstones and its last record below an offset. If the
   * last expired first, an older value would stand for the row.
   */
  public CompletableFuture<Set<Long>> lastRecords(Env env, Partition partition, long to) {
    PartitionState state = partition.state();
    var rows = new KeyedEvents(env, partition, state.oldestGeneration());
    Map<List<Long>, Long> last = new HashMap<>();
    Set<Long> kept = new HashSet<>();
    return rows.forEachWindow(
            state.startOffset(),
            () -> to,
            this,
            () -> {
              for (int event = 0; event < rows.events.count(); event++) {
                List<Long> key = List.of(rows.hi(event), rows.lo(event));
                long offset = rows.events.offset(event);
                if (rows.row(event).supersedes() && last.containsKey(key)) {
                  last.put(key, offset);
                  if (rows.row(event) == KeyedEvents.Row.TOMBSTONE) {
                    kept.add(offset);
                  }
                } else if (rows.row(event).hasKey() && has(offset)) {
                  last.putIfAbsent(key, offset);
                }
              }
              return Futures.done();
            })
        .thenApply(
            _ -> {
              kept.addAll(last.values());
              return kept;
            });
  }
}
