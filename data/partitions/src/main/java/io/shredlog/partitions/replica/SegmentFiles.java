package io.shredlog.partitions.replica;

import io.shredlog.cluster.marks.Purge;
import io.shredlog.env.Env;
import io.shredlog.partitions.Partition.Segment;
import io.shredlog.partitions.PartitionFiles;
import io.shredlog.partitions.ScrubStamp;
import io.shredlog.partitions.StoredBatch;
import io.shredlog.partitions.StoredPage;
import io.shredlog.partitions.compaction.CompactionState;
import io.shredlog.raft.Entry;
import io.shredlog.segmentlog.Layout;
import io.shredlog.segmentlog.SegmentLog;
import io.shredlog.segmentlog.SegmentRewrite;
import io.shredlog.segmentlog.Span;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A replica's log, file by file, for the work that scrubs or deletes it. */
final class SegmentFiles implements PartitionFiles {
  private final Env env;
  private final SegmentLog log;
  private final LogReader reader;
  private final PartitionMachine machine;

  SegmentFiles(Env env, SegmentLog log, LogReader reader, PartitionMachine machine) {
    this.env = env;
    this.log = log;
    this.reader = reader;
    this.machine = machine;
  }

  @Override
  public boolean hasDeletedBefore(int generation) {
    Applied applied = machine.applied();
    return generation <= applied.state().oldestGeneration()
        && log.deletedBefore() >= applied.boundaryIndex(generation);
  }

  @Override
  public Purge.Extent purged() {
    Applied applied = machine.applied();
    CompactionState compaction = applied.compaction();
    return new Purge.Extent(
        applied.state().expiredOffset(), compaction.passes() + (compaction.pass() == null ? 0 : 1));
  }

  @Override
  public boolean isRidOf(Purge.Extent extent, int largestEventBytes) {
    Applied applied = machine.applied();
    if (applied.state().expiredOffset() < extent.expiredOffset()
        || applied.compaction().passes() < extent.passes()
        || !hasNothingBeforeStart()) {
      return false;
    }
    for (long index = log.firstIndex(); index <= applied.index(); ) {
      for (Entry entry : reader.entries(index, applied, Rewriting.PAGE_BYTES, largestEventBytes)) {
        index = entry.index() + 1;
        if (!Rewriting.hasBatch(entry)) {
          continue;
        }
        EventsEntry events = EventsEntry.in(entry);
        if (events.baseOffset() < extent.expiredOffset()) {
          return false;
        }
        // Only passes put events out of order.
        if (applied.compaction().rewrites() == 0 && extent.passes() == 0) {
          return true;
        }
        if (entry.index() < applied.keepFrom() || extent.expiredOffset() == 0) {
          return entry.index() >= applied.keepFrom();
        }
      }
    }
    return true;
  }

  @Override
  public long appliedIndex() {
    return machine.applied().index();
  }

  @Override
  public boolean hasAbortedEvents() {
    return !machine.applied().aborted().isEmpty();
  }

  @Override
  public boolean holdsNoEvents() {
    return log.spans().stream().allMatch(file -> file.endOffset() == Layout.NONE)
        && hasNothingBeforeStart();
  }

  private boolean hasNothingBeforeStart() {
    return log.firstIndex() == 1 || log.deletedBefore() >= log.firstIndex();
  }

  @Override
  public List<Segment> segmentsBelow(long offset) {
    Applied applied = machine.applied();
    if (log.lastIndex() < applied.index()) {
      throw LogReader.lacking();
    }
    int boundary = applied.state().boundaries().lastIndexOf(offset);
    long beforeIndex = boundary < 0 ? applied.index() + 1 : applied.boundaryIndex(boundary + 1);
    List<Segment> segments = new ArrayList<>();
    long base = 0;
    for (Span file : log.spans()) {
      // A file that ends where the last one did has only survivors.
      boolean below = base < offset || file.endOffset() == offset;
      if (file.firstIndex() < beforeIndex && below && file.endOffset() != Layout.NONE) {
        segments.add(
            new Segment(
                file.firstIndex(),
                base,
                file.endOffset(),
                file.bytes(),
                ScrubStamp.of(file.stamp()),
                file.fileId()));
        base = file.endOffset();
      }
    }
    return segments;
  }

  @Override
  public List<Weight> weightsBelow(long offset) {
    Applied applied = machine.applied();
    List<Span> files = log.spans();
    long[] appended = applied.appendedBytes(files);
    Map<Long, Long> bytes = new HashMap<>();
    IntStream.range(0, appended.length)
        .forEach(n -> bytes.put(files.get(n).firstIndex(), appended[n]));
    long moved = applied.state().movedOffset();
    return Stream.concat(
            applied.kept().stream().map(copy -> new Weight(copy.from(), copy.to(), copy.bytes())),
            segmentsBelow(offset).stream()
                .filter(file -> file.endOffset() > moved)
                .map(
                    file ->
                        new Weight(
                            Math.max(moved, file.baseOffset()),
                            file.endOffset(),
                            bytes.getOrDefault(file.firstIndex(), 0L))))
        .toList();
  }

  @Override
  public long rewrites() {
    return machine.applied().compaction().rewrites();
  }

  @Override
  public @Nullable Remains remains(long index, int generation, long offset, int largestEventBytes) {
    Applied applied = machine.applied();
    long from = Math.max(index, log.firstIndex());
    if (!hasNothingBeforeStart()) {
      throw LogReader.lacking();
    }
    if (from > applied.index()) {
      return null;
    }
    List<Entry> entries = reader.entries(from, applied, Rewriting.PAGE_BYTES, largestEventBytes);
    var appended = new ArrayList<StoredBatch>();
    var pages = new ArrayList<StoredPage>();
    for (Entry entry : entries) {
      if (Rewriting.hasBatch(entry)) {
        EventsEntry events = EventsEntry.in(entry);
        if ((events.baseOffset() < offset || applied.aborted().have(events))
            && events.generationIn(applied.state()) == generation) {
          if (applied.aborted().have(events)) {
            pages.add(new StoredPage(List.of(reader.batchOf(events)), events.endOffset()));
          } else if (events.isSurvivors()) {
            pages.add(new StoredPage(List.of(reader.batchOf(events)), offset));
          } else {
            appended.add(reader.batchOf(events));
          }
        }
      } else if (entry.kind() == Entry.Kind.COMMAND && !EventsEntry.is(entry)) {
        StateChange command = StateChange.in(entry);
        if (command instanceof StateChange.Keep copy && copy.generation() == generation) {
          pages.add(StoredPage.ofSealed(copy.batches(), offset));
        } else if (command instanceof StateChange.Assign copy && copy.generation() == generation) {
          pages.add(StoredPage.ofSealed(copy.batch(), offset));
        }
      }
    }
    if (!appended.isEmpty()) {
      pages.add(new StoredPage(appended, offset));
    }
    return new Remains(pages, entries.getLast().index() + 1);
  }

  @Override
  public CompletableFuture<Void> rewrite(
      Segment segment,
      ScrubStamp stamp,
      int largestEventBytes,
      Function<List<StoredBatch>, CompletableFuture<List<StoredBatch>>> change) {
    Applied applied = machine.applied();
    return SegmentRewrite.run(
        env.threads().bulk(),
        () -> log.rewrite(segment.firstIndex(), stamp.stored()),
        file ->
            Rewriting.changeBatches(
                reader
                    .entries(file.nextIndex(), applied, Rewriting.PAGE_BYTES, largestEventBytes)
                    .stream()
                    .map(entry -> Superseded.removeFrom(entry, reader, applied, largestEventBytes))
                    .toList(),
                change));
  }

  @Override
  public CompletableFuture<Boolean> readWhile(
      Segment segment,
      int largestEventBytes,
      Function<List<StoredBatch>, CompletableFuture<Boolean>> wanted) {
    Applied applied = machine.applied();
    Span file = spanOf(segment);
    if (file == null || file.lastIndex() > applied.index()) {
      return CompletableFuture.completedFuture(false);
    }
    return Rewriting.readWhile(
            env.threads().bulk(),
            file,
            from -> reader.entries(from, applied, Rewriting.PAGE_BYTES, largestEventBytes),
            entry -> !Superseded.isIn(entry, applied),
            wanted)
        .thenApply(whole -> whole && spanOf(segment) != null);
  }

  @Override
  public void markClean(List<Segment> segments, ScrubStamp stamp) {
    log.restamp(
        segments.stream().flatMap(segment -> Stream.ofNullable(spanOf(segment))).toList(),
        stamp.stored());
  }

  /** The file, unless it has changed since it was listed. */
  private @Nullable Span spanOf(Segment segment) {
    Span file = log.spanAt(segment.firstIndex());
    return file != null && file.fileId() == segment.fileId() && file.bytes() == segment.bytes()
        ? file
        : null;
  }
}
