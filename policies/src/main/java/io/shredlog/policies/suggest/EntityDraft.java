package io.shredlog.policies.suggest;

import io.shredlog.policies.survey.Shape;
import io.shredlog.policies.survey.Survey.Sample;
import io.shredlog.policies.survey.Trait;
import io.shredlog.sealing.policy.FieldPath;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A guess at one entity's rules. A field is clear only for a good reason, and is given to a person
 * only if nobody else is as likely. The rest is left undeclared, which never stores it in the
 * clear.
 */
final class EntityDraft {
  final List<String> clear = new ArrayList<>();
  final List<Person> people;
  final List<String> undecided = new ArrayList<>();
  final List<String> notes = new ArrayList<>();

  private final @Nullable FieldPath typePath;
  private final Field key;

  EntityDraft(String type, Sample sample, @Nullable FieldPath typePath, List<Shape> knownIds) {
    this.typePath = typePath;
    this.key = Field.key(sample);
    Shape value = sample.value();
    boolean json =
        value.count(Trait.SEEN) > 0 && 2 * value.count(Trait.NOT_JSON) <= value.count(Trait.SEEN);
    List<Field> fields = fieldsOf(sample, json).filter(field -> !isType(field)).toList();
    people = Person.among(type, fields, knownIds, sample.events());
    boolean opaque = !json && value.count(Trait.SEEN) > 0;
    if (people.isEmpty()) {
      findAnId(fields, opaque, knownIds);
    }

    decideKey();
    Field.headers(sample).forEach(this::decide);
    if (sample.headers().each() != null) {
      give("header:*", onlyPerson());
    }
    if (json) {
      decide(Field.root(sample));
    } else if (opaque) {
      give("value", onlyPerson());
    }
  }

  static Stream<Field> fieldsOf(Sample sample, boolean json) {
    return Stream.concat(
        json ? Field.root(sample).withDescendants() : Stream.of(), Field.headers(sample).stream());
  }

  /**
   * With no field named like an id, the key or an email address may still say whose an event is.
   */
  private void findAnId(List<Field> fields, boolean opaque, List<Shape> knownIds) {
    boolean personal =
        opaque
            || fields.stream()
                .anyMatch(field -> field.hasPersonalValues() || field.soundsPersonal());
    boolean keyIsId = knownIds.stream().anyMatch(key.shape()::liesWithin);
    Optional<Field> email =
        fields.stream()
            .filter(field -> field.wildcards() == 0 && field.shape().mostly(Trait.EMAIL))
            .findFirst();
    if (key.hasPersonalValues()
        || (keyIsId && (personal || !key.isOpaque()))
        || (opaque && key.isScalar())) {
      people.add(Person.namedBy(key));
      notes.add("The key is taken as the person's id.");
    } else if (email.isPresent()) {
      people.add(Person.namedBy(email.get()));
      notes.add("No id was found, so these people are erased by their email address.");
    }
  }

  private void decideKey() {
    if (isId(key) || key.shape().scalars() == 0) {
      decideId(key);
      return;
    }
    List<Person> same =
        people.stream()
            .filter(
                person ->
                    person.ids().stream()
                        .anyMatch(id -> id.wildcards() == 0 && key.shape().liesWithin(id.shape())))
            .toList();
    if (key.isOpaque() || (people.isEmpty() && key.isHarmless(false))) {
      clear.add("key");
    } else {
      give("key", same.size() == 1 ? Optional.of(same.getFirst()) : onlyPerson());
    }
  }

  private void decideId(Field id) {
    if (id.isScalar() && id.isOpaque()) {
      clear.add(id.toString());
    }
  }

  private void decide(Field field) {
    if (isType(field)) {
      clear.add(field.toString());
    } else if (isId(field)) {
      decideId(field);
    } else if (field.shape().containers() == 0) {
      Optional<Person> namesake = namesakeOf(field);
      if (namesake.isEmpty() && !field.path().ownName() && field.isHarmless(!people.isEmpty())) {
        clear.add(field.toString());
      } else {
        give(field.toString(), namesake.or(() -> nearestTo(field)));
      }
    } else {
      decideContainer(field);
    }
  }

  private void decideContainer(Field field) {
    List<Field> kept =
        field.withDescendants().filter(inner -> isId(inner) || isType(inner)).toList();
    Optional<Person> namesake = namesakeOf(field);
    boolean onlyTheirIds = namesake.isPresent() && namesake.get().ids().containsAll(kept);
    boolean unruly = field.shape().scalars() > 0 || field.shape().dataNames() != null;
    boolean nothingHarmless =
        field
            .withDescendants()
            .noneMatch(inner -> inner.shape().scalars() > 0 && inner.isHarmless(!people.isEmpty()));
    if (onlyTheirIds) {
      give(field.toString(), namesake);
      kept.forEach(this::decideId);
    } else if (kept.isEmpty() && (field.soundsPersonal() || unruly || nothingHarmless)) {
      give(field.toString(), nearestTo(field));
    } else {
      field.children().forEach(this::decide);
    }
  }

  private void give(String path, Optional<Person> owner) {
    owner.map(Person::owns).orElse(undecided).add(path);
  }

  private Optional<Person> namesakeOf(Field field) {
    return theOnly(people.stream().filter(person -> person.namesakeOf(field)).toList());
  }

  private Optional<Person> nearestTo(Field field) {
    int closest = people.stream().mapToInt(person -> person.closenessTo(field)).max().orElse(-1);
    if (closest <= 0) {
      return onlyPerson();
    }
    return theOnly(people.stream().filter(person -> person.closenessTo(field) == closest).toList());
  }

  private Optional<Person> onlyPerson() {
    return theOnly(people).filter(person -> person.ids().getFirst().wildcards() == 0);
  }

  private static Optional<Person> theOnly(List<Person> candidates) {
    return candidates.size() == 1 ? Optional.of(candidates.getFirst()) : Optional.empty();
  }

  private boolean isId(Field field) {
    return people.stream()
        .flatMap(person -> person.ids().stream())
        .anyMatch(id -> id.path().equals(field.path()));
  }

  private boolean isType(Field field) {
    return field.path().equals(typePath);
  }
}
