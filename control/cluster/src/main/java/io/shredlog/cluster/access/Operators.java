package io.shredlog.cluster.access;

import io.shredlog.cluster.Rows;
import io.shredlog.env.Refusal;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * People who sign in through an issuer, and have the grants of their groups. The cluster stores
 * only the groups, as {@link User}s with no secrets. A person's principal is her name and then
 * those groups, so the audit trail says who acted and by what right, and no node keeps a session.
 */
public final class Operators {
  /** Starts the name by which a group has grants. */
  public static final String GROUP = "group:";

  /** No user's name can have it, so no person can pass for a user, nor a user for a person. */
  private static final String SEPARATOR = " · ";

  private Operators() {}

  /**
   * Refuses one who has no grant through any group.
   *
   * @param groups as the issuer names them
   * @param mayName whether the issuer may speak for a group
   */
  public static String principalOf(
      Rows rows, String person, Collection<String> groups, Predicate<User> mayName) {
    if (!UserNames.isValid(person)) {
      throw Refusal.denied(
          "The token's name for you is none that a user could have. Add the issuer again, with another --user-claim.");
    }
    List<User> known =
        groups.stream()
            .distinct()
            .sorted()
            .flatMap(group -> Stream.ofNullable(rows.get(User.TABLE, GROUP + group)))
            .filter(User::isGroup)
            .toList();
    List<String> granted = known.stream().filter(mayName).map(User::name).toList();
    if (granted.isEmpty() && !known.isEmpty()) {
      throw Refusal.denied(
          "The issuer may not name %s. Add it again with --user, which must name a group of administrators in full."
              .formatted(known.getFirst().name()));
    }
    if (granted.isEmpty()) {
      throw Refusal.denied(
          groups.isEmpty()
              ? "The token of %s lists no groups. Check the issuer's --groups-claim and --scope."
                  .formatted(person)
              : "No group of %s has a grant. See `shredlog grant group:NAME`.".formatted(person));
    }
    return person + SEPARATOR + String.join(SEPARATOR, granted);
  }

  public static boolean isPerson(String principal) {
    return principal.contains(SEPARATOR);
  }

  /** A person's name, or a user's. */
  public static String nameOf(String principal) {
    return partsOf(principal).getFirst();
  }

  /** The names of the rows that a principal's rights come from: her groups, or the user's own. */
  public static List<String> rowsOf(String principal) {
    if (!isPerson(principal)) {
      return List.of(principal);
    }
    List<String> parts = partsOf(principal);
    return parts.subList(1, parts.size());
  }

  private static List<String> partsOf(String principal) {
    return List.of(principal.split(SEPARATOR, -1));
  }
}
