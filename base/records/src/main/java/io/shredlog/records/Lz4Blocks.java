package io.shredlog.records;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/**
 * Reads an LZ4 frame of independent blocks, as Kafka's clients write it, straight into its place.
 * The frame's own checksums are passed over, since the batch's covers the same bytes.
 */
final class Lz4Blocks implements Chunks {
  private static final int MAGIC = 0x184d2204;
  private static final int BLOCK_CHECKSUMS = 0x10;
  private static final int CONTENT_SIZE = 0x08;
  private static final int CONTENT_CHECKSUM = 0x04;

  /** Version 1, independent blocks and no dictionary. */
  private static final int OTHER_FLAGS = 0x60;

  private static final int PLAUSIBLE_RATIO = 8;
  private static final int LEAST_MATCH = 4;
  private static final int LONG_RUN = 15;

  private static final LZ4SafeDecompressor LZ4 = LZ4Factory.fastestInstance().safeDecompressor();

  private final ByteBuffer from;
  private final int flags;
  private final int mostBytes;
  private boolean ended;

  /** For a heap buffer. */
  Lz4Blocks(ByteBuffer frame) {
    from = frame.slice().order(ByteOrder.LITTLE_ENDIAN);
    require(from.remaining() > 6 && from.getInt() == MAGIC);
    flags = from.get();
    int sizeCode = from.get() >> 4;
    require((flags & ~(BLOCK_CHECKSUMS | CONTENT_SIZE | CONTENT_CHECKSUM)) == OTHER_FLAGS);
    require(sizeCode >= 4);
    mostBytes = 1 << (8 + 2 * sizeCode);
    skip(from, (flags & CONTENT_SIZE) == 0 ? 1 : 1 + Long.BYTES);
  }

  /** Appends the decompressed bytes of a heap buffer. */
  static void decompress(ByteBuffer frame, Bytes to, int limit) {
    long end = (long) to.size() + limit;
    var blocks = new Lz4Blocks(frame);
    while (blocks.next(to)) {
      if (to.size() > end) {
        throw BadBatchException.tooLarge(limit);
      }
    }
  }

  @Override
  public boolean next(Bytes to) {
    if (ended) {
      return false;
    }
    int header = blockHeader(from);
    if (header == 0) {
      require(from.remaining() == ((flags & CONTENT_CHECKSUM) == 0 ? 0 : Integer.BYTES));
      ended = true;
      return false;
    }
    int length = header & Integer.MAX_VALUE;
    int start = from.arrayOffset() + from.position();
    skip(from, length);
    skip(from, (flags & BLOCK_CHECKSUMS) == 0 ? 0 : Integer.BYTES);
    if (header < 0) {
      to.put(from.array(), start, length);
    } else {
      expand(from.array(), start, length, roomFor(from.array(), start, length), to);
    }
    return true;
  }

  /** What is reserved stays allocated, so it is never much more than the block needs. */
  private int roomFor(byte[] block, int start, int length) {
    if (mostBytes <= (long) PLAUSIBLE_RATIO * length) {
      return mostBytes;
    }
    var in = ByteBuffer.wrap(block, start, length);
    long size = 0;
    while (in.hasRemaining()) {
      int token = in.get() & 0xff;
      int literals = runLength(token >> 4, in);
      skip(in, literals);
      size += literals;
      if (in.hasRemaining()) {
        skip(in, Short.BYTES);
        size += LEAST_MATCH + runLength(token & LONG_RUN, in);
      }
    }
    return (int) Math.min(mostBytes, size);
  }

  private int runLength(int inToken, ByteBuffer in) {
    int length = inToken;
    for (int more = inToken == LONG_RUN ? 255 : 0; more == 255; length += more) {
      require(in.hasRemaining() && length <= mostBytes);
      more = in.get() & 0xff;
    }
    return length;
  }

  private static void expand(byte[] block, int start, int length, int room, Bytes to) {
    try {
      to.setSize(
          to.size() + LZ4.decompress(block, start, length, to.reserve(room), to.size(), room));
    } catch (LZ4Exception | IndexOutOfBoundsException e) {
      throw BadBatchException.corrupt("it does not decompress");
    }
  }

  private static int blockHeader(ByteBuffer from) {
    require(from.remaining() >= Integer.BYTES);
    return from.getInt();
  }

  private static void skip(ByteBuffer from, int bytes) {
    require(bytes <= from.remaining());
    from.position(from.position() + bytes);
  }

  private static void require(boolean sound) {
    if (!sound) {
      throw BadBatchException.corrupt("it does not decompress");
    }
  }
}
