package io.shredlog.sealing.ids;

import java.text.Normalizer;
import java.text.Normalizer.Form;
import java.util.TreeMap;

/**
 * Unicode's canonical forms, in linear time. The JDK orders combining marks by insertion, which
 * takes minutes over an id that is all marks. So a long text's marks are put in order first.
 */
public final class NormalForms {
  private static final int SHORT = 256;

  /** The only mark of the highest combining class. */
  private static final int LAST_MARK = 0x345;

  private NormalForms() {}

  /** Form NFC. */
  public static String composed(String text) {
    return Normalizer.normalize(text.length() <= SHORT ? text : decomposed(text), Form.NFC);
  }

  /** Form NFD. */
  public static String decomposed(String text) {
    if (text.length() <= SHORT || Normalizer.isNormalized(text, Form.NFD)) {
      return Normalizer.normalize(text, Form.NFD);
    }
    var ordered = new StringBuilder();
    var marksByClass =
        new TreeMap<Integer, StringBuilder>(
            (one, other) -> goesAfter(one, other) ? 1 : goesAfter(other, one) ? -1 : 0);
    text.codePoints()
        .flatMap(next -> Normalizer.normalize(Character.toString(next), Form.NFD).codePoints())
        .forEach(
            next -> {
              if (next == LAST_MARK || goesAfter(LAST_MARK, next)) {
                marksByClass.computeIfAbsent(next, _ -> new StringBuilder()).appendCodePoint(next);
              } else {
                marksByClass.values().forEach(ordered::append);
                marksByClass.clear();
                ordered.appendCodePoint(next);
              }
            });
    marksByClass.values().forEach(ordered::append);
    return ordered.toString();
  }

  // The JDK doesn't tell a mark's class, only whether two are in order.
  private static boolean goesAfter(int one, int other) {
    return !Normalizer.isNormalized(Character.toString(one) + Character.toString(other), Form.NFD);
  }
}
