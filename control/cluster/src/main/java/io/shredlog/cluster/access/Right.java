package io.shredlog.cluster.access;

import io.shredlog.cluster.Grant;
import io.shredlog.env.Refusal;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A grant on some streams.
 *
 * @param stream a stream's name, a prefix and then {@code *}, or {@code *} for the whole cluster
 */
public record Right(Grant grant, String stream) {
  /** The pattern for the whole cluster. */
  public static final String EVERYTHING = "*";

  /** Starts the pattern of a {@code describe} grant that is on groups. No stream's name does. */
  public static final String GROUPS = "group:";

  private static final Pattern PATTERN = Pattern.compile("[^*]{1,512}\\*?|\\*");

  /** Whether this gives the grant on a stream or, with none named, on the whole cluster. */
  public boolean covers(Grant wanted, @Nullable String name) {
    return grant == wanted
        && (stream.equals(EVERYTHING)
            || (name != null
                && matches(stream, name)
                && name.startsWith(GROUPS) == stream.startsWith(GROUPS)));
  }

  /** The pattern, or a refusal if it is none. */
  public static String requirePattern(String pattern) {
    if (!PATTERN.matcher(pattern).matches()) {
      throw Refusal.invalid("Give a name, or a prefix with one * at its end.");
    }
    return pattern;
  }

  public static boolean matches(String pattern, String name) {
    return pattern.endsWith("*")
        ? name.regionMatches(0, pattern, 0, pattern.length() - 1)
        : name.equals(pattern);
  }
}
