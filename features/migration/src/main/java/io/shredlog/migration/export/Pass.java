package io.shredlog.migration.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.env.Refusal;
import io.shredlog.migration.api.ExportRoutes;
import io.shredlog.sealing.ids.PersonHasher;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.List;

/**
 * Shows that the audit trail has one user's export of one list, so that the many calls which carry
 * it out need no records of their own. Any log node can check it, and none stores it.
 *
 * @param list the list's digest
 */
record Pass(String list, long endMillis) {
  private static final Duration LIFE = Duration.ofDays(7);

  static Pass begin(List<String> ids, long nowMillis) {
    return new Pass(ExportRoutes.digestOf(ids), nowMillis + LIFE.toMillis());
  }

  /** Refuses one that was not given to this user by this cluster, or has ended. */
  static Pass read(String text, String principal, PersonHasher hasher, long nowMillis) {
    String[] parts = text.split("\\.", -1);
    if (parts.length == 3 && parts[1].matches("\\d{1,18}")) {
      var pass = new Pass(parts[0], Long.parseLong(parts[1]));
      if (nowMillis < pass.endMillis
          && MessageDigest.isEqual(
              text.getBytes(UTF_8), pass.textFor(principal, hasher).getBytes(UTF_8))) {
        return pass;
      }
    }
    throw Refusal.invalid(
        "The export's pass is over a week old, or is not yours. Ask again with no pass and no place, and go on with the new one.");
  }

  String textFor(String principal, PersonHasher hasher) {
    String claims = list + "." + endMillis;
    return claims + "." + hasher.tag("export " + claims + " " + principal).hex();
  }

  void requireCovers(List<String> ids) {
    if (!list.equals(ExportRoutes.digestOf(ids))) {
      throw Refusal.invalid("The pass is for other ids, or for another order of them.");
    }
  }
}
