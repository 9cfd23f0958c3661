package io.shredlog.sealing.policy;

import io.shredlog.env.Refusal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Compares the policy of a second migration with those that sealed the stream before.
 *
 * <p>An erased id is taken to mean that the person whom it names is erased. That is so only if it
 * was sealed as that same person's. And erasures and holds know a person only by the id that they
 * were given, so a later policy must read the same id from the same bytes.
 */
public final class Succession {
  /** One of the places in a role's list of ids. */
  public record IdPlace(String entity, int role, int rank) {}

  /** Where an id's path ends, or enters something that is ruled whole, and the rule there. */
  private record Ruled(Place place, Rule rule) {
    static Stream<Ruled> whole(Place place) {
      return Stream.of(new Ruled(place, place.value()));
    }
  }

  private Succession() {}

  /** Throws an invalid refusal if an id of the later policy was sealed as someone else's value. */
  public static void check(CompiledPolicy earlier, CompiledPolicy later) {
    for (Entity after : later.entities()) {
      for (Entity before : likelyForerunners(earlier, later, after)) {
        for (PersonRule role : after.roles()) {
          role.ids().forEach(id -> placesAt(before, id).forEach(at -> check(before, at, role, id)));
        }
      }
    }
  }

  private static void check(Entity before, Ruled at, PersonRule role, FieldPath id) {
    Rule rule = at.rule();
    if (rule.role() >= 0 && !wentWith(before, before.roles().get(rule.role()), role)) {
      throw Refusal.invalid(
          ("In %s, %s is sealed as a value of the person at %s. Where they are erased it is gone, so"
                  + " it can't name someone else. Use an id that was clear, or keep that entry as it was.")
              .formatted(before.name(), id, before.roles().get(rule.role()).ids().getFirst()));
    }
  }

  /** Whether the erasure that took an earlier role's id also took all that a later role owns. */
  private static boolean wentWith(Entity before, PersonRule owner, PersonRule role) {
    return role.readsIdsOf(owner) && (role.hasPurposeOf(owner) || before.purposes().isEmpty());
  }

  /**
   * Throws an invalid refusal if the later policy would know someone by another id than they have
   * had, so that their erasure or their hold would no longer apply.
   *
   * @param earlier oldest first. For each place, the last of them that read an id there counts.
   */
  public static void checkIdentities(List<CompiledPolicy> earlier, CompiledPolicy later) {
    if (!earlier.isEmpty() && earlier.getLast().ignoresCase() && !later.ignoresCase()) {
      throw Refusal.invalid(
          "The stream's ids ignore letter case. Without that, an erased person would come back"
              + " under another spelling. Keep `ids: ignore-case`.");
    }
    for (Entity after : later.entities()) {
      for (PersonRule role : after.roles()) {
        role.ids().forEach(id -> checkIdentity(earlier, later, after, role, id));
      }
    }
  }

  private static void checkIdentity(
      List<CompiledPolicy> earlier,
      CompiledPolicy later,
      Entity after,
      PersonRule role,
      FieldPath id) {
    for (CompiledPolicy policy : earlier.reversed()) {
      // By entity, since each had events of its own.
      List<List<PersonRule>> readers =
          likelyForerunners(policy, later, after).stream()
              .map(before -> before.roles().stream().filter(old -> old.ids().contains(id)).toList())
              .filter(roles -> !roles.isEmpty())
              .toList();
      if (!readers.stream().allMatch(roles -> roles.stream().anyMatch(role::spellsAs))) {
        throw Refusal.invalid(
            ("In %s, this changes the `kind` or the `as` of the id at %s. Erasures and legal holds know"
                    + " its people by their present ids, so the erased would come back. Keep both as they were.")
                .formatted(after.name(), id));
      }
      if (!readers.isEmpty()) {
        return;
      }
    }
  }

  /**
   * The later policy's places for ids that may have been blanked by the erasure of someone whom
   * they don't name.
   */
  public static Set<IdPlace> doubtfulIds(List<CompiledPolicy> earlier, CompiledPolicy later) {
    return idPlaces(
        earlier,
        later,
        (_, forerunners, role, id) ->
            forerunners.stream()
                .anyMatch(
                    before ->
                        placesAt(before, id).anyMatch(at -> isAnothers(before, at, role, id))));
  }

  /** The later policy's places for ids that it and every earlier one have left clear. */
  public static Set<IdPlace> clearIds(List<CompiledPolicy> earlier, CompiledPolicy later) {
    return idPlaces(
        earlier,
        later,
        (after, forerunners, _, id) ->
            Stream.concat(Stream.of(after), forerunners.stream())
                .flatMap(entity -> placesAt(entity, id))
                .allMatch(at -> at.rule().isClear()));
  }

  /** Those that it reads with {@code as}, where an earlier one named people in hexadecimal. */
  public static Set<IdPlace> formerlyHexadecimalIds(
      List<CompiledPolicy> earlier, CompiledPolicy later) {
    return idPlaces(
        earlier,
        later,
        (_, forerunners, role, id) ->
            role.as() != null
                && forerunners.stream()
                    .flatMap(before -> before.roles().stream())
                    .anyMatch(before -> before.as() == null && before.ids().contains(id)));
  }

  /** Whether the entity seals none of a role's ids. */
  public static boolean hasClearIds(Entity entity, PersonRule role) {
    return role.ids().stream()
        .flatMap(id -> placesAt(entity, id))
        .allMatch(at -> at.rule().isClear());
  }

  private interface IdTest {
    boolean holds(Entity after, List<Entity> forerunners, PersonRule role, FieldPath id);
  }

  private static Set<IdPlace> idPlaces(
      List<CompiledPolicy> earlier, CompiledPolicy later, IdTest test) {
    var places = new HashSet<IdPlace>();
    for (Entity after : later.entities()) {
      List<Entity> forerunners =
          earlier.stream().flatMap(policy -> forerunners(policy, later, after).stream()).toList();
      for (int number = 0; number < after.roles().size(); number++) {
        PersonRule role = after.roles().get(number);
        for (int rank = 0; rank < role.ids().size(); rank++) {
          if (test.holds(after, forerunners, role, role.ids().get(rank))) {
            places.add(new IdPlace(after.name(), number, rank));
          }
        }
      }
    }
    return Set.copyOf(places);
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean isAnothers(Entity before, Ruled at, PersonRule role, FieldPath id) {
    Rule rule = at.rule();
    if (rule.role() >= 0) {
      PersonRule owner = before.roles().get(rule.role());
      return (!role.readsIdsOf(owner) && !owner.ids().contains(id))
          || (!role.hasPurposeOf(owner) && !before.purposes().isEmpty());
    }
    // An undeclared member lost its name too, so no id is looked for in it.
    boolean inKey = id.area() == FieldPath.Area.KEY || id.area() == FieldPath.Area.KEY_JSON;
    Place place = at.place();
    boolean findable = place == before.key() || place == before.value() || place.name().isClear();
    if (!rule.isUndeclared() || !findable) {
      return false;
    }
    return before.roles().isEmpty()
        ? inKey
        : before.roles().stream()
            .anyMatch(owner -> owner.wildcards() > 0 || !role.readsIdsOf(owner));
  }

  /** If the type has moved, an entity that keeps its name is still taken to keep its events. */
  static List<Entity> likelyForerunners(
      CompiledPolicy earlier, CompiledPolicy later, Entity after) {
    Entity namesake = earlier.byName().get(after.name());
    return namesake != null && !earlier.typePaths().equals(later.typePaths())
        ? List.of(namesake)
        : forerunners(earlier, later, after);
  }

  /** The earlier policy's entities that may have sealed an event which one of the later takes. */
  static List<Entity> forerunners(CompiledPolicy earlier, CompiledPolicy later, Entity after) {
    if (after.name().equals(CompiledPolicy.NO_VALUE)) {
      return List.of(earlier.noValue());
    }
    if (earlier.typePaths().isEmpty() || !earlier.typePaths().equals(later.typePaths())) {
      return earlier.declared();
    }
    var forerunners = new ArrayList<>(List.of(earlier.entityOf(after.name())));
    if (after.name().equals(CompiledPolicy.ANY_TYPE)) {
      earlier.declared().stream()
          .filter(before -> later.byName().get(before.name()) == null)
          .forEach(forerunners::add);
    }
    return forerunners;
  }

  private static Stream<Ruled> placesAt(Entity entity, FieldPath id) {
    return switch (id.area()) {
      case KEY, KEY_JSON -> from(entity.key(), id, 0);
      case HEADER -> below(entity.headers(), id, 0);
      case JSON, VALUE, SCHEMA -> from(entity.value(), id, 0);
    };
  }

  private static Stream<Ruled> from(Place place, FieldPath id, int depth) {
    if (depth == id.steps().size()) {
      return Stream.of(new Ruled(place, id.ownName() ? place.name() : place.value()));
    }
    if (!place.structure() && place.value().role() >= 0) {
      return Ruled.whole(place);
    }
    if (id.steps().get(depth).inside()) {
      Place inside = place.inside();
      return inside == null ? Ruled.whole(place) : from(inside, id, depth + 1);
    }
    Place.Children children = place.children();
    return children == null ? Ruled.whole(place) : below(children, id, depth);
  }

  private static Stream<Ruled> below(Place.Children children, FieldPath id, int depth) {
    String name = id.steps().get(depth).name();
    Stream<Place> places =
        name != null
            ? Stream.of(children.place(name))
            : Stream.concat(
                children.named().names().stream().map(children::place),
                Stream.of(children.other()));
    return places.flatMap(place -> from(place, id, depth + 1));
  }
}
