package io.shredlog.cli.links;

import static java.util.stream.Collectors.toSet;

import io.shredlog.cli.search.SearchPass;
import io.shredlog.env.Refusal;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.erasureapi.IdParts;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The people that a command is to act on, each with their ids.
 *
 * @param settled every id that the review covers, whatever its verdict
 * @param skipped how many doubtful ids are left out
 * @param active those who are left out for having been seen lately
 * @param held those who are left out for a legal hold on one of their ids
 */
public record Selection(
    List<Person> people, Set<String> settled, int skipped, List<String> active, List<String> held) {
  /** Someone who was asked for. Their first id is that one. */
  public record Person(String person, List<String> ids) {}

  public List<String> ids() {
    return people.stream().flatMap(one -> one.ids.stream()).distinct().toList();
  }

  /** Returns this, or refuses if it has nobody. */
  public Selection requireSomeone() {
    if (people.isEmpty()) {
      throw nobody();
    }
    return this;
  }

  static Refusal nobody() {
    return Refusal.invalid("The folder's people.csv has nobody whose verdict is yes.");
  }

  /**
   * What is left of this after a later look at the log. The held stay out, even if they have been
   * released since. It is refused if that look would add an id, which nobody has confirmed.
   */
  public Selection narrowedTo(Selection later) {
    Set<String> out = Set.copyOf(held);
    List<Person> left = later.people.stream().filter(one -> !out.contains(one.person)).toList();
    var narrowed = new Selection(left, later.settled, later.skipped, later.active, held);
    if (!Set.copyOf(ids()).containsAll(narrowed.ids())) {
      throw Refusal.conflict(
          "Nobody was erased, since people.csv has been given another yes meanwhile. Run this again.");
    }
    return narrowed;
  }

  /** A person is erased or kept whole, and so is anyone who shares an id with one who is kept. */
  public Selection withoutTheHeld(SearchPass.Cluster cluster) {
    var kept = new HashSet<String>();
    for (List<String> some :
        people.isEmpty() ? List.<List<String>>of() : IdParts.of(ids(), IdParts.A_COMMAND)) {
      cluster.call(ErasureRoutes.SHOW, new ErasureRoutes.Ids(some)).people().stream()
          .filter(ErasureRoutes.Person::held)
          .forEach(one -> kept.add(one.id()));
    }
    Set<String> out =
        withWhoeverSharesAnId(
            people.stream()
                .filter(one -> one.ids.stream().anyMatch(kept::contains))
                .map(Person::person)
                .collect(toSet()));
    return new Selection(
        only(person -> !out.contains(person)).people,
        settled,
        skipped,
        active,
        Stream.concat(held.stream(), people.stream().map(Person::person).filter(out::contains))
            .toList());
  }

  public Selection only(Predicate<String> wanted) {
    return with(people.stream().filter(one -> wanted.test(one.person)).toList());
  }

  /** The same, with other people in it. */
  public Selection with(List<Person> others) {
    return new Selection(others, settled, skipped, active, held);
  }

  public Set<String> withWhoeverSharesAnId(Set<String> some) {
    return some.isEmpty()
        ? some
        : groups().stream()
            .filter(group -> group.stream().map(Person::person).anyMatch(some::contains))
            .flatMap(List::stream)
            .map(Person::person)
            .collect(toSet());
  }

  /** Parts of about so many ids, with no id in two of them. */
  public List<Selection> inParts(int ids) {
    var parts = new ArrayList<List<Person>>();
    int room = 0;
    for (List<Person> group : groups()) {
      if (room <= 0) {
        parts.add(new ArrayList<>());
        room = ids;
      }
      parts.getLast().addAll(group);
      room -= group.stream().mapToInt(one -> one.ids.size()).sum();
    }
    return parts.stream().map(this::with).toList();
  }

  /** The people whom shared ids join. */
  private List<List<Person>> groups() {
    var byId = new HashMap<String, List<Person>>();
    people.forEach(
        one -> one.ids.forEach(id -> byId.computeIfAbsent(id, _ -> new ArrayList<>(1)).add(one)));
    var placed = new HashSet<String>();
    var groups = new ArrayList<List<Person>>();
    for (Person first : people) {
      if (placed.add(first.person)) {
        var group = new ArrayList<>(List.of(first));
        for (int at = 0; at < group.size(); at++) {
          for (String id : group.get(at).ids) {
            Stream.ofNullable(byId.remove(id))
                .flatMap(List::stream)
                .filter(one -> placed.add(one.person))
                .forEach(group::add);
          }
        }
        groups.add(group);
      }
    }
    return groups;
  }

  /**
   * Those that were asked for come last, so an erasure that stops halfway leaves the links. Both
   * halves are shuffled, or their positions in the ledger would show which ids went together.
   */
  public List<String> inOrderOfErasure(RandomGenerator random) {
    var own = new ArrayList<>(people.stream().map(Person::person).toList());
    var others = new ArrayList<>(ids());
    others.removeAll(new HashSet<>(own));
    Collections.shuffle(own, random);
    Collections.shuffle(others, random);
    return Stream.concat(others.stream(), own.stream()).toList();
  }
}
