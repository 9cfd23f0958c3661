package io.shredlog.keeper.ledger;

import io.shredlog.keeper.ledger.Holds.Asker;
import io.shredlog.keeper.ledger.Holds.HeldId;
import io.shredlog.keeper.ledger.Holds.Hold;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The holds on some ids, and the requests that they keep, counted by reference. */
public record HoldSummary(List<Matter> matters, List<KeptRequest> kept) {
  /**
   * Exact ids are people. Case-blind ids go with those, and count only where there are none, as a
   * hold or request from before release 0.3.0 may be left.
   */
  public record Count(int exact, int caseBlind) {
    static final Count NONE = new Count(0, 0);
    static final Count PERSON = new Count(1, 0);

    public int people() {
      return exact > 0 ? exact : caseBlind;
    }

    Count plus(Count other) {
      return new Count(exact + other.exact, caseBlind + other.caseBlind);
    }
  }

  /** The holds with one reference, and the earliest of them. */
  public record Matter(String ref, Count held, Count waiting, String principal, long sinceMillis) {
    Matter plus(Matter other) {
      Matter first = other.sinceMillis < sinceMillis ? other : this;
      return new Matter(
          ref,
          held.plus(other.held),
          waiting.plus(other.waiting),
          first.principal,
          first.sinceMillis);
    }
  }

  /** The people of one request who wait, and the references of the holds that they wait for. */
  public record KeptRequest(Asker asker, Count people, List<String> holds) {
    KeptRequest plus(KeptRequest other) {
      return new KeptRequest(
          asker,
          people.plus(other.people),
          Stream.concat(holds.stream(), other.holds.stream()).distinct().sorted().toList());
    }
  }

  public static HoldSummary of(List<HeldId> held) {
    return merged(
        held.stream().flatMap(HoldSummary::mattersOf), held.stream().flatMap(HoldSummary::keptOf));
  }

  public static HoldSummary sum(List<HoldSummary> parts) {
    return merged(
        parts.stream().flatMap(part -> part.matters.stream()),
        parts.stream().flatMap(part -> part.kept.stream()));
  }

  private static Stream<Matter> mattersOf(HeldId entry) {
    Count one = countOf(entry);
    Count waiting =
        !entry.requests().isEmpty() ? Count.PERSON : entry.kept() != null ? one : Count.NONE;
    return merge(
        entry.holds().stream()
            .map(
                hold ->
                    new Matter(
                        hold.ref(),
                        isOfAnotherLife(entry, hold) ? Count.NONE : one,
                        waiting,
                        hold.principal(),
                        hold.atMillis())),
        Matter::ref,
        (first, _) -> first)
        .stream();
  }

  private static Stream<KeptRequest> keptOf(HeldId entry) {
    List<String> refs = entry.holds().stream().map(Hold::ref).distinct().sorted().toList();
    return Stream.concat(
        Stream.ofNullable(entry.kept()).map(asker -> new KeptRequest(asker, countOf(entry), refs)),
        entry.requests().stream().map(w -> new KeptRequest(w.asker(), Count.PERSON, refs)));
  }

  /** A person is counted by the latest of their lives that is held. */
  private static boolean isOfAnotherLife(HeldId entry, Holds.Hold hold) {
    return !entry.id().caseBlind() && hold.by() != null && !hold.by().equals(entry.id());
  }

  private static Count countOf(HeldId entry) {
    return entry.id().caseBlind() ? new Count(0, 1) : Count.PERSON;
  }

  private static HoldSummary merged(Stream<Matter> matters, Stream<KeptRequest> kept) {
    return new HoldSummary(
        merge(matters, Matter::ref, Matter::plus),
        merge(kept, KeptRequest::asker, KeptRequest::plus));
  }

  private static <K, V> List<V> merge(Stream<V> all, Function<V, K> key, BinaryOperator<V> plus) {
    Map<K, V> byKey = all.collect(Collectors.toMap(key, v -> v, plus, LinkedHashMap::new));
    return List.copyOf(byKey.values());
  }
}
