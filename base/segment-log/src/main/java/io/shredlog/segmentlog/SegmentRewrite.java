package io.shredlog.segmentlog;

import io.shredlog.env.Disk;
import io.shredlog.env.Refusal;
import io.shredlog.env.Repeat;
import io.shredlog.env.Workers;
import io.shredlog.raft.Entry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A file that is being written to take a segment's place, with the same indexes and terms. Its
 * calls block on the disk, and are made one at a time.
 */
public final class SegmentRewrite implements AutoCloseable {
  /** Small syncs keep a bulk writer from stalling the syncs of live appends. */
  private static final int SYNC_EVERY_BYTES = 4 << 20;

  /** About how much to add at a time. */
  public static final int PAGE_BYTES = 512 << 10;

  /** Gives the next entries for the new file: at least one. */
  @FunctionalInterface
  public interface Source {
    CompletableFuture<List<Entry>> next(SegmentRewrite rewrite);
  }

  private final SegmentLog log;
  private final Disk disk;
  private final Segment old;
  private final Segment fresh;
  private final String temporary;
  private final long lastIndex;
  private long syncedBytes;
  private boolean committed;

  SegmentRewrite(SegmentLog log, Disk disk, Segment old, Segment fresh, String temporary) {
    this.log = log;
    this.disk = disk;
    this.old = old;
    this.fresh = fresh;
    this.temporary = temporary;
    lastIndex = old.nextIndex() - 1;
  }

  /** Carries a rewrite out. Fails as unavailable if its file has gone, or changes meanwhile. */
  public static CompletableFuture<Void> run(
      Workers workers, Supplier<@Nullable SegmentRewrite> start, Source source) {
    return workers.compose(
        () -> {
          SegmentRewrite rewrite = start.get();
          if (rewrite == null) {
            throw changed();
          }
          return Repeat.on(workers, () -> rewrite.step(workers, source))
              .whenCompleteAsync((_, _) -> rewrite.close(), workers);
        });
  }

  private CompletableFuture<Boolean> step(Workers workers, Source source) {
    if (nextIndex() <= lastIndex) {
      return source.next(this).thenAcceptAsync(this::append, workers).thenApply(_ -> true);
    }
    if (!commit()) {
      throw changed();
    }
    return Repeat.STOP;
  }

  private static Refusal changed() {
    return Refusal.unavailable("The file changed while it was being rewritten. Try again.");
  }

  /** The index that {@link #append} needs next. */
  public long nextIndex() {
    return fresh.nextIndex();
  }

  /** The index that the file must end at. */
  public long lastIndex() {
    return lastIndex;
  }

  /** The stamp of the file that is being replaced. */
  public long oldStamp() {
    return old.stamp();
  }

  /** Adds the next entries. */
  public void append(List<Entry> entries) {
    if (entries.getFirst().index() != nextIndex() || entries.getLast().index() > lastIndex) {
      throw new IllegalArgumentException("a rewrite must keep every entry in its place");
    }
    fresh.append(entries);
    long bytes = fresh.index().end().position();
    if (bytes - syncedBytes >= SYNC_EVERY_BYTES) {
      fresh.sync();
      syncedBytes = bytes;
    }
  }

  /** Atomically and durably replaces the segment; false if it has changed or gone meanwhile. */
  public boolean commit() {
    if (nextIndex() != lastIndex + 1) {
      throw new IllegalStateException("a rewrite must have every entry");
    }
    fresh.sync();
    committed = log.swap(old, fresh, temporary);
    return committed;
  }

  /** Deletes the file, unless it was committed. */
  @Override
  public void close() {
    if (!committed) {
      fresh.close();
      disk.delete(temporary);
    }
  }
}
