package io.shredlog.erasureapi;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PurposeNames;
import io.shredlog.cluster.admin.Route;
import io.shredlog.env.Futures;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.RequestScope;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.Command;
import io.shredlog.keeper.ledger.LedgerQueries;
import io.shredlog.keeper.ledger.Purposes;
import io.shredlog.sealing.ids.Lifetime;
import io.shredlog.sealing.ids.Purpose;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers the {@code purpose} commands. */
public final class PurposeHandler {
  public static final Route<Row, Row> SET =
      Route.action(
          "purpose/set",
          "Set a purpose, and how long it outlives its person's erasure.",
          Grant.ADMIN,
          Row.class,
          Row.class);
  public static final Route<Nothing, Row[]> LIST =
      Route.query("purpose/list", "List the purposes.", Grant.ERASE, Nothing.class, Row[].class);

  private static final int LONGEST_BASIS = 200;
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  /**
   * A purpose. In a request, what is left out stays as it was.
   *
   * @param keepFor such as {@code 10y} or {@code 30d}; {@code 0} in a request for not at all
   * @param basis why it is kept, for receipts
   */
  public record Row(String name, @Nullable String keepFor, @Nullable String basis) {}

  private final NodeContext node;
  private final LedgerClient ledger;

  PurposeHandler(NodeContext node, LedgerClient ledger) {
    this.node = node;
    this.ledger = ledger;
  }

  void serve() {
    node.admin().serve(SET, this::set);
    node.admin().serve(LIST, (_, _) -> list().thenApply(rows -> rows.toArray(Row[]::new)));
  }

  private CompletableFuture<List<Row>> list() {
    return ledger
        .call(LedgerQueries.PURPOSES, Nothing.NOTHING)
        .thenApply(all -> Stream.of(all).map(PurposeHandler::rowOf).toList());
  }

  private CompletableFuture<Row> set(String principal, Row wanted) {
    if (!Purpose.isName(wanted.name)) {
      throw Refusal.invalid(Purpose.RULE);
    }
    String basis = wanted.basis;
    if (basis != null
        && (basis.isBlank()
            || basis.length() > LONGEST_BASIS
            || basis.chars().anyMatch(Character::isISOControl))) {
      throw Refusal.invalid(
          "A basis is one line of 1 to " + LONGEST_BASIS + " characters, such as a law's name.");
    }
    var command =
        new Command.SetPurpose(
            wanted.name, wanted.keepFor == null ? null : parse(wanted.keepFor), basis, principal);

    long deadline = node.env().clock().nanos() + PATIENCE.toNanos();
    return ledger
        .submit(command)
        .thenCompose(
            outcome ->
                Futures.afterCommit(
                    RequestScope.regardless(
                        () ->
                            awaitStart(outcome.position(), deadline)
                                .thenCompose(
                                    _ ->
                                        node.metadata()
                                            .update(
                                                tx ->
                                                    tx.put(
                                                        PurposeNames.TABLE,
                                                        wanted.name,
                                                        wanted.name)))
                                .thenCompose(_ -> node.metadata().awaitSpread())
                                .thenCompose(_ -> list()))))
        .thenApply(
            rows ->
                rows.stream().filter(row -> row.name.equals(wanted.name)).findAny().orElseThrow());
  }

  /** An entry is key-destroyed only once every node with a lease has it. */
  private CompletableFuture<Void> awaitStart(long position, long deadline) {
    return ledger
        .call(
            LedgerQueries.PROGRESS, new LedgerQueries.Awaited(position, ErasureState.KEY_DESTROYED))
        .thenCompose(
            progress -> {
              if (progress.keyDestroyed() >= position) {
                return Futures.done();
              } else if (node.env().clock().nanos() - deadline >= 0) {
                throw Refusal.timedOut(
                    "No policy can name the purpose yet, so run the command again. It is waiting for: "
                        + String.join("; ", progress.waitingFor())
                        + ".");
              }
              return awaitStart(position, deadline);
            });
  }

  private static Lifetime parse(String text) {
    return Lifetime.parse(text)
        .orElseThrow(
            () ->
                Refusal.invalid(
                    "Write the time to keep it for as "
                        + Lifetime.FORMS
                        + ", or 0 for not at all."));
  }

  static Row rowOf(Purposes.Setting setting) {
    return new Row(
        setting.name(), setting.isKept() ? setting.keepFor().text() : null, setting.basis());
  }
}
