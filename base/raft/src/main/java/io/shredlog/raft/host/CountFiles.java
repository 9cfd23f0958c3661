package io.shredlog.raft.host;

import io.shredlog.env.Codec;
import io.shredlog.env.Disk;
import io.shredlog.env.DiskFile;
import io.shredlog.env.DiskFullException;
import io.shredlog.env.StoredFormat;
import io.shredlog.env.StoredFormat.DamagedException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Where a {@link DiskCounter} keeps its count. A disk with no byte free may still acknowledge
 * entries, into room that it had set aside, so it must go on counting. It then overwrites two spare
 * files in turn, and a torn one leaves the other. Calls block, and come one at a time.
 */
final class CountFiles {
  private static final String PATH = "disk-count";
  private static final List<String> SPARES = List.of("disk-count.even", "disk-count.odd");
  private static final int SPARE_BYTES = 16 << 10;
  private static final StoredFormat<StoredCount> FORMAT =
      new StoredFormat<>("SLDC", 1, Codec.cbor(StoredCount.class));

  private final Disk disk;
  private long savedCount = -1;
  private int nextSpare;
  private boolean sparesAreMade;

  CountFiles(Disk disk) {
    this.disk = disk;
  }

  /**
   * The latest count.
   *
   * @throws DamagedException if the main file is damaged or gone
   */
  StoredCount load() {
    StoredCount latest = FORMAT.read(disk, PATH).orElseThrow(() -> new DamagedException(PATH));
    for (int spare = 0; spare < SPARES.size(); spare++) {
      StoredCount found = readSpare(SPARES.get(spare)).orElse(latest);
      if (found.count() > latest.count()) {
        latest = found;
        nextSpare = 1 - spare;
      }
    }
    savedCount = latest.count();
    return latest;
  }

  /** Must come before a count that starts again from nothing. */
  void forgetSpares() {
    SPARES.forEach(disk::delete);
    disk.syncFolder("");
  }

  void save(StoredCount next) {
    try {
      makeSpares();
      FORMAT.write(disk, PATH, next);
    } catch (DiskFullException full) {
      // Only its higher count tells that a spare is the latest.
      if (!sparesAreMade || next.count() <= savedCount) {
        throw full;
      }
      writeSpare(next);
    }
    savedCount = next.count();
  }

  private void makeSpares() {
    if (!sparesAreMade) {
      SPARES.stream()
          .filter(path -> !disk.exists(path))
          .forEach(path -> disk.replace(path, new byte[SPARE_BYTES]));
      sparesAreMade = true;
    }
  }

  private void writeSpare(StoredCount next) {
    byte[] framed = FORMAT.encode(next);
    var bytes = ByteBuffer.allocate(Integer.BYTES + framed.length).putInt(framed.length);
    try (DiskFile file = disk.create(SPARES.get(nextSpare))) {
      file.write(0, bytes.put(framed).flip());
      file.sync();
    }
    nextSpare = 1 - nextSpare;
  }

  private Optional<StoredCount> readSpare(String path) {
    if (!disk.exists(path)) {
      return Optional.empty();
    }
    try (DiskFile file = disk.open(path)) {
      var bytes = ByteBuffer.allocate(Math.toIntExact(Math.max(Integer.BYTES, file.size())));
      file.readStored(path, 0, bytes);
      int length = Math.clamp(bytes.getInt(0), 0, bytes.capacity() - Integer.BYTES);
      byte[] framed = Arrays.copyOfRange(bytes.array(), Integer.BYTES, Integer.BYTES + length);
      return Optional.of(FORMAT.decode(path, framed));
    } catch (DamagedException _) {
      return Optional.empty();
    }
  }
}
