package io.shredlog.sealing.policy;

import io.shredlog.sealing.ids.Purpose;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the values that two policies put under different keys, of one person or of two. */
public final class PurposeMoves {
  private static final String OWN = "";

  private final Entity earlier;
  private final Entity later;
  private final BiConsumer<Rule, Rule> atEachPlace;

  private PurposeMoves(Entity earlier, Entity later, BiConsumer<Rule, Rule> atEachPlace) {
    this.earlier = earlier;
    this.later = later;
    this.atEachPlace = atEachPlace;
  }

  /**
   * Each purpose that gains such values, with those that they had. The person's own key has an
   * empty name.
   */
  public static SortedMap<String, SortedSet<String>> between(
      CompiledPolicy earlier, CompiledPolicy later) {
    var moves = new TreeMap<String, SortedSet<String>>();
    for (Entity after : later.entities()) {
      for (Entity before : Succession.likelyForerunners(earlier, later, after)) {
        if (!after.purposes().isEmpty() || !before.purposes().isEmpty()) {
          new PurposeMoves(
                  before, after, (was, is) -> note(keysOf(before, was), keysOf(after, is), moves))
              .compareEntities();
        }
      }
    }
    return moves;
  }

  /** The keys, named so, under which the earlier may have sealed what is now someone else's. */
  public static SortedSet<String> toOtherPeople(CompiledPolicy earlier, CompiledPolicy later) {
    var keys = new TreeSet<String>();
    // A role passes over a placeholder, to the next of its ids.
    boolean placeholdersDiffer =
        !Set.copyOf(earlier.notIds().names()).equals(Set.copyOf(later.notIds().names()));
    for (Entity after : later.entities()) {
      for (Entity before : Succession.forerunners(earlier, later, after)) {
        BiConsumer<Rule, Rule> note =
            (was, is) -> {
              if (isSomeones(before, was) && isSomeones(after, is)) {
                rolesOf(before, was)
                    .filter(
                        holder ->
                            rolesOf(after, is).noneMatch(holder::isSamePersonAs)
                                || (placeholdersDiffer && holder.ids().size() > 1))
                    .forEach(holder -> keys.add(keyOf(holder)));
              }
            };
        new PurposeMoves(before, after, note).compareEntities();
      }
    }
    return keys;
  }

  /** Among several people, an undeclared value is sealed under none of them. */
  private static boolean isSomeones(Entity entity, Rule rule) {
    return rolesOf(entity, rule).findAny().isPresent()
        && !(rule.isUndeclared() && entity.hasSeveralPeople());
  }

  private void compareEntities() {
    compare(earlier.key(), later.key());
    compare(earlier.value(), later.value());
    steps(Stream.of(earlier.headers(), later.headers()))
        .forEach(step -> compare(step.apply(earlier.headers()), step.apply(later.headers())));
  }

  private void compare(Place before, Place after) {
    atEachPlace.accept(before.value(), after.value());
    atEachPlace.accept(before.name(), after.name());
    if (before.keepsContainer() || after.keepsContainer()) {
      steps(Stream.of(before, after).flatMap(PurposeMoves::keptChildren))
          .forEach(step -> compare(child(before, step), child(after, step)));
    }
    if (before.keepsString() || after.keepsString()) {
      compare(inside(before), inside(after));
    }
  }

  private static void note(
      Set<String> had, Set<String> has, SortedMap<String, SortedSet<String>> moves) {
    if (had.equals(has)) {
      return;
    }
    for (String to : has) {
      had.stream()
          .filter(from -> !from.equals(to))
          .forEach(from -> moves.computeIfAbsent(to, _ -> new TreeSet<>()).add(from));
    }
  }

  private static Set<String> keysOf(Entity entity, Rule rule) {
    return rolesOf(entity, rule).map(PurposeMoves::keyOf).collect(Collectors.toSet());
  }

  /** An undeclared value is under a purpose's key where its event has no own id of that person. */
  private static Stream<PersonRule> rolesOf(Entity entity, Rule rule) {
    if (!rule.isUndeclared()) {
      return rule.isClear() ? Stream.empty() : Stream.of(entity.roles().get(rule.role()));
    }
    List<PersonRule> own = entity.roles().stream().filter(role -> role.purpose() == null).toList();
    return entity.roles().stream()
        .filter(
            role -> role.purpose() == null || own.stream().noneMatch(one -> one.readsIdsOf(role)));
  }

  private static String keyOf(PersonRule role) {
    Purpose purpose = role.purpose();
    return purpose == null ? OWN : purpose.name();
  }

  /** One for each name that any of them spells out, and one for all other names. */
  private static Stream<Function<Place.Children, Place>> steps(Stream<Place.Children> all) {
    Stream<Function<Place.Children, Place>> named =
        all.flatMap(children -> children.named().names().stream())
            .distinct()
            .map(name -> children -> children.place(name));
    return Stream.concat(named, Stream.<Function<Place.Children, Place>>of(Place.Children::other));
  }

  private static Stream<Place.Children> keptChildren(Place place) {
    return place.structure() ? Stream.ofNullable(place.children()) : Stream.empty();
  }

  private static Place child(Place place, Function<Place.Children, Place> step) {
    return keptChildren(place).map(step).findFirst().orElseGet(() -> partOf(place));
  }

  private static Place inside(Place place) {
    Place inside = place.inside();
    return place.structure() && inside != null ? inside : partOf(place);
  }

  /** Any part of a value that is ruled whole, names and all. */
  private static Place partOf(Place whole) {
    var noIds = new Place.IdSource[0];
    return new Place(
        whole.path(), whole.below(), whole.below(), noIds, noIds, false, false, null, null);
  }
}
