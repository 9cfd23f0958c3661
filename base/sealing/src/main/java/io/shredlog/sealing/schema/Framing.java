package io.shredlog.sealing.schema;

import io.shredlog.records.EventBatch;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.UUID;

/**
 * Confluent's framing. A schema's id is a 0 and a 32-bit number, before the key or value or in a
 * header. In a header it may also be a 1 and a GUID. Protobuf adds the indexes of the message in
 * its file.
 */
public final class Framing {
  private static final String KEY_HEADER_NAME = "__key_schema_id";
  private static final String VALUE_HEADER_NAME = "__value_schema_id";

  static final byte[] KEY_HEADER = KEY_HEADER_NAME.getBytes(StandardCharsets.UTF_8);
  static final byte[] VALUE_HEADER = VALUE_HEADER_NAME.getBytes(StandardCharsets.UTF_8);

  private static final int NUMBERED_BYTES = 1 + Integer.BYTES;
  private static final int GUID_BYTES = 1 + 2 * Long.BYTES;
  private static final int MOST_INDEXES = 32;

  private Framing() {}

  /**
   * The size of the schema's id that a key or value starts with, or 0. No serializer puts a GUID
   * there, and messages name a missing schema, so junk that was taken for one would be shown.
   */
  public static int prefixLength(byte[] bytes, int start, int length) {
    return length > 0 && bytes[start] == 0 ? idLength(bytes, start, length) : 0;
  }

  /** The size of the schema's id that the bytes start with, or 0. A registry counts from 1. */
  static int idLength(byte[] bytes, int start, int length) {
    if (length < NUMBERED_BYTES || (bytes[start] & ~1) != 0) {
      return 0;
    }
    if (bytes[start] == 1) {
      return length >= GUID_BYTES ? GUID_BYTES : 0;
    }
    return number(bytes, start) > 0 ? NUMBERED_BYTES : 0;
  }

  private static int number(byte[] bytes, int start) {
    return bytes[start + 1] << 24
        | (bytes[start + 2] & 0xff) << 16
        | (bytes[start + 3] & 0xff) << 8
        | (bytes[start + 4] & 0xff);
  }

  static boolean names(byte[] bytes, int start, SchemaId id) {
    return bytes[start] == 0 ? number(bytes, start) == id.number() : id(bytes, start).equals(id);
  }

  static SchemaId id(byte[] bytes, int start) {
    if (bytes[start] == 0) {
      return SchemaId.of(number(bytes, start));
    }
    var guid = ByteBuffer.wrap(bytes, start + 1, GUID_BYTES - 1);
    return SchemaId.of(new UUID(guid.getLong(), guid.getLong()));
  }

  /** The end of the message indexes that start here, or -1. A count of 0 means the first. */
  static int afterIndexes(byte[] bytes, int start, int end) {
    int at = Wire.end(bytes, start, end);
    long count = at < 0 ? -1 : Wire.unzigzag(Wire.read(bytes, start, at));
    if (count < 0 || count > MOST_INDEXES) {
      return -1;
    }
    for (; count > 0 && at >= 0; count--) {
      at = Wire.end(bytes, at, end);
    }
    return at;
  }

  /** Whether a header holds the id of the key's or the value's schema, and nothing else. */
  public static boolean isHeader(EventBatch events, int event, int header) {
    return isHeader(events, event, header, VALUE_HEADER)
        || isHeader(events, event, header, KEY_HEADER);
  }

  static boolean isHeader(EventBatch events, int event, int header, byte[] name) {
    if (!events.headerIs(event, header, name)) {
      return false;
    }
    int start = events.headerValueStart(event, header);
    int end = start + events.headerValueLength(event, header);
    int afterId = start + idLength(events.bytes(), start, end - start);
    return afterId > start && (afterId == end || afterIndexes(events.bytes(), afterId, end) == end);
  }

  /** Whether a header of that name may be framing, if its value suits. */
  public static boolean isHeaderName(byte[] name) {
    return Arrays.equals(name, KEY_HEADER) || Arrays.equals(name, VALUE_HEADER);
  }

  /** The name of the header that may name a key's schema, or a value's. */
  public static String headerName(boolean ofKey) {
    return ofKey ? KEY_HEADER_NAME : VALUE_HEADER_NAME;
  }
}
