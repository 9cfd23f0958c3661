package io.shredlog.sealing;

import io.shredlog.records.Bytes;
import io.shredlog.sealing.json.JsonTape;
import io.shredlog.sealing.json.JsonText;
import io.shredlog.sealing.policy.CompiledPolicy;
import io.shredlog.sealing.policy.Role;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Locale;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Reads an id from an event, and hashes it as {@link PersonHasher#hash(PersonId)} would hash its
 * text. Each {@code read} method returns whether there was any text; it is then kept until the
 * next.
 */
final class IdReader {
  private static final int UUID_LENGTH = 36;

  final SipHash hash = new SipHash();
  private final Bytes text = new Bytes();
  private final Bytes person = new Bytes();
  private final PersonHasher hasher;
  private final CompiledPolicy policy;

  IdReader(StreamRules rules) {
    this.hasher = rules.hasher();
    this.policy = rules.policy().compiled();
  }

  /** Reads a valid JSON value. Only a string or a number has text. */
  boolean readValue(byte[] bytes, int start, int length) {
    boolean string = bytes[start] == '"';
    if (string && !hasEscape(bytes, start, length)) {
      return set(bytes, start + 1, length - 2);
    }
    if (isDigits(bytes, start, length)) {
      return set(bytes, start, length);
    }
    return bytes[start] <= '9' && set(JsonText.of(bytes, start, length));
  }

  boolean readName(JsonTape tape, int member) {
    return set(tape.name(member));
  }

  /** A key or header that is not text is named in hexadecimal, so that it can still be typed. */
  boolean readBytes(byte[] bytes, int start, int length, Role.@Nullable Binary as) {
    if (as != null && length > 0) {
      return readBinary(ByteBuffer.wrap(bytes, start, length), as);
    }
    return isText(bytes, start, length)
        ? set(bytes, start, length)
        : set("0x" + HexFormat.of().formatHex(bytes, start, start + length));
  }

  /** Bytes of the wrong length name nobody: under any other name, an erasure would miss them. */
  private boolean readBinary(ByteBuffer id, Role.Binary as) {
    int length = id.remaining();
    return switch (as) {
      case INT32 -> length == Integer.BYTES && set(Integer.toString(id.getInt()));
      case INT64 -> length == Long.BYTES && set(Long.toString(id.getLong()));
      case UUID ->
          length == 2 * Long.BYTES
              ? set(new UUID(id.getLong(), id.getLong()).toString())
              : set(id.array(), id.position(), length) && PersonId.isUuid(string(text));
    };
  }

  /** Whether the text read is empty or a placeholder. Call it once, before {@link #hash}. */
  boolean namesNobody() {
    if (policy.ignoresCase()) {
      set(string(text).toLowerCase(Locale.ROOT));
    }
    return text.size() == 0 || policy.notIds().get(text.array(), 0, text.size()) != null;
  }

  /** Leaves the key id in {@link #hash}. */
  void hash(byte[] prefix) {
    Bytes whole = text;
    if (prefix.length > 0) {
      whole = person;
      person.clear();
      person.put(prefix);
      person.put(text.array(), 0, text.size());
    }
    if (policy.ignoresCase()) {
      KeyId id = hasher.hashIgnoringCase(new PersonId(string(whole)));
      hash.hi = id.hi();
      hash.lo = id.lo();
    } else if (mayBeUpperCaseUuid()) {
      byte[] canonical = new PersonId(string(whole)).text().getBytes(StandardCharsets.UTF_8);
      hasher.hash(canonical, canonical.length, hash);
    } else {
      hasher.hash(whole.array(), whole.size(), hash);
    }
  }

  private boolean mayBeUpperCaseUuid() {
    int start = text.size() - UUID_LENGTH;
    byte[] bytes = text.array();
    boolean upper = false;
    if (start >= 0 && bytes[start + 8] == '-') {
      for (int at = start; at < text.size(); at++) {
        upper |= (char) (bytes[at] - 'A') < 6;
      }
    }
    return upper;
  }

  private boolean set(String decoded) {
    byte[] bytes = JsonText.bytesOf(decoded);
    return set(bytes, 0, bytes.length);
  }

  private boolean set(byte[] bytes, int start, int length) {
    text.clear();
    text.put(bytes, start, length);
    return true;
  }

  private static String string(Bytes bytes) {
    return new String(bytes.array(), 0, bytes.size(), StandardCharsets.UTF_8);
  }

  private static boolean hasEscape(byte[] bytes, int start, int length) {
    for (int at = start; at < start + length; at++) {
      if (bytes[at] == '\\') {
        return true;
      }
    }
    return false;
  }

  private static boolean isDigits(byte[] bytes, int start, int length) {
    for (int at = start; at < start + length; at++) {
      if (bytes[at] < '0' || bytes[at] > '9') {
        return false;
      }
    }
    return true;
  }

  private static boolean isText(byte[] bytes, int start, int length) {
    boolean ascii = true;
    for (int at = start; at < start + length; at++) {
      if (bytes[at] >= 0 && bytes[at] < ' ') {
        return false;
      }
      ascii &= bytes[at] >= 0;
    }
    if (ascii) {
      return true;
    }
    byte[] recoded =
        new String(bytes, start, length, StandardCharsets.UTF_8).getBytes(StandardCharsets.UTF_8);
    return Arrays.equals(bytes, start, start + length, recoded, 0, recoded.length);
  }
}
