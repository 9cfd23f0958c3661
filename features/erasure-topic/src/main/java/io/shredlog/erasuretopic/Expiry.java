package io.shredlog.erasuretopic;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Futures;
import io.shredlog.erasureapi.Notices;
import io.shredlog.erasureapi.People;
import io.shredlog.erasureapi.Purges;
import io.shredlog.keeper.Ledger;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.Command.Notice;
import io.shredlog.keeper.ledger.Erasures.Run;
import io.shredlog.keeper.ledger.Erasures.Story;
import io.shredlog.keeper.ledger.LedgerCalls;
import io.shredlog.keeper.ledger.LedgerQueries;
import io.shredlog.sealing.KeyIds;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** Makes each day's ids unreadable in time, and first warns about whoever hasn't read them. */
final class Expiry {
  private static final Duration CHECK_EVERY = Duration.ofSeconds(20);
  private static final Duration WARNING = Duration.ofDays(3);
  private static final int RUNS_AT_ONCE = 1000;

  private final NodeContext node;
  private final LedgerClient ledger;
  private final People people;
  private long checkAtNanos;
  private long scanned;
  // When the first id that the scan has not passed expires.
  private Instant nextExpiry = Instant.MIN;
  // The last position whose id has expired or is about to.
  private long pressing;

  Expiry(NodeContext node, LedgerClient ledger, People people) {
    this.node = node;
    this.ledger = ledger;
    this.people = people;
    this.checkAtNanos = node.env().clock().nanos();
  }

  /** One call runs at a time. */
  CompletableFuture<Void> checkIfDue() {
    long nanos = node.env().clock().nanos();
    OptionalLong agreed = node.time().reached();
    if (nanos - checkAtNanos < 0 || agreed.isEmpty()) {
      return Futures.done();
    }
    checkAtNanos = nanos + CHECK_EVERY.toNanos();
    Instant now = Instant.ofEpochMilli(agreed.getAsLong());
    CompletableFuture<Void> scan = scan(now.plus(WARNING));
    return CompletableFuture.allOf(
        node.alarms().watch("check who has read the erasure topic", scan.thenCompose(_ -> warn())),
        node.alarms().watch("expire the erasure topic's ids", scan.thenCompose(_ -> expire(now))));
  }

  private CompletableFuture<Void> scan(Instant soon) {
    if (nextExpiry.isAfter(soon)) {
      return Futures.done();
    }
    return ledger
        .call(LedgerQueries.STORIES, new LedgerQueries.After(scanned, RUNS_AT_ONCE, true))
        .thenCompose(
            page -> {
              for (Story story : page.stories()) {
                Notice notice = story.run().context().notice();
                if (notice != null && Notices.expiryOf(notice.secret()).isAfter(soon)) {
                  nextExpiry = Notices.expiryOf(notice.secret());
                  return Futures.done();
                }
                scanned = story.run().through();
                pressing = isOwn(story.run()) ? pressing : scanned;
              }
              return page.next() == null ? Futures.done() : scan(soon);
            });
  }

  /** A run of people has no notice either, once that has expired. */
  private static boolean isOwn(Run run) {
    String ref = Objects.requireNonNullElse(run.ref(), "");
    return run.context().notice() == null
        && (ref.startsWith(Notices.SECRET_PREFIX) || ref.startsWith(Ledger.QUARANTINE_REF));
  }

  private CompletableFuture<Void> warn() {
    return pressing == 0
        ? Futures.done()
        : Purges.read(node).thenAccept(purges -> purges.unconfirmed(pressing).forEach(this::warn));
  }

  private void warn(String consumer) {
    String message =
        ("It has not confirmed erasures whose ids expire within %d days, or have. Have it read %s,"
                + " purge those people, and commit in a group with its own name.")
            .formatted(WARNING.toDays(), Purges.TOPIC);
    node.alarms()
        .raise(Alarm.of("erasures-unread", message).onStream(Purges.TOPIC).onConsumer(consumer));
  }

  private CompletableFuture<Void> expire(Instant now) {
    return ledger
        .call(LedgerQueries.SECRETS, new LedgerCalls.Named(ledger.cluster(), Notices.SECRET_PREFIX))
        .thenCompose(
            living -> {
              List<CompletableFuture<Void>> days =
                  living.names().stream()
                      .filter(secret -> !Notices.expiryOf(secret).isAfter(now))
                      .map(this::expire)
                      .toList();
              return Futures.all(days).thenAccept(_ -> {});
            });
  }

  // The secret goes last: while it lives, the day is known to need expiring.
  private CompletableFuture<Void> expire(String secret) {
    return people
        .hasher()
        .thenApply(hasher -> hasher.ofDays().hash(Topic.ownerOf(secret)))
        .thenCompose(day -> ledger.erase(KeyIds.of(List.of(day)), secret + " expired", "shredlog"))
        .thenCompose(_ -> ledger.destroySecret(secret));
  }
}
