package io.shredlog.scenarios.system;

import io.shredlog.keeper.ErasureState;
import io.shredlog.scenarios.system.Orders.Field;
import io.shredlog.scenarios.system.Orders.Secret;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Whose each value is, as an amendment, assignments and a second migration change that. */
final class Revisions {
  /** An operator's order. It may hold once it is first sent, and must once it is confirmed. */
  final class Change {
    private boolean begun;
    private int eventsAtEnd = Integer.MAX_VALUE;
    private @Nullable Set<Integer> askedBeforeEnd;

    void begin() {
      begun = true;
    }

    void end() {
      begin();
      if (!hasEnded()) {
        eventsAtEnd = truth.events();
        askedBeforeEnd = Set.copyOf(truth.erasures().keySet());
        ended++;
      }
    }

    boolean hasBegun() {
      return begun;
    }

    boolean hasEnded() {
      return askedBeforeEnd != null;
    }

    private boolean precedesErasureOf(int person) {
      return askedBeforeEnd != null && !askedBeforeEnd.contains(person);
    }
  }

  /** A value goes with this person: from a change on or, with none, always. */
  private record Claim(int person, @Nullable Change since) {}

  final Change amendment = new Change();
  final Change secondReaders = new Change();
  final Change secondWriters = new Change();
  final Change secondRetirement = new Change();
  final Change misplacedWriteOff = new Change();
  final Change acceptedLoss = new Change();
  final Change quarantineDestruction = new Change();

  private final Plan plan;
  private final Truth truth;
  private final Map<Integer, Change> assignments = new HashMap<>();
  private final Set<Integer> sealedUnamended = new HashSet<>();
  private int ended;

  Revisions(Plan plan, Truth truth) {
    this.plan = plan;
    this.truth = truth;
  }

  Plan plan() {
    return plan;
  }

  /** Whether the first policy is right, and the only one. */
  boolean isPlain() {
    return plan.isPlain();
  }

  /** Rises with each change that is confirmed. */
  int count() {
    return ended;
  }

  /** Someone has been told the place of an event that was sealed as it came. */
  void placedSealed(int event) {
    if (plan.amends() && !amendment.hasBegun()) {
      sealedUnamended.add(event);
    }
  }

  /** The assignment of that call's note to the person whom it is about. */
  Change assignment(int event) {
    return assignments.computeIfAbsent(event, _ -> new Change());
  }

  /** Whether the value's owner, or its being personal, depends on a change. */
  boolean isRevised(Secret secret) {
    return switch (secret.field()) {
      case BUYER, SELLER -> false;
      case CITY -> plan.tightens();
      case PHONE -> plan.amends();
      case NOTE -> plan.quarantines();
    };
  }

  /** P3: whether nobody may be served the value now. */
  boolean mustHide(Secret secret) {
    return claims(secret).stream()
            .anyMatch(
                claim ->
                    (claim.since == null || claim.since.hasEnded()) && truth.isGone(claim.person))
        || (drifts(secret)
            && !amendment.hasBegun()
            && truth.isGone(Orders.buyerOf(secret.event())));
  }

  /** P2: whether an open reader may miss the value. */
  boolean mayHide(Secret secret) {
    return claims(secret).stream()
            .anyMatch(
                claim ->
                    (claim.since == null || claim.since.hasBegun()) && isAskedFor(claim.person))
        || (drifts(secret) && mayHaveGoneWithBuyer(secret.event()))
        || (isRevised(secret)
            && secret.field() == Field.NOTE
            && mayHaveGoneWithKey(secret.event()));
  }

  /** P5: whether the value was sent after the cluster said that it seals such values. */
  boolean mustBeSealed(Secret secret) {
    return wasClear(secret)
        ? secret.event() >= secondWriters.eventsAtEnd
        : truth.mustBeSealed(secret.event());
  }

  /** Whether the present policy, or one whose stream is not yet retired, has the value clear. */
  boolean mayStayClear(Secret secret) {
    return wasClear(secret) && !secondRetirement.hasEnded();
  }

  /** P3: someone who is {@code erased}, and whose the value was when that was asked for. */
  Optional<Integer> erasedOwner(Secret secret) {
    return claims(secret).stream()
        .filter(claim -> claim.since == null || claim.since.precedesErasureOf(claim.person))
        .map(Claim::person)
        .filter(person -> truth.erasure(person) == ErasureState.ERASED)
        .findFirst();
  }

  /** P5: a stored value of the person's that is still under a key which their erasure leaves. */
  Optional<Secret> outOfReach(int person) {
    if (secondRetirement.hasBegun() || !(plan.amends() || plan.quarantines())) {
      return Optional.empty();
    }
    return truth.placedEvents().stream()
        .flatMap(event -> Orders.secretsOf(event).stream())
        .filter(secret -> secret.person() == person && isRevised(secret))
        .filter(
            secret ->
                switch (secret.field()) {
                  case PHONE ->
                      amendment.precedesErasureOf(person)
                          && !misplacedWriteOff.hasBegun()
                          && sealedUnamended.contains(secret.event())
                          && !isAskedFor(Orders.buyerOf(secret.event()));
                  case NOTE -> truth.isHistory(secret.event()) && !quarantineDestruction.hasBegun();
                  default -> false;
                })
        .findFirst();
  }

  private List<Claim> claims(Secret secret) {
    if (!isRevised(secret)) {
      return List.of(new Claim(secret.person(), null));
    }
    if (secret.field() != Field.NOTE) {
      return List.of(new Claim(secret.person(), drifts(secret) ? amendment : secondReaders));
    }
    var claims = new ArrayList<>(List.of(new Claim(Orders.buyerOf(secret.event()), secondReaders)));
    claims.add(new Claim(secret.person(), assignment(secret.event())));
    return claims;
  }

  private boolean drifts(Secret secret) {
    return secret.field() == Field.PHONE && plan.amends();
  }

  private boolean wasClear(Secret secret) {
    return secret.field() == Field.CITY && plan.tightens();
  }

  /**
   * History is sealed again for an amendment. Live events are only by the next migration, and their
   * buyers are not erased until then, unless the operator has accepted the loss.
   */
  private boolean mayHaveGoneWithBuyer(int event) {
    int buyer = Orders.buyerOf(event);
    boolean live = plan.amendsLate() && !truth.isHistory(event) && event < amendment.eventsAtEnd;
    return isAskedFor(buyer)
        && !(live && acceptedLoss.hasBegun() ? secondRetirement : amendment)
            .precedesErasureOf(buyer);
  }

  /** A second migration leaves nothing under the quarantine key. */
  private boolean mayHaveGoneWithKey(int event) {
    return quarantineDestruction.hasBegun()
        && plan.migrations() == 1
        && !assignment(event).hasEnded();
  }

  private boolean isAskedFor(int person) {
    return truth.erasures().containsKey(person);
  }
}
