package io.shredlog.policytools.suggest;

import io.shredlog.policytools.evidence.Field;
import io.shredlog.policytools.evidence.Signs;
import io.shredlog.policytools.survey.Trait;
import io.shredlog.policytools.survey.Vocabulary;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Looks across a draft's entities for one person under two ids, and two people under one. */
final class IdSpaces {
  private static final int ENOUGH_CLASHES = 3;

  /** One of a person's details, such as their email address, by the hash of each sampled id. */
  private record Detail(Person person, Map<Integer, Integer> byId) {}

  private IdSpaces() {}

  static void compare(List<EntityDraft> drafts) {
    boolean madeUpIds =
        drafts.stream().flatMap(draft -> draft.people.stream()).anyMatch(p -> !byEmail(p));
    compareNumbered(drafts);
    var firstSeen = new HashMap<List<String>, Detail>();
    for (EntityDraft draft : drafts) {
      for (Person person : draft.people) {
        if (madeUpIds && byEmail(person)) {
          draft.doubts.add(Doubt.TWO_FORMS, person.id());
        }
        for (Field field : draft.fieldsOf(person)) {
          if (field.shape().mostly(Trait.EMAIL) || field.shape().mostly(Trait.NAME)) {
            var detail = new Detail(person, draft.events.evidence().valuesById(person.ids, field));
            Detail other = firstSeen.putIfAbsent(detailOf(field), detail);
            if (other != null && clash(other, detail)) {
              draft.doubts.add(Doubt.TWO_SERIES, person.id() + " and " + other.person.id());
            }
          }
        }
      }
    }
  }

  /**
   * A courier and a buyer with one number may be one person, but more likely come from two
   * counters.
   */
  private static void compareNumbered(List<EntityDraft> drafts) {
    var others = new HashMap<Integer, Person>();
    for (EntityDraft draft : drafts) {
      draft.people.stream()
          .filter(person -> isNumbered(person) && !isWorker(person))
          .forEach(
              person -> sampledIds(draft, person).forEach(id -> others.putIfAbsent(id, person)));
    }
    for (EntityDraft draft : drafts) {
      for (Person person : draft.people) {
        if (isNumbered(person) && isWorker(person)) {
          sampledIds(draft, person).stream()
              .map(others::get)
              .filter(Objects::nonNull)
              .findFirst()
              .ifPresent(
                  other -> draft.doubts.add(Doubt.OWN_SERIES, person.id() + " and " + other.id()));
        }
      }
    }
  }

  private static Set<Integer> sampledIds(EntityDraft draft, Person person) {
    return draft.events.evidence().valuesById(person.ids, person.id()).keySet();
  }

  private static boolean isNumbered(Person person) {
    return Signs.isNumbered(person.id());
  }

  private static boolean isWorker(Person person) {
    return Vocabulary.anyIn(Signs.stemOf(person.id()), Vocabulary.WORKERS);
  }

  private static boolean byEmail(Person person) {
    return person.id().shape().mostly(Trait.EMAIL);
  }

  /** Both buyer_email and courier.email give email. */
  private static List<String> detailOf(Field field) {
    return field.words().stream().filter(word -> !Vocabulary.isPerson(word)).toList();
  }

  private static boolean clash(Detail one, Detail other) {
    if (Signs.stemOf(one.person.id()).equals(Signs.stemOf(other.person.id()))) {
      return false;
    }
    List<Integer> shared = one.byId.keySet().stream().filter(other.byId::containsKey).toList();
    long differing =
        shared.stream().filter(id -> !Objects.equals(one.byId.get(id), other.byId.get(id))).count();
    return differing >= ENOUGH_CLASHES && 2 * differing > shared.size();
  }
}
