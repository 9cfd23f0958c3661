package io.shredlog.kafka.groups;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Bounds what a subscription's regular expression costs. The coordinator's library writes out every
 * counted repeat, so a few nested ones would fill the heap.
 */
final class Patterns {
  static final String TOO_COSTLY =
      "The pattern is too long, or its counted repeats multiply to too much. Use * or + for them."
          + " One that ignores case must be ASCII, as streams' names are.";

  private static final int MOST_CHARACTERS = 16_384;
  private static final int MOST_GROUPS = 1000;
  private static final int MOST_STEPS = 100_000;

  /** A repeat can hold others only after a group, or after a quotation, which may be empty. */
  private static final Pattern REPEAT = Pattern.compile("(\\)|\\\\E)?\\{(\\d+)(?:,(\\d*))?}");

  /** The library never finishes folding the case of some Cyrillic letters. */
  private static final Pattern IGNORES_CASE = Pattern.compile("\\(\\?[a-zA-Z-]*i");

  private static final Pattern BEYOND_ASCII = Pattern.compile("\\P{ASCII}|\\\\x\\{");

  private Patterns() {}

  /** It errs on the high side, by taking every repeated group to enclose all the rest. */
  static boolean isAffordable(String pattern) {
    if (pattern.length() > MOST_CHARACTERS
        || (IGNORES_CASE.matcher(pattern).find() && BEYOND_ASCII.matcher(pattern).find())
        || pattern.chars().filter(c -> c == '(').count() > MOST_GROUPS) {
      return false;
    }
    double steps = pattern.length();
    double copies = 1;
    for (Matcher repeat = REPEAT.matcher(pattern); repeat.find(); ) {
      String most = repeat.group(3);
      double count =
          Math.max(1, Double.parseDouble(most == null || most.isEmpty() ? repeat.group(2) : most));
      if (repeat.group(1) == null) {
        steps += count;
      } else {
        copies *= count;
      }
    }
    return steps * copies <= MOST_STEPS;
  }
}
