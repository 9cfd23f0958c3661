package io.shredlog.migration.control;

import io.shredlog.cluster.KeyMove;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PurposeNames;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Futures;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.RefusalReason;
import io.shredlog.env.Release;
import io.shredlog.env.Repeat;
import io.shredlog.keeper.LegalHolds;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.LedgerQueries;
import io.shredlog.keeper.ledger.Purposes;
import io.shredlog.keyshards.Restoring;
import io.shredlog.migration.audit.LossSearch;
import io.shredlog.migration.model.PolicyMoves;
import io.shredlog.sealing.Policy;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Refuses a migration that would put values which are to stay under a key that has gone. */
record LossCheck(NodeContext node, Rows rows, StreamInfo stream) {
  private static final Duration PER_TRY = Duration.ofSeconds(12);
  private static final Duration LIMIT = Duration.ofSeconds(25);

  /** It leaves a request the time for its change. */
  private static final Duration SEARCH_TIME = Duration.ofSeconds(5);

  /** Whether any policy could do that to the stream. */
  boolean isNeeded() {
    return stream.policy() != null && !stream.migrating();
  }

  CompletableFuture<?> require(Policy next) {
    return isNeeded() && Restoring.find(rows) == null ? requireOf(next) : Futures.done();
  }

  /**
   * Only during a migration can an amendment give sealed values a purpose. A restore only follows
   * its original.
   */
  CompletableFuture<?> requireOfAmendment(Policy next) {
    return stream.migrating() && Restoring.find(rows) == null ? requireOf(next) : Futures.done();
  }

  private CompletableFuture<?> requireOf(Policy next) {
    if (next.text().equals(stream.policy())) {
      return Futures.done();
    }
    Policy present = Policy.parse(Objects.requireNonNull(stream.policy()));
    // Without purposes, a person has one key. With them, only the events can tell what would move.
    if (next.purposes().isEmpty() && present.purposes().isEmpty()) {
      return next.joinsSpellingsOf(present)
          ? new LegalHolds(node)
              .latest()
              .thenCompose(
                  held -> held.people().isEmpty() ? Futures.done() : search(next, List.of()))
          : Futures.done();
    } else if (!rows.all(PurposeNames.TABLE).containsAll(next.purposeNames())) {
      // The step itself refuses that.
      return Futures.done();
    }
    return new LedgerClient(node)
        .call(LedgerQueries.PURPOSES, Nothing.NOTHING)
        .thenApply(
            all ->
                Stream.of(all)
                    .filter(Purposes.Setting::isKept)
                    .map(Purposes.Setting::name)
                    .toList())
        .thenCompose(kept -> requireKeptSurvive(next, kept).thenCompose(_ -> search(next, kept)));
  }

  private CompletableFuture<Void> search(Policy next, List<String> kept) {
    Releases.require(rows, Release.V0_5, "Changing the keys of sealed values");
    long deadline = node.env().clock().nanos() + SEARCH_TIME.toNanos();
    return Futures.all(
            IntStream.range(0, stream.partitions())
                .mapToObj(
                    n -> search(new LossSearch.Query(stream.group(n), next.text(), kept), deadline))
                .toList())
        .thenAccept(
            done -> {
              if (done.contains(false)) {
                throw Refusal.because(
                    Refusal.Kind.UNAVAILABLE,
                    "Stream '%s' is being searched for values that this policy would destroy."
                        .formatted(stream.name()),
                    RefusalReason.UNFINISHED);
              }
            });
  }

  private CompletableFuture<Boolean> search(LossSearch.Query query, long deadline) {
    return node.leaders()
        .call(query.group(), LossSearch.ASK, query, PER_TRY, LIMIT)
        .thenCompose(
            done ->
                done || node.env().clock().nanos() - deadline >= 0
                    ? CompletableFuture.completedFuture(done)
                    : search(query, deadline));
  }

  /** Moving values to a purpose that is not kept says that they need not stay. */
  private CompletableFuture<Void> requireKeptSurvive(Policy next, List<String> kept) {
    // Before the switch, noting the moves is what refuses them.
    if (!Releases.allows(rows, Release.V0_5)) {
      return Futures.done();
    }
    return Repeat.forEach(
        node.env().threads().bulk(),
        PolicyMoves.since(Objects.requireNonNull(stream.policy()), next).stream()
            .filter(move -> !move.from().equals(KeyMove.OWN) && kept.contains(move.to()))
            .toList(),
        move -> requireNobodyStranded(move, 0));
  }

  private CompletableFuture<Void> requireNobodyStranded(KeyMove move, long after) {
    return new LedgerClient(node)
        .call(LedgerQueries.STRANDED, new LedgerQueries.MoveAfter(move, after))
        .thenCompose(
            stranded -> {
              if (stranded.any()) {
                throw Refusal.conflict(
                    "This policy would destroy kept values of stream '%s'. It moves them from %s to %s, and some people who are erased in part have a key only for %2$s. Leave them with %2$s until that has gone for those people."
                        .formatted(stream.name(), move.from(), move.to()));
              }
              Long next = stranded.next();
              return next == null ? Futures.done() : requireNobodyStranded(move, next);
            });
  }
}
