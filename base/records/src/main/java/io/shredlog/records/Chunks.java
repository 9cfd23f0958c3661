package io.shredlog.records;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** A batch's records, decompressed a little at a time. */
interface Chunks extends AutoCloseable {
  /** Appends some more bytes, or gives false at the end. */
  boolean next(Bytes to);

  @Override
  default void close() {}

  /** For a heap buffer. What an append would encode again, such as gzip, is decoded whole. */
  static Chunks of(int codec, ByteBuffer from) {
    if (codec == Compression.LZ4_CODEC) {
      return new Lz4Blocks(from);
    }
    if (codec == Compression.NONE.codec) {
      return new Streamed(streamOf(from));
    }
    if (codec == Compression.ZSTD.codec && ZstdFrames.canBeStreamed(from)) {
      return Streamed.zstd(streamOf(from));
    }
    var whole = new Bytes();
    Compression.decompress(codec, from, whole, EventBatch.DEFAULT_LIMIT_BYTES);
    return new Streamed(streamOf(whole.buffer()));
  }

  private static InputStream streamOf(ByteBuffer heap) {
    return new ByteArrayInputStream(
        heap.array(), heap.arrayOffset() + heap.position(), heap.remaining());
  }

  /** The chunks of a stream. */
  record Streamed(InputStream in) implements Chunks {
    private static final int CHUNK_BYTES = 64 << 10;

    static Streamed zstd(InputStream frames) {
      try {
        return new Streamed(new ZstdInputStreamNoFinalizer(frames, RecyclingBufferPool.INSTANCE));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public boolean next(Bytes to) {
      try {
        int read = in.read(to.reserve(CHUNK_BYTES), to.size(), CHUNK_BYTES);
        to.setSize(to.size() + Math.max(read, 0));
        return read >= 0;
      } catch (IOException e) {
        throw BadBatchException.corrupt("it does not decompress");
      }
    }

    @Override
    public void close() {
      try {
        in.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
