package io.shredlog.policytools.suggest;

import io.shredlog.policytools.evidence.Field;
import io.shredlog.policytools.evidence.Signs;
import io.shredlog.policytools.survey.FieldSummary;
import io.shredlog.policytools.survey.Trait;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Someone who seems to appear in an entity's events: the places of their id, and what they own. */
final class Person {
  final List<Field> ids = new ArrayList<>();
  final List<String> owns = new ArrayList<>();

  Person(Field id) {
    ids.add(id);
  }

  Field id() {
    return ids.getFirst();
  }

  Stream<List<String>> stems() {
    return ids.stream().map(Signs::stemOf);
  }

  /** The length of the longest stem that the field is named for, as buyer_name is for buyer. */
  int namesake(Field field) {
    List<String> words = field.pathWords();
    return stems()
        .filter(stem -> words.size() >= stem.size() && words.subList(0, stem.size()).equals(stem))
        .mapToInt(List::size)
        .max()
        .orElse(0);
  }

  /**
   * How well the field's path says that it is theirs, or 0 if it does not. It does if the field is
   * named for them, or is in the object that their id identifies, or in their element of a list.
   */
  int claimTo(Field field) {
    int claim = namesake(field) == 0 ? 0 : 1 + namesake(field);
    for (Field id : ids) {
      Field home = id.parent();
      if (home != null
          && home.contains(field)
          && (Signs.isOwnId(id) || Signs.isContact(id) || home.step() == Field.Step.EACH)) {
        claim = Math.max(claim, 1 + home.pathWords().size());
      }
    }
    return claim;
  }

  /** How many objects hold both their id and the field, less a little for each step to the id. */
  long closenessTo(Field field) {
    return 100 * objectsWith(field).count() - id().withAncestors().count();
  }

  /** In how many tenths, from 0 to 9, of the nearest objects that could hold both, they appear. */
  int presenceAt(Field field) {
    long objects = objectsWith(field).findFirst().map(o -> o.shape().containers()).orElse(0L);
    long named = ids.stream().mapToLong(id -> id.shape().scalars()).sum();
    return objects == 0 ? 0 : (int) Math.min(9, 10 * named / objects);
  }

  private Stream<Field> objectsWith(Field field) {
    return id().withAncestors().filter(object -> object.contains(field));
  }

  /** How to read their id, if it is binary and always of a size that says, or could be framed. */
  Optional<String> binaryForm(boolean typedBySchema) {
    if (!typedBySchema || ids.stream().noneMatch(id -> id.step() == Field.Step.KEY)) {
      return sizedForm();
    }
    return sizedForm()
        .or(() -> Optional.of(ids.stream().anyMatch(Person::isBinaryKey) ? "bytes" : "schema"));
  }

  private static boolean isBinaryKey(Field id) {
    return id.step() == Field.Step.KEY && id.shape().count(Trait.BINARY) > 0;
  }

  /** Whether keys that name them read as a schema's, and some of them would not be decoded. */
  boolean hasDoubtfulKeys() {
    return ids.stream().anyMatch(id -> isBinaryKey(id) && id.shape().count(Trait.FRAMED) > 0);
  }

  private Optional<String> sizedForm() {
    for (Field id : ids) {
      FieldSummary shape = id.shape();
      if (shape.count(Trait.BINARY) > 0) {
        return shape.count(Trait.FOUR_BYTES) == shape.scalars()
            ? Optional.of("int32")
            : shape.count(Trait.EIGHT_BYTES) == shape.scalars()
                ? Optional.of("int64")
                : Optional.of("uuid")
                    .filter(_ -> shape.count(Trait.SIXTEEN_BYTES) == shape.scalars());
      }
    }
    return Optional.empty();
  }
}
