package io.shredlog.erasureapi;

import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.env.Refusal;
import io.shredlog.env.Repeat;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.KeyInspector;
import io.shredlog.keeper.ledger.LedgerQueries.Found;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.Purpose;
import java.util.BitSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the people of a list who are sure to have nothing for a kept purpose. An event that was
 * acknowledged before the request has its key, and history that is not sealed may have anything.
 *
 * @param before how many ids of the request come before these
 * @param keepUntilMillis the request's own date, if it has one
 */
record UnusedPurposes(
    People people,
    KeyInspector keys,
    PurposeView view,
    People.Named named,
    int before,
    @Nullable Long keepUntilMillis) {
  /** By purpose, those people's numbers. It refuses a date that a shared key would not reach. */
  CompletableFuture<Map<String, BitSet>> find() {
    Map<String, BitSet> unused = new ConcurrentSkipListMap<>();
    boolean sure = !view.kept().isEmpty() && isAllSealed();
    if (!sure && keepUntilMillis == null) {
      return CompletableFuture.completedFuture(unused);
    }
    return people
        .find(named)
        .thenCompose(
            found ->
                Repeat.forEach(
                    people.workers(),
                    view.kept(),
                    setting ->
                        keys.inspectIfAble(new Purpose(setting.name()).idsOf(named.ids()))
                            .thenAcceptAsync(
                                has -> {
                                  IntPredicate used =
                                      id -> !sure || has[id] != KeyInspector.NEVER_HAD_KEY;
                                  requireDateIsReached(setting.name(), found, used);
                                  unused.put(setting.name(), unused(found, used));
                                },
                                people.workers())))
        .thenApply(_ -> unused);
  }

  private boolean isAllSealed() {
    return view.rows().all(PlaintextCopy.TABLE).stream()
        .allMatch(copy -> copy.writtenOff() != null && !copy.mayYetBeSealed(view.rows()));
  }

  /** An id that two spellings share stays if either keeps it. One that has its entry is settled. */
  private BitSet unused(Found found, IntPredicate used) {
    IntFunction<IntStream> unsettled =
        person -> named.formsOf(person).filter(id -> found.positions()[id] <= 0);
    Set<KeyId> staying =
        IntStream.range(0, named.count())
            .filter(person -> unsettled.apply(person).anyMatch(used))
            .flatMap(unsettled)
            .mapToObj(named::id)
            .collect(Collectors.toSet());
    var unused = new BitSet();
    IntStream.range(0, named.count())
        .filter(person -> unsettled.apply(person).mapToObj(named::id).noneMatch(staying::contains))
        .forEach(unused::set);
    return unused;
  }

  private void requireDateIsReached(String purpose, Found found, IntPredicate used) {
    if (keepUntilMillis == null) {
      return;
    }
    long wanted = keepUntilMillis;
    IntPredicate mayGoSooner =
        id ->
            found.positions()[id] == Found.HELD_AND_ASKED
                || found.purposesOf(id).kept().stream()
                    .anyMatch(
                        kept -> kept.purpose().equals(purpose) && kept.untilMillis() < wanted);
    for (int person = 0; person < named.count(); person++) {
      if (named.state(person, found) == ErasureState.NONE
          && IntStream.of(named.byLife(person, found).getLast()).anyMatch(used.and(mayGoSooner))) {
        throw Refusal.conflict(
            "Where letter case is ignored, id number %d shares its key for %s with another spelling, whose erasure has set that key's date. So nobody was erased. Erase it without --keep-until."
                .formatted(before + person + 1, purpose));
      }
    }
  }
}
