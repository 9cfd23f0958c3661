package io.shredlog.partitions.replica;

import io.shredlog.env.Repeat;
import io.shredlog.env.Workers;
import io.shredlog.partitions.StoredBatch;
import io.shredlog.raft.Entry;
import io.shredlog.segmentlog.SegmentRewrite;
import io.shredlog.segmentlog.Span;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/** Reads and changes the batches in one file of a log, a page at a time, for a scrub. */
final class Rewriting {
  static final int PAGE_BYTES = SegmentRewrite.PAGE_BYTES;

  private Rewriting() {}

  /** Reads a file's batches while they are wanted, and gives whether all were. */
  static CompletableFuture<Boolean> readWhile(
      Workers workers,
      Span file,
      LongFunction<List<Entry>> pageAt,
      Predicate<Entry> mayStay,
      Function<List<StoredBatch>, CompletableFuture<Boolean>> wanted) {
    var next = new AtomicLong(file.firstIndex());
    return Repeat.on(
            workers,
            () -> {
              List<Entry> entries = pageAt.apply(next.get());
              return !entries.stream().allMatch(mayStay)
                  ? Repeat.STOP
                  : wanted
                      .apply(batchesOf(entries))
                      .thenApply(
                          more -> more && next.addAndGet(entries.size()) <= file.lastIndex());
            })
        .thenApply(_ -> next.get() > file.lastIndex());
  }

  private static List<StoredBatch> batchesOf(List<Entry> entries) {
    return entries.stream()
        .filter(Rewriting::hasBatch)
        .map(entry -> EventsEntry.in(entry).batch())
        .toList();
  }

  /** The same entries with their batches changed. */
  static CompletableFuture<List<Entry>> changeBatches(
      List<Entry> entries,
      Function<List<StoredBatch>, CompletableFuture<List<StoredBatch>>> change) {
    List<StoredBatch> batches = batchesOf(entries);
    if (batches.isEmpty()) {
      return CompletableFuture.completedFuture(entries);
    }
    return change.apply(batches).thenApply(changed -> withBatches(entries, changed.iterator()));
  }

  private static List<Entry> withBatches(List<Entry> entries, Iterator<StoredBatch> batches) {
    List<Entry> changed = new ArrayList<>(entries.size());
    for (Entry entry : entries) {
      changed.add(hasBatch(entry) ? withBatch(entry, batches.next()) : entry);
    }
    return changed;
  }

  static boolean hasBatch(Entry entry) {
    return EventsEntry.is(entry) && EventsEntry.in(entry).hasBatch();
  }

  static Entry withBatch(Entry entry, StoredBatch batch) {
    EventsEntry events = EventsEntry.in(entry);
    if (batch.bytes().hasRemaining()
        && (batch.baseOffset() < events.baseOffset() || batch.endOffset() > events.endOffset())) {
      throw new IllegalArgumentException("a rewritten batch must cover the same offsets");
    }
    return new Entry(entry.term(), entry.index(), entry.kind(), events.with(batch));
  }
}
