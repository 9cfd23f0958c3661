package io.shredlog.cluster.streams;

import io.shredlog.env.Refusal;
import java.util.regex.Pattern;

/** What streams and consumers may be called. */
public final class NameRules {
  private static final Pattern STREAM = Pattern.compile("(?!\\.{1,2}$)[A-Za-z0-9._-]{1,249}");
  private static final int LONGEST_CONSUMER = 255;

  private NameRules() {}

  static void requireStream(String name) {
    if (!STREAM.matcher(name).matches()) {
      throw Refusal.invalid(
          "A stream's name is 1 to 249 letters, digits, dots, hyphens and underscores.");
    }
  }

  /** A client id may be empty. */
  public static boolean isConsumer(String name) {
    return name.length() <= LONGEST_CONSUMER && name.chars().noneMatch(Character::isISOControl);
  }

  static void requireConsumer(String name) {
    if (!isConsumer(name)) {
      throw Refusal.invalid("A consumer's name has at most 255 characters, all printable.");
    }
  }
}
