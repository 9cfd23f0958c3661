package io.shredlog.migration.audit;

import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.PurposeStates;
import io.shredlog.keyshards.Keys;
import io.shredlog.sealing.KeyChanges.Change;
import io.shredlog.sealing.KeyChanges.OwnedKey;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.KeyIds;
import io.shredlog.sealing.ids.Life;
import io.shredlog.sealing.ids.Purpose;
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
 * <p>A readable value may get a key that has gone in three cases. It is declared to be that of
 * someone else, who is erased. It is shared with such a person, and with nobody who is held. Or the
 * policy declares it for that key, and no hold or keep is against that.
 *
 * @param joinsSpellings whether it would begin to ignore letter case
 * @param kept the purposes that an erasure would keep
 * @param held the ids under a legal hold
 * @param dropsReadmitted whether values may go that an event gives to someone's earlier life
 */
record Losses(
    Keys keys,
    LedgerClient ledger,
    Policy next,
    boolean joinsSpellings,
    List<String> kept,
    Set<KeyId> held,
    boolean dropsReadmitted) {
  private static final String UNDECLARED =
      "It would get a key of one of its people that has gone, as when a purpose is withdrawn. A damaged or assigned event, or an undeclared field, goes with any of its keys. Declare the field, leave that person's purposes as they are, or wait until they are wholly erased or the event is deleted.";
  private static final String WITHDRAWN =
      "Its person is under a legal hold, and their key for those values' new purpose has gone. Leave the values as they are until the hold is released.";
  private static final String SHARED =
      "One of its people is under a legal hold, and another is erased. A damaged or assigned event, or an undeclared field, goes with any of its people. Declare the field, or wait until the hold is released.";

  private static final String STRANDED =
      "They are kept for someone who is erased in part, and has no key for their new purpose. Leave them with their present one until that has gone.";
  private static final String HELD =
      "Its person is under a legal hold, and another spelling of their id is erased. Keep `ids: match-case` until the hold is released.";

  private static final String READMITTED =
      "It names someone who has been readmitted, and may be from after their erasure. It was stored without knowing that, so their values would go with their erased life. Leave those values as they are, or let them go with --drop-readmitted. An import can do that only by migrating afterwards.";
  private static final String READMITTED_AND_HELD =
      "It names someone who has been readmitted and is under a legal hold, but it was stored without knowing that they were back, so their values would go with their erased life. Leave those values as they are until the hold is released.";

  /** A value's key, and the one for a purpose that it would share with an erased spelling. */
  private record Joining(long offset, OwnedKey from, OwnedKey to, String purpose) {}

  /** Whether gaining a key can be a loss. It is quick, and false for most. */
  boolean mayComeWith(KeyId key) {
    return isErased(key)
        || !Life.laterKeys(key, next.purposes(), keys.erasureEntries()).isEmpty()
        || (joinsSpellings
            && next.purposes().stream().anyMatch(one -> isErased(one.ownersOf(key).getLast())));
  }

  CompletableFuture<Optional<Loss>> anyIn(List<Change> changes) {
    var joinings = new ArrayList<Joining>();
    for (Change change : changes) {
      if (erasedAmong(change.from()).isEmpty()) {
        Optional<String> why = whyOwed(change);
        if (why.isPresent()) {
          return found(change, why.get());
        } else if (laterLivesIn(change).anyMatch(held::contains)) {
          return found(change, READMITTED_AND_HELD);
        } else if (!dropsReadmitted && laterLivesIn(change).findAny().isPresent()) {
          return found(change, READMITTED);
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
   * If a value would go to a life that may have ended by its time, the lives that followed that
   * one. A key that is still kept counts too, since it goes on that life's date.
   */
  private Stream<KeyId> laterLivesIn(Change change) {

    List<KeyId> had = change.from().stream().map(OwnedKey::id).toList();
    return change.to().stream()
        .filter(key -> !had.contains(key.id()))
        .map(OwnedKey::own)
        .filter(life -> Life.isOverBy(writtenBy(change, life), life, keys.erasureEntries()))
        .flatMap(life -> Life.after(life, keys.erasureEntries()).stream());
  }

  /** An undated event may be from any time, unless its append gave it to that life already. */
  private static long writtenBy(Change change, KeyId life) {
    return Life.isDated(change.timestamp()) || change.namedNow().contains(life)
        ? change.timestamp()
        : Long.MAX_VALUE;
  }

  /** Why a readable value may not go, if one of its new keys has gone. */
  private Optional<String> whyOwed(Change change) {
    List<OwnedKey> erased = erasedAmong(change.to());
    List<KeyId> owners = change.from().stream().map(OwnedKey::own).toList();
    boolean isKept = owners.stream().anyMatch(this::isErased);
    if (erased.isEmpty()) {
      return Optional.empty();
    } else if (erased.stream()
        .anyMatch(key -> isErased(key.own()) && !owners.contains(key.own()))) {
      if (change.isDeclared()) {
        return Optional.empty();
      }
      // Once case is ignored, its own person has another id, and passes for someone else.
      return isCovered(change) && !(joinsSpellings && takesTheHeld(change))
          ? Optional.of(SHARED)
          : Optional.of(UNDECLARED).filter(_ -> joinsSpellings && isKept);
    } else if (!change.isDeclared()) {
      return Optional.of(UNDECLARED);
    } else if (isHeld(change)) {
      return Optional.of(WITHDRAWN);
    }
    return Optional.of(STRANDED)
        .filter(_ -> isKept && erased.stream().allMatch(this::isForKeeping));
  }

  /** Whether the value has, or would have, a key of someone who is held. */
  boolean isHeld(Change change) {
    return keysOf(change).anyMatch(this::isHeld);
  }

  /** The ids whose hold could make a loss of a change. */
  Stream<KeyId> idsOf(Change change) {
    return Stream.concat(
        keysOf(change).flatMap(key -> Stream.of(key.own(), key.id())), laterLivesIn(change));
  }

  private static Stream<OwnedKey> keysOf(Change change) {
    return Stream.concat(change.from().stream(), change.to().stream());
  }

  /** A hold on someone who is erased in part covers only the keys that they keep. */
  private boolean isCovered(Change change) {
    return keysOf(change)
        .anyMatch(key -> isHeld(key) && !(isErased(key.own()) && isErased(key.id())));
  }

  private boolean isHeld(OwnedKey key) {
    return held.contains(key.own()) || held.contains(key.id());
  }

  private boolean isForKeeping(OwnedKey key) {
    Purpose purpose = key.purpose();
    return purpose != null && kept.contains(purpose.name());
  }

  private boolean takesTheHeld(Change change) {
    return change.from().stream()
        .filter(this::isHeld)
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
        .find(KeyIds.of(ids))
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
