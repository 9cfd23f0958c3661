package io.shredlog.storage;

import io.shredlog.consensus.Entry;
import io.shredlog.runtime.Disk;
import io.shredlog.runtime.DiskFile;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Writes a journal's patches into the segments again. A crash in the middle does no harm. */
final class Replay {
  private static final int READ_BYTES = 1 << 20;

  private record Target(DiskFile file, long fileId, long revision) {}

  private Replay() {}

  static void run(Disk disk, SegmentLog journal, List<String> logFolders) {
    if (journal.endsInDamage() || journal.endsInDoubt()) {
      // Nothing says whose patches the bad bytes held.
      logFolders.forEach(folder -> LogFolder.castDoubt(disk, folder));
    }
    Map<String, Optional<Target>> targets = new TreeMap<>();
    for (long next = journal.firstIndex(); next <= journal.lastIndex(); ) {
      for (Entry entry : journal.read(next, Long.MAX_VALUE, READ_BYTES)) {
        next++;
        for (Patch patch : Patch.decode(entry.payload())) {
          targets
              .computeIfAbsent(patch.path(), path -> target(disk, path))
              .filter(
                  found -> found.fileId() == patch.fileId() && found.revision() == patch.revision())
              .ifPresent(found -> found.file().write(patch.position(), patch.parts().getFirst()));
        }
      }
    }
    for (Optional<Target> target : targets.values()) {
      if (target.isPresent()) {
        target.get().file().sync();
        target.get().file().close();
      }
    }
  }

  private static Optional<Target> target(Disk disk, String path) {
    return Segment.fileIdOf(disk, path)
        .map(
            id ->
                new Target(disk.create(path), id, LogFolder.revisionOf(disk, Disk.folderOf(path))));
  }
}
