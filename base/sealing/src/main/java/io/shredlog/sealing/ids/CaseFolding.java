package io.shredlog.sealing.ids;

import java.text.Normalizer;
import java.text.Normalizer.Form;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/** Unicode's canonical caseless matching, by which {@code ids: ignore-case} compares ids. */
public final class CaseFolding {
  private static final int DOTLESS_I = 0x131;
  private static final int MOST_DOUBLE_S_VARIED = 3;

  private static final Pattern DOUBLE_S = Pattern.compile("[sS][sS]|ß");

  private CaseFolding() {}

  /** The one spelling of all that match: {@code STRASSE} and {@code straße} give strasse. */
  public static String fold(String text) {
    if (isAscii(text)) {
      return text.toLowerCase(Locale.ROOT);
    }
    var folded = new StringBuilder();
    NormalForms.decomposed(text).codePoints().forEach(next -> folded.append(fold(next)));
    return NormalForms.composed(folded.toString());
  }

  // The JDK has no folding. A round trip through upper case matches the same letters, but for this
  // one: its capital is I, and it is not an i.
  private static String fold(int letter) {
    String text = Character.toString(letter);
    return letter == DOTLESS_I
        ? text
        : text.toLowerCase(Locale.ROOT).toUpperCase(Locale.ROOT).toLowerCase(Locale.ROOT);
  }

  /** Whether text has both a composed and a decomposed spelling. */
  static boolean decomposes(String folded) {
    return !isAscii(folded) && !Normalizer.isNormalized(folded, Form.NFD);
  }

  /**
   * About how many spellings of an id an erasure must cover. It is much quicker than listing them.
   */
  public static int roughSpellings(String text) {
    boolean ascii = isAscii(text);
    if (ascii && text.indexOf('s') < 0 && text.indexOf('S') < 0) {
      return 1;
    }
    long doubleS = DOUBLE_S.matcher(text).results().limit(MOST_DOUBLE_S_VARIED).count();
    return (ascii ? 1 : 2) << doubleS;
  }

  /** The usual spellings that match this one, and that plain lower case may tell apart. */
  static Set<String> spellings(String text) {
    String folded = fold(text);
    var spellings = new LinkedHashSet<>(List.of(text, folded));
    spellings.addAll(withSharpS(folded));
    if (!isAscii(folded)) {
      for (String spelling : List.copyOf(spellings)) {
        String finalSigmas = spelling.replaceAll("σ(?![\\p{L}\\p{M}])", "ς");
        for (String each : List.of(spelling, finalSigmas)) {
          spellings.add(NormalForms.composed(each));
          spellings.add(NormalForms.decomposed(each));
        }
      }
    }
    return spellings;
  }

  private static List<String> withSharpS(String folded) {
    var spellings = new ArrayList<>(List.of(folded));
    int at = folded.lastIndexOf("ss");
    for (int varied = 0; at >= 0 && varied < MOST_DOUBLE_S_VARIED; varied++) {
      for (String spelling : List.copyOf(spellings)) {
        if (spelling.startsWith("ss", at)) {
          spellings.add(spelling.substring(0, at) + 'ß' + spelling.substring(at + 2));
        }
      }
      at = folded.lastIndexOf("ss", at - 1);
    }
    return spellings;
  }

  public static boolean isAscii(String text) {
    for (int at = 0; at < text.length(); at++) {
      if (text.charAt(at) > 0x7f) {
        return false;
      }
    }
    return true;
  }
}
