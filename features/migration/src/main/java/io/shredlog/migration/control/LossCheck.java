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
import io.shredlog.env.Release;
import io.shredlog.env.Repeat;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.LedgerQueries;
import io.shredlog.keeper.ledger.Purposes;
import io.shredlog.keyshards.Restoring;
import io.shredlog.migration.model.PolicyMoves;
import io.shredlog.migration.quarantine.QuarantineReview;
import io.shredlog.sealing.Policy;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Refuses a migration that would put values which are to stay under a key that has gone. */
record LossCheck(NodeContext node, Rows rows, StreamInfo stream) {
  /** Whether any policy could do that to the stream. */
  boolean isNeeded() {
    return stream.policy() != null
        && !stream.migrating()
        && !rows.all(PurposeNames.TABLE).isEmpty();
  }

  CompletableFuture<?> require(Policy next) {
    return isNeeded() ? requireOf(next) : Futures.done();
  }

  /**
   * Only during a migration can an amendment give sealed values a purpose. A restore only follows
   * its original.
   */
  CompletableFuture<?> requireOfAmendment(Policy next) {
    return (stream.migrating()
            && Restoring.find(rows) == null
            && !next.text().equals(stream.policy()))
        ? requireOf(next)
        : Futures.done();
  }

  private CompletableFuture<?> requireOf(Policy next) {
    if (next.purposes().isEmpty()) {
      return Futures.done();
    }
    return QuarantineReview.requireAssignedSurvive(node, rows, stream, next)
        .thenCompose(_ -> requireKeptSurvive(next));
  }

  /** Moving values to a purpose that is not kept says that they need not stay. */
  private CompletableFuture<Void> requireKeptSurvive(Policy next) {
    List<KeyMove> moves = PolicyMoves.since(Objects.requireNonNull(stream.policy()), next);
    // Before the switch, noting the moves is what refuses them.
    if (moves.isEmpty() || !Releases.allows(rows, Release.V0_5)) {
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
        .thenCompose(
            kept ->
                Repeat.forEach(
                    node.env().threads().bulk(),
                    moves.stream()
                        .filter(
                            move -> !move.from().equals(KeyMove.OWN) && kept.contains(move.to()))
                        .toList(),
                    move -> requireNobodyStranded(move, 0)));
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
