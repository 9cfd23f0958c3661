package io.shredlog.migration.history;

import io.shredlog.runtime.Codec;
import io.shredlog.runtime.DiskFile;
import io.shredlog.runtime.StoredFormat;
import io.shredlog.runtime.StoredFormat.DamagedException;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.KeyId;
import java.nio.ByteBuffer;

/**
 * The key ids that a range needs, kept by its sealer so that retirement need not decompress the
 * range to find them. It is a run of length-prefixed frames, ended by a length of -1.
 */
public final class KeyIdFile {
  private static final StoredFormat<byte[]> FRAME = new StoredFormat<>("MKID", 1, Codec.BYTES);
  private static final String NAME = "A file of key ids";
  private static final int END = -1;

  private final DiskFile file;
  private long position;

  /** Reads a file from its start. */
  public KeyIdFile(DiskFile file) {
    this.file = file;
  }

  public static void append(Draft draft, KeyBatch people) {
    var ids = ByteBuffer.allocate(people.size() * KeyId.SIZE);
    for (int entry = 0; entry < people.size(); entry++) {
      ids.putLong(people.hi(entry)).putLong(people.lo(entry));
    }
    byte[] frame = FRAME.encode(ids.array());
    draft.append(length(frame.length));
    draft.append(ByteBuffer.wrap(frame));
  }

  public static void end(Draft draft) {
    draft.append(length(END));
  }

  /**
   * Adds the next frame's ids to the batch. Returns false at the end.
   *
   * @throws DamagedException if the file is damaged or cut short
   */
  public boolean readInto(KeyBatch people) {
    int length = read(Integer.BYTES).getInt();
    if (length == END && position == file.size()) {
      return false;
    }
    for (var ids = ByteBuffer.wrap(FRAME.decode(NAME, read(length).array()));
        ids.hasRemaining(); ) {
      people.add(ids.getLong(), ids.getLong());
    }
    return true;
  }

  private ByteBuffer read(int bytes) {
    if (bytes < Integer.BYTES || bytes > file.size() - position) {
      throw new DamagedException(NAME);
    }
    var buffer = ByteBuffer.allocate(bytes);
    file.read(position, buffer);
    position += bytes;
    return buffer.flip();
  }

  private static ByteBuffer length(int length) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(length).flip();
  }
}
