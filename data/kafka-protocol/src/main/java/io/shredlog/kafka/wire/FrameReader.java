package io.shredlog.kafka.wire;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/**
 * Cuts one connection's bytes into requests. A request's size is checked, and its memory reserved,
 * before any is allocated. Confined to the connection's thread.
 */
final class FrameReader {
  /** A whole request, and the claim on memory that its reader must close. */
  record Frame(ByteBuffer bytes, RequestMemory.Claim claim) {}

  private final RequestMemory memory;
  private final Runnable onMemory;
  private final ArrayDeque<ByteBuf> input = new ArrayDeque<>();

  // The size, then the API key, which is also the frame's first two bytes.
  private final ByteBuffer start = ByteBuffer.allocate(Integer.BYTES + Short.BYTES);
  private RequestMemory.@Nullable Claim claim;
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
    return start.position() > 0 && (claim == null || claim.granted().isDone());
  }

  /** The next whole frame, if there is one. It {@code follows} if others are unanswered. */
  @Nullable Frame next(RequestDispatcher conversation, boolean follows) {
    if (!fill(start)) {
      return null;
    }
    int size = start.getInt(0);
    short key = start.getShort(Integer.BYTES);
    if (claim == null) {
      int limit = key == ApiKeys.PRODUCE.id ? Limits.PRODUCE_BYTES : Limits.OTHER_BYTES;
      if (size < Short.BYTES || size > (conversation.loggedIn() ? limit : Limits.SMALL_BYTES)) {
        throw new BadRequestException("a request's size is out of range");
      }
      claim =
          follows && size <= Limits.SMALL_BYTES
              ? memory.claimFollowing(size)
              : memory.claim(conversation.owner(), size, key == ApiKeys.PRODUCE.id);
      if (claim == null) {
        return null;
      }
      if (!claim.granted().isDone()) {
        claim.granted().thenRun(onMemory);
      }
    }
    if (!claim.granted().isDone()) {
      return null;
    }
    if (frame == null) {
      frame = ByteBuffer.allocate(size).putShort(key);
    }
    if (!fill(frame)) {
      return null;
    }
    var whole = new Frame(frame.flip(), claim);
    frame = null;
    claim = null;
    start.clear();
    return whole;
  }

  void close() {
    input.forEach(ByteBuf::release);
    input.clear();
    if (claim != null) {
      claim.close();
    }
    claim = null;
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
