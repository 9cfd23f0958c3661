package io.shredlog.migration.audit;

import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.LedgerQueries;
import io.shredlog.keeper.ledger.PurposeStates;
import io.shredlog.keyshards.Keys;
import io.shredlog.sealing.KeyChanges.Change;
import io.shredlog.sealing.KeyChanges.OwnedKey;
import io.shredlog.sealing.KeyId;
import io.shredlog.sealing.KeyIds;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.Purpose;
import io.shredlog.sealing.SealPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Judges the changes of key that a policy would make: which of them destroy a value that is to
 * stay.
 *
 * @param joinsSpellings whether it would begin to ignore letter case
 * @param kept the purposes that an erasure would keep
 * @param held the ids under a legal hold
 */
record Losses(
    Keys keys,
    LedgerClient ledger,
    Policy next,
    boolean joinsSpellings,
    List<String> kept,
    Set<KeyId> held) {
  private static final String WITHDRAWN =
      "It would get a key of one of its people that has gone, as when a purpose is withdrawn. A damaged or assigned event, or an undeclared field, goes with any of its keys. Give its entity no further purpose, or wait until the person is erased or the event is deleted.";
  private static final String HELD =
      "Its person is under a legal hold, and another spelling of their id is erased. Keep `ids: match-case` until the hold is released.";

  /** An event that would be destroyed, and why. */
  record Loss(long offset, String why) {}

  /** A value's key, and the one for a purpose that it would share with an erased spelling. */
  private record Joining(long offset, OwnedKey from, OwnedKey to, String purpose) {}

  /** Whether gaining a key can be a loss. It is quick, and false for most. */
  boolean mayComeWith(KeyId key) {
    return isErased(key)
        || (joinsSpellings
            && next.purposes().stream().anyMatch(one -> isErased(one.ownersOf(key).getLast())));
  }

  CompletableFuture<Optional<Loss>> anyIn(List<Change> changes) {
    var joinings = new ArrayList<Joining>();
    for (Change change : changes) {
      if (erasedAmong(change.from()).isEmpty()) {
        if (isTakenAlong(change)) {
          return found(change, WITHDRAWN);
        } else if (joinsSpellings && takesTheHeld(change)) {
          return found(change, HELD);
        } else if (joinsSpellings) {
          joinings.addAll(joiningsIn(change));
        }
      }
    }
    return joinings.isEmpty()
        ? CompletableFuture.completedFuture(Optional.empty())
        : anyCutShort(joinings);
  }

  private static CompletableFuture<Optional<Loss>> found(Change change, String why) {
    return CompletableFuture.completedFuture(Optional.of(new Loss(change.offset(), why)));
  }

  /**
   * Whether it would go with a key that the policy doesn't give it to, though nobody new is erased.
   */
  private boolean isTakenAlong(Change change) {
    List<OwnedKey> erased = erasedAmong(change.to());
    List<KeyId> owners = change.from().stream().map(OwnedKey::own).toList();
    boolean isUndeclared =
        change.to().containsAll(change.from())
            && change.from().stream().allMatch(key -> key.purpose() != null);
    return (change.whole() || isUndeclared)
        && !erased.isEmpty()
        && erased.stream().allMatch(key -> !isErased(key.own()) || owners.contains(key.own()));
  }

  private boolean takesTheHeld(Change change) {
    return change.from().stream()
        .filter(from -> held.contains(from.own()))
        .anyMatch(from -> erasedAmong(change.to()).stream().anyMatch(to -> livesFor(from, to)));
  }

  /** Whether the first key's own spelling has not lost the second key's purpose itself. */
  private boolean livesFor(OwnedKey from, OwnedKey to) {
    Purpose purpose = to.purpose();
    return !isErased(purpose == null ? from.own() : purpose.idOf(from.own()));
  }

  private List<Joining> joiningsIn(Change change) {
    var joinings = new ArrayList<Joining>();
    // What has several people or purposes goes with the first of them, whatever is kept.
    OwnedKey from = change.from().isEmpty() ? null : change.from().getFirst();
    if (from != null && isOne(change.from()) && isOne(change.to())) {
      for (OwnedKey to : change.to()) {
        Purpose purpose = to.purpose();
        if (purpose != null && livesFor(from, to)) {
          joinings.add(new Joining(change.offset(), from, to, purpose.name()));
        }
      }
    }
    return joinings;
  }

  private static boolean isOne(List<OwnedKey> keys) {
    OwnedKey first = keys.getFirst();
    return keys.stream()
        .allMatch(
            key -> key.own().equals(first.own()) && Objects.equals(key.purpose(), first.purpose()));
  }

  private CompletableFuture<Optional<Loss>> anyCutShort(List<Joining> all) {
    List<KeyId> ids = all.stream().flatMap(one -> Stream.of(one.from.own(), one.to.own())).toList();
    return ledger
        .call(LedgerQueries.FIND, new LedgerQueries.Ids(KeyIds.of(ids)))
        .thenApply(
            found ->
                IntStream.range(0, all.size())
                    .filter(
                        n ->
                            isCutShort(
                                all.get(n), found.purposesOf(2 * n), found.purposesOf(2 * n + 1)))
                    .mapToObj(all::get)
                    .map(one -> new Loss(one.offset, whyKept(one.purpose)))
                    .findFirst());
  }

  private static String whyKept(String purpose) {
    return "It has values that are to be kept for %s, and another spelling's erasure has ended that key, or given it an earlier date. Keep `ids: match-case`, or first erase them with --purpose %1$s --override-keep."
        .formatted(purpose);
  }

  /** Someone who lives is erased by the other spelling's request, and takes its date. */
  private boolean isCutShort(Joining joining, PurposeStates own, PurposeStates shared) {
    OptionalLong wanted = own.keptUntil(joining.purpose);
    return isErased(joining.to.id())
        ? wanted.isPresent() || kept.contains(joining.purpose)
        : shared.keptUntil(joining.purpose).orElse(Long.MAX_VALUE) < wanted.orElse(Long.MIN_VALUE);
  }

  private List<OwnedKey> erasedAmong(List<OwnedKey> some) {
    return some.stream().filter(key -> isErased(key.id())).toList();
  }

  private boolean isErased(KeyId id) {
    return SealPlan.isGone(id) || keys.erasedAt(id.hi(), id.lo()) != 0;
  }
}
