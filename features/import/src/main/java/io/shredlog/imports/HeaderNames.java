package io.shredlog.imports;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;

/**
 * A header's name as it was sent. Kafka's client offers it only as text, which replaces whatever is
 * not UTF-8, but keeps the bytes until that text is first asked for.
 */
final class HeaderNames {
  private static final VarHandle RAW = rawName();

  private HeaderNames() {}

  static ByteBuffer bytesOf(Header header) {
    var raw = (ByteBuffer) RAW.get((RecordHeader) header);
    return raw != null ? raw : ByteBuffer.wrap(header.key().getBytes(UTF_8));
  }

  private static VarHandle rawName() {
    try {
      return MethodHandles.privateLookupIn(RecordHeader.class, MethodHandles.lookup())
          .findVarHandle(RecordHeader.class, "keyBuffer", ByteBuffer.class);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Kafka's client keeps header names in another way", e);
    }
  }
}
