package io.shredlog.segmentlog;

import io.shredlog.env.Disk;
import io.shredlog.env.DiskFile;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Writes a journal's patches into the segments. A crash in the middle does no harm. */
final class Replay {
  private record Target(DiskFile file, long fileId, long revision) {}

  private final Disk disk;
  private final List<String> logFolders;
  private final Map<String, Optional<Target>> targets = new TreeMap<>();
  private final Set<String> doubted = new HashSet<>();

  Replay(Disk disk, List<String> logFolders) {
    this.disk = disk;
    this.logFolders = logFolders;
  }

  /** The journal may have lost patches, and nothing says whose. */
  void castDoubt() {
    logFolders.forEach(folder -> LogFolder.castDoubt(disk, folder));
  }

  void apply(byte[] patches) {
    for (Patch patch : Patch.decode(patches)) {
      targets
          .computeIfAbsent(patch.path(), this::target)
          .filter(found -> found.fileId() == patch.fileId())
          .ifPresent(found -> apply(patch, found));
    }
  }

  private void apply(Patch patch, Target target) {
    if (patch.revision() == target.revision()) {
      target.file().write(patch.position(), patch.parts().getFirst());
    } else if (patch.revision() > target.revision() && doubted.add(Disk.folderOf(patch.path()))) {
      // The revision's file is gone, and with it the word on whether the patch is void.
      LogFolder.castDoubt(disk, Disk.folderOf(patch.path()));
    }
  }

  /** Makes all that was applied durable. */
  void finish() {
    for (Optional<Target> target : targets.values()) {
      if (target.isPresent()) {
        target.get().file().sync();
        target.get().file().close();
      }
    }
    targets.clear();
  }

  private Optional<Target> target(String path) {
    return Segment.fileIdOf(disk, path)
        .map(
            id ->
                new Target(disk.create(path), id, LogFolder.revisionOf(disk, Disk.folderOf(path))));
  }
}
