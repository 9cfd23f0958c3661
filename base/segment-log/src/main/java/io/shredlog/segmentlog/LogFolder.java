package io.shredlog.segmentlog;

import io.shredlog.env.Codec;
import io.shredlog.env.Disk;
import io.shredlog.env.DiskFile;
import io.shredlog.env.DiskFullException;
import io.shredlog.env.Env;
import io.shredlog.env.StoredFormat;
import io.shredlog.env.StoredFormat.DamagedException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** A log's files: their names, where the log starts, and how far it is known to be synced. */
final class LogFolder {
  /**
   * Where the log starts. Writing it is what commits a drop or a reset.
   *
   * @param epoch counts resets; segments of other epochs are leftovers
   */
  record Start(long epoch, long firstIndex, long termBefore) {}

  private record Synced(long epoch, long index) {}

  private static final StoredFormat<Start> START =
      new StoredFormat<>("LOGS", 1, Codec.cbor(Start.class));
  private static final StoredFormat<Synced> SYNCED =
      new StoredFormat<>(
          "LOGM",
          1,
          Codec.of(
              mark -> ByteBuffer.allocate(16).putLong(mark.epoch()).putLong(mark.index()).array(),
              bytes ->
                  new Synced(ByteBuffer.wrap(bytes).getLong(), ByteBuffer.wrap(bytes).getLong(8))));

  private static final Start FIRST = new Start(0, 1, 0);
  // Both are empty files, which a full disk has room for.
  private static final String REVISION = "revision-";
  private static final String DOUBT = "/doubt";

  private final Disk disk;
  private final String folder;
  private final DiskFile syncedFile;
  private volatile Start start;
  private volatile boolean startDamaged;
  private boolean badBytes;

  LogFolder(Disk disk, String folder) {
    this.disk = disk;
    this.folder = folder;
    try {
      start = START.read(disk, folder + "/start").orElse(FIRST);
    } catch (DamagedException _) {
      start = new Start(lastEpoch() + 1, 1, 0);
      startDamaged = true;
    }
    syncedFile = disk.create(folder + "/synced");
  }

  /** How often the log has been truncated after using the journal, plus one; 0 if it uses none. */
  static long revisionOf(Disk disk, String folder) {
    return disk.list(folder).stream()
        .filter(name -> name.startsWith(REVISION))
        .mapToLong(name -> Long.parseLong(name.substring(REVISION.length())))
        .max()
        .orElse(0);
  }

  /** Durably voids the journal's patches of this log, and gives the revision for later ones. */
  long revise(long known) {
    long old = Math.max(known, revisionOf(disk, folder));
    disk.create(folder + "/" + REVISION + (old + 1)).close();
    sync();
    disk.delete(folder + "/" + REVISION + old);
    return old + 1;
  }

  /** If the log has been opened, records that it may have lost synced entries. */
  static void castDoubt(Disk disk, String folder) {
    if (disk.list(folder).stream()
        .anyMatch(name -> name.startsWith(REVISION) || name.endsWith(".log"))) {
      disk.create(folder + DOUBT).close();
      disk.syncFolder(folder);
    }
  }

  private long lastEpoch() {
    return disk.list(folder).stream()
        .filter(name -> name.endsWith(".log"))
        .mapToLong(name -> Long.parseLong(name.substring(0, name.indexOf('-'))))
        .max()
        .orElse(0);
  }

  /** If so, the log looks new and empty until {@link #startAt} is called. */
  boolean startDamaged() {
    return startDamaged;
  }

  Start start() {
    return start;
  }

  void startAt(Start next) {
    START.write(disk, folder + "/start", next);
    start = next;
    startDamaged = false;
  }

  /** Writes the start again if its file no longer says it. */
  void mendStart() {
    try {
      if (START.read(disk, folder + "/start").orElse(FIRST).equals(start)) {
        return;
      }
    } catch (DamagedException _) {
      // It is written below.
    }
    startAt(start);
  }

  String segmentPath(long firstIndex) {
    return String.format(Locale.ROOT, "%s/%d-%020d.log", folder, start.epoch(), firstIndex);
  }

  /** Opens the segments that follow on from the start without a gap. */
  List<Segment> load(Env env, Layout layout) {
    List<Segment> segments = new ArrayList<>();
    long next = start.firstIndex();
    while (disk.exists(segmentPath(next))) {
      Optional<Segment> found = Segment.load(env, layout, segmentPath(next), next);
      badBytes |=
          found.isEmpty()
              ? sizeOf(segmentPath(next)) >= Segment.HEADER_BYTES
              : found.get().endsInBadBytes();
      if (found.isEmpty() || found.get().nextIndex() == next) {
        found.ifPresent(Segment::close);
        break;
      }
      if (!segments.isEmpty() && !disk.exists(segments.getLast().path() + Segment.INDEX_SUFFIX)) {
        segments.getLast().saveIndexFile();
      }
      segments.add(found.get());
      next = found.get().nextIndex();
    }
    syncedFile.sync(); // What this opening finds, the next must find too.
    return segments;
  }

  /** Whether the log, or the journal, ended in bytes that are either a torn write or damage. */
  boolean foundBadBytes() {
    return badBytes || disk.exists(folder + DOUBT);
  }

  private long sizeOf(String path) {
    try (DiskFile file = disk.open(path)) {
      return file.size();
    }
  }

  /**
   * Notes that the log is synced this far. The note itself is not synced, so it may lag: it tells a
   * torn tail from damage without adding to the cost of an append.
   */
  void noteSynced(long index) {
    try {
      syncedFile.write(0, ByteBuffer.wrap(SYNCED.encode(new Synced(start.epoch(), index))));
    } catch (DiskFullException _) {
      // Only the first note takes space, and having none is safe.
    }
  }

  /** Durably lowers the note, before entries are dropped. */
  void lowerSynced(long index) {
    if (synced() > index) {
      noteSynced(index);
    }
    syncedFile.sync();
  }

  /** An index that the log was certainly synced through. */
  long synced() {
    try {
      return SYNCED
          .read(disk, folder + "/synced")
          .filter(mark -> mark.epoch() == start.epoch())
          .map(Synced::index)
          .orElse(0L);
    } catch (DamagedException _) {
      return 0;
    }
  }

  /** Durably deletes every segment but these, with unfinished rewrites. */
  void keepOnly(List<Segment> segments) {
    disk.delete(folder + DOUBT);
    Set<String> kept = new HashSet<>();
    for (Segment segment : segments) {
      kept.add(segment.path());
      kept.add(segment.path() + Segment.INDEX_SUFFIX);
    }
    delete(path -> !kept.contains(path));
  }

  /** Durably deletes the segments before the start, with their unfinished rewrites. */
  void deleteBeforeStart() {
    String first = segmentPath(start.firstIndex());
    delete(path -> path.compareTo(first) < 0);
  }

  private void delete(Predicate<String> unwanted) {
    for (String name : disk.list(folder)) {
      if (name.contains(".log") && unwanted.test(folder + "/" + name)) {
        disk.delete(folder + "/" + name);
      }
    }
    sync();
  }

  void sync() {
    disk.syncFolder(folder);
  }

  void close() {
    syncedFile.close();
  }
}
