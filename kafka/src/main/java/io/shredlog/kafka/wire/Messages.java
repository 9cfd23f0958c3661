package io.shredlog.kafka.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.ResponseHeader;

/** Kafka's message classes, to and from bytes. */
final class Messages {
  private Messages() {}

  /** The body that follows the header. Record batches in it are slices of the frame. */
  static AbstractRequest decode(RequestHeader header, ByteBuffer frame) {
    var in = new BoundedReader(frame);
    return AbstractRequest.parseRequest(header.apiKey(), header.apiVersion(), in).request;
  }

  /** A whole response frame, in one buffer that the socket can take as it is. */
  static ByteBuf encode(ByteBufAllocator allocator, RequestHeader request, ApiMessage message) {
    ResponseHeader header = request.toResponseHeader();
    var cache = new ObjectSerializationCache();
    int size =
        header.data().size(cache, header.headerVersion())
            + message.size(cache, request.apiVersion());
    int total = Integer.BYTES + size;
    ByteBuf frame = allocator.ioBuffer(total, total);
    try {
      var out = new Writer(frame.nioBuffer(0, total));
      out.writeInt(size);
      header.data().write(out, cache, header.headerVersion());
      message.write(out, cache, request.apiVersion());
      return frame.writerIndex(total);
    } catch (RuntimeException e) {
      frame.release();
      throw e;
    }
  }

  private static final class Writer extends ByteBufferAccessor {
    Writer(ByteBuffer buffer) {
      super(buffer);
    }

    @Override
    public void writeRecords(BaseRecords records) {
      if (records instanceof Batches batches) {
        batches.buffers().forEach(this::writeByteBuffer);
      } else {
        super.writeRecords(records);
      }
    }
  }

  /** Three bytes can decode to a hundred, so a frame's size alone doesn't bound its cost. */
  private static final class BoundedReader extends ByteBufferAccessor {
    private int fieldsLeft = Limits.FIELDS;

    BoundedReader(ByteBuffer frame) {
      super(frame);
    }

    @Override
    public short readShort() {
      countField();
      return super.readShort();
    }

    @Override
    public int readInt() {
      countField();
      return super.readInt();
    }

    @Override
    public int readUnsignedVarint() {
      countField();
      return super.readUnsignedVarint();
    }

    /** The decoders ask this before they allocate a list of the length that a client claims. */
    @Override
    public int remaining() {
      return Math.min(super.remaining(), fieldsLeft);
    }

    private void countField() {
      if (--fieldsLeft < 0) {
        throw new BadRequestException("a request has too many fields");
      }
    }
  }
}
