package io.shredlog.envos;

import io.shredlog.env.Disk;
import io.shredlog.env.DiskFile;
import io.shredlog.env.Parcel;
import java.io.EOFException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Large files that are written and read past the system's cache. Its fresh pages cost a virtual
 * machine thirty times as much as a direct write, and push out what consumers need. The newest
 * files stay in {@link Spool}s, since they are about to be read back. Thread-safe.
 *
 * <p>Each file is open twice. Whole blocks go through the direct handle, and the rest through the
 * cached one.
 */
final class BulkFiles {
  private static final int BLOCK_BYTES = Disk.PAGE_BYTES;

  /** Smaller reads are of a file's header and index, which are wanted again with each page. */
  private static final int LEAST_DIRECT_READ_BYTES = 32 << 10;

  private record Kept(Spool spool, long number) {}

  private final long mostBytes;
  private final AtomicLong begun = new AtomicLong();

  /** Appends' threads delete files too, and must not wait for a background thread's lock. */
  private final Map<Path, Kept> byPath = new ConcurrentHashMap<>();

  BulkFiles(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  /** Appends to an empty file. */
  DiskFile writer(Path path, DiskFile cached, DiskFile direct) {
    var spool = new Spool();
    drop(byPath.put(path, new Kept(spool, begun.incrementAndGet())));
    return new Writer(cached, direct, spool);
  }

  DiskFile reader(Path path, DiskFile cached, DiskFile direct) {
    Kept kept = byPath.get(path);
    return new Reader(cached, direct, kept == null ? null : kept.spool);
  }

  void renamed(Path from, Path to) {
    Kept kept = byPath.remove(from);
    drop(kept == null ? byPath.remove(to) : byPath.put(to, kept));
  }

  /** Frees the memory of a file, or of all in a folder. */
  void forget(Path path) {
    byPath.keySet().stream()
        .filter(file -> file.startsWith(path))
        .forEach(file -> drop(byPath.remove(file)));
  }

  long keptBytes() {
    return byPath.values().stream().mapToLong(kept -> kept.spool.keptBytes()).sum();
  }

  private static void drop(@Nullable Kept kept) {
    if (kept != null) {
      kept.spool.drop();
    }
  }

  private void dropOldestOverLimit() {
    if (keptBytes() > mostBytes) {
      List.copyOf(byPath.entrySet()).stream()
          .sorted(Comparator.comparingLong(entry -> entry.getValue().number))
          .takeWhile(_ -> keptBytes() > mostBytes)
          .forEach(oldest -> drop(byPath.remove(oldest.getKey())));
    }
  }

  private static class Reader implements DiskFile {
    final DiskFile cached;
    final DiskFile direct;
    private final @Nullable Spool kept;

    Reader(DiskFile cached, DiskFile direct, @Nullable Spool kept) {
      this.cached = cached;
      this.direct = direct;
      this.kept = kept;
    }

    @Override
    public long size() {
      return cached.size();
    }

    @Override
    public void read(long position, ByteBuffer into) {
      if (kept != null && kept.read(position, into)) {
        return;
      }
      long end = position + into.remaining();
      long size = cached.size();
      if (end > size) {
        throw new UncheckedIOException(new EOFException());
      }
      long next = position;
      if (into.remaining() >= LEAST_DIRECT_READ_BYTES) {
        long blocksEnd = Math.min(Math.ceilDiv(end, BLOCK_BYTES), size / BLOCK_BYTES) * BLOCK_BYTES;
        next = readBlocks(position, blocksEnd, into);
      }
      cached.read(next, into);
    }

    /** Gives the position that it reached. */
    private long readBlocks(long position, long blocksEnd, ByteBuffer into) {
      try (var room = Parcel.take(Parcel.MOST_BYTES)) {
        long next = position;
        while (next < blocksEnd && into.hasRemaining()) {
          int skipped = (int) (next % BLOCK_BYTES);
          int length = (int) Math.min(Parcel.MOST_BYTES, blocksEnd - next + skipped);
          direct.read(next - skipped, room.bytes().limit(length));
          int count = Math.min(into.remaining(), length - skipped);
          into.put(room.bytes().slice(skipped, count));
          next += count;
        }
        return next;
      }
    }

    @Override
    public void write(long position, ByteBuffer from) {
      throw new UnsupportedOperationException("a bulk file is written once");
    }

    @Override
    public void truncate(long size) {
      throw new UnsupportedOperationException("a bulk file is only appended to");
    }

    @Override
    public void sync() {
      cached.sync();
    }

    @Override
    public void close() {
      try (cached) {
        direct.close();
      }
    }
  }

  /** A write only fills memory. Pushes and syncs give it to the disk, a chunk at a time. */
  private final class Writer extends Reader {
    private final Spool spool;

    Writer(DiskFile cached, DiskFile direct, Spool spool) {
      super(cached, direct, spool);
      this.spool = spool;
    }

    @Override
    public long size() {
      return spool.size();
    }

    @Override
    public void write(long position, ByteBuffer from) {
      if (position != spool.size()) {
        throw new IllegalArgumentException("a bulk file is only appended to");
      }
      spool.append(from);
    }

    @Override
    public synchronized void push() {
      while (spool.size() - spool.writtenBytes() >= Spool.CHUNK_BYTES) {
        direct.write(spool.writtenBytes(), spool.firstUnwritten());
        spool.wroteChunk();
      }
      dropOldestOverLimit();
    }

    @Override
    public synchronized void sync() {
      push();
      ByteBuffer last = spool.firstUnwritten();
      int blocks = last.remaining() / BLOCK_BYTES * BLOCK_BYTES;
      direct.write(spool.writtenBytes(), last.slice(0, blocks));
      cached.write(spool.writtenBytes() + blocks, last.position(blocks));
      cached.sync();
    }

    @Override
    public synchronized void close() {
      spool.endWriting();
      super.close();
    }
  }
}
