package io.shredlog.policies.suggest;

import io.shredlog.policies.survey.Shape;
import io.shredlog.policies.survey.Trait;
import io.shredlog.sealing.policy.FieldPath;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Someone who seems to appear in an entity's events: the places of their id, and what they own. */
record Person(List<Field> ids, List<String> owns) {
  /** Finds the people among an entity's fields, given the fields that hold ids elsewhere. */
  static List<Person> among(String type, List<Field> fields, List<Shape> knownIds, long events) {
    var people = new ArrayList<Person>();
    List<Field> likeliestFirst =
        fields.stream()
            .filter(field -> soundsLikeId(type, field) || holdsKnownIds(field, knownIds))
            .sorted(Comparator.comparingLong(field -> -field.shape().scalars()))
            .toList();
    for (Field id : likeliestFirst) {
      if (people.stream().flatMap(person -> person.ids.stream()).noneMatch(id::overlaps)) {
        people.stream()
            .filter(person -> person.isAlsoNamedBy(id, events))
            .findFirst()
            .ifPresentOrElse(person -> person.ids.add(id), () -> people.add(namedBy(id)));
      }
    }
    return people;
  }

  static Person namedBy(Field id) {
    return new Person(new ArrayList<>(List.of(id)), new ArrayList<>());
  }

  static boolean soundsLikeId(String type, Field field) {
    List<String> words = field.words();
    if (!field.isScalar()
        || words.isEmpty()
        || field.shape().mostly(Trait.NAME)
        || field.shape().mostly(Trait.PROSE)) {
      return false;
    }
    if (field.path().ownName()) {
      return field.shape().mostly(Trait.EMAIL)
          || Words.anyIn(words, Words.BALLOTS)
          || words.stream().anyMatch(Words::isPerson);
    }
    String last = words.getLast();
    if (Words.isPerson(last)) {
      boolean valueOfMap = field.parent() != null && field.parent().shape().dataNames() != null;
      return !valueOfMap && !(words.contains("user") && last.equals("agent"));
    }
    if (!Words.ID.contains(last)) {
      return false;
    }
    return words.size() > 1
        ? Words.isPerson(words.get(words.size() - 2))
        : isPersonalObject(type, field.parent());
  }

  private static boolean isPersonalObject(String type, @Nullable Field object) {
    if (object == null) {
      return false;
    }
    if (object.parent() == null) {
      return !Words.split(type).isEmpty() && Words.isPerson(Words.split(type).getFirst());
    }
    return object.words().stream().anyMatch(Words::isPerson)
        || object.children().stream()
            .anyMatch(
                child -> child.shape().mostly(Trait.EMAIL) || child.shape().mostly(Trait.PHONE));
  }

  /** Small numbers occur everywhere, so only ids that are text are followed, except into maps. */
  private static boolean holdsKnownIds(Field field, List<Shape> knownIds) {
    return field.isScalar()
        && field.shape().count(Trait.NUMBER) == 0
        && knownIds.stream()
            .filter(known -> field.path().ownName() || known.count(Trait.NUMBER) == 0)
            .anyMatch(field.shape()::liesWithin);
  }

  /** Whether the field is another spelling of this person's id, such as after a rename. */
  private boolean isAlsoNamedBy(Field id, long events) {
    if (id.wildcards() != ids.getFirst().wildcards()) {
      return false;
    }
    long seen =
        ids.stream().mapToLong(known -> known.shape().scalars()).sum() + id.shape().scalars();
    boolean neverTogether = id.wildcards() == 0 && seen <= events;
    return stems()
        .anyMatch(
            stem ->
                stem.equals(stemOf(id))
                    || (neverTogether && isAnyone(stem) && isAnyone(stemOf(id))));
  }

  private static boolean isAnyone(List<String> stem) {
    return stem.isEmpty() || Words.ANYONE.contains(stem.getLast());
  }

  private Stream<List<String>> stems() {
    return ids.stream().map(Person::stemOf);
  }

  private static List<String> stemOf(Field id) {
    List<String> words = id.allWords();
    return !words.isEmpty() && Words.ID.contains(words.getLast())
        ? words.subList(0, words.size() - 1)
        : words;
  }

  /** Whether the field is named for them, as buyer and buyer_name are for buyer_id. */
  boolean namesakeOf(Field field) {
    List<String> words = field.allWords();
    return field.wildcards() >= ids.getFirst().wildcards()
        && stems()
            .anyMatch(
                stem ->
                    !stem.isEmpty()
                        && words.size() >= stem.size()
                        && words.subList(0, stem.size()).equals(stem));
  }

  /** How many steps deep the innermost object that holds both their id and the field is, or -1. */
  int closenessTo(Field field) {
    int closest = -1;
    for (Field id : ids) {
      Field home = id.parent();
      if (home == null || home.parent() == null) {
        closest = Math.max(closest, id.wildcards() == 0 ? 0 : -1);
      } else if (field.path().area() == FieldPath.Area.JSON
          && home.contains(field)
          && field.wildcards() >= id.wildcards()) {
        closest = Math.max(closest, home.path().steps().size());
      } else if (id.wildcards() == 0) {
        closest = Math.max(closest, 0);
      }
    }
    return closest;
  }
}
