package io.shredlog.migration.history;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.shredlog.env.Disk;
import io.shredlog.env.DiskFile;
import io.shredlog.env.Parcel;
import io.shredlog.env.Sha256;
import io.shredlog.env.StoredFormat.DamagedException;
import io.shredlog.partitions.StoredBatch;
import io.shredlog.partitions.StoredPage;
import io.shredlog.records.BatchHeader;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.ids.PersonHasher;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/**
 * Reads a range file: a header, blocks of sealed Kafka batches, an index of the blocks, and their
 * count. The digest in the partition's log vouches for the index, and the index for each block, so
 * nothing is returned that the log did not name. Anything else is a {@link DamagedException}.
 */
public final class RangeFile implements AutoCloseable {
  /** The format whose blocks are all split batches. */
  public static final int SPLIT = 1;

  /** The format whose blocks are templated, but for those of very large events. */
  public static final int TEMPLATED = 2;

  static final int HEADER_BYTES = 8;

  /** An index entry: the offset after the block's last, its length, and its CRC-32C. */
  static final int ENTRY_BYTES = Long.BYTES + 2 * Integer.BYTES;

  private final DiskFile file;
  private final RangeRef ref;
  private final ByteBuffer index;
  private final int format;

  private RangeFile(DiskFile file, RangeRef ref) {
    this.file = file;
    this.ref = ref;
    long room = ref.bytes() - HEADER_BYTES - Integer.BYTES;
    require(file.size() == ref.bytes());
    ByteBuffer header = read(0, HEADER_BYTES);
    format = header.equals(header(SPLIT)) ? SPLIT : TEMPLATED;
    require(header.equals(header(format)));
    long indexBytes =
        (long) read(ref.bytes() - Integer.BYTES, Integer.BYTES).getInt() * ENTRY_BYTES;
    require(indexBytes >= 0 && indexBytes <= room);
    index = read(HEADER_BYTES + room - indexBytes, (int) indexBytes);
    require(digest(ref.from(), ref.to(), index).equals(ref.digest()));
  }

  /** Opens the file at a path, which must be the one that the reference names. */
  public static RangeFile open(Disk disk, String path, RangeRef ref) {
    DiskFile file = disk.openInBulk(path);
    try {
      return new RangeFile(file, ref);
    } catch (RuntimeException e) {
      file.close();
      throw e;
    }
  }

  int format() {
    return format;
  }

  /**
   * The blocks from the one that holds an offset, up to about that many bytes. Each one's size is
   * first shown to a check, which may throw.
   */
  public StoredPage page(
      long offset, int maxBytes, IntConsumer admit, Supplier<PersonHasher> hasher) {
    int first = 0;
    long position = HEADER_BYTES;
    while (first < blocks() && endOffset(first) <= offset) {
      position += length(first++);
    }
    int end = first;
    int bytes = 0;
    while (end < blocks() && (end == first || bytes + length(end) <= maxBytes)) {
      admit.accept(length(end));
      bytes += length(end++);
    }
    ByteBuffer content = read(position, bytes);
    var batches = new ArrayList<StoredBatch>();
    for (int block = first; block < end; block++) {
      ByteBuffer stored = content.slice(content.position(), length(block));
      content.position(content.position() + length(block));
      check(block, checksum(stored));
      BatchHeader.split(stored)
          .forEach(batch -> batches.add(new StoredBatch(batch, Form.SEALED, hasher)));
    }
    return new StoredPage(batches, end == blocks() ? ref.to() : endOffset(end - 1));
  }

  /**
   * Reads every block back, and checks it. The reads are large and aligned, for the disk's sake.
   */
  public void checkAll() {
    try (var room = Parcel.take(Parcel.MOST_BYTES)) {
      long position = 0;
      ByteBuffer part = readPart(room, position).position(HEADER_BYTES);
      for (int block = 0; block < blocks(); block++) {
        var crc = new CRC32C();
        for (int left = length(block); left > 0; ) {
          if (!part.hasRemaining()) {
            position += part.limit();
            part = readPart(room, position);
          }
          int count = Math.min(left, part.remaining());
          crc.update(part.slice(part.position(), count));
          part.position(part.position() + count);
          left -= count;
        }
        check(block, (int) crc.getValue());
      }
    }
  }

  private ByteBuffer readPart(Parcel room, long position) {
    require(position < ref.bytes());
    int bytes = (int) Math.min(Parcel.MOST_BYTES, ref.bytes() - position);
    ByteBuffer part = room.bytes().limit(bytes);
    file.read(position, part);
    return part.flip();
  }

  @Override
  public void close() {
    file.close();
  }

  static ByteBuffer header(int format) {
    return ByteBuffer.allocate(HEADER_BYTES).put("MRNG".getBytes(US_ASCII)).putInt(format).flip();
  }

  static int checksum(ByteBuffer block) {
    var crc = new CRC32C();
    crc.update(block.duplicate());
    return (int) crc.getValue();
  }

  static String digest(long from, long to, ByteBuffer index) {
    var covered = ByteBuffer.allocate(2 * Long.BYTES + index.remaining());
    return Sha256.hex(covered.putLong(from).putLong(to).put(index.duplicate()).array());
  }

  private int blocks() {
    return index.limit() / ENTRY_BYTES;
  }

  private long endOffset(int block) {
    return index.getLong(block * ENTRY_BYTES);
  }

  private int length(int block) {
    return index.getInt(block * ENTRY_BYTES + Long.BYTES);
  }

  private void check(int block, int checksum) {
    require(checksum == index.getInt(block * ENTRY_BYTES + Long.BYTES + Integer.BYTES));
  }

  private ByteBuffer read(long position, int bytes) {
    var buffer = ByteBuffer.allocate(bytes);
    file.read(position, buffer);
    return buffer.flip();
  }

  private void require(boolean sound) {
    if (!sound) {
      throw new DamagedException(ref.fileName());
    }
  }
}
