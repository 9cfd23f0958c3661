package io.shredlog.transactions.coordinator;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Placement;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.env.Nothing;
import io.shredlog.raft.GroupId;
import io.shredlog.transactions.Opening;
import io.shredlog.transactions.TransactionCalls;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Carries a transaction's opening and its end to the participants. Thread-safe. */
record Courier(NodeContext node) {
  private static final Duration PER_TRY = Duration.ofSeconds(2);
  private static final Duration LIMIT = Duration.ofSeconds(4);

  /** Succeeds once each has committed the opening. */
  CompletableFuture<?> open(List<GroupId> participants, Opening opening) {
    return Futures.all(
        participants.stream()
            .map(
                group ->
                    tell(group, TransactionCalls.OPEN, new TransactionCalls.Open(group, opening)))
            .toList());
  }

  /** Succeeds once each has committed the end. */
  CompletableFuture<?> end(Transaction decided) {
    return Futures.all(
        decided.participants().stream()
            .map(
                group ->
                    tell(
                        group,
                        TransactionCalls.END,
                        new TransactionCalls.End(group, decided.ending())))
            .toList());
  }

  /** A partition whose stream has been deleted needs no telling. */
  private <Q> CompletableFuture<Nothing> tell(GroupId group, Method<Q, Nothing> method, Q request) {
    Image image = node.metadata().image();
    CompletableFuture<Image> known =
        Placement.find(image, group) == null
            ? node.metadata().witnessed()
            : CompletableFuture.completedFuture(image);
    return known.thenCompose(
        rows ->
            Placement.find(rows, group) == null
                ? CompletableFuture.completedFuture(Nothing.NOTHING)
                : node.leaders().call(group, method, request, PER_TRY, LIMIT));
  }
}
