package io.shredlog.policytools.suggest;

import static io.shredlog.policytools.survey.Vocabulary.anyIn;

import io.shredlog.policytools.evidence.Evidence;
import io.shredlog.policytools.evidence.Field;
import io.shredlog.policytools.evidence.Field.Step;
import io.shredlog.policytools.evidence.Signs;
import io.shredlog.policytools.evidence.Tie;
import io.shredlog.policytools.survey.Trait;
import io.shredlog.policytools.survey.Vocabulary;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * Decides whose each field is. What its values vary with comes first. Its name and place count only
 * where the values say nothing against them, and anything weaker is a guess.
 */
final class OwnerFinder {
  private final Events events;
  private final Evidence evidence;
  private final List<Person> people;
  private final Map<Field, Optional<Person>> shown = new HashMap<>();

  /** The fields that could be ids, and that we did not take for people's. */
  private final List<Field> otherIds;

  /** Those of them that may be people's all the same, under a word that we don't know. */
  private final List<Person> strangers;

  OwnerFinder(Events events, List<Person> people) {
    this.events = events;
    this.evidence = events.evidence();
    this.people = people;
    this.otherIds =
        events.dataFields().stream()
            .filter(id -> Signs.couldBeId(id) && !Signs.isMeasure(id))
            .filter(id -> Signs.isOpaque(id) || Vocabulary.ID.contains(id.lastWord()))
            .filter(id -> !anyIn(id.words(), Vocabulary.GOODS) && !id.lastWord().equals("sku"))
            .filter(id -> people.stream().noneMatch(person -> person.ids.contains(id)))
            .toList();
    this.strangers =
        otherIds.stream()
            .filter(id -> Vocabulary.ID.contains(id.lastWord()) && !Signs.stemOf(id).isEmpty())
            .filter(
                id ->
                    Stream.of(Vocabulary.DEALINGS, Vocabulary.GOODS, Vocabulary.PERSONAL)
                        .noneMatch(words -> anyIn(Signs.stemOf(id), words)))
            .map(Person::new)
            .toList();
  }

  Verdict decide(Field field) {
    if (events.isType(field) || events.envelope().owns(field) || Signs.namesEventType(field)) {
      return Verdict.CLEAR;
    }
    List<Person> near = peopleFor(field);
    for (Person person : near) {
      if (person.ids.contains(field)) {
        return Signs.isOpaque(field) ? asId(person, field, near) : Verdict.of(person);
      }
    }
    Optional<Person> named = best(near, person -> person.claimTo(field));
    if (isHarmless(field) && named.filter(person -> person.namesake(field) > 0).isEmpty()) {
      return theOnly(near.stream().filter(person -> isAnotherIdOf(person, field)).toList())
          .map(Verdict::of)
          .orElseGet(() -> asCode(field, near));
    }
    Optional<Person> owner =
        shownOwner(field).or(() -> named).or(() -> ownerOfItsObject(field)).or(() -> theOnly(near));
    if (owner.isPresent()) {
      return new Verdict(false, owner.get(), doubtAbout(owner.get(), field).orElse(null));
    }
    return near.isEmpty() ? withNobody(field) : amongSeveral(field, near);
  }

  /**
   * What looks like someone's id may be the account number or login name of the person beside it.
   */
  private Verdict asId(Person owner, Field id, List<Person> near) {
    boolean anothers =
        near.stream()
            .filter(other -> !other.equals(owner))
            .map(other -> tie(other, id))
            .anyMatch(tie -> tie.isOneToOne() && !tie.isCopy());
    boolean bare =
        events.dataFields().stream()
            .noneMatch(field -> !owner.ids.contains(field) && owner.claimTo(field) > 0);
    return anothers && bare ? Verdict.CLEAR.doubted(Doubt.STAYS_WITH_A_PERSON) : Verdict.CLEAR;
  }

  /** The last word of {@code hiv_status} says little, so its values decide if they can. */
  private Verdict asCode(Field field, List<Person> near) {
    List<Person> steady = near.stream().filter(person -> tie(person, field).isSteady()).toList();
    boolean idOrTime =
        Vocabulary.ID.contains(field.lastWord()) || Vocabulary.TIMES.contains(field.lastWord());
    if (idOrTime
        && !Signs.isOwnId(field)
        && steady.stream().anyMatch(person -> !tie(person, field).isCopy())) {
      return Verdict.CLEAR.doubted(Doubt.STAYS_WITH_A_PERSON);
    }
    if (!Signs.isCodeOfTheUnknown(field)) {
      return Verdict.CLEAR;
    }
    if (steady.size() == 1 && Vocabulary.CODES.contains(field.lastWord())) {
      return Verdict.of(steady.getFirst());
    }
    boolean untested =
        !near.isEmpty() && near.stream().allMatch(person -> tie(person, field).isUntested());
    return untested ? Verdict.CLEAR.doubted(Doubt.GUESSED_CODE) : Verdict.CLEAR;
  }

  private List<Person> peopleFor(Field field) {
    return people.stream().filter(person -> events.reaches(person, field)).toList();
  }

  /** An address's {@code state} is not a code. */
  private boolean isHarmless(Field field) {
    if (events.envelope().isSubject(field) && Signs.isOpaque(field) && !Signs.isUnreadable(field)) {
      return !isPersonalSubject(field);
    }
    return Signs.isHarmless(field) && !isInPersonalObject(field);
  }

  /** A key can look made up and be a user name. It then repeats a field, or goes with a person. */
  private boolean isPersonalSubject(Field subject) {
    List<Field> originals =
        events.dataFields().stream()
            .filter(field -> !events.envelope().isSubject(field) && field.lists().isEmpty())
            .filter(field -> evidence.tie(List.of(subject), field).isCopy())
            .toList();
    return originals.isEmpty()
        ? !events.isAboutAThing()
            && peopleFor(subject).stream().filter(p -> tie(p, subject).isOneToOne()).count() == 1
        : originals.stream().anyMatch(Signs::soundsPersonal);
  }

  private static boolean isInPersonalObject(Field field) {
    return field
        .withAncestors()
        .skip(1)
        .anyMatch(object -> !object.pathWords().isEmpty() && Signs.soundsPersonal(object));
  }

  /**
   * A loyalty number looks like any id, but goes with its person. A copy of their id is no more.
   */
  private boolean isAnotherIdOf(Person person, Field field) {
    Tie tie = tie(person, field);
    if (tie.isCopy()) {
      return !Signs.isOpaque(field);
    }
    return tie.isOneToOne()
        && (Vocabulary.ID.contains(field.lastWord()) || Vocabulary.CODES.contains(field.lastWord()))
        && !Signs.isOwnId(field)
        && !anyIn(field.words(), Vocabulary.DEALINGS)
        && !anyIn(field.words(), Vocabulary.GOODS);
  }

  /** The one person whom the values go with, and not with any other. */
  private Optional<Person> shownOwner(Field field) {
    return shown.computeIfAbsent(
        field,
        _ -> {
          List<Person> near = peopleFor(field);
          return theOnly(near.stream().filter(person -> isShown(person, field, near)).toList());
        });
  }

  private boolean isShown(Person person, Field field, List<Person> near) {
    Tie tie = tie(person, field);
    return tie.isCopy()
        || ((tie.isSteady() || tie.isExclusive())
            && near.stream()
                .filter(other -> !other.equals(person) && tie(other, field).together() > 0)
                .allMatch(other -> evidence.prefers(person.ids, other.ids, field)));
  }

  /** A country says nothing by itself, but the street beside it may. */
  private Optional<Person> ownerOfItsObject(Field field) {
    return field
        .withAncestors()
        .skip(1)
        .filter(object -> Signs.soundsPersonal(object) && !object.pathWords().isEmpty())
        .filter(object -> people.stream().noneMatch(person -> object.contains(person.id())))
        .findFirst()
        .flatMap(
            object ->
                theOnly(
                    object
                        .withDescendants()
                        .flatMap(inner -> shownOwner(inner).stream())
                        .distinct()
                        .toList()))
        .filter(person -> events.reaches(person, field));
  }

  private Optional<Doubt> doubtAbout(Person owner, Field field) {
    Tie tie = tie(owner, field);
    List<String> words = field.pathWords();
    List<String> rest = words.subList(owner.namesake(field), words.size());
    boolean personal = Signs.seemsPersonal(field) || isInPersonalObject(field);
    if (tie.isCopy()) {
      return Optional.empty();
    } else if (Signs.isUnreadable(field) && owner.namesake(field) == 0) {
      return Optional.of(Doubt.UNREADABLE);
    } else if (Signs.isIdentity(field)
        ? contradicts(owner, field)
        : goesWithAnother(owner, field)) {
      return Optional.of(Doubt.NOT_THEIRS);
    } else if (personal && anyIn(rest, Vocabulary.THIRD_PARTIES)) {
      return Optional.of(Doubt.THIRD_PARTY);
    }
    boolean inAListOfPeople =
        Signs.isIdentity(field)
            && field.step() == Step.MEMBER
            && field.lists().size() > owner.id().lists().size();
    boolean anotherPart =
        personal
            && rest.stream()
                .filter(word -> Vocabulary.PARTS.contains(word) && !word.equals("contact"))
                .filter(word -> !(word.equals("agent") && rest.contains("user")))
                .anyMatch(word -> owner.stems().noneMatch(stem -> stem.contains(word)));
    return (inAListOfPeople || anotherPart || isNamedForAnotherId(owner, field))
            && !tie.isOneToOne()
        ? Optional.of(Doubt.THIRD_PARTY)
        : Optional.empty();
  }

  private boolean isNamedForAnotherId(Person owner, Field field) {
    int theirs = owner.namesake(field);
    return strangers.stream()
        .filter(other -> !other.id().equals(field) && other.id().reaches(field))
        .anyMatch(other -> other.namesake(field) > theirs);
  }

  /** A person has one name and address. Only a change to their own row is expected to alter it. */
  private boolean contradicts(Person owner, Field field) {
    Tie tie = tie(owner, field);
    boolean ownRow =
        owner.ids.stream()
            .anyMatch(
                id -> Signs.identifiesRow(id) || (id.isInKey() && events.envelope().isChange()));
    return (tie.wanders() && !ownRow) || (Signs.isContact(field) && tie.isShared());
  }

  /**
   * Whether the values go with some id that we did not take for a person's, and not with theirs.
   */
  private boolean goesWithAnother(Person owner, Field field) {
    Tie tie = tie(owner, field);
    if (!tie.isShared()
        || tie.isSteady()
        || (Signs.isChoice(field) && !Signs.seemsPersonal(field))) {
      return false;
    }
    return !Signs.describesGoods(field)
        && (staysWithAStranger(field)
            || otherIds.stream()
                .filter(id -> !id.equals(field) && id.reaches(field))
                .anyMatch(id -> evidence.tie(List.of(id), field).isOneToOne()));
  }

  private boolean staysWithAStranger(Field field) {
    return strangers.stream()
        .filter(other -> !other.id().equals(field) && other.id().reaches(field))
        .anyMatch(other -> tie(other, field).isSteady());
  }

  private Verdict withNobody(Field field) {
    if (Signs.isUnreadable(field)) {
      return Verdict.undeclared(Doubt.UNREADABLE);
    } else if (Signs.seemsPersonal(field) || isInPersonalObject(field)) {
      return Verdict.undeclared(Doubt.NO_ID);
    }
    // A number may be a phone's, and a date a birthday.
    boolean empty =
        field.shape().count(Trait.STRING) + field.shape().count(Trait.NUMBER)
            == field.shape().count(Trait.PLACEHOLDER);
    boolean plain = empty || Signs.isChoice(field) || Signs.describesGoods(field);
    return plain && !staysWithAStranger(field)
        ? Verdict.CLEAR
        : Verdict.CLEAR.doubted(Doubt.GUESSED_CLEAR);
  }

  private Verdict amongSeveral(Field field, List<Person> near) {
    Person nearest =
        near.stream()
            .max(
                Comparator.comparingInt((Person person) -> person.presenceAt(field))
                    .thenComparingLong(person -> person.closenessTo(field)))
            .orElseThrow();
    if (events.envelope().isStatement(field) && field.shape().scalars() == 0) {
      return Verdict.of(nearest);
    } else if (Signs.isUnreadable(field)) {
      return Verdict.of(nearest).doubted(Doubt.UNREADABLE);
    } else if (!Signs.seemsPersonal(field) && !isInPersonalObject(field)) {
      boolean nobodys =
          Signs.isChoice(field)
              && field.shape().scalars() > 0
              && (field.shape().distinct() == 1
                  || near.stream().map(p -> tie(p, field)).allMatch(OwnerFinder::variesFreely));
      boolean empty = field.shape().containers() > 0 && field.shape().scalars() == 0;
      if (nobodys || empty || Signs.describesGoods(field)) {
        return Verdict.CLEAR;
      }
    }
    return Signs.isContact(field)
        ? Verdict.undeclared(Doubt.NO_OWNER)
        : Verdict.of(nearest).doubted(Doubt.GUESSED_OWNER);
  }

  private static boolean variesFreely(Tie tie) {
    return tie.repeatedIds() >= 8 && 4 * tie.splitIds() > tie.repeatedIds();
  }

  private Tie tie(Person person, Field field) {
    return evidence.tie(person.ids, field);
  }

  /** The one with the highest score, if it is above 0 and nobody else has it. */
  private static Optional<Person> best(List<Person> people, ToIntFunction<Person> score) {
    int most = people.stream().mapToInt(score).max().orElse(0);
    return theOnly(people.stream().filter(p -> most > 0 && score.applyAsInt(p) == most).toList());
  }

  private static Optional<Person> theOnly(List<Person> candidates) {
    return candidates.size() == 1 ? Optional.of(candidates.getFirst()) : Optional.empty();
  }
}
