package io.shredlog.raft.host;

import io.shredlog.env.Codec;
import io.shredlog.env.Disk;
import io.shredlog.env.DiskFile;
import io.shredlog.env.StoredFormat;
import io.shredlog.env.StoredFormat.DamagedException;
import io.shredlog.raft.StateMachine;
import io.shredlog.raft.core.SnapshotPoint;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/**
 * A snapshot on disk: the state machine's bytes, a framed {@link Summary}, and that frame's length.
 * Every call blocks.
 */
record SnapshotFile(Disk disk, String path) {
  /** What a snapshot holds. The checksum is CRC-32C, of the state alone. */
  record Summary(SnapshotPoint point, long stateBytes, int checksum) {}

  private static final StoredFormat<Summary> FORMAT =
      new StoredFormat<>("SLSN", 1, Codec.cbor(Summary.class));
  private static final String NAME = "A snapshot";
  private static final int BUFFER_BYTES = 64 << 10;

  /** Syncing in steps keeps a large snapshot from holding up the logs' syncs. */
  private static final int SYNC_STEP_BYTES = 8 << 20;

  Summary write(SnapshotPoint point, StateMachine.Snapshot state) throws IOException {
    var checksum = new CRC32C();
    long size;
    try (DiskFile file = disk.create(path)) {
      file.truncate(0);
      try (var out = new BufferedOutputStream(appender(file, checksum), BUFFER_BYTES)) {
        state.writeTo(out);
      }
      size = file.size();
    }
    var summary = new Summary(point, size, (int) checksum.getValue());
    finish(summary);
    return summary;
  }

  /** Writes a piece of a state that is arriving in order. */
  void writePiece(long position, byte[] piece) {
    try (DiskFile file = disk.create(path)) {
      file.truncate(position);
      append(file, position, ByteBuffer.wrap(piece));
    }
  }

  /** Ends the file, once it holds the whole state, and syncs it. */
  void finish(Summary summary) {
    byte[] framed = FORMAT.encode(summary);
    var trailer =
        ByteBuffer.allocate(framed.length + Integer.BYTES).put(framed).putInt(framed.length);
    try (DiskFile file = disk.create(path)) {
      file.write(summary.stateBytes(), trailer.flip());
      file.sync();
    }
  }

  /** Durably takes another file's place. */
  void replace(SnapshotFile target) {
    disk.rename(path, target.path);
    disk.syncFolder(Disk.folderOf(path));
  }

  /** The summary, after checking every byte. */
  Summary verify() {
    try (DiskFile file = disk.open(path)) {
      Summary summary = summary(file);
      checkRest(checked(file, summary), summary);
      return summary;
    }
  }

  Runnable restore(StateMachine<?> machine) throws IOException {
    try (DiskFile file = disk.open(path)) {
      Summary summary = summary(file);
      CheckedInputStream state = checked(file, summary);
      Runnable install =
          machine.restore(summary.point().index(), new BufferedInputStream(state, BUFFER_BYTES));
      // The disk may not give the same bytes as when they were verified.
      checkRest(state, summary);
      return install;
    }
  }

  private static CheckedInputStream checked(DiskFile file, Summary summary) {
    return new CheckedInputStream(reader(file, summary.stateBytes()), new CRC32C());
  }

  private void checkRest(CheckedInputStream state, Summary summary) {
    try {
      state.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if ((int) state.getChecksum().getValue() != summary.checksum()) {
      throw new DamagedException(path);
    }
  }

  Summary summary(DiskFile file) {
    long end = file.size() - Integer.BYTES;
    int length = end < 0 ? -1 : ByteBuffer.wrap(read(file, end, Integer.BYTES)).getInt();
    if (length < 0 || length > Math.min(end, BUFFER_BYTES)) {
      throw new DamagedException(path);
    }
    Summary summary = FORMAT.decode(path, read(file, end - length, length));
    if (summary.stateBytes() != end - length) {
      throw new DamagedException(path);
    }
    return summary;
  }

  static byte[] read(DiskFile file, long position, long length) {
    byte[] bytes = new byte[Math.toIntExact(length)];
    file.readStored(NAME, position, ByteBuffer.wrap(bytes));
    return bytes;
  }

  private static void append(DiskFile file, long position, ByteBuffer bytes) {
    long end = position + bytes.remaining();
    file.write(position, bytes);
    if (position / SYNC_STEP_BYTES != end / SYNC_STEP_BYTES) {
      file.sync();
    }
  }

  private static OutputStream appender(DiskFile file, CRC32C checksum) {
    return new OutputStream() {
      private long position;

      @Override
      public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) {
        checksum.update(bytes, offset, length);
        append(file, position, ByteBuffer.wrap(bytes, offset, length));
        position += length;
      }
    };
  }

  private static InputStream reader(DiskFile file, long size) {
    return new InputStream() {
      private long position;

      @Override
      public int read() {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
      }

      @Override
      public int read(byte[] into, int offset, int length) {
        if (position == size) {
          return -1;
        }
        int count = (int) Math.min(length, size - position);
        file.readStored(NAME, position, ByteBuffer.wrap(into, offset, count));
        position += count;
        return count;
      }
    };
  }
}
