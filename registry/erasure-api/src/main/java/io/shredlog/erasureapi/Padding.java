package io.shredlog.erasureapi;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What columns of a fixed width put around an id, and spreadsheets take away. */
public final class Padding {
  private static final Pattern BLANK = Pattern.compile("[\\h\\v\\p{Cf}]");
  private static final Pattern DIGITS = Pattern.compile("\\d+");
  private static final int WIDEST_TEXT = 64;
  private static final int WIDEST_NUMBER = 20;

  private Padding() {}

  /** The text without spaces or invisible characters at its ends. */
  public static String strip(String text) {
    int from = 0;
    int to = text.length();
    while (from < to && isBlank(text.codePointAt(from))) {
      from = text.offsetByCodePoints(from, 1);
    }
    while (from < to && isBlank(text.codePointBefore(to))) {
      to = text.offsetByCodePoints(to, -1);
    }
    return text.substring(from, to);
  }

  private static boolean isBlank(int character) {
    return (character <= ' ' || character > '~')
        && BLANK.matcher(Character.toString(character)).matches();
  }

  private static String withoutLeadingZeros(String text) {
    int from = 0;
    while (from < text.length() - 1 && text.charAt(from) == '0') {
      from++;
    }
    return from > 0 && DIGITS.matcher(text).matches() ? text.substring(from) : text;
  }

  /** The id without such characters, and without a number's leading zeros. */
  static List<String> removed(String id) {
    String bare = strip(id);
    return bare.isEmpty() ? List.of() : List.of(bare, withoutLeadingZeros(bare));
  }

  /** The id in each usual width: with spaces after it or, if it is a number, zeros before it. */
  static Stream<String> added(String id) {
    return removed(id).stream()
        .flatMap(
            bare ->
                Stream.concat(
                    fills(" ", WIDEST_TEXT - bare.length()).map(fill -> bare + fill),
                    DIGITS.matcher(bare).matches()
                        ? fills("0", WIDEST_NUMBER - bare.length()).map(fill -> fill + bare)
                        : Stream.empty()));
  }

  private static Stream<String> fills(String unit, int most) {
    return IntStream.rangeClosed(1, most).mapToObj(unit::repeat);
  }
}
