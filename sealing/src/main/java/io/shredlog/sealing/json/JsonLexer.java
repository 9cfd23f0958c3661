package io.shredlog.sealing.json;

import java.util.HexFormat;

/**
 * Steps over JSON's scalars (RFC 8259, in strict UTF-8). Each method takes a position and returns
 * the one after the thing that starts there, or {@link #INVALID}.
 */
final class JsonLexer {
  static final int INVALID = -1;

  private static final long ONES = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  /** Whether the last string had an escape in it. */
  boolean escaped;

  static int space(byte[] bytes, int start, int end) {
    int at = start;
    while (at < end
        && bytes[at] <= ' '
        && (bytes[at] == ' ' || bytes[at] == '\n' || bytes[at] == '\r' || bytes[at] == '\t')) {
      at++;
    }
    return at;
  }

  int string(byte[] bytes, int start, int end) {
    escaped = false;
    int at = start + 1;
    while (true) {
      at = plainRun(bytes, at, end);
      if (at >= end) {
        return INVALID;
      }
      byte next = bytes[at];
      if (next == '"') {
        return at + 1;
      } else if (next == '\\') {
        escaped = true;
        at = escape(bytes, at, end);
      } else if (next < 0) {
        at = multibyteRun(bytes, at, end);
      } else {
        at = next < ' ' ? INVALID : at + 1;
      }
      if (at == INVALID) {
        return INVALID;
      }
    }
  }

  /** Skips printable ASCII other than quote and backslash, eight bytes a step. May pass the end. */
  private static int plainRun(byte[] bytes, int start, int end) {
    int at = start;
    for (int last = Math.min(end, bytes.length - 7); at < last; at += 8) {
      long word = (long) Names.LONG.get(bytes, at);
      // A borrow only spoils the bytes above the first match, which is the only one used.
      long quote = (word ^ (ONES * '"')) - ONES;
      long backslash = (word ^ (ONES * '\\')) - ONES;
      long special = (quote | backslash | (word - ONES * ' ') | word) & HIGH_BITS;
      if (special != 0) {
        return at + (Long.numberOfTrailingZeros(special) >>> 3);
      }
    }
    return at;
  }

  private static int escape(byte[] bytes, int at, int end) {
    if (at + 1 < end && "\"\\/bfnrt".indexOf(bytes[at + 1]) >= 0) {
      return at + 2;
    }
    if (at + 6 > end || bytes[at + 1] != 'u') {
      return INVALID;
    }
    for (int digit = at + 2; digit < at + 6; digit++) {
      if (!HexFormat.isHexDigit(bytes[digit])) {
        return INVALID;
      }
    }
    return at + 6;
  }

  /** Refuses overlong forms, surrogates and anything past U+10FFFF. */
  private static int multibyteRun(byte[] bytes, int start, int end) {
    int at = start;
    while (at < end && bytes[at] < 0) {
      int lead = bytes[at] & 0xff;
      int length = lead < 0xe0 ? 2 : lead < 0xf0 ? 3 : 4;
      if (lead < 0xc2 || lead > 0xf4 || at + length > end) {
        return INVALID;
      }
      int second = bytes[at + 1] & 0xff;
      int least = lead == 0xe0 ? 0xa0 : lead == 0xf0 ? 0x90 : 0x80;
      int most = lead == 0xed ? 0x9f : lead == 0xf4 ? 0x8f : 0xbf;
      if (second < least
          || second > most
          || (bytes[at + length - 1] & 0xc0) != 0x80
          || (length == 4 && (bytes[at + 2] & 0xc0) != 0x80)) {
        return INVALID;
      }
      at += length;
    }
    return at;
  }

  static int number(byte[] bytes, int start, int end) {
    int at = bytes[start] == '-' ? start + 1 : start;
    at = at < end && bytes[at] == '0' ? at + 1 : digits(bytes, at, end);
    if (at != INVALID && at < end && bytes[at] == '.') {
      at = digits(bytes, at + 1, end);
    }
    if (at != INVALID && at < end && (bytes[at] | 0x20) == 'e') {
      boolean signed = at + 1 < end && (bytes[at + 1] == '+' || bytes[at + 1] == '-');
      at = digits(bytes, at + (signed ? 2 : 1), end);
    }
    return at;
  }

  private static int digits(byte[] bytes, int start, int end) {
    int at = start;
    while (at < end && bytes[at] >= '0' && bytes[at] <= '9') {
      at++;
    }
    return at == start ? INVALID : at;
  }

  static int word(byte[] bytes, int start, int end, String word) {
    for (int i = 0; i < word.length(); i++) {
      if (start + i == end || bytes[start + i] != word.charAt(i)) {
        return INVALID;
      }
    }
    return start + word.length();
  }
}
