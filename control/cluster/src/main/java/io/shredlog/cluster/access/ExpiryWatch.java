package io.shredlog.cluster.access;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Words;
import java.time.Duration;

/** Warns of users whose secrets are about to expire. */
public final class ExpiryWatch {
  private static final Duration EVERY = Duration.ofSeconds(10);
  private static final Duration LONGEST_WARNING = Duration.ofDays(14);
  private static final int WARNING_PARTS_OF_LIFE = 6;

  private ExpiryWatch() {}

  public static void start(NodeContext node) {
    node.env().threads().sharedLoop().every(EVERY, () -> look(node));
  }

  private static void look(NodeContext node) {
    long now = node.time().bestGuess();
    for (User user : node.metadata().image().all(User.TABLE)) {
      Secrets.Expiry expiry = user.verifiers().expiry();
      if (expiry != null && isNear(expiry, now)) {
        String message =
            "The password and token of '%s' expire at %s. See `shredlog user reset --help`."
                .formatted(user.name(), Words.time(expiry.atMillis()));
        node.alarms()
            .raise(Alarm.of("secrets-expiring", message).about(user.name()), EVERY.multipliedBy(2));
      }
    }
  }

  private static boolean isNear(Secrets.Expiry expiry, long nowMillis) {
    long left = expiry.atMillis() - nowMillis;
    return left > 0
        && left < Math.min(LONGEST_WARNING.toMillis(), expiry.lifeMillis() / WARNING_PARTS_OF_LIFE);
  }
}
