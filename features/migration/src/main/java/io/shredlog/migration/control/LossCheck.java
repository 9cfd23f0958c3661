package io.shredlog.migration.control;

import io.shredlog.cluster.HoldStamp;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PurposeNames;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.marks.ExpectedPolicy;
import io.shredlog.cluster.marks.KeyMove;
import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.cluster.marks.Readmissions;
import io.shredlog.cluster.marks.UsedOffsets;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.RefusalReason;
import io.shredlog.env.Repeat;
import io.shredlog.erasureapi.LaterLives;
import io.shredlog.keeper.LegalHolds;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.LedgerQueries;
import io.shredlog.keeper.ledger.Purposes;
import io.shredlog.keyshards.Restoring;
import io.shredlog.migration.audit.LossSearch;
import io.shredlog.migration.audit.LossSearch.Scope;
import io.shredlog.migration.model.OrderedPolicy;
import io.shredlog.migration.model.PolicyMoves;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.policy.Amendment;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a policy that would put values which are to stay under a key that has gone. Every order
 * of a migration or an amendment passes it. A restore only follows its original. One check serves
 * one request, and asks the keepers once for all its streams.
 */
final class LossCheck {
  private static final Duration PER_TRY = Duration.ofSeconds(12);
  private static final Duration LIMIT = Duration.ofSeconds(25);

  /** It leaves a request the time for its change. */
  private static final Duration SEARCH_TIME = Duration.ofSeconds(5);

  /**
   * What the keepers say is at risk. With nobody erased, nothing is.
   *
   * @param kept the purposes that an erasure would keep
   */
  private record Stakes(
      boolean anyErased, boolean anyHeld, boolean anyReadmitted, List<String> kept) {}

  private final NodeContext node;
  private final Rows rows;
  private final boolean dropsReadmitted;
  private final Queue<ExpectedPolicy> marks = new ConcurrentLinkedQueue<>();
  private @Nullable CompletableFuture<Stakes> stakes;

  LossCheck(NodeContext node, Rows rows, @Nullable Boolean dropsReadmitted) {
    this.dropsReadmitted = Boolean.TRUE.equals(dropsReadmitted);
    this.node = node;
    this.rows = rows;
  }

  CompletableFuture<?> requireOfMigration(StreamInfo stream, Policy next, boolean again) {
    if (stream.migrating()
        || Restoring.find(rows) != null
        || Steps.isAttached(rows, stream, next, again)) {
      return Futures.done();
    }
    OrderedPolicy ordered = OrderedPolicy.inForce(rows, stream);
    boolean isSame = next.text().equals(stream.policy());
    CompletableFuture<?> served = isSame ? Futures.done() : requireOfChange(stream, next);
    // What an amendment hides can still be had back, until it is sealed afresh.
    return ordered != null && (isSame || ordered.amended())
        ? served
            .thenCompose(_ -> stakes())
            .thenCompose(
                at ->
                    at.anyHeld
                        ? search(stream, queries(stream, next, at.kept, Scope.STORED))
                        : Futures.done())
        : served;
  }

  CompletableFuture<?> requireOfAmendment(StreamInfo stream, Policy next) {
    OrderedPolicy ordered = OrderedPolicy.inForce(rows, stream);
    if (ordered == null || Restoring.find(rows) != null || next.text().equals(stream.policy())) {
      return Futures.done();
    }
    Policy present = Policy.parse(ordered.policy().text());
    next.checkAmends(present);
    // Outside a migration, only what was quarantined can get other keys.
    Amendment.Effect effect = next.effectOn(present, ordered.mayHaveQuarantined(stream));
    return stream.migrating() || (effect.changesReads() && effect.reattribution() == null)
        ? requireOfChange(stream, next)
        : Futures.done();
  }

  /** For the order's commit: a hold or an event that came after the check may have been missed. */
  synchronized void requireCurrent(Rows now) {
    boolean firstReadmission =
        stakes != null && Readmissions.haveBegun(now) && !Readmissions.haveBegun(rows);
    if (firstReadmission || !marks.stream().allMatch(mark -> mark.stands(now))) {
      throw Refusal.because(
          Refusal.Kind.UNAVAILABLE,
          "The search for values that this policy would destroy has yet to catch up.",
          RefusalReason.UNFINISHED);
    }
    if (stakes != null && !HoldStamp.of(rows).equals(HoldStamp.of(now))) {
      throw Refusal.because(
          Refusal.Kind.UNAVAILABLE,
          "A legal hold was placed during the search for values that this policy would destroy.",
          RefusalReason.UNFINISHED);
    }
  }

  private CompletableFuture<?> requireOfChange(StreamInfo stream, Policy next) {
    if (!rows.all(PurposeNames.TABLE).containsAll(next.purposeNames())) {
      // The step itself refuses that.
      return Futures.done();
    }
    String present = stream.policy();
    // Without purposes a person has one key, and only a hold stands against another's erasure.
    boolean hasPurposes =
        !next.purposes().isEmpty()
            || (present != null && !Policy.parse(present).purposes().isEmpty());
    Scope scope = present == null ? Scope.PLAINTEXT : Scope.SERVED;
    return stakes()
        .exceptionallyCompose(
            error ->
                hasPurposes || !Refusal.of(error).retriable() || mayHaveHolds(stream)
                    ? CompletableFuture.failedFuture(error)
                    : CompletableFuture.completedFuture(new Stakes(false, false, false, List.of())))
        .thenCompose(
            at -> {
              List<LossSearch.Query> queries = queries(stream, next, at.kept, scope);
              boolean searches =
                  at.anyHeld
                      || (at.anyErased && hasPurposes)
                      || (at.anyReadmitted && !dropsReadmitted);
              CompletableFuture<Void> soFar =
                  searches
                      ? requireKeptSurvive(stream, next, at.kept)
                          .thenCompose(_ -> search(stream, queries))
                      : Futures.done();
              // What an import copies meanwhile is history too.
              return at.anyReadmitted || (searches && node.streams().isMirror(rows, stream.name()))
                  ? soFar
                      .thenCompose(_ -> expect(stream, next))
                      .thenCompose(_ -> searches ? searchToEnd(stream, queries) : Futures.done())
                  : soFar;
            });
  }

  /** Events keep coming, so the last of the search is made while none can be lost. */
  private CompletableFuture<Void> expect(StreamInfo stream, Policy next) {
    var mark = new ExpectedPolicy(stream.id(), next.text(), node.env().entropy().hex(16));
    marks.add(mark);
    return node.metadata().update(mark::saveIn).thenCompose(_ -> node.metadata().awaitEnforced());
  }

  /**
   * As far as the metadata tells, for when the keepers are away. A readmission counts as one. A
   * cluster that took over has holds that it never stamped, and its streams skip offsets.
   */
  private boolean mayHaveHolds(StreamInfo stream) {
    return !HoldStamp.of(rows).value().isEmpty()
        || Readmissions.haveBegun(rows)
        || LostOffsets.marked(rows, stream.id())
        || UsedOffsets.firstIn(rows, stream.name(), stream.id()) >= LostOffsets.SKIP;
  }

  private synchronized CompletableFuture<Stakes> stakes() {
    if (stakes == null) {
      var ledger = new LedgerClient(node);
      CompletableFuture<Purposes.Setting[]> purposes =
          rows.all(PurposeNames.TABLE).isEmpty()
              ? CompletableFuture.completedFuture(new Purposes.Setting[0])
              : ledger.call(LedgerQueries.PURPOSES, Nothing.NOTHING);
      stakes =
          purposes.thenCompose(
              all -> ledger.progress().thenCompose(now -> stakesOf(all, now.end())));
    }
    return stakes;
  }

  private CompletableFuture<Stakes> stakesOf(Purposes.Setting[] purposes, long ledgerEnd) {
    List<String> kept =
        Stream.of(purposes).filter(Purposes.Setting::isKept).map(Purposes.Setting::name).toList();
    // Each purpose's start is an entry too.
    return ledgerEnd <= purposes.length
        ? CompletableFuture.completedFuture(new Stakes(false, false, false, kept))
        : new LegalHolds(node)
            .latest()
            .thenCombine(
                Readmissions.haveBegun(rows)
                    ? CompletableFuture.completedFuture(true)
                    : LaterLives.anyIn(new LedgerClient(node)),
                (held, lives) -> new Stakes(true, !held.people().isEmpty(), lives, kept));
  }

  private List<LossSearch.Query> queries(
      StreamInfo stream, Policy next, List<String> kept, Scope scope) {
    Boolean drops = dropsReadmitted ? true : null;
    return IntStream.range(0, stream.partitions())
        .mapToObj(n -> new LossSearch.Query(stream.group(n), next.text(), kept, scope, drops))
        .toList();
  }

  private CompletableFuture<Void> search(StreamInfo stream, List<LossSearch.Query> queries) {
    return requireDone(stream, queries, (query, by) -> ask(query, LossSearch.ASK, query, by));
  }

  private CompletableFuture<Void> searchToEnd(StreamInfo stream, List<LossSearch.Query> queries) {
    return requireDone(
        stream,
        queries,
        (query, by) ->
            node.leaders()
                .call(query.group(), LossSearch.END, query.group(), PER_TRY, LIMIT)
                .thenApply(end -> new LossSearch.Through(query, end))
                .thenCompose(rest -> ask(query, LossSearch.ASK_THROUGH, rest, by)));
  }

  private CompletableFuture<Void> requireDone(
      StreamInfo stream,
      List<LossSearch.Query> queries,
      BiFunction<LossSearch.Query, Long, CompletableFuture<Boolean>> searchBy) {
    long deadline = node.env().clock().nanos() + SEARCH_TIME.toNanos();
    return Futures.all(queries.stream().map(query -> searchBy.apply(query, deadline)).toList())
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

  private <Q> CompletableFuture<Boolean> ask(
      LossSearch.Query query, Method<Q, Boolean> method, Q request, long deadline) {
    return node.leaders()
        .call(query.group(), method, request, PER_TRY, LIMIT)
        .thenCompose(
            done ->
                done || node.env().clock().nanos() - deadline >= 0
                    ? CompletableFuture.completedFuture(done)
                    : ask(query, method, request, deadline));
  }

  /** Moving values to a purpose that is not kept says that they need not stay. */
  private CompletableFuture<Void> requireKeptSurvive(
      StreamInfo stream, Policy next, List<String> kept) {

    if (stream.policy() == null) {
      return Futures.done();
    }
    return Repeat.forEach(
        node.env().threads().bulk(),
        PolicyMoves.since(Objects.requireNonNull(stream.policy()), next).stream()
            .filter(move -> !move.from().equals(KeyMove.OWN) && kept.contains(move.to()))
            .toList(),
        move -> requireNobodyStranded(stream, move, 0));
  }

  private CompletableFuture<Void> requireNobodyStranded(
      StreamInfo stream, KeyMove move, long after) {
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
              return next == null ? Futures.done() : requireNobodyStranded(stream, move, next);
            });
  }
}
