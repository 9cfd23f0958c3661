package io.shredlog.storage;

import io.shredlog.consensus.Entry;
import io.shredlog.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Entries as bytes: a CRC-32C of the rest, the payload's length, term, index, kind and payload. */
final class Frames {
  static final int HEADER_BYTES = 25;

  private static final int LENGTH_AT = 4;
  private static final int TERM_AT = 8;
  private static final int INDEX_AT = 16;
  private static final int KIND_AT = 24;

  private Frames() {}

  static int sizeOf(Entry entry) {
    return HEADER_BYTES + entry.payload().length;
  }

  static ByteBuffer encode(List<Entry> entries) {
    int bytes = 0;
    for (Entry entry : entries) {
      bytes = Math.addExact(bytes, sizeOf(entry));
    }
    var out = ByteBuffer.allocate(bytes);
    for (Entry entry : entries) {
      int start = out.position();
      out.putInt(0).putInt(entry.payload().length).putLong(entry.term()).putLong(entry.index());
      out.put((byte) entry.kind().ordinal()).put(entry.payload());
      out.putInt(start, checksum(out, start, sizeOf(entry)));
    }
    return out.flip();
  }

  private static int checksum(ByteBuffer frames, int start, int frameBytes) {
    var crc = new CRC32C();
    crc.update(frames.array(), start + LENGTH_AT, frameBytes - LENGTH_AT);
    return (int) crc.getValue();
  }

  /** Reads consecutive frames from part of a file, a block at a time. */
  static final class Reader {
    private final DiskFile file;
    private final long endPosition;
    private final int blockBytes;
    private ByteBuffer block = ByteBuffer.allocate(0);
    private long position;
    private long index;

    Reader(DiskFile file, long position, long index, long endPosition, int blockBytes) {
      this.file = file;
      this.position = position;
      this.index = index;
      this.endPosition = Math.min(endPosition, file.size());
      this.blockBytes = blockBytes;
    }

    /** The index of the next frame. */
    long index() {
      return index;
    }

    /** The next entry; null if the bytes end, or are not that entry intact. */
    @Nullable Entry next() {
      int size = load();
      int at = block.position();
      if (size < 0 || block.getInt(at) != checksum(block, at, size)) {
        return null;
      }
      byte[] payload = new byte[size - HEADER_BYTES];
      block.get(at + HEADER_BYTES, payload);
      var kind = Entry.Kind.of(block.get(at + KIND_AT));
      var entry = new Entry(block.getLong(at + TERM_AT), index, kind, payload);
      advance(size);
      return entry;
    }

    /** Passes a frame without checking its payload; false if its header makes no sense. */
    boolean skip() {
      int size = load();
      if (size >= 0) {
        advance(size);
      }
      return size >= 0;
    }

    private void advance(int size) {
      block.position(block.position() + size);
      position += size;
      index++;
    }

    /** Brings the whole of the next frame into the block, and gives its size, or -1. */
    private int load() {
      if (!fill(HEADER_BYTES) || block.getLong(block.position() + INDEX_AT) != index) {
        return -1;
      }
      int size = HEADER_BYTES + block.getInt(block.position() + LENGTH_AT);
      return size >= HEADER_BYTES && fill(size) ? size : -1;
    }

    private boolean fill(int bytes) {
      if (block.remaining() >= bytes) {
        return true;
      }
      long left = endPosition - position;
      if (left < bytes) {
        return false;
      }
      int size = (int) Math.min(left, Math.max(bytes, blockBytes));
      if (block.capacity() >= size) {
        block.compact().limit(size);
      } else {
        block = ByteBuffer.allocate(size).put(block);
      }
      file.read(position + block.position(), block);
      block.flip();
      return true;
    }
  }
}
