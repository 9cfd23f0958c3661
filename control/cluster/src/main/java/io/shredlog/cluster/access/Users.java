package io.shredlog.cluster.access;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.shredlog.cluster.Access;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.Rows;
import java.security.MessageDigest;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** Answers who someone is and what they may do, from this node's copy of the metadata. */
public final class Users {
  private Users() {}

  /** The access rules of a secure cluster: whatever was not granted is denied. */
  public static Access access(Metadata metadata) {
    return (principal, grant, stream) -> {
      User user = metadata.image().get(User.TABLE, principal);
      return user != null && user.has(grant, stream);
    };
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
