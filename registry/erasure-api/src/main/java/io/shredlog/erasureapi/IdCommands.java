package io.shredlog.erasureapi;

import static java.util.stream.Collectors.toMap;

import io.shredlog.env.Futures;
import io.shredlog.env.Nothing;
import io.shredlog.erasureapi.People.Named;
import io.shredlog.erasureapi.PeopleCommands.Done;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.Command;
import io.shredlog.keeper.ledger.Holds.HeldId;
import io.shredlog.keeper.ledger.Holds.Hold;
import io.shredlog.keeper.ledger.LedgerQueries;
import io.shredlog.keeper.ledger.LedgerQueries.Found;
import io.shredlog.keeper.ledger.Standing;
import io.shredlog.sealing.KeyId;
import io.shredlog.sealing.KeyIds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Erases, holds and releases while an upgrade is under way, and the ledger knows only bare ids. */
record IdCommands(LedgerClient ledger, People people) {
  CompletableFuture<Done> erase(Named named, Command.Erase request) {
    return extendHolds(named)
        .thenCompose(_ -> ledger.submit(request))
        .thenCompose(
            outcome ->
                outcome.held() == 0
                    ? CompletableFuture.completedFuture(
                        new Done(outcome.position(), new byte[named.count()]))
                    : read(named));
  }

  CompletableFuture<Done> submit(Named named, Command.Request request) {
    return ledger.submit(request).thenCompose(_ -> read(named));
  }

  private CompletableFuture<Done> read(Named named) {
    return Futures.afterCommit(people.find(named)).thenApply(found -> doneOf(named, found));
  }

  private static Done doneOf(Named named, Found found) {
    byte[] standings = new byte[named.count()];
    for (int person = 0; person < standings.length; person++) {
      int first = named.starts()[person];
      standings[person] =
          Standing.of(named.grouped().of(person), i -> found.positions()[first + i]);
    }
    return new Done(Arrays.stream(found.positions()).reduce(0, Math::max), standings);
  }

  /**
   * Before an erasure, extends each hold to all of its person's case-blind ids. One placed under
   * release 0.1.0 is on only one of them, and their events may be sealed under another as well.
   */
  private CompletableFuture<Void> extendHolds(Named named) {
    if (named.further().isEmpty()) {
      return Futures.done();
    }
    return people
        .find(named)
        .thenCompose(
            found ->
                named.count(person -> named.held(person, found)) == 0
                    ? Futures.done()
                    : ledger
                        .call(LedgerQueries.HOLDS, Nothing.NOTHING)
                        .thenCompose(holds -> extend(named, holds.people())));
  }

  private CompletableFuture<Void> extend(Named named, List<HeldId> held) {
    Map<KeyId, List<Hold>> holds = held.stream().collect(toMap(HeldId::id, HeldId::holds));
    var extended = new LinkedHashMap<Hold, List<KeyId>>();
    for (int person = 0; person < named.count(); person++) {
      if (named.formsOf(person).anyMatch(named.further()::get)) {
        List<KeyId> ids = named.formsOf(person).mapToObj(named::id).toList();
        List<KeyId> blind = ids.stream().filter(KeyId::caseBlind).toList();
        ids.stream()
            .flatMap(id -> holds.getOrDefault(id, List.of()).stream())
            .forEach(hold -> extended.computeIfAbsent(hold, _ -> new ArrayList<>()).addAll(blind));
      }
    }
    var placed = new ArrayList<CompletableFuture<Void>>();
    extended.forEach(
        (hold, ids) ->
            placed.add(
                ledger
                    .submit(new Command.Hold(KeyIds.of(ids), hold.ref(), hold.principal()))
                    .thenAccept(_ -> {})));
    return Futures.all(placed).thenAccept(_ -> {});
  }
}
