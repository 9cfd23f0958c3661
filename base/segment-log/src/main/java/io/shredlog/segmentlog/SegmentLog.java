package io.shredlog.segmentlog;

import io.shredlog.env.DiskFullException;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Room;
import io.shredlog.env.StoredFormat.DamagedException;
import io.shredlog.env.Workers;
import io.shredlog.raft.Entry;
import io.shredlog.raft.LogStore;
import io.shredlog.segmentlog.LogFolder.Start;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A Raft log in checksummed segment files.
 *
 * <p>Locks are taken in the order {@code reshaping}, {@code syncing}, {@code this}. An append takes
 * only the last and a read takes none, so neither ever waits for a sync.
 */
public final class SegmentLog implements LogStore {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentLog.class);
  private static final long SLOW_DROP_MILLIS = 100;

  private final Env env;
  private final Layout layout;
  private final String folderPath;
  private final LogFolder folder;
  private final Mending mending = new Mending(this);
  private final @Nullable Journal journal;
  private final Object reshaping = new Object();
  private final Object syncing = new Object();

  /** Replaced whenever a read that is under way could be misled. */
  private volatile FileSet shape;

  private volatile long deletedBefore;
  private volatile long checkpointsAtLastCut;
  private volatile boolean endsInDamage;
  private volatile boolean endsInDoubt;
  private volatile boolean closed;
  private volatile Loader loader = (read, _, workers) -> workers.submit(() -> read.apply(_ -> {}));

  /** The segments written since the last sync began, oldest first. */
  private final List<Segment> unsynced = new ArrayList<>();

  private boolean folderUnsynced;

  /** Whether files before the start may be left. Guarded by {@code reshaping}. */
  private boolean deletionDue;

  /** The last segment, unless the next append must start a new one. */
  private @Nullable Segment growing;

  private final Room patchRoom;
  private Unsynced sinceAsked;
  private long revision;

  /** What the journal has taken since the last sync of the files began. */
  private long journaledBytes;

  /** Whether the journal may hold patches of this revision. */
  private boolean patched;

  private SegmentLog(Env env, String path, Layout layout, @Nullable Journal journal) {
    this.journal = journal;
    patchRoom = journal == null ? Room.of(0) : journal.patchRoom();
    sinceAsked = new Unsynced(patchRoom);
    this.env = env;
    this.layout = layout;
    this.folderPath = path;
    folder = new LogFolder(env.disk(), path);
    Start start = folder.start();
    shape = new FileSet(start.firstIndex(), start.termBefore(), folder.load(env, layout));
    Stamps.load(env.disk(), path, shape.segments());
  }

  /** Opens a log that snapshots keep short. */
  public static SegmentLog open(Env env, String folder) {
    return open(env, folder, Layout.PLAIN);
  }

  /** Opens the log in a folder, or makes an empty one. Blocks on the disk. */
  public static SegmentLog open(Env env, String folder, Layout layout) {
    return open(env, folder, layout, null);
  }

  /** The same, for a log whose small appends are made durable by a journal. */
  public static SegmentLog open(Env env, String folder, Layout layout, @Nullable Journal journal) {
    var log = new SegmentLog(env, folder, layout, journal);
    if (journal != null) {
      log.revision = log.folder.revise(0);
    }
    log.endsInDamage = log.folder.startDamaged() || log.folder.synced() > log.lastIndex();
    log.endsInDoubt = !log.endsInDamage && log.folder.foundBadBytes();
    if (!log.endsInDamage && !log.endsInDoubt) {
      log.dropFrom(log.lastIndex() + 1);
      log.folder.noteSynced(log.lastIndex()); // The journal may just have put entries back.
    }
    return log;
  }

  @Override
  public long firstIndex() {
    return shape.firstIndex();
  }

  @Override
  public long lastIndex() {
    return shape.lastIndex();
  }

  /** Gives a committed entry, and perhaps later ones, from a peer whose file has such a stamp. */
  @FunctionalInterface
  public interface StampedPeers {
    CompletableFuture<List<Entry>> read(long index, long stamp);
  }

  /** Has {@link #mend} ask these, and not the peers that it is given. */
  public void mendFrom(StampedPeers peers) {
    mending.useOnly(peers);
  }

  @Override
  public long readBack(int maxBytes) {
    return mending.readBack(maxBytes);
  }

  @Override
  public boolean isDamaged() {
    return mending.isDue();
  }

  @Override
  public CompletableFuture<Void> mend(long firstNeeded, Peers peers, Workers workers) {
    return mending.mendOne(firstNeeded, peers, workers);
  }

  /** Whether the next start would find this file. Reads go through a handle, and can't tell. */
  boolean isInPlace(Span file) {
    synchronized (reshaping) {
      Segment segment = shape.holding(file.firstIndex());
      return closed
          || segment == null
          || Segment.fileIdOf(env.disk(), segment.path()).equals(Optional.of(segment.fileId()));
    }
  }

  void mendStart() {
    synchronized (reshaping) {
      if (!closed) {
        folder.mendStart();
      }
    }
  }

  /** Carries out {@link #load}: it finds room for the entries, and may rewrite those that leave. */
  public interface Loader {
    /** The read takes a check of each entry's size, and may be repeated. */
    CompletableFuture<List<Entry>> load(
        Function<IntConsumer, List<Entry>> read, Use use, Workers workers);
  }

  public void loadThrough(Loader loader) {
    this.loader = loader;
  }

  @Override
  public CompletableFuture<List<Entry>> load(
      long from, long to, int maxBytes, Use use, Workers workers) {
    return loader.load(admit -> read(from, to, maxBytes, admit), use, workers);
  }

  /** No file holds an entry before this index, even after a crash. */
  public long deletedBefore() {
    return deletedBefore;
  }

  @Override
  public boolean endsInDamage() {
    return endsInDamage;
  }

  @Override
  public boolean endsInDoubt() {
    return endsInDoubt;
  }

  @Override
  public long term(long index) {
    return shape.term(index);
  }

  @Override
  public void append(List<Entry> entries) {
    append(entries, false);
  }

  @Override
  public void appendAwaited(List<Entry> entries) {
    append(entries, true);
  }

  private void append(List<Entry> entries, boolean awaited) {
    long next = lastIndex() + 1;
    if (endsInDamage || endsInDoubt || (!entries.isEmpty() && entries.getFirst().index() != next)) {
      throw new IllegalStateException("entries must follow on from an undamaged end");
    }
    for (Entry entry : entries) {
      if (entry.kind() == Entry.Kind.COMMAND && !layout.hasRoomFor(entry, awaited)) {
        throw new DiskFullException(folder.segmentPath(next));
      }
    }
    try {
      int from = 0;
      for (int to = 1; to <= entries.size(); to++) {
        if (to == entries.size() || startsSegment(entries.get(to))) {
          appendToOneSegment(entries.subList(from, to));
          from = to;
        }
      }
    } catch (DiskFullException e) {
      takeBack(next);
      throw e;
    }
  }

  /** The caller will be told that none of its entries were added. */
  private void takeBack(long from) {
    try {
      truncateFrom(from);
    } catch (DiskFullException e) {
      throw env.halt().now("The disk is too full to undo a write. Free some space.", e);
    }
  }

  private boolean mayJournal(Entry entry) {
    return entry.kind() != Entry.Kind.COMMAND || layout.mayJournal(entry);
  }

  private boolean startsSegment(Entry entry) {
    return entry.kind() == Entry.Kind.COMMAND && layout.startsSegment(entry);
  }

  private synchronized void appendToOneSegment(List<Entry> entries) {
    Segment last = growing;
    if (last != null
        && last.index().end().position() < layout.segmentBytes()
        && !startsSegment(entries.getFirst())) {
      long position = last.index().end().position();
      if (journal != null && entries.stream().allMatch(this::mayJournal)) {
        sinceAsked.add(position, last.append(entries, journal.pages()));
      } else {
        last.append(entries);
        sinceAsked.requireOwnSync();
      }
      markUnsynced(last);
      return;
    }
    long firstIndex = entries.getFirst().index();
    String path = folder.segmentPath(firstIndex);
    Segment fresh = Segment.create(env, layout, path, path, firstIndex, 0);
    try {
      fresh.append(entries);
    } catch (DiskFullException e) {
      fresh.close();
      env.disk().delete(path);
      folder.sync();
      throw e;
    }
    if (last != null) {
      markUnsynced(last); // The next sync then saves its index.
    }
    markUnsynced(fresh);
    folderUnsynced = true;
    sinceAsked.requireOwnSync();
    growing = fresh;
    if (journal != null) {
      fresh.startedAfter(journal.checkpointsBegun());
    }
    List<Segment> segments = new ArrayList<>(shape.segments());
    segments.add(fresh);
    shape = shape.with(segments);
  }

  private void markUnsynced(Segment segment) {
    if (!unsynced.contains(segment)) {
      unsynced.add(segment);
    }
  }

  @Override
  public CompletableFuture<Void> sync(Workers disk) {
    Unsynced asked;
    Optional<Patch> patch;
    synchronized (this) {
      asked = sinceAsked;
      patch = takePatch();
    }
    return journal != null && patch.isPresent()
        ? journal.write(this, patch.get(), disk).whenComplete((_, _) -> asked.giveRoomBack())
        : syncOwnFiles(disk);
  }

  private CompletableFuture<Void> syncOwnFiles(Workers disk) {
    var durable = new CompletableFuture<Void>();
    Futures.forward(disk.run(() -> sync(() -> durable.complete(null))), durable);
    return durable;
  }

  @Override
  public void hurrySync() {
    if (journal != null) {
      journal.hurry();
    }
  }

  private synchronized Optional<Patch> takePatch() {
    List<Segment> segments = shape.segments();
    if (journal != null && !journal.wants(sinceAsked.bytes(), journaledBytes)) {
      sinceAsked.requireOwnSync();
    }
    journaledBytes += sinceAsked.bytes();
    Optional<Patch> patch =
        segments.isEmpty() ? Optional.empty() : sinceAsked.toPatch(segments.getLast(), revision);
    sinceAsked = new Unsynced(patchRoom);
    patched |= patch.isPresent();
    return patch;
  }

  /** Syncs the log's own files. */
  @Override
  public void sync() {
    sync(() -> {});
  }

  /**
   * Appends wait for this whenever a file ends, on all replicas at once. So both files and their
   * folder are synced side by side, and the index, which an opening can make again, comes after.
   */
  private void sync(Runnable whenDurable) {
    synchronized (syncing) {
      List<Segment> written;
      boolean newFiles;
      long through;
      synchronized (this) {
        written = List.copyOf(unsynced);
        newFiles = folderUnsynced;
        through = lastIndex();
        unsynced.clear();
        journaledBytes = 0;
        folderUnsynced = false;
      }
      if (closed || written.isEmpty()) {
        return;
      }
      try {
        List<Runnable> syncs = new ArrayList<>();
        written.forEach(segment -> syncs.add(segment::sync));
        if (newFiles) {
          syncs.add(folder::sync);
        }
        OwnSyncs.run(syncs, env.threads().disk());
        folder.noteSynced(through);
        whenDurable.run();
        written.subList(0, written.size() - 1).forEach(Segment::saveIndexFile);
      } catch (UncheckedIOException e) {
        // The files now count as synced, so a later checkpoint would drop their only other copy.
        throw env.halt().now("A write to " + folderPath + " failed. Check the disk.", e);
      }
    }
  }

  /** Truncation is rare, so it is made durable at once, which spares recovery a hard case. */
  @Override
  public void truncateFrom(long index) {
    if (index <= lastIndex() || endsInDamage || endsInDoubt) {
      dropFrom(index);
      endsInDoubt = false;
      endsInDamage = false;
    }
  }

  private void dropFrom(long index) {
    synchronized (reshaping) {
      synchronized (syncing) {
        synchronized (this) {
          if (patched) {
            sync();
            revision = folder.revise(revision);
            patched = false;
          }
          sinceAsked.requireOwnSync();
          folder.lowerSynced(index - 1);
          List<Segment> kept = keep(segment -> segment.firstIndex() < index);
          folder.keepOnly(kept);
          if (folder.startDamaged()) {
            folder.startAt(folder.start());
          }
          deletedBefore = firstIndex();
          growing = null;
          if (!kept.isEmpty()) {
            kept.getLast().truncateFrom(index);
            growing = kept.getLast();
          }
          shape = shape.with(kept);
          noteCut();
        }
      }
    }
  }

  /** Closes and forgets the other segments. */
  private synchronized List<Segment> keep(Predicate<Segment> wanted) {
    List<Segment> before = shape.segments();
    shape = shape.with(before.stream().filter(wanted).toList());
    unsynced.removeIf(wanted.negate());
    before.stream().filter(wanted.negate()).forEach(Segment::close);
    return shape.segments();
  }

  @Override
  public void reset(long index, long term) {
    synchronized (reshaping) {
      synchronized (syncing) {
        synchronized (this) {
          deletedBefore = 0;
          folder.startAt(new Start(folder.start().epoch() + 1, index + 1, term));
          folder.keepOnly(keep(_ -> false));
          shape = new FileSet(index + 1, term, List.of());
          growing = null;
          endsInDamage = false;
          endsInDoubt = false;
          noteDrop();
          deletedBefore = index + 1;
          noteCut();
        }
      }
    }
  }

  @Override
  public void dropBefore(long firstNeeded) {
    startFrom(firstNeeded);
    deleteBeforeStart();
  }

  /** Durably moves the log's start, and gives the files that are no longer part of it. */
  private List<String> startFrom(long firstNeeded) {
    synchronized (reshaping) {
      Segment first = shape.floor(firstNeeded);
      if (closed || first == null || first.firstIndex() == firstIndex()) {
        return List.of();
      }
      sync();
      purgeJournalBefore(first);
      long firstIndex = first.firstIndex();
      folder.startAt(new Start(folder.start().epoch(), firstIndex, term(firstIndex - 1)));
      List<Segment> dropped;
      synchronized (syncing) {
        synchronized (this) {
          List<Segment> all = shape.segments();
          dropped = all.subList(0, all.indexOf(first));
          shape = shape.from(first);
          unsynced.removeAll(dropped);
        }
      }
      deletionDue = true;
      dropped.forEach(Segment::close);
      return dropped.stream().map(Segment::path).toList();
    }
  }

  /** It also finishes an earlier drop, which may have moved the start and then failed. */
  private void deleteBeforeStart() {
    synchronized (reshaping) {
      if (deletionDue) {
        folder.deleteBeforeStart();
        deletedBefore = firstIndex();
        deletionDue = false;
      }
    }
  }

  private CompletableFuture<Void> dropInPieces(
      long firstNeeded, Deletions deletions, Workers disk) {
    long began = env.clock().nanos();
    List<String> dropped = startFrom(firstNeeded);
    if (dropped.isEmpty()) {
      deleteBeforeStart();
      return Futures.done();
    }
    long synced = env.clock().nanos();
    return deletions
        .whittle(dropped)
        .thenRunAsync(
            () -> {
              deleteBeforeStart();
              long millis = (env.clock().nanos() - began) / 1_000_000;
              if (millis >= SLOW_DROP_MILLIS) {
                LOG.info(
                    "Timing of {}: deleting {} files took {} ms, of which {} went on syncs beforehand.",
                    folderPath,
                    dropped.size(),
                    millis,
                    (synced - began) / 1_000_000);
              }
            },
            disk);
  }

  @Override
  public CompletableFuture<Void> dropBefore(long firstNeeded, Workers disk) {
    long bytes =
        shape.segments().stream()
            .filter(segment -> segment.nextIndex() <= firstNeeded)
            .mapToLong(segment -> segment.index().end().position())
            .sum();
    if (journal == null || bytes == 0) {
      return disk.run(() -> dropBefore(firstNeeded));
    }
    Deletions deletions = journal.deletions();
    return deletions.inTurn(bytes, () -> dropInPieces(firstNeeded, deletions, disk));
  }

  /** What was truncated, or is in a file that has ended, must not live on in the journal. */
  private void purgeJournal() {
    List<Segment> segments = shape.segments();
    purgeJournalBefore(segments.isEmpty() ? null : segments.getLast());
  }

  /** The same for the files before this one. Old files' patches are gone, so they cost no wipe. */
  private void purgeJournalBefore(@Nullable Segment kept) {
    if (journal != null) {
      journal.checkpointAfter(
          Math.max(checkpointsAtLastCut, kept == null ? 0 : kept.checkpointsAtStart()));
    }
  }

  private void noteDrop() {
    if (journal != null) {
      journal.noteDrop();
    }
  }

  /** A file is being replaced, or entries have been dropped from the end. */
  private void noteCut() {
    if (journal != null) {
      checkpointsAtLastCut = journal.checkpointsBegun();
    }
  }

  /** Gives entries from one segment only. */
  @Override
  public List<Entry> read(long from, long to, int maxBytes) {
    return read(from, to, maxBytes, _ -> {});
  }

  /** The same, but each entry's size is first shown to a check, which may throw. */
  @SuppressWarnings("ReferenceEquality") // An equal shape may follow a truncation.
  public List<Entry> read(long from, long to, int maxBytes, IntConsumer admit) {
    while (true) {
      FileSet before = shape;
      Segment segment = before.holding(from);
      if (closed || segment == null || from > to) {
        return List.of();
      }
      try {
        List<Entry> entries = segment.read(from, to, maxBytes, admit);
        if (shape == before) {
          return entries;
        }
      } catch (RuntimeException e) {
        synchronized (this) { // Waits for a truncation that is under way.
          if (shape == before) {
            if (e instanceof DamagedException) {
              mending.found(Span.of(segment));
            }
            throw e;
          }
        }
      }
    }
  }

  /** An index at, or up to 64 KiB before, the first command that ends after the offset. */
  public long seekOffset(long offset) {
    return shape.seek(point -> point.endOffset() <= offset);
  }

  /** An index at, or up to 64 KiB before, the first command with this time or a later one. */
  public long seekTime(long time) {
    return shape.seek(point -> point.maxTime() < time);
  }

  /** The log's files, oldest first. */
  public List<Span> spans() {
    return shape.segments().stream().map(Span::of).toList();
  }

  /** The file that holds an entry, if any does. */
  public @Nullable Span spanAt(long index) {
    Segment segment = shape.holding(index);
    return segment == null ? null : Span.of(segment);
  }

  /**
   * Starts a replacement for the file that holds an entry. That file stops growing.
   *
   * @return null if the log no longer holds the entry
   */
  public @Nullable SegmentRewrite rewrite(long index, long stamp) {
    return rewrite(index, stamp, 0);
  }

  /** The same, but the log's first file also loses its head, which may leave nothing of it. */
  @Nullable SegmentRewrite rewrite(long index, long stamp, long firstNeeded) {
    synchronized (reshaping) {
      Segment old;
      synchronized (this) {
        old = shape.holding(index);
        if (closed || old == null) {
          return null;
        }
        if (old.equals(growing)) {
          sinceAsked.requireOwnSync();
          growing = null;
        }
      }
      String temporary = old.path() + "." + env.entropy().hex(4) + ".tmp";
      long first =
          old.firstIndex() == firstIndex()
              ? Math.clamp(firstNeeded, old.firstIndex(), old.nextIndex())
              : old.firstIndex();
      Segment fresh =
          Segment.create(env, layout, folder.segmentPath(first), temporary, first, stamp);
      return new SegmentRewrite(this, env.disk(), old, fresh, temporary);
    }
  }

  /** Durably raises the stamps of files, but for any that has changed. Blocks on the disk. */
  public void restamp(List<Span> files, long stamp) {
    synchronized (reshaping) {
      if (!closed) {
        purgeJournal();
        Stamps.raise(env.disk(), folderPath, shape.segments(), files, stamp);
      }
    }
  }

  /** Puts a synced file in a segment's place, unless that segment has changed or gone. */
  boolean swap(Segment old, Segment fresh, String temporary) {
    synchronized (reshaping) {
      long last = fresh.nextIndex() - 1;
      boolean empty = last < fresh.firstIndex();
      synchronized (this) {
        if (closed
            || !shape.segments().contains(old)
            || old.equals(growing)
            || old.nextIndex() != fresh.nextIndex()
            || (!empty && old.index().term(last) != fresh.index().term(last))
            || !env.disk().exists(temporary)) {
          return false;
        }
      }
      sync();
      noteCut();
      purgeJournal();
      if (!empty) {
        env.disk().rename(temporary, fresh.path());
        folder.sync();
      }
      boolean dropsHead = fresh.firstIndex() > old.firstIndex();
      if (dropsHead) {
        long first = fresh.firstIndex();
        folder.startAt(new Start(folder.start().epoch(), first, term(first - 1)));
      }
      synchronized (syncing) {
        synchronized (this) {
          List<Segment> segments = new ArrayList<>(shape.segments());
          segments.set(segments.indexOf(old), fresh);
          segments.removeIf(segment -> empty && segment.equals(fresh));
          shape = new FileSet(folder.start().firstIndex(), folder.start().termBefore(), segments);
          unsynced.remove(old);
        }
      }
      deletionDue |= dropsHead;
      old.close();
      if (empty) {
        fresh.close();
      } else {
        fresh.saveIndexFile();
      }
      if (dropsHead) {
        deleteBeforeStart();
      }
      return true;
    }
  }

  @Override
  public void close() {
    synchronized (reshaping) {
      synchronized (syncing) {
        synchronized (this) {
          if (!closed) {
            sync(); // A checkpoint can't sync a closed log, and would still drop its patches.
            closed = true;
            sinceAsked.requireOwnSync();
            shape = shape.with(shape.segments());
            shape.segments().forEach(Segment::close);
            folder.close();
            noteDrop();
          }
        }
      }
    }
  }
}
