package io.shredlog.cli.links;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Walks the links from one listed id, nearest first. Every id leads to its claims, since its
 * erasure destroys them, and to its other forms. An id that stands in the listed one's place also
 * leads to those who claim it. The other claimants of a claimed id are only its rivals.
 */
final class Leads {
  /** Beyond the person's own claims and claimants, and their forms. A placeholder has no end. */
  static final int MOST_FURTHER = 100;

  /** More than can be rows, so the walk is cut short before these run out. */
  private static final int MOST_STAND_INS = 10 * MOST_FURTHER;

  enum Way {
    ASKED,
    CLAIM,
    FORM,
    CLAIMANT
  }

  /**
   * An id, and how the walk first came to it.
   *
   * @param lives how often it and the ids before it have been readmitted
   */
  record Lead(String id, Way way, String through, int lives) {}

  private final Evidence evidence;
  private final Map<String, Lead> found = new LinkedHashMap<>();
  private final Set<String> standIns = new HashSet<>();
  private final Set<String> unfollowed = new HashSet<>();

  Leads(Evidence evidence, String person) {
    this.evidence = evidence;
    findStandIns(person);
    var own = new Lead(person, Way.ASKED, person, evidence.livesOf(person));
    add(own);
    next(own, Way.CLAIM).forEach(this::add);
    all().forEach(lead -> next(lead, Way.FORM).forEach(this::add));
    next(own, Way.CLAIMANT).forEach(this::add);

    int most = found.size() + MOST_FURTHER;
    var due = new ArrayDeque<>(found.values());
    due.remove();
    while (!due.isEmpty()) {
      Lead from = due.remove();
      if (evidence.claimsOf(from.id).size() > MOST_FURTHER) {
        unfollowed.add(from.id);
        continue;
      }
      Map<String, Lead> more = new LinkedHashMap<>();
      Stream.of(Way.CLAIM, Way.FORM, Way.CLAIMANT)
          .flatMap(way -> next(from, way))
          .forEach(lead -> more.putIfAbsent(lead.id, lead));
      if (found.size() + more.size() <= most) {
        found.putAll(more);
        due.addAll(more.values());
      } else {
        unfollowed.add(from.id);
        most = found.size();
      }
    }
  }

  /** They are found apart, so that a later claim on one of them takes no row away. */
  private void findStandIns(String person) {
    standIns.add(person);
    var due = new ArrayDeque<>(List.of(person));
    while (!due.isEmpty() && standIns.size() <= MOST_STAND_INS) {
      String id = due.remove();
      Stream.concat(evidence.formsOf(id).stream(), evidence.claimantsOf(id).stream())
          .filter(standIns::add)
          .forEach(due::add);
    }
  }

  /** The first is the listed id. */
  List<Lead> all() {
    return List.copyOf(found.values());
  }

  /** Whether forms and claimants alone lead to it. */
  boolean standsIn(String id) {
    return standIns.contains(id);
  }

  /** Those that lead to ids for which there is no room. */
  Set<String> unfollowed() {
    return unfollowed;
  }

  private void add(Lead lead) {
    found.putIfAbsent(lead.id, lead);
  }

  private Stream<Lead> next(Lead from, Way way) {
    Set<String> others =
        switch (way) {
          case ASKED -> Set.of();
          case CLAIM -> evidence.claimsOf(from.id).keySet();
          case FORM -> evidence.formsOf(from.id);
          case CLAIMANT -> standsIn(from.id) ? evidence.claimantsOf(from.id) : Set.of();
        };
    return others.stream()
        .filter(id -> !found.containsKey(id) && !id.equals(Evidence.SOMEONE))
        .map(id -> new Lead(id, way, from.id, from.lives + evidence.livesOf(id)));
  }
}
