package io.shredlog.kafka.wire;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/**
 * Cuts one connection's bytes into requests. A request's size is checked, and its memory reserved,
 * before any is allocated. Confined to the connection's thread.
 */
final class FrameReader {
  private final RequestMemory memory;
  private final Runnable onMemory;
  private final ArrayDeque<ByteBuf> input = new ArrayDeque<>();

  // The size, then the API key, which is also the frame's first two bytes.
  private final ByteBuffer start = ByteBuffer.allocate(Integer.BYTES + Short.BYTES);
  private @Nullable CompletableFuture<Void> reservation;
  private @Nullable ByteBuffer frame;

  /** The callback runs, on any thread, when a request that had to wait for memory may go on. */
  FrameReader(RequestMemory memory, Runnable onMemory) {
    this.memory = memory;
    this.onMemory = onMemory;
  }

  void add(ByteBuf bytes) {
    input.add(bytes);
  }

  /** Whether every byte that has arrived was consumed. */
  boolean hungry() {
    return input.isEmpty();
  }

  /** Whether part of a request has arrived, and only the client is holding up the rest. */
  boolean awaitingClient() {
    return start.position() > 0 && (reservation == null || reservation.isDone());
  }

  /** The next whole frame, if there is one. The caller must release its capacity to the memory. */
  @Nullable ByteBuffer next(boolean loggedIn) {
    if (!fill(start)) {
      return null;
    }
    int size = start.getInt(0);
    short key = start.getShort(Integer.BYTES);
    if (reservation == null) {
      int limit = key == ApiKeys.PRODUCE.id ? Limits.PRODUCE_BYTES : Limits.OTHER_BYTES;
      if (size < Short.BYTES || size > (loggedIn ? limit : Limits.SMALL_BYTES)) {
        throw new BadRequestException("a request's size is out of range");
      }
      reservation = memory.reserve(size);
      if (!reservation.isDone()) {
        reservation.thenRun(onMemory);
      }
    }
    if (!reservation.isDone()) {
      return null;
    }
    if (frame == null) {
      frame = ByteBuffer.allocate(size).putShort(key);
    }
    if (!fill(frame)) {
      return null;
    }
    ByteBuffer whole = frame.flip();
    frame = null;
    reservation = null;
    start.clear();
    return whole;
  }

  void close() {
    input.forEach(ByteBuf::release);
    input.clear();
    if (reservation != null && !reservation.cancel(false)) {
      memory.release(start.getInt(0));
    }
    reservation = null;
    frame = null;
  }

  private boolean fill(ByteBuffer target) {
    while (target.hasRemaining() && !input.isEmpty()) {
      ByteBuf bytes = input.getFirst();
      int count = Math.min(target.remaining(), bytes.readableBytes());
      bytes.readBytes(target.array(), target.position(), count);
      target.position(target.position() + count);
      if (!bytes.isReadable()) {
        input.removeFirst().release();
      }
    }
    return !target.hasRemaining();
  }
}
