package io.shredlog.raft.host;

import io.shredlog.env.Codec;
import io.shredlog.env.Disk;
import io.shredlog.env.DiskFile;
import io.shredlog.env.DiskFullException;
import io.shredlog.env.DiskId;
import io.shredlog.env.Release;
import io.shredlog.env.StoredFormat;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Where a disk keeps its id: twice, because no peer can give it back. Calls block. */
record IdFiles(Disk disk) {
  private static final List<String> PATHS = List.of("disk-id", "disk-id.spare");

  /** Its version is the level of the last release to use the folder, so no earlier one opens it. */
  private static final StoredFormat<DiskId> FORMAT =
      new StoredFormat<>("SLDI", Release.CURRENT.level(), Codec.cbor(DiskId.class));

  /** Nothing on a new disk. */
  Optional<DiskId> read() {
    Optional<DiskId> found = PATHS.stream().flatMap(path -> idIn(path).stream()).findFirst();
    if (found.isEmpty() && PATHS.stream().anyMatch(disk::exists)) {
      throw new StoredFormat.DamagedException(PATHS.getFirst());
    }
    return found;
  }

  /**
   * Gives both files this release's version. A damaged one goes first, so that one is always whole.
   */
  void save(DiskId id) {
    byte[] bytes = FORMAT.encode(id);
    PATHS.stream().filter(path -> idIn(path).isEmpty()).forEach(path -> write(path, bytes));
    PATHS.stream()
        .filter(path -> !Arrays.equals(disk.read(path), bytes))
        .forEach(path -> write(path, bytes));
  }

  private void write(String path, byte[] bytes) {
    try {
      disk.replace(path, bytes);
    } catch (DiskFullException full) {
      if (!disk.exists(path)) {
        throw full;
      }
      try (DiskFile file = disk.open(path)) {
        file.write(0, ByteBuffer.wrap(bytes));
        file.truncate(bytes.length);
        file.sync();
      }
    }
  }

  private Optional<DiskId> idIn(String path) {
    try {
      return FORMAT.read(disk, path);
    } catch (StoredFormat.DamagedException _) {
      return Optional.empty();
    }
  }
}
