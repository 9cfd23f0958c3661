package io.shredlog.cli.links;

import io.shredlog.migration.api.FindRoutes.Link;
import io.shredlog.migration.api.FindRoutes.Traces;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * All that searches have shown about some ids.
 *
 * <p>Invariant: it only grows, and adding an answer twice changes nothing. So a search may be cut
 * off or repeated anywhere, and a link outlasts the erasure that destroys its event.
 *
 * @param claims by each id, those that it claims. One that was not asked for has a few at most.
 * @param linking the ids that claim any other
 * @param overlong the ids that claim one which an answer had no room for
 * @param claimants by each id, who claims it in any letter case
 * @param seen by each id, the timestamps of the events that name it
 * @param forms by each id, its other forms that have keys
 * @param readmitted by each id that has come back after an erasure, how often
 */
record Evidence(
    Map<String, SortedMap<String, Claim>> claims,
    Set<String> linking,
    Set<String> overlong,
    Map<String, SortedSet<String>> claimants,
    Map<String, Span> seen,
    Map<String, SortedSet<String>> forms,
    Map<String, Integer> readmitted) {
  /** Stands for a claimant in an event that is quarantined, or can't be attributed. */
  static final String SOMEONE = "";

  /** A placeholder may have millions. */
  private static final int MOST_CLAIMANTS = 100;

  /** From one time to another, in milliseconds. */
  record Span(long first, long last) {
    Span and(Span other) {
      return new Span(Math.min(first, other.first), Math.max(last, other.last));
    }

    /**
     * Only a span with no start covers an event with no date, or can come from a link with none.
     */
    boolean covers(Span other) {
      return first <= other.first
          && other.last <= last
          && (first == Long.MIN_VALUE || (!isNoDate(first) && !isNoDate(other.first)));
    }

    /** A time before 1973 is absent, or is in seconds or days, so the event may be today's. */
    static boolean isNoDate(long millis) {
      return millis < 100_000_000_000L;
    }
  }

  /** By each of the policies' links that shows a claim, when that takes the id for the person's. */
  record Claim(SortedMap<String, Span> declared) {}

  static Evidence none() {
    return new Evidence(
        new HashMap<>(),
        new HashSet<>(),
        new HashSet<>(),
        new HashMap<>(),
        new HashMap<>(),
        new HashMap<>(),
        new HashMap<>());
  }

  /**
   * Takes in an answer.
   *
   * @param ids the list that it is about
   * @param people those who were asked for
   */
  void add(Traces traces, List<String> ids, Set<String> people) {
    for (Link link : traces.links()) {
      String by =
          link.person() != null
              ? ids.get(link.person())
              : Objects.requireNonNullElse(link.by(), SOMEONE);
      if (link.person() != null) {
        linking.add(by);
      }
      if (link.person() != null && link.id().isEmpty()) {
        overlong.add(by);
      } else if (link.person() != null
          && (people.contains(by) || claimsOf(by).size() <= Leads.MOST_FURTHER)) {
        claims
            .computeIfAbsent(by, _ -> new TreeMap<>())
            .computeIfAbsent(link.id(), _ -> new Claim(new TreeMap<>()))
            .declared()
            .merge(link.declared(), new Span(link.from(), link.to()), Span::and);
      }
      for (int claimed : link.listedAs()) {
        SortedSet<String> all = claimants.computeIfAbsent(ids.get(claimed), _ -> new TreeSet<>());
        if (all.size() < MOST_CLAIMANTS) {
          all.add(by);
        }
      }
    }
    traces
        .seen()
        .forEach(
            one -> seen.merge(ids.get(one.person()), new Span(one.first(), one.last()), Span::and));
    traces
        .forms()
        .forEach(one -> forms.computeIfAbsent(one.id(), _ -> new TreeSet<>()).add(one.knownAs()));
    traces
        .readmitted()
        .forEach(one -> readmitted.merge(ids.get(one.person()), one.times(), Math::max));
  }

  Map<String, Claim> claimsOf(String person) {
    SortedMap<String, Claim> all = claims.get(person);
    return all == null ? Map.of() : all;
  }

  Set<String> claimantsOf(String id) {
    return orNone(claimants.get(id));
  }

  boolean hasNoTrace(String id) {
    return !seen.containsKey(id) && !claimants.containsKey(id);
  }

  int livesOf(String id) {
    return readmitted.getOrDefault(id, 0);
  }

  Set<String> formsOf(String id) {
    return orNone(forms.get(id));
  }

  private static Set<String> orNone(@Nullable Set<String> some) {
    return some == null ? Set.of() : some;
  }
}
