package io.shredlog.envsim;

import io.shredlog.env.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A simulated disk, as a test sees it: its files, and the faults that it can have. */
public final class SimDisk {
  /** A change of names that no folder's sync has covered yet. They reach the disk in order. */
  private record Naming(List<String> folders, Consumer<NavigableMap<String, SimFile>> change) {}

  private static final class FailedWrite extends IOException {
    FailedWrite() {
      super("Input/output error");
    }
  }

  private final NavigableMap<String, SimFile> files = new TreeMap<>();
  private final NavigableMap<String, SimFile> durable = new TreeMap<>();
  private final List<Naming> unsynced = new ArrayList<>();
  // The files, until their names next change. Nodes ask for the free space all the time.
  private SimFile @Nullable [] listed;
  private long capacityBytes = 1L << 40;
  private int changesUntilPowerCut;
  private boolean nextSyncFails;
  private boolean seemsToBlockReads;
  private long mostOpenFiles = Long.MAX_VALUE;
  private @Nullable String folderOfFailingWrite;
  private @Nullable String endOfFailingDeletion;
  private final Map<SimFile, Long> unreadable = new HashMap<>();

  public List<String> paths() {
    return List.copyOf(files.keySet());
  }

  /** Every file's present bytes, by path. */
  public SortedMap<String, byte[]> contents() {
    var contents = new TreeMap<String, byte[]>();
    files.forEach((path, file) -> contents.put(path, file.content()));
    return contents;
  }

  /**
   * Visits the path and bytes, one character each, of every file in a folder, or with "" on the
   * disk. A file that has not changed gives the same object again.
   */
  public void forEachText(String folder, BiConsumer<String, String> visitor) {
    inside(files, folder).forEach((path, file) -> visitor.accept(path, file.text()));
  }

  /** An image of the disk as it is now. */
  public SimDisk copy() {
    var copy = new SimDisk();
    contents().forEach(copy::overwrite);
    return copy;
  }

  /** Durably replaces a file, behind the back of whoever has it open. */
  public void overwrite(String path, byte[] content) {
    var file = new SimFile(content.clone());
    rename(List.of(Disk.folderOf(path)), names -> names.put(path, file));
    syncFolder(Disk.folderOf(path));
  }

  /** Durably deletes a file or folder. */
  public void remove(String path) {
    delete(path);
    syncFolder(Disk.folderOf(path));
  }

  /** Damages a file in place. */
  public void flipBit(String path, long bit) {
    file(path).flipBit(bit);
  }

  public long usedBytes() {
    if (listed == null) {
      listed = files.values().toArray(SimFile[]::new);
    }
    long used = 0;
    for (SimFile file : listed) {
      used += file.footprint();
    }
    return used;
  }

  public void setCapacity(long bytes) {
    capacityBytes = bytes;
  }

  /** Cuts the power just before the nth write, sync or change of names from now; 0 for never. */
  public void cutPowerAtChange(int n) {
    changesUntilPowerCut = n;
  }

  /** Makes the next sync fail, which stops the node and loses unsynced writes. */
  public void failNextSync() {
    nextSyncFails = true;
  }

  /** Makes the next write to a file in that folder fail with an I/O error, or with null none. */
  public void failNextWriteIn(@Nullable String folder) {
    folderOfFailingWrite = folder;
  }

  /** Makes the next deletion of a path with that end fail with an I/O error. */
  public void failNextDeletionOf(String end) {
    endOfFailingDeletion = end;
  }

  /** Whether the error is, or was caused by, a write that was made to fail. */
  public static boolean isFailedWrite(@Nullable Throwable error) {
    return error != null && (error instanceof FailedWrite || isFailedWrite(error.getCause()));
  }

  /** Makes every read of one byte of a file fail with an I/O error, until the file is replaced. */
  public void makeUnreadable(String path, long position) {
    unreadable.put(file(path), position);
  }

  /** Sets whether the disk says that it blocks reads. No simulated call can really block. */
  public void seemToBlockReads(boolean blocks) {
    seemsToBlockReads = blocks;
  }

  boolean seemsToBlockReads() {
    return seemsToBlockReads;
  }

  /** Sets the limit on open files that the disk reports. It is not enforced. */
  public void limitOpenFiles(long most) {
    mostOpenFiles = most;
  }

  long mostOpenFiles() {
    return mostOpenFiles;
  }

  void checkWrite(String path) {
    if (Disk.folderOf(path).equals(folderOfFailingWrite)) {
      folderOfFailingWrite = null;
      throw new UncheckedIOException(new FailedWrite());
    }
  }

  void checkRead(SimFile file, long position, int length) {
    Long bad = unreadable.isEmpty() ? null : unreadable.get(file);
    if (bad != null && bad >= position && bad < position + length) {
      throw new UncheckedIOException(new IOException("Input/output error"));
    }
  }

  long capacityBytes() {
    return capacityBytes;
  }

  boolean powerFailsNow(boolean sync) {
    if (sync && nextSyncFails) {
      nextSyncFails = false;
      return true;
    }
    return changesUntilPowerCut > 0 && --changesUntilPowerCut == 0;
  }

  SimFile file(String path) {
    SimFile file = files.get(path);
    if (file == null) {
      throw new UncheckedIOException(new NoSuchFileException(path));
    }
    return file;
  }

  SimFile create(String path) {
    if (!files.containsKey(path)) {
      var file = new SimFile(new byte[0]);
      rename(List.of(Disk.folderOf(path)), names -> names.put(path, file));
    }
    return file(path);
  }

  boolean exists(String path) {
    return files.containsKey(path) || !inside(files, path).isEmpty();
  }

  List<String> list(String folder) {
    int start = folder.isEmpty() ? 0 : folder.length() + 1;
    var names = new TreeSet<String>();
    for (String path : inside(files, folder).keySet()) {
      int slash = path.indexOf('/', start);
      names.add(path.substring(start, slash < 0 ? path.length() : slash));
    }
    return List.copyOf(names);
  }

  void move(String from, String to) {
    SimFile file = file(from);
    rename(
        List.of(Disk.folderOf(from), Disk.folderOf(to)),
        names -> {
          names.remove(from);
          names.put(to, file);
        });
  }

  void delete(String path) {
    if (endOfFailingDeletion != null && path.endsWith(endOfFailingDeletion)) {
      endOfFailingDeletion = null;
      throw new UncheckedIOException(new FailedWrite());
    }
    // A folder's files go one by one, so a power cut can leave some of them.
    for (String inner : List.copyOf(inside(files, path).keySet())) {
      rename(List.of(Disk.folderOf(inner)), names -> names.remove(inner));
    }
    rename(List.of(Disk.folderOf(path)), names -> names.remove(path));
  }

  void syncFolder(String folder) {
    int covered = unsynced.size();
    while (covered > 0 && !unsynced.get(covered - 1).folders().contains(folder)) {
      covered--;
    }
    persist(covered);
  }

  void losePower(RandomGenerator random) {
    persist(random.nextInt(unsynced.size() + 1));
    unsynced.clear();
    listed = null;
    files.clear();
    files.putAll(durable);
    files.values().forEach(file -> file.losePower(random));
    changesUntilPowerCut = 0;
  }

  private void rename(List<String> folders, Consumer<NavigableMap<String, SimFile>> change) {
    listed = null;
    change.accept(files);
    unsynced.add(new Naming(folders, change));
  }

  private void persist(int count) {
    List<Naming> reached = unsynced.subList(0, count);
    reached.forEach(naming -> naming.change().accept(durable));
    reached.clear();
  }

  private static SortedMap<String, SimFile> inside(
      NavigableMap<String, SimFile> names, String folder) {
    return folder.isEmpty() ? names : names.subMap(folder + '/', folder + (char) ('/' + 1));
  }
}
