package io.shredlog.cluster.access;

import io.shredlog.cluster.streams.NameRules;
import io.shredlog.env.Refusal;
import java.util.regex.Pattern;

/**
 * What users may be called: whatever a token's subject or a certificate's usually is. Names are
 * compared exactly, as RFC 7519 demands of subjects.
 */
final class UserNames {
  /** A star would make it a pattern. */
  private static final Pattern NAME =
      Pattern.compile("(?! )[\\p{Print}\\p{L}\\p{M}\\p{N}&&[^*]]{1,255}(?<! )");

  /** The audit trail's word for work that no user asked for. */
  private static final String RESERVED = "the cluster";

  private UserNames() {}

  static boolean isValid(String name) {
    return NAME.matcher(name).matches() && NameRules.isConsumer(name) && !name.equals(RESERVED);
  }

  static void require(String name) {
    if (!isValid(name)) {
      throw Refusal.invalid(
          "A user's name is 1 to 255 letters, digits, ASCII marks and inner spaces. It has no *, and is not '%s'."
              .formatted(RESERVED));
    }
  }
}
