package io.shredlog.env;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A release that added stored formats or calls between nodes.
 *
 * @param level rises by one with each such release. A release reads what every level before its own
 *     has stored, and runs beside those from {@link #PREVIOUS} on.
 */
public record Release(int level, String version) {
  public static final Release V0_1 = new Release(1, "0.1.0");
  public static final Release V0_2 = new Release(2, "0.2.0");
  public static final Release V0_3 = new Release(3, "0.3.0");
  public static final Release V0_4 = new Release(4, "0.4.0");
  public static final Release V0_5 = new Release(5, "0.5.0");
  public static final Release V0_6 = new Release(6, "0.6.0");
  public static final Release V0_7 = new Release(7, "0.7.0");

  /** This build. */
  public static final Release CURRENT = V0_7;

  /** The oldest release that this build runs beside, and the least that it takes for granted. */
  public static final Release PREVIOUS = V0_6;

  /** Whether this release knows all that the other does. */
  public boolean covers(Release other) {
    return level >= other.level;
  }

  /** Whether a version is from before this release. Release 0.1.0 names none. */
  public boolean isAfter(@Nullable String other) {
    return other == null
        || Stream.of(V0_2, V0_3, V0_4, V0_5, V0_6)
            .anyMatch(known -> known.version.equals(other) && !known.covers(this));
  }

  /** What a node of this release is told by peers that need a later one. */
  public Refusal tooOldFor(Release needed) {
    return Refusal.conflict(
        "This node runs release %s, and its cluster needs %s or later. Upgrade it."
            .formatted(version, needed.version));
  }
}
