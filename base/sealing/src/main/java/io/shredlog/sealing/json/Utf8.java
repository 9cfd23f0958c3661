package io.shredlog.sealing.json;

import java.util.HexFormat;

/**
 * Checks UTF-8 with no branch on the text. Each state is a shift, and a byte's row holds the next
 * state at every such shift. It refuses overlong forms, surrogates and anything past U+10FFFF.
 */
public final class Utf8 {
  // State 0 is broken, and leads only to itself.
  private static final int WHOLE = 6;
  private static final int ONE_MORE = 12;
  private static final int TWO_MORE = 18;
  private static final int THREE_MORE = 24;
  private static final int AFTER_E0 = 30;
  private static final int AFTER_ED = 36;
  private static final int AFTER_F0 = 42;
  private static final int AFTER_F4 = 48;

  private static final long IN_A_RUN = Long.MIN_VALUE;
  private static final long[] ROWS = new long[256];

  static {
    allow(WHOLE, 0x00, 0x7f, WHOLE);
    allow(WHOLE, 0xc2, 0xdf, ONE_MORE);
    allow(WHOLE, 0xe0, 0xe0, AFTER_E0);
    allow(WHOLE, 0xe1, 0xec, TWO_MORE);
    allow(WHOLE, 0xed, 0xed, AFTER_ED);
    allow(WHOLE, 0xee, 0xef, TWO_MORE);
    allow(WHOLE, 0xf0, 0xf0, AFTER_F0);
    allow(WHOLE, 0xf1, 0xf3, THREE_MORE);
    allow(WHOLE, 0xf4, 0xf4, AFTER_F4);
    allow(ONE_MORE, 0x80, 0xbf, WHOLE);
    allow(TWO_MORE, 0x80, 0xbf, ONE_MORE);
    allow(THREE_MORE, 0x80, 0xbf, TWO_MORE);
    allow(AFTER_E0, 0xa0, 0xbf, ONE_MORE);
    allow(AFTER_ED, 0x80, 0x9f, ONE_MORE);
    allow(AFTER_F0, 0x90, 0xbf, TWO_MORE);
    allow(AFTER_F4, 0x80, 0x8f, TWO_MORE);
    ROWS[' '] |= IN_A_RUN;
    for (int value = 0x80; value < ROWS.length; value++) {
      ROWS[value] |= IN_A_RUN;
    }
  }

  private Utf8() {}

  private static void allow(int state, int least, int most, int next) {
    for (int value = least; value <= most; value++) {
      ROWS[value] |= (long) next << state;
    }
  }

  /** Whether the bytes are UTF-8 with no control character, so that they can be typed. */
  public static boolean isText(byte[] bytes, int start, int end) {
    boolean ascii = true;
    for (int at = start; at < end; at++) {
      if (bytes[at] >= 0 && bytes[at] < ' ') {
        return false;
      }
      ascii &= bytes[at] >= 0;
    }
    return ascii || isValid(bytes, start, end);
  }

  /** How bytes that are not text are spelt. */
  public static String hexadecimal(byte[] bytes, int start, int end) {
    return "0x" + HexFormat.of().formatHex(bytes, start, end);
  }

  public static boolean isValid(byte[] bytes, int start, int end) {
    return isAscii(bytes, start, end) || isValidByBytes(bytes, start, end);
  }

  /** Steps over spaces and characters beyond ASCII. Returns -1 if those are not UTF-8. */
  static int afterRun(byte[] bytes, int start, int end) {
    long state = WHOLE;
    int at = start;
    for (long row; at < end && (row = ROWS[bytes[at] & 0xff]) < 0; at++) {
      state = row >>> state;
    }
    return (state & 63) == WHOLE ? at : -1;
  }

  /** It may miss a short text at the array's end. */
  private static boolean isAscii(byte[] bytes, int start, int end) {
    if (end - start < Long.BYTES) {
      return start <= bytes.length - Long.BYTES
          && (highBits(bytes, start) & ~(-1L << (Byte.SIZE * (end - start)))) == 0;
    }
    return highBits(bytes, start, end - Long.BYTES) == 0;
  }

  private static long highBits(byte[] bytes, int firstWord, int lastWord) {
    long bits = highBits(bytes, lastWord);
    for (int at = firstWord; at < lastWord && bits == 0; at += Long.BYTES) {
      bits = highBits(bytes, at);
    }
    return bits;
  }

  private static boolean isValidByBytes(byte[] bytes, int start, int end) {
    int at = start;
    while (end - at >= Long.BYTES && highBits(bytes, at) == 0) {
      at += Long.BYTES;
    }
    long state = WHOLE;
    for (; at < end; at++) {
      // A shift uses only the low six bits of its distance.
      state = ROWS[bytes[at] & 0xff] >>> state;
    }
    return (state & 63) == WHOLE;
  }

  private static long highBits(byte[] bytes, int word) {
    return (long) Utf8Names.LONG.get(bytes, word) & 0x8080808080808080L;
  }
}
