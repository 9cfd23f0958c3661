package io.shredlog.erasureapi;

import io.shredlog.cluster.marks.KeyFilter;
import io.shredlog.cluster.marks.KeyMove;
import io.shredlog.cluster.marks.MovingValues;
import io.shredlog.cluster.marks.MovingValues.Pending;
import io.shredlog.cluster.marks.OthersValues;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.env.Repeat;
import io.shredlog.keeper.ledger.LedgerQueries.Found;
import io.shredlog.sealing.ids.KeyIds;
import io.shredlog.sealing.ids.PersonHasher;
import io.shredlog.sealing.ids.Purpose;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Refuses to destroy someone's key while it has values that are due to a key which would stay:
 * another of theirs, or someone else's.
 */
record MoveGuard(People people, PurposeView purposes) {
  /** What a request would do to one key. */
  private enum Fate {
    GONE_ALREADY,
    GOES,
    STAYS
  }

  private interface Request {
    /** Whether it takes a living key of one of the list's ids. */
    boolean takes(Entries entries, int id, String key);

    /** Whether, through a case-blind id, it may take the keys of spellings that it doesn't name. */
    default boolean reachesOtherSpellings() {
      return false;
    }
  }

  /** By key, where the ledger has each of a list's ids. */
  private record Entries(Map<String, Found> byKey) {
    Found of(String key) {
      return Objects.requireNonNull(byKey.get(key));
    }

    boolean waitsForRelease(int id, String key) {
      return of(key).positions()[id] == Found.HELD_AND_ASKED;
    }

    Fate fate(Request request, int id, String key) {
      Found own = of(KeyMove.OWN);
      boolean lives =
          of(key).positions()[id] <= 0
              && (own.positions()[id] <= 0
                  || own.purposesOf(id).kept().stream()
                      .anyMatch(kept -> kept.purpose().equals(key)));
      return !lives ? Fate.GONE_ALREADY : request.takes(this, id, key) ? Fate.GOES : Fate.STAYS;
    }
  }

  /**
   * For a request that erases one purpose, or with null the people.
   *
   * @param before how many of its ids come before these
   */
  CompletableFuture<Void> checkErasure(People.Named named, int before, @Nullable String only) {
    return check(
        named,
        before,
        "nobody was erased",
        (entries, id, key) ->
            only != null
                ? key.equals(only)
                : entries.of(KeyMove.OWN).positions()[id] <= 0 && !purposes.keeps(key));
  }

  /** A release runs the requests that waited for it. */
  CompletableFuture<Void> checkRelease(People.Named named) {
    return check(
        named,
        0,
        "no hold was released, since an erasure waits for it",
        new Request() {
          @Override
          public boolean takes(Entries entries, int id, String key) {
            return entries.waitsForRelease(id, key)
                || (entries.waitsForRelease(id, KeyMove.OWN) && !isKeptAtRelease(entries, id, key));
          }

          @Override
          public boolean reachesOtherSpellings() {
            return true;
          }
        });
  }

  private boolean isKeptAtRelease(Entries entries, int id, String key) {
    List<String> kept = entries.of(KeyMove.OWN).purposesOf(id).keptAtRelease();
    return kept == null ? purposes.keeps(key) : kept.contains(key);
  }

  private CompletableFuture<Void> check(
      People.Named named, int before, String outcome, Request request) {
    List<Pending> pending = purposes.moves();
    List<OthersValues.Pending> others = MovingValues.pendingForOthers(purposes.rows());
    if (pending.isEmpty() && others.isEmpty()) {
      return Futures.done();
    }
    var keys = new TreeSet<>(Set.of(KeyMove.OWN));
    pending.forEach(one -> keys.addAll(List.of(one.move().from(), one.move().to())));
    others.forEach(one -> keys.addAll(one.holders().keys()));
    return find(named.ids(), keys)
        .thenAccept(
            entries -> {
              for (Pending one : pending) {
                for (int id = 0; id < named.ids().size(); id++) {
                  if (entries.fate(request, id, one.move().from()) == Fate.GOES
                      && entries.fate(request, id, one.move().to()) == Fate.STAYS) {
                    throw refusal(one, outcome);
                  }
                }
              }
              for (OthersValues.Pending one : others) {
                int holder = firstHolder(named, one.holders(), entries, request);
                if (holder >= 0) {
                  throw refusal(one, before + holder, outcome);
                }
              }
            });
  }

  /** The first person of whom the request would destroy one of those keys, or -1. */
  private static int firstHolder(
      People.Named named, OthersValues.Holders holders, Entries entries, Request request) {
    String text = holders.filter();
    KeyFilter filter = text == null ? null : new KeyFilter(text);
    for (String key : holders.keys()) {
      KeyIds ids = idsOf(key, named.ids());
      for (int person = 0; person < named.count(); person++) {
        // A day's key has only its namesake's values, which an earlier release put there.
        if (!named.typed().get(person).startsWith(PersonHasher.DAY_KIND + ":")
            && named
                .formsOf(person)
                .anyMatch(
                    id ->
                        (filter == null
                                || filter.mayHave(ids.get(id).hi())
                                || (request.reachesOtherSpellings()
                                    && named.ids().get(id).caseBlind()))
                            && entries.fate(request, id, key) == Fate.GOES)) {
          return person;
        }
      }
    }
    return -1;
  }

  private static KeyIds idsOf(String key, KeyIds people) {
    return key.equals(KeyMove.OWN) ? people : new Purpose(key).idsOf(people);
  }

  private CompletableFuture<Entries> find(KeyIds ids, Set<String> keys) {
    var byKey = new ConcurrentHashMap<String, Found>();
    return Repeat.forEach(
            people.workers(),
            List.copyOf(keys),
            key -> people.find(idsOf(key, ids)).thenAccept(found -> byKey.put(key, found)))
        .thenApplyAsync(_ -> new Entries(byKey), people.workers());
  }

  private static Refusal refusal(OthersValues.Pending pending, int person, String outcome) {
    String override =
        "To give those values up, run `shredlog migrate accept-loss %s`."
            .formatted(pending.stream());
    if (pending.holders().searching()) {
      return Refusal.unavailable(
          "Stream '%s' is being searched for values that are under the wrong person's key, so %s. Try again. %s"
              .formatted(pending.stream(), outcome, override));
    }
    return Refusal.conflict(
        "Stream '%s' may have values of someone else under %s, so %s. %s. %s"
            .formatted(
                pending.stream(),
                pending.holders().filter() == null
                    ? "anyone's key"
                    : "the key of id number " + (person + 1),
                outcome,
                pending.wayOn(),
                override));
  }

  private static Refusal refusal(Pending pending, String outcome) {
    String to = pending.move().to();
    return Refusal.conflict(
        to.equals(KeyMove.OWN)
            ? "Stream '%s' is still moving values from the purpose %s to people's own keys, so they would be lost, and %s. %s."
                .formatted(pending.stream(), pending.move().from(), outcome, pending.wayOn())
            : "Stream '%s' is still being given the purpose %s, so it would lose values that are to stay, and %s. %s, or first erase that with --purpose %2$s --override-keep."
                .formatted(pending.stream(), to, outcome, pending.wayOn()));
  }
}
