package io.shredlog.records;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Reads the headers of zstd frames (RFC 8878). Decoding in one call takes a frame with any window,
 * and decoding a little at a time does not.
 */
final class ZstdFrames {
  private static final int DESCRIPTOR_AT = 4;
  private static final int WINDOW_AT = 5;
  private static final int SINGLE_SEGMENT = 0x20;

  /** The descriptor of 128 MiB, the most that zstd's own levels ask for, and its streams allow. */
  private static final int LARGEST_WINDOW = 17 << 3;

  private ZstdFrames() {}

  /** Whether the buffer is whole frames that a stream decodes. Its position does not move. */
  static boolean canBeStreamed(ByteBuffer frames) {
    ByteBuffer heap = Compression.onHeap(frames.duplicate()).slice().order(ByteOrder.LITTLE_ENDIAN);
    for (int at = 0; at < heap.limit(); ) {
      if (heap.limit() - at <= WINDOW_AT || heap.getInt(at) != Zstd.magicNumber()) {
        return false;
      }
      // A single segment's window is its content, which has a limit of its own.
      if ((heap.get(at + DESCRIPTOR_AT) & SINGLE_SEGMENT) == 0
          && Byte.toUnsignedInt(heap.get(at + WINDOW_AT)) > LARGEST_WINDOW) {
        return false;
      }
      try {
        at +=
            (int)
                Zstd.findFrameCompressedSize(
                    heap.array(), heap.arrayOffset() + at, heap.limit() - at);
      } catch (ZstdException _) {
        return false;
      }
    }
    return true;
  }
}
