package io.shredlog.sealing.policy;

import io.shredlog.env.Refusal;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a compacted stream needs of its policy. Either the record key is clear in every entity, or
 * every entity, {@code no_value} included, is about one person whose id is in the key, and treats
 * the key alike.
 *
 * <p>So a tombstone always has an owner, all records of one key lose it together, and a record that
 * has lost its key holds nobody else's values.
 */
public final class KeyRule {
  private KeyRule() {}

  /** Whether any part of a record key may be sealed. */
  public static boolean sealsKeys(CompiledPolicy policy) {
    return !policy.entities().stream().allMatch(entity -> isClear(entity.key()));
  }

  /** Throws an invalid refusal that says what to change. */
  public static void check(CompiledPolicy policy) {
    checkOwners(policy);
    for (Entity entity : policy.entities()) {
      if (entity.anonymousFor() != null && sealsKeys(policy)) {
        throw refusal(
            "the record key is sealed and '%s' takes anonymous events, so a tombstone could expire before the value that it deleted. List `key` as clear in every entity, or drop `anonymous` and give every key an id."
                .formatted(entity.name()));
      }
    }
  }

  /** The part of the rule without which a pass would do harm. */
  public static void checkOwners(CompiledPolicy policy) {
    if (!sealsKeys(policy)) {
      return;
    }
    Entity first = policy.declared().getFirst();
    boolean onlyTombstones = policy.declared().stream().allMatch(entity -> isClear(entity.key()));
    if (onlyTombstones) {
      throw refusal(
          "a tombstone's key is not clear, as the others are. Add `no_value: {clear: [key]}` to its entities.");
    }
    for (Entity entity : policy.entities()) {
      if (entity.name().equals(CompiledPolicy.NO_VALUE) && !policy.listsNoValue()) {
        throw refusal(
            "nobody owns a tombstone's key. Add the entity no_value, with the same person and rules for the key as '%s'."
                .formatted(first.name()));
      }
      requireOneOwner(entity);
      if (!entity.roles().getFirst().equals(first.roles().getFirst())
          || !isAlike(entity.key(), first.key())) {
        throw refusal(
            "'%s' and '%s' have different rules for the record key, so an erasure could take it from only some of its records. Give them the same."
                .formatted(first.name(), entity.name()));
      }
    }
  }

  private static void requireOneOwner(Entity entity) {
    if (entity.mixesPurposes()) {
      throw refusal(
          "the record key is sealed and '%s' has values for several purposes, so erasing one would delete the rest with the row. List `key` as clear in every entity."
              .formatted(entity.name()));
    }
    if (entity.roles().stream().distinct().count() > 1) {
      throw refusal(
          "the record key is sealed and '%s' has several people, so erasing one would delete the others' values with the row. List `key` as clear in every entity."
              .formatted(entity.name()));
    }
    if (entity.roles().isEmpty()
        || !entity.roles().getFirst().ids().stream().allMatch(KeyRule::isOnePlaceInKey)) {
      throw refusal(
          "the record key is sealed, and '%s' does not find its one owner there. List `key` as clear in every entity, or give each one person whose id is `key` or `key:$.field`."
              .formatted(entity.name()));
    }
  }

  private static boolean isOnePlaceInKey(FieldPath id) {
    return (id.area() == FieldPath.Area.KEY || id.area() == FieldPath.Area.KEY_JSON)
        && !id.hasWildcard();
  }

  private static boolean isClear(Place place) {
    return place.value().isClear()
        && place.name().isClear()
        && place.namedBelow().stream().allMatch(KeyRule::isClear)
        && (place.children() == null || isClear(place.children().other()));
  }

  /** With one person, what is undeclared is theirs too, so only what is clear matters. */
  private static boolean isAlike(Place one, Place other) {
    return clearPaths(one, "")
        .collect(Collectors.toSet())
        .equals(clearPaths(other, "").collect(Collectors.toSet()));
  }

  private static Stream<String> clearPaths(Place place, String path) {
    Stream.Builder<Stream<String>> paths = Stream.builder();
    paths.add(place.value().isClear() ? Stream.of(path) : Stream.empty());
    Place.Children children = place.children();
    if (children != null) {
      paths.add(clearPaths(children.other(), path + "[*]"));
      children
          .named()
          .names()
          .forEach(
              name -> paths.add(clearPaths(children.place(name), FieldPath.member(path, name))));
    }
    if (place.inside() != null) {
      paths.add(clearPaths(place.inside(), path + FieldPath.INSIDE));
    }
    return paths.build().flatMap(some -> some);
  }

  private static Refusal refusal(String cause) {
    return Refusal.invalid("A compacted stream can't have this policy: " + cause);
  }
}
