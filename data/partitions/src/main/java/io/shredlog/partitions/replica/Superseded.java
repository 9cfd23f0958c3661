package io.shredlog.partitions.replica;

import io.shredlog.partitions.StoredBatch;
import io.shredlog.raft.Entry;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.EventBatch;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The events that an entry still has though no read can reach them there, since they were aborted,
 * or compaction has dropped or moved them. Nothing would list one that can't be attributed, so a
 * scrub takes them out.
 */
final class Superseded {
  private Superseded() {}

  static boolean isIn(Entry entry, Applied applied) {
    return Rewriting.hasBatch(entry)
        && EventsEntry.in(entry).batch().baseOffset() < firstInForce(entry, applied);
  }

  static Entry removeFrom(Entry entry, LogReader reader, Applied applied, int largestEventBytes) {
    if (!isIn(entry, applied)) {
      return entry;
    }
    StoredBatch batch = reader.batchOf(EventsEntry.in(entry));
    var events = new EventBatch();
    var rest = new BatchWriter(Compression.ZSTD_TEXT);
    for (long next = firstInForce(entry, applied); next < batch.endOffset(); ) {
      next = batch.readWindow(events.clear(), next, Long.MAX_VALUE, largestEventBytes, _ -> true);
      rest.addAll(events).endFrame();
    }
    return Rewriting.withBatch(
        entry, new StoredBatch(ByteBuffer.wrap(rest.toArray()), batch.form()));
  }

  private static long firstInForce(Entry entry, Applied applied) {
    EventsEntry events = EventsEntry.in(entry);
    if (applied.aborted().have(events)) {
      return Long.MAX_VALUE;
    }
    if (!events.isSurvivors()) {
      return applied.compaction().rewrites() == 0 ? 0 : applied.state().movedOffset();
    }
    List<KeptEvents> copies = applied.kept();
    int at = Copies.firstPast(copies, events.endOffset() - 1);
    return at < copies.size() && copies.get(at).index() == entry.index()
        ? copies.get(at).from()
        : Long.MAX_VALUE;
  }
}
