package io.shredlog.sealing.ids;

import java.text.BreakIterator;
import java.text.CharacterIterator;
import java.util.Locale;
import java.util.function.UnaryOperator;

/**
 * The JDK's lower and upper case, in linear time. It looks for the word's ends anew at each capital
 * sigma, and copies all it has at each letter that becomes two. Key ids are hashes of the result,
 * so that must not differ.
 */
public final class LetterCase {
  private static final int SHORT = 64;

  private LetterCase() {}

  public static String lower(String text) {
    return text.length() <= SHORT
        ? text.toLowerCase(Locale.ROOT)
        : inPieces(withSmallSigmas(text), piece -> piece.toLowerCase(Locale.ROOT));
  }

  public static String upper(String text) {
    return text.length() <= SHORT
        ? text.toUpperCase(Locale.ROOT)
        : inPieces(text, piece -> piece.toUpperCase(Locale.ROOT));
  }

  private static String inPieces(String text, UnaryOperator<String> mapping) {
    var mapped = new StringBuilder(text.length());
    int from = 0;
    while (from < text.length()) {
      int to = Math.min(text.length(), from + SHORT);
      if (to < text.length() && Character.isLowSurrogate(text.charAt(to))) {
        to++;
      }
      mapped.append(mapping.apply(text.substring(from, to)));
      from = to;
    }
    return mapped.toString();
  }

  /** A sigma is final if it is the last cased letter of its word, and not the first. */
  private static String withSmallSigmas(String text) {
    if (text.indexOf('Σ') < 0) {
      return text;
    }
    char[] small = text.replace('Σ', 'σ').toCharArray();
    BreakIterator words = BreakIterator.getWordInstance(Locale.ROOT);
    words.setText(text);
    int wordEnd = words.next();
    int cased = 0;
    int last = 0;
    int at = 0;
    while (at < text.length()) {
      int letter = text.codePointAt(at);
      if (isCased(letter)) {
        cased++;
        last = at;
      }
      at += Character.charCount(letter);
      if (at >= wordEnd || (Character.isSupplementaryCodePoint(letter) && !isFirst(text, at - 2))) {
        if (cased > 1 && text.charAt(last) == 'Σ') {
          small[last] = 'ς';
        }
        cased = 0;
      }
      if (at >= wordEnd) {
        wordEnd = words.next();
      }
    }
    return new String(small);
  }

  /**
   * Asked about the place after a surrogate pair, the JDK finds a word's end, unless it takes the
   * pair for the start of the text.
   */
  private static boolean isFirst(String text, int at) {
    return at == 0 || text.charAt(at - 1) == CharacterIterator.DONE;
  }

  /** The JDK's own list, which is shorter than Unicode's. */
  private static boolean isCased(int letter) {
    int type = Character.getType(letter);
    return type == Character.LOWERCASE_LETTER
        || type == Character.UPPERCASE_LETTER
        || type == Character.TITLECASE_LETTER
        || (letter >= 0x2b0 && letter <= 0x2b8)
        || (letter >= 0x2c0 && letter <= 0x2c1)
        || (letter >= 0x2e0 && letter <= 0x2e4)
        || letter == 0x345
        || letter == 0x37a
        || (letter >= 0x1d2c && letter <= 0x1d61)
        || (letter >= 0x2160 && letter <= 0x217f)
        || (letter >= 0x24b6 && letter <= 0x24e9);
  }
}
