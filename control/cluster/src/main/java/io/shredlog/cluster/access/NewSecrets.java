package io.shredlog.cluster.access;

import io.shredlog.cluster.Rows;
import io.shredlog.cluster.time.AgreedTime;
import io.shredlog.env.Env;
import io.shredlog.env.Refusal;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The secrets that one request gives a user, and what becomes of those that they replace. */
final class NewSecrets {
  private static final int LONGEST_PASSWORD = 1024;
  private static final Duration LONGEST_OVERLAP = Duration.ofDays(90);
  private static final Duration LONGEST_LIFE = Duration.ofDays(36_500);
  private static final int MOST_OVERLAPPING = 8;

  private final Env env;
  private final UserRoutes.Wanted wanted;
  private final Secrets secrets;
  private final @Nullable User before;
  private final Secrets.@Nullable Expiry expiry;

  /** Refuses a request that can't be met. */
  static CompletableFuture<NewSecrets> draw(
      Env env, Rows rows, AgreedTime time, UserRoutes.Wanted wanted) {
    long life = lifeMillis(rows, wanted);
    return life == 0
        ? CompletableFuture.completedFuture(new NewSecrets(env, rows, wanted, null))
        : time.awaitKnown()
            .thenApply(
                now -> new NewSecrets(env, rows, wanted, new Secrets.Expiry(now + life, life)));
  }

  /** A routine reset must not make secrets last for ever. */
  private static long lifeMillis(Rows rows, UserRoutes.Wanted wanted) {
    Long asked = wanted.expiresInMillis();
    if (asked == null) {
      User present = rows.get(User.TABLE, wanted.user());
      Secrets.Expiry last = present == null ? null : present.verifiers().expiry();
      return last == null ? 0 : last.lifeMillis();
    }
    if (asked < 0 || asked > LONGEST_LIFE.toMillis()) {
      throw Refusal.invalid("Secrets expire within 100 years, or never.");
    }

    return asked;
  }

  private NewSecrets(
      Env env, Rows rows, UserRoutes.Wanted wanted, Secrets.@Nullable Expiry expiry) {
    this.expiry = expiry;
    String given = wanted.password();
    Long overlap = wanted.overlapMillis();

    if (given != null
        && (given.isEmpty()
            || given.length() > LONGEST_PASSWORD
            || given.chars().anyMatch(Character::isISOControl))) {
      throw Refusal.invalid(
          "A password is one line of 1 to %d characters.".formatted(LONGEST_PASSWORD));
    }
    if (overlap != null && (overlap <= 0 || overlap > LONGEST_OVERLAP.toMillis())) {
      throw Refusal.invalid(
          "An overlap is more than nothing, and %d days at most."
              .formatted(LONGEST_OVERLAP.toDays()));
    }
    Secrets random = Secrets.random(env.entropy());
    this.env = env;
    this.wanted = wanted;
    this.secrets = given == null ? random : new Secrets(given, random.token());
    this.before = given == null && overlap == null ? null : rows.get(User.TABLE, wanted.user());
  }

  /** Takes some milliseconds. A password that is given again keeps its open connections. */
  Secrets.Verifiers verifiers() {
    return (before == null
            ? secrets.verifiers(env.entropy())
            : secrets.verifiers(before.verifiers().salt()))
        .expiring(expiry);
  }

  /** What a reset with an overlap stores. */
  Secrets.Verifiers overlapping(Secrets.Verifiers present, Secrets.Verifiers fresh, long now) {
    long overlap = Objects.requireNonNull(wanted.overlapMillis());
    // An edit that is run again finds its own secrets.
    if (present.tokenHash().equals(fresh.tokenHash())) {
      return present;
    }
    if (!Arrays.equals(present.salt(), fresh.salt())) {
      throw Refusal.unavailable("The user was reset meanwhile. Try again.");
    }
    Secrets.Verifiers both = fresh.overlapping(present, now, now + overlap);
    if (both.former().size() > MOST_OVERLAPPING) {
      throw Refusal.conflict(
          "%d earlier passwords still work. Wait for one to end, or reset with no overlap."
              .formatted(MOST_OVERLAPPING));
    }
    return both;
  }

  UserRoutes.Issued issued() {
    return new UserRoutes.Issued(
        wanted.user(),
        wanted.password() == null ? secrets.password() : "",
        secrets.token(),
        true,
        UserRoutes.timeOf(expiry));
  }
}
