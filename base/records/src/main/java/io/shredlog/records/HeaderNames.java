package io.shredlog.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.jspecify.annotations.Nullable;

/**
 * A header's name as it was sent. Kafka's client offers it only as text, which replaces whatever is
 * not UTF-8, but keeps the bytes until that text is first asked for.
 */
public final class HeaderNames {
  private static final @Nullable VarHandle RAW = rawName();

  private HeaderNames() {}

  /** Its text in UTF-8, if the bytes are gone. */
  public static ByteBuffer bytesOf(Header header) {
    var raw = RAW != null && header instanceof RecordHeader own ? (ByteBuffer) RAW.get(own) : null;
    return raw != null ? raw.duplicate() : ByteBuffer.wrap(header.key().getBytes(UTF_8));
  }

  private static @Nullable VarHandle rawName() {
    try {
      return MethodHandles.privateLookupIn(RecordHeader.class, MethodHandles.lookup())
          .findVarHandle(RecordHeader.class, "keyBuffer", ByteBuffer.class);
    } catch (ReflectiveOperationException _) {
      // The reader library runs with its user's version of the client.
      return null;
    }
  }
}
