package io.shredlog.cluster.metadata;

import io.shredlog.env.Codec;
import io.shredlog.env.Disk;
import io.shredlog.env.DiskFile;
import io.shredlog.env.StoredFormat;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The changes since a node's image was last written whole. Adding to it takes one small write and
 * one sync, however large the image is. One thread at a time may use it.
 *
 * <p>Damage looks like a write that a crash cut short, and loses what follows in silence. So it may
 * be relied on only for changes that every keeper has.
 */
final class DeltaFile {
  private record Addition(List<Delta> deltas) {}

  private static final StoredFormat<Addition> FORMAT =
      new StoredFormat<>("SLMR", 1, Codec.cbor(Addition.class));

  private final Disk disk;
  private final String path;
  private boolean present;

  /** The bytes that this process has written. */
  private long size;

  /** Whether the file may end in something else, so that what is added might never be read. */
  private boolean spoilt;

  DeltaFile(Disk disk, String path) {
    this.disk = disk;
    this.path = path;
    present = disk.exists(path);
    spoilt = present;
  }

  /** Its deltas in order, up to the first that can't be read. */
  List<Delta> read() {
    var deltas = new ArrayList<Delta>();
    if (!present) {
      return deltas;
    }
    try (DiskFile file = disk.open(path)) {
      var bytes = ByteBuffer.allocate(Math.toIntExact(file.size()));
      file.readStored(path, 0, bytes);
      for (bytes.flip(); bytes.remaining() > Integer.BYTES; ) {
        byte[] framed = new byte[Math.clamp(bytes.getInt(), 0, bytes.remaining())];
        bytes.get(framed);
        deltas.addAll(FORMAT.decode(path, framed).deltas);
      }
    } catch (StoredFormat.DamagedException _) {
      // The rest is fetched again.
    }
    return deltas;
  }

  boolean takesMore() {
    return !spoilt;
  }

  /** Durably adds some. */
  void add(List<Delta> deltas) {
    byte[] framed = FORMAT.encode(new Addition(deltas));
    var bytes = ByteBuffer.allocate(Integer.BYTES + framed.length);
    present = true;
    spoilt = true;
    try (DiskFile file = size == 0 ? disk.create(path) : disk.open(path)) {
      file.write(size, bytes.putInt(framed.length).put(framed).flip());
      file.sync();
    }
    if (size == 0) {
      disk.syncFolder(Disk.folderOf(path));
    }
    size += bytes.capacity();
    spoilt = false;
  }

  /** Durably empties it. */
  void clear() {
    if (present) {
      disk.delete(path);
      disk.syncFolder(Disk.folderOf(path));
      present = false;
      spoilt = false;
      size = 0;
    }
  }
}
