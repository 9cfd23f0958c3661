package io.shredlog.keeper.tally;

import io.shredlog.env.Codec;
import io.shredlog.env.Disk;
import io.shredlog.env.DiskFile;
import io.shredlog.env.DiskFullException;
import io.shredlog.env.StoredFormat;
import io.shredlog.keeper.ShardExtent;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Two copies of a tally, which are written over in turn, so that a torn write leaves the one
 * before. Its methods block on the disk, and one thread at a time may call them.
 */
final class TallyFile {
  static final String PATH = "tally";

  /** An empty file that says that there was a tally, so that its absence is damage. */
  private static final String TRACE = "had-tally";

  /** It holds 255 shards. */
  static final int COPY_BYTES = Disk.PAGE_BYTES;

  private static final StoredFormat<Copy> FORMAT =
      new StoredFormat<>("SLTY", 1, Codec.of(TallyFile::encode, TallyFile::decode));

  /** Each write has the next number, and an even one goes to the first copy. */
  record Copy(long write, long book, Map<Integer, ShardExtent> extents) {}

  private final Disk disk;
  private final ByteBuffer page = ByteBuffer.allocate(COPY_BYTES);
  private @Nullable DiskFile file;

  /** The last intact write, or 0 if the file has to be made. */
  private long written;

  TallyFile(Disk disk) {
    this.disk = disk;
  }

  /** The later of the intact copies. A keeper that has recorded nothing has an empty one. */
  Optional<Copy> read() {
    if (!disk.exists(PATH)) {
      return disk.exists(TRACE) ? Optional.empty() : Optional.of(new Copy(0, 0, Map.of()));
    }
    leaveTrace();
    Copy latest = null;
    try (DiskFile stored = disk.open(PATH)) {
      for (long position : new long[] {0, COPY_BYTES}) {
        try {
          Copy copy = read(stored, position);
          if (copy.write > written) {
            written = copy.write;
            latest = copy;
          }
        } catch (StoredFormat.DamagedException _) {
          // It is the next to be written.
        }
      }
    }
    return Optional.ofNullable(latest);
  }

  private static Copy read(DiskFile stored, long position) {
    var bytes = ByteBuffer.allocate(COPY_BYTES);
    stored.readStored(PATH, position, bytes);
    byte[] framed = new byte[Math.clamp(bytes.flip().getInt(), 0, bytes.remaining())];
    bytes.get(framed);
    return FORMAT.decode(PATH, framed);
  }

  /** Makes a tally durable. */
  void write(long book, Map<Integer, ShardExtent> extents) {
    var copy = new Copy(written + 1, book, extents);
    int position = (int) (copy.write % 2) * COPY_BYTES;
    if (written == 0) {
      disk.replace(PATH, put(copy, ByteBuffer.allocate(2 * COPY_BYTES).position(position)).array());
      leaveTrace();
    } else {
      if (file == null) {
        file = disk.createDirect(PATH);
      }
      file.write(position, List.of(put(copy, page.clear()).clear()));
      file.sync();
    }
    written++;
  }

  /** A full disk must not stop a start, and the next one tries again. */
  private void leaveTrace() {
    try {
      if (!disk.exists(TRACE)) {
        disk.replace(TRACE, new byte[0]);
      }
    } catch (DiskFullException _) {
      // The tally itself is sound.
    }
  }

  private static ByteBuffer put(Copy copy, ByteBuffer out) {
    byte[] framed = FORMAT.encode(copy);
    return out.putInt(framed.length).put(framed);
  }

  private static byte[] encode(Copy copy) {
    var out = ByteBuffer.allocate(2 * Long.BYTES + TallyCalls.EXTENT_BYTES * copy.extents.size());
    return TallyCalls.put(copy.extents, out.putLong(copy.write).putLong(copy.book)).array();
  }

  private static Copy decode(byte[] bytes) {
    var in = ByteBuffer.wrap(bytes);
    return new Copy(in.getLong(), in.getLong(), TallyCalls.extentsIn(in));
  }
}
