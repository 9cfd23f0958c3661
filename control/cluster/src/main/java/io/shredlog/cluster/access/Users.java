package io.shredlog.cluster.access;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.shredlog.cluster.Access;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.Rows;
import java.security.MessageDigest;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers who someone is and what they may do, from this node's copy of the metadata. */
public final class Users {
  private Users() {}

  /** The access rules of a secure cluster: whatever was not granted is denied. */
  public static Access access(Metadata metadata) {
    return (principal, grant, stream) -> {
      User user = find(metadata.image(), principal);
      return user != null && user.has(grant, stream);
    };
  }

  /** A user or, for one of the {@link Operators}, all that her groups may do. */
  public static @Nullable User find(Rows rows, String principal) {
    if (!Operators.isPerson(principal)) {
      return rows.get(User.TABLE, principal);
    }
    List<User> groups =
        Operators.rowsOf(principal).stream()
            .flatMap(name -> Stream.ofNullable(rows.get(User.TABLE, name)))
            .toList();
    return User.withoutSecrets(
        principal,
        groups.stream().flatMap(group -> group.rights().stream()).toList(),
        groups.stream().flatMap(group -> group.groups().stream()).toList());
  }

  /** Whether there is such a row, and it is a group's. */
  public static boolean isGroup(Rows rows, String name) {
    User row = rows.get(User.TABLE, name);
    return row != null && row.isGroup();
  }

  /** The user whose admin token this is. */
  public static Optional<String> principalOfToken(Rows rows, String token, LongSupplier nowMillis) {
    return rows.all(User.TABLE).stream()
        .filter(holding(token, nowMillis))
        .map(User::name)
        .findAny();
  }

  /** Tests whether a user has this admin token. */
  private static Predicate<User> holding(String token, LongSupplier nowMillis) {
    byte[] hash = Secrets.hash(token).getBytes(US_ASCII);
    return user ->
        user.verifiers()
            .anyValid(
                valid -> MessageDigest.isEqual(hash, valid.tokenHash().getBytes(US_ASCII)),
                nowMillis);
  }
}
