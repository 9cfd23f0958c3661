package io.shredlog.segmentlog;

import io.shredlog.env.DiskFile;
import io.shredlog.env.DiskFullException;
import io.shredlog.raft.Entry;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Entries, and then zeros. Writing over zeros that are already on the disk changes neither the
 * file's length nor its place, which makes a sync far cheaper. Every entry ends in a byte that is
 * not zero, so what precedes the zeros can be judged like the end of any other log.
 */
final class JournalFile {
  private static final byte LAST_BYTE = (byte) 0xA5;
  private static final int BLOCK_BYTES = 256 << 10;
  private static final ByteBuffer ZEROS = ByteBuffer.allocate(BLOCK_BYTES);

  /** Small syncs keep a wipe from stalling the syncs of live appends. */
  private static final int WIPE_STEP_BYTES = 8 * BLOCK_BYTES;

  /** How a reading ended: at which index, and whether in bytes that may be damage. */
  record End(long nextIndex, boolean badBytes) {}

  private final DiskFile file;
  private long used;

  JournalFile(DiskFile file) {
    this.file = file;
  }

  long usedBytes() {
    return used;
  }

  /** Gives the content of each intact entry, from the file's first, which has this index. */
  End read(long firstIndex, Consumer<byte[]> contents) {
    var reader = new Frames.Reader(file, 0, firstIndex, Long.MAX_VALUE, BLOCK_BYTES);
    long position = 0;
    for (Entry entry = reader.next(); entry != null; entry = reader.next()) {
      contents.accept(Arrays.copyOf(entry.payload(), entry.payload().length - 1));
      position += Frames.sizeOf(entry);
    }
    var rest = new Frames.Reader(file, position, reader.index(), zerosFrom(position), BLOCK_BYTES);
    return new End(reader.index(), !rest.stopsShort());
  }

  /** The first position, from this one on, after which there are only zeros. */
  private long zerosFrom(long least) {
    for (long end = file.size(); end > least; end -= BLOCK_BYTES) {
      var block = ByteBuffer.allocate((int) Math.min(BLOCK_BYTES, end - least));
      try {
        file.read(end - block.capacity(), block);
      } catch (UncheckedIOException _) {
        return end;
      }
      for (int at = block.capacity(); at > 0; at--) {
        if (block.array()[at - 1] != 0) {
          return end - block.capacity() + at;
        }
      }
    }
    return least;
  }

  /** Durably adds the patches as one entry or, on a full disk, nothing. The file may grow. */
  void append(long index, List<Patch> patches) {
    List<ByteBuffer> parts = new ArrayList<>();
    patches.forEach(patch -> patch.encodeTo(parts));
    parts.add(ByteBuffer.wrap(new byte[] {LAST_BYTE}));
    parts.addFirst(Frames.headerOf(index, parts));
    try {
      file.write(used, parts);
    } catch (DiskFullException e) {
      file.truncate(used);
      throw e;
    }
    for (ByteBuffer part : parts) {
      used += part.remaining();
    }
    file.sync();
  }

  /** Durably leaves nothing but zeros, and no more than so many. */
  void wipe(long mostBytes) {
    file.truncate(mostBytes);
    long end = Math.min(used, mostBytes);
    for (long at = 0; at < end; ) {
      int count = (int) Math.min(BLOCK_BYTES, end - at);
      file.write(at, ZEROS.slice(0, count));
      at += count;
      if (at % WIPE_STEP_BYTES == 0) {
        file.sync();
      }
    }
    file.sync();
    used = 0;
  }
}
