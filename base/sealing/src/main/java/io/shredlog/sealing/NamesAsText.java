package io.shredlog.sealing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.records.Bytes;
import io.shredlog.records.Cursor;
import io.shredlog.sealing.json.Utf8;
import org.jspecify.annotations.Nullable;

/**
 * A sealed record as a client keeps it that has headers' names only as text: with U+FFFD for
 * whatever in them is not UTF-8. Used by one thread at a time.
 */
final class NamesAsText {
  private final Cursor cursor = new Cursor();

  /**
   * That form of a span, or null if it is the same. The span goes from the value's length to
   * somewhere in the last header's value.
   */
  byte @Nullable [] of(byte[] record, int start, int end) {
    cursor.reset(record, start, end);
    skipField();
    Bytes text = null;
    int copied = start;
    for (int left = cursor.varint(0, end); left > 1; left--) {
      int field = cursor.position();
      int length = cursor.varint(0, end);
      int name = cursor.skip(length);
      if (!Utf8.isValid(record, name, name + length)) {
        byte[] replaced = new String(record, name, length, UTF_8).getBytes(UTF_8);
        text = text != null ? text : new Bytes();
        text.put(record, copied, field - copied);
        text.putField(replaced, 0, replaced.length);
        copied = name + length;
      }
      skipField();
    }
    if (text == null) {
      return null;
    }
    text.put(record, copied, end - copied);
    return text.toArray();
  }

  private void skipField() {
    cursor.skip(Math.max(0, cursor.varint(-1, Integer.MAX_VALUE)));
  }
}
