package io.shredlog.policytools.suggest;

import io.shredlog.policytools.evidence.Field;
import io.shredlog.policytools.evidence.Field.Step;
import io.shredlog.policytools.evidence.Signs;
import io.shredlog.policytools.survey.FieldSummary;
import io.shredlog.policytools.survey.Trait;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One entity's rules: a verdict on each field, written with as few paths as keep their meaning. */
final class EntityDraft {
  private static final int MEMBERS_OF_A_LARGE_OBJECT = 12;

  final Events events;
  final Doubts doubts = new Doubts();
  final List<Person> people;
  final List<String> clear = new ArrayList<>();

  private final Map<Field, Verdict> verdicts = new LinkedHashMap<>();

  EntityDraft(Events events, List<FieldSummary> knownIds, boolean compacted) {
    this.events = events;
    this.people =
        compacted
            ? PersonFinder.inTable(events, knownIds, doubts)
            : PersonFinder.find(events, knownIds, doubts);
    var owners = new OwnerFinder(events, people);
    for (Field part : events.parts()) {
      if (part.step() == Step.VALUE && !events.isJson()) {
        sealWhole(part);
      } else {
        part.withDescendants()
            .filter(Field::isLeaf)
            .forEach(f -> verdicts.put(f, owners.decide(f)));
        if (compacted && part.step() == Step.KEY && isWhollyClear(part)) {
          // Field by field, a new field would be sealed, which the rule for keys forbids.
          clear.add(part.toString());
        } else {
          write(part, null);
        }
      }
    }
    if (compacted
        && events.parts().stream().anyMatch(part -> part.isInKey() && !isWhollyClear(part))) {
      nameTheOwnerByTheKey();
    }
    if (events.isJson() && events.sample().value().count(Trait.BINARY) > 0) {
      doubts.add(Doubt.UNREADABLE, "the values that are not JSON");
    }
    people.forEach(this::lookForCrowds);
    if (people.stream().anyMatch(Person::hasDoubtfulKeys)) {
      doubts.add(Doubt.FRAMED_KEY, "key");
    }
  }

  private boolean isWhollyClear(Field field) {
    return field
        .withDescendants()
        .map(verdicts::get)
        .filter(Objects::nonNull)
        .allMatch(Verdict::clear);
  }

  /** A table with sealed keys has one person in a row, and finds them where a tombstone does. */
  private void nameTheOwnerByTheKey() {
    people.removeIf(
        person -> person.owns.isEmpty() && person.ids.stream().allMatch(this::isWhollyClear));
    if (people.size() == 1 && people.getFirst().ids.stream().anyMatch(Field::isInKey)) {
      Person owner = people.getFirst();
      owner.ids.stream()
          .filter(id -> !id.isInKey() && !isWhollyClear(id))
          .forEach(id -> owner.owns.add(id.toString()));
      owner.ids.removeIf(id -> !id.isInKey());
    }
  }

  /** The fields that are this person's, besides their id. */
  List<Field> fieldsOf(Person person) {
    return verdicts.keySet().stream()
        .filter(field -> person.equals(verdictOn(field).owner()) && !person.ids.contains(field))
        .toList();
  }

  private void sealWhole(Field value) {
    if (value.shape().count(Trait.SEEN) > 0) {
      doubts.add(Doubt.UNREADABLE, "value");
      if (people.size() == 1) {
        people.getFirst().owns.add("value");
      }
    }
  }

  private void lookForCrowds(Person person) {
    fieldsOf(person).stream()
        .flatMap(field -> events.evidence().crowdAt(person.ids, field).stream())
        .findFirst()
        .or(
            () ->
                person.ids.stream()
                    .flatMap(id -> events.evidence().standInAt(id).stream())
                    .findFirst())
        .ifPresent(where -> doubts.add(Doubt.CROWD, person.id() + " at " + where));
  }

  /** Takes the owner that a rule for an enclosing object has given it. */
  private void write(Field field, @Nullable Person enclosing) {
    if (events.envelope().isBlock(field)) {
      clear.add(field + ".**");
      field
          .withDescendants()
          .filter(inner -> inner.isLeaf() && !verdictOn(inner).clear())
          .forEach(inner -> writeLeaf(inner, null));
      return;
    }
    Person owner = enclosing;
    Optional<Person> whole = ownerOfWhole(field);
    if (field.isLeaf()) {
      writeLeaf(field, enclosing);
      owner = verdictOn(field).owner();
    } else if (whole.isPresent() && !whole.get().equals(enclosing)) {
      owner = whole.get();
      owner.owns.add(field.toString());
    }
    for (Field child : field.children()) {
      write(child, owner);
    }
  }

  private void writeLeaf(Field field, @Nullable Person enclosing) {
    Verdict verdict = verdictOn(field);
    Person owner = verdict.owner();
    Doubt doubt = verdict.doubt();
    if (doubt != null) {
      doubts.add(doubt, field);
    }
    boolean alwaysEmpty = field.shape().containers() > 0 && field.children().isEmpty();
    if (verdict.clear() && alwaysEmpty && field.shape().scalars() == 0) {
      // This makes it structure. A value that turns up in it is still undeclared.
      clear.add(field + "[*]~");
    } else if (verdict.clear() && (field.step() != Step.KEY || field.shape().scalars() > 0)) {
      clear.add(field.toString());
    } else if (owner != null
        && !owner.ids.contains(field)
        && (!owner.equals(enclosing) || field.step() == Step.NAMES)) {
      owner.owns.add(field.toString());
    }
  }

  /**
   * The person to give a whole object or list to. A record itself, or a string of JSON, never is,
   * since readers would get null where they need its form.
   */
  private Optional<Person> ownerOfWhole(Field field) {
    if (field.isLeaf()
        || field.pathWords().isEmpty()
        || field.step() == Step.INSIDE
        || field.shape().inside() != null
        || leavesOf(field).stream()
            .anyMatch(verdict -> !verdict.clear() && verdict.owner() == null)) {
      return Optional.empty();
    }
    List<Verdict> members =
        field.children().stream().filter(this::isData).map(this::verdictOn).toList();
    boolean large =
        members.stream().filter(verdict -> !verdict.clear()).count() >= MEMBERS_OF_A_LARGE_OBJECT;
    List<Verdict> deciding =
        large ? members.stream().filter(verdict -> !verdict.clear()).toList() : leavesOf(field);
    Set<Optional<Person>> owners =
        deciding.stream().map(v -> Optional.ofNullable(v.owner())).collect(Collectors.toSet());
    return owners.size() == 1
        ? owners.iterator().next().filter(person -> person.id().reaches(field))
        : Optional.empty();
  }

  private List<Verdict> leavesOf(Field field) {
    return field.withDescendants().filter(this::isData).map(this::verdictOn).toList();
  }

  private boolean isData(Field field) {
    return field.isLeaf()
        && !(Signs.isOpaque(field) && people.stream().anyMatch(p -> p.ids.contains(field)));
  }

  private Verdict verdictOn(Field field) {
    return Objects.requireNonNull(verdicts.get(field));
  }
}
