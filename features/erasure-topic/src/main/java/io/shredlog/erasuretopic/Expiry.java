package io.shredlog.erasuretopic;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Futures;
import io.shredlog.erasureapi.Notices;
import io.shredlog.erasureapi.People;
import io.shredlog.erasureapi.Purges;
import io.shredlog.keeper.Ledger;
import io.shredlog.keeper.NotedConsumers;
import io.shredlog.keeper.NotedConsumers.Span;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.Command.Notice;
import io.shredlog.keeper.ledger.Erasures.Run;
import io.shredlog.keeper.ledger.Erasures.Story;
import io.shredlog.keeper.ledger.LedgerCalls;
import io.shredlog.keeper.ledger.LedgerQueries;
import io.shredlog.keeper.ledger.Terms;
import io.shredlog.sealing.ids.KeyIds;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Makes each day's ids unreadable in time. It warns about, and notes, whoever hasn't read them. */
final class Expiry {
  private static final Duration CHECK_EVERY = Duration.ofSeconds(20);
  private static final Duration WARNING = Duration.ofDays(3);
  private static final int RUNS_AT_ONCE = 1000;

  private final NodeContext node;
  private final LedgerClient ledger;
  private final People people;
  private final NotedConsumers notes;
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
    this.notes = new NotedConsumers(ledger);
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
        && (run.termsInForce().isNobodys()
            || run.termsInForce().kind() == Terms.Kind.REPEAT
            || ref.startsWith(Notices.SECRET_PREFIX)
            || ref.startsWith(Ledger.QUARANTINE_REF));
  }

  private CompletableFuture<Purges> uncommitted() {
    return Purges.uncommitted(
        notes,
        node.streams().restoreGuard(),
        () -> CompletableFuture.completedFuture(node.metadata().image()));
  }

  private CompletableFuture<Void> warn() {
    return pressing == 0
        ? Futures.done()
        : uncommitted().thenCompose(known -> known.withCommits(node)).thenAccept(this::warn);
  }

  private void warn(Purges purges) {
    String unread =
        "It has not read erasures whose ids expire within %d days. Have it read %s, purge those people, and commit in a group with its own name."
            .formatted(WARNING.toDays(), Purges.TOPIC);
    String missed =
        "Some erased ids expired before it had read them. Have it rebuild its copy from the streams, and run `shredlog consumer purged`.";
    var messages = new TreeMap<String, String>();
    purges.behind(pressing).forEach(consumer -> messages.put(consumer, unread));
    purges.missed().keySet().stream()
        .filter(consumer -> purges.readThrough().containsKey(consumer))
        .forEach(consumer -> messages.put(consumer, missed));
    messages.forEach(
        (consumer, message) ->
            node.alarms()
                .raise(
                    Alarm.of("erasures-unread", message)
                        .onStream(Purges.TOPIC)
                        .onConsumer(consumer)));
  }

  private CompletableFuture<Void> expire(Instant now) {
    return ledger
        .call(LedgerQueries.SECRETS, new LedgerCalls.Named(ledger.cluster(), Notices.SECRET_PREFIX))
        .thenCompose(
            living -> {
              List<String> days =
                  living.names().stream()
                      .filter(secret -> !Notices.expiryOf(secret).isAfter(now))
                      .toList();
              return days.isEmpty()
                  ? Futures.done()
                  : spanOf(days, 0, null)
                      .thenCompose(span -> span == null ? Futures.done() : noteWhoMisses(span))
                      .thenCompose(_ -> Futures.all(days.stream().map(this::expire).toList()))
                      .thenAccept(_ -> {});
            });
  }

  /** Where those days' notices are, if they have any. A wrong clock can put days out of order. */
  private CompletableFuture<@Nullable Span> spanOf(
      List<String> days, long after, @Nullable Span soFar) {
    return ledger
        .call(LedgerQueries.STORIES, new LedgerQueries.After(after, RUNS_AT_ONCE, true, true))
        .thenCompose(
            page -> {
              Span span = soFar;
              for (Story story : page.stories()) {
                Notice notice = story.run().context().notice();
                if (notice != null && days.contains(notice.secret())) {
                  var run = new Span(story.run().after(), story.run().through());
                  span = span == null ? run : span.and(run);
                }
              }
              Long next = page.next();
              return next == null
                  ? CompletableFuture.completedFuture(span)
                  : spanOf(days, next, span);
            });
  }

  /** The ids must go on time, so commits that can't be read count as none. */
  private CompletableFuture<Void> noteWhoMisses(Span notices) {
    return uncommitted()
        .thenCompose(known -> known.withCommits(node).exceptionally(_ -> known))
        .thenCompose(
            purges ->
                noteEach(purges.missedIfExpired(notices), notes::noteMissed)
                    .thenCompose(_ -> noteEach(purges.toldIfExpired(notices), notes::noteTold)))
        .thenAccept(_ -> {});
  }

  private static <T> CompletableFuture<List<Void>> noteEach(
      Map<String, T> byName, BiFunction<String, T, CompletableFuture<Void>> note) {
    return Futures.all(
        byName.entrySet().stream().map(one -> note.apply(one.getKey(), one.getValue())).toList());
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
