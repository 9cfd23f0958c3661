package io.shredlog.policytools.suggest;

import static io.shredlog.policytools.survey.Vocabulary.anyIn;

import io.shredlog.policytools.evidence.Evidence;
import io.shredlog.policytools.evidence.Field;
import io.shredlog.policytools.evidence.Field.Step;
import io.shredlog.policytools.evidence.Signs;
import io.shredlog.policytools.evidence.Tie;
import io.shredlog.policytools.survey.FieldSummary;
import io.shredlog.policytools.survey.Trait;
import io.shredlog.policytools.survey.Vocabulary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the fields that hold people's ids in one entity's events. */
final class PersonFinder {
  /** Words for a person that are as often used for a machine. */
  private static final Set<String> MAYBE_MACHINES = Set.of("host", "agent", "client");

  private final List<Person> people = new ArrayList<>();
  private final Events events;
  private final Evidence evidence;
  private final List<Field> fields;
  private final List<FieldSummary> knownIds;
  private final Doubts doubts;

  private PersonFinder(Events events, List<FieldSummary> knownIds, Doubts doubts) {
    this.events = events;
    this.evidence = events.evidence();
    this.fields = events.dataFields();
    this.knownIds = knownIds;
    this.doubts = doubts;
  }

  /** Takes the fields that hold people's ids anywhere in the stream, as far as they are known. */
  static List<Person> find(Events events, List<FieldSummary> knownIds, Doubts doubts) {
    return new PersonFinder(events, knownIds, doubts).all(events.envelope().isChange());
  }

  /** The same for a compacted stream. */
  static List<Person> inTable(Events events, List<FieldSummary> knownIds, Doubts doubts) {
    return new PersonFinder(events, knownIds, doubts).all(true);
  }

  private List<Person> all(boolean hasTombstones) {
    if (hasTombstones) {
      byPrimaryKey();
    }
    byName();
    byOwnId();
    byKnownNumbers();
    byWhatIsLeft();
    addCopies();
    return people;
  }

  /** The fields whose names, or whose type's, say that they hold people's ids. */
  static List<Field> named(Events events) {
    var finder = new PersonFinder(events, List.of(), new Doubts());
    finder.byName();
    finder.byOwnId();
    return finder.people.stream().flatMap(person -> person.ids.stream()).toList();
  }

  /** A tombstone has only the key, so an address there has to be the id. */
  private void byPrimaryKey() {
    fields.stream().filter(field -> field.isInKey() && isEmail(field)).forEach(this::addByEmail);
    fields.stream()
        .filter(key -> key.isInKey() && key.shape().mostly(Trait.WRAPPED_ID))
        .flatMap(key -> plainAddressIn(key).stream())
        .findFirst()
        .ifPresent(this::addByEmail);
  }

  /** The row's address, where the key has it inside other text. */
  private Optional<Field> plainAddressIn(Field key) {
    return fields.stream()
        .filter(field -> !field.isInKey() && field.lists().isEmpty() && isEmail(field))
        .filter(field -> tie(key, field).splitIds() + tie(key, field).sharedValues() == 0)
        .min(Comparator.comparing(field -> !isPlain(field)));
  }

  private void byName() {
    fields.stream()
        .filter(field -> Signs.couldBeId(field) && (soundsLikeId(field) || holdsKnownIds(field)))
        .sorted(
            Comparator.comparing((Field field) -> !soundsLikeId(field))
                .thenComparingLong(field -> -field.shape().scalars()))
        .forEach(
            id -> {
              boolean copy = people.stream().anyMatch(person -> isCopy(person, id));
              if ((soundsLikeId(id) || !copy)
                  && add(id)
                  && MAYBE_MACHINES.contains(id.lastWord())) {
                doubts.add(Doubt.GUESSED_PERSON, id);
              }
            });
  }

  private static boolean soundsLikeId(Field field) {
    List<String> words = field.words();
    Field object = field.parent();
    if (field.step() == Step.NAMES) {
      return isEmail(field)
          || anyIn(words, Vocabulary.BALLOTS)
          || words.stream().anyMatch(Vocabulary::isPerson);
    } else if (Signs.isOwnId(field)) {
      return field.lastWord().equals("uid") || (object != null && namesAPerson(object));
    } else if (Vocabulary.isPerson(field.lastWord())) {
      boolean valueOfMap = field.step() == Step.EACH && field.siblings().findAny().isPresent();
      return !valueOfMap && !(words.contains("user") && field.lastWord().equals("agent"));
    }
    return words.size() > 1
        && Vocabulary.ID.contains(field.lastWord())
        && Vocabulary.isPerson(words.get(words.size() - 2));
  }

  private static boolean namesAPerson(Field object) {
    List<String> words = object.pathWords().stream().filter(word -> !word.equals("*")).toList();
    return !words.isEmpty() && Vocabulary.isPerson(words.getLast());
  }

  /** Small numbers occur everywhere, so only ids that are text are followed, except into maps. */
  private boolean holdsKnownIds(Field field) {
    return field.shape().count(Trait.NUMBER) == 0
        && !Signs.isIdentity(field)
        && !events.envelope().isSubject(field)
        && !(field.isInKey() && Signs.isOpaque(field))
        && knownIds.stream()
            .filter(known -> field.step() == Step.NAMES || known.count(Trait.NUMBER) == 0)
            .anyMatch(field.shape()::liesWithin);
  }

  /** An object's own id is a person's only if the object is a person, and not a thing of theirs. */
  private void byOwnId() {
    for (Field id : fields) {
      Field object = id.parent();
      if (!Signs.isOwnId(id)
          || object == null
          || id.isInKey()
          || id.siblings().anyMatch(this::isSelf)) {
        continue;
      }
      if (object.pathWords().isEmpty()) {
        if (events.isAboutAPerson() && id.siblings().anyMatch(Signs::seemsPersonal)) {
          boolean shown = id.siblings().anyMatch(Signs::isIdentity) || isKnown(id) || repeats(id);
          guessUnless(shown, id);
        }
      } else if (!isAThing(object)
          && !Signs.soundsPersonal(object)
          && id.siblings().noneMatch(this::isId)) {
        id.siblings()
            .filter(field -> Signs.isContact(field) && !goesWithSomeone(field))
            .findFirst()
            .ifPresent(
                contact ->
                    guessUnless(
                        isPlain(contact) && (people.isEmpty() || tie(id, contact).isOneToOne()),
                        id));
      }
    }
  }

  /** Whether it is the id of the person whom its object is about, such as user_id or its key. */
  private boolean isSelf(Field field) {
    List<String> stem = Signs.stemOf(field);
    return field.withDescendants().anyMatch(this::isId)
        && !stem.isEmpty()
        && (isAnyone(stem) || isEmail(field) || stem.getLast().equals(events.subject()));
  }

  /** Events that seem to name nobody would stay clear whole, so even a small number is followed. */
  private void byKnownNumbers() {
    if (people.isEmpty()) {
      fields.stream()
          .filter(field -> Signs.couldBeId(field) && field.shape().count(Trait.NUMBER) > 0)
          .filter(field -> !Signs.isOwnId(field) && !Signs.isMeasure(field) && !isAThing(field))
          .filter(field -> !Signs.isHarmless(field) || Vocabulary.ID.contains(field.lastWord()))
          .filter(
              field -> !field.isInKey() && knownIds.stream().anyMatch(field.shape()::liesWithin))
          .forEach(id -> guessUnless(false, id));
    }
  }

  /** Personal values that no id reaches yet need one, even if it has to be a guess. */
  private void byWhatIsLeft() {
    List<Field> personal =
        fields.stream()
            .filter(field -> field.isLeaf() && field.shape().scalars() > 0)
            .filter(field -> !Signs.namesEventType(field))
            .filter(
                field -> Signs.seemsPersonal(field) || (field.isInKey() && !Signs.isOpaque(field)))
            .sorted(
                Comparator.comparing((Field field) -> !Signs.isContact(field))
                    .thenComparing(field -> !Signs.isIdentity(field)))
            .toList();
    for (Field field : personal) {
      Field object = field.parent();
      if (isId(field)) {
        continue;
      }
      if (people.stream().noneMatch(person -> events.reaches(person, field))) {
        findIdFor(field);
      } else if (isEmail(field) && object != null && namesAPerson(object) && isUnclaimed(field)) {
        guessUnless(false, field);
      }
    }
    if (people.isEmpty() && !events.isJson()) {
      subjects().filter(this::isKnown).findFirst().ifPresent(this::add);
    }
  }

  private boolean isUnclaimed(Field field) {
    return people.size() > 1
        && !goesWithSomeone(field)
        && people.stream().allMatch(person -> person.claimTo(field) == 0);
  }

  private void findIdFor(Field field) {
    Optional<Field> own =
        field.siblings().filter(Signs::isOwnId).filter(fields::contains).findFirst();
    Optional<Field> known = subjects().filter(this::isKnown).findFirst();
    Optional<Field> email =
        Stream.concat(subjects(), Stream.of(field)).filter(PersonFinder::isEmail).findFirst();
    Optional<Field> followed =
        fields.stream()
            .filter(id -> Signs.couldBeId(id) && !Signs.seemsPersonal(id) && id.reaches(field))
            .filter(id -> Signs.isIdentity(field) && tie(id, field).isOneToOne())
            .min(Comparator.comparing(id -> !Signs.isOwnId(id) || id.isInKey()));
    if (known.isPresent()) {
      guessUnless(known.get().shape().count(Trait.BINARY) == 0 || isRecordOf(field), known.get());
    } else if (email.isPresent() && email.get().isInKey()) {
      addByEmail(email.get());
    } else if (followed.isPresent()) {
      Field id = followed.get();
      boolean spansEvents = own.isPresent() && tie(id, own.get()).wanders();
      boolean named = Signs.isOwnId(id) || events.envelope().isSubject(id);
      guessUnless(
          spansEvents ? knownIds.isEmpty() && !isAThing(id) : named && isRecordOf(field), id);
    } else if (own.isPresent() && !tie(own.get(), field).isShared()) {
      guessUnless(isRecordOf(field), own.get());
    } else {
      subjects()
          .filter(_ -> events.isAboutAPerson() || isRecordOf(field))
          .filter(subject -> !tie(subject, field).isShared())
          .findFirst()
          .ifPresentOrElse(
              subject ->
                  guessUnless(
                      (events.isAboutAPerson() || events.envelope().isChange())
                          && isRecordOf(field),
                      subject),
              () ->
                  email.ifPresent(
                      address -> guessUnless(own.isEmpty() && isRecordOf(field), address)));
    }
  }

  /** Whether the field's object seems to describe a person, and not something that they did. */
  private boolean isRecordOf(Field field) {
    boolean unnamed =
        events.subject().isEmpty()
            && field.siblings().noneMatch(other -> Signs.isMeasure(other) || isAThing(other));
    return Signs.isIdentity(field)
        && isPlain(field)
        && field.pathWords().equals(field.words())
        && (events.isAboutAPerson() || (unnamed && (knownIds.isEmpty() || isAnyKnown(field))));
  }

  private boolean isAnyKnown(Field field) {
    return Stream.concat(subjects(), field.siblings().filter(Signs::isOwnId))
        .anyMatch(this::isKnown);
  }

  /** Whether it is called email, and not receipt_email. */
  private static boolean isPlain(Field identity) {
    return identity.words().stream()
        .allMatch(
            word ->
                Stream.of(Vocabulary.CONTACT_DETAILS, Vocabulary.NAMES, Vocabulary.NAME_PARTS)
                        .anyMatch(words -> words.contains(word))
                    || Set.of("e", "address", "number").contains(word));
  }

  private static boolean isAThing(Field field) {
    return (anyIn(field.words(), Vocabulary.DEALINGS) && !field.words().contains("event"))
        || anyIn(field.words(), Vocabulary.GOODS);
  }

  private Stream<Field> subjects() {
    return fields.stream()
        .filter(field -> events.envelope().isSubject(field) || field.isInKey())
        .filter(field -> Signs.couldBeId(field) && field.lists().isEmpty());
  }

  /** A key or header that repeats a sealed id can then be erased in an event with no value. */
  private void addCopies() {
    subjects()
        .filter(subject -> !isId(subject) && !Signs.isOpaque(subject))
        .forEach(
            subject ->
                people.stream()
                    .filter(person -> isCopy(person, subject))
                    .findFirst()
                    .ifPresent(person -> person.ids.add(subject)));
  }

  private void addByEmail(Field address) {
    var person = new Person(address);
    people.add(person);
    // Each row of a change has the key's address, whether or not the sample shows both rows.
    fields.stream()
        .filter(field -> !field.equals(address) && field.lists().isEmpty() && isEmail(field))
        .filter(
            field ->
                isCopy(person, field)
                    || (events.envelope().imageOf(field).isPresent()
                        && field.pathWords().equals(address.pathWords())))
        .toList()
        .forEach(person.ids::add);
  }

  private void guessUnless(boolean shown, Field id) {
    if (add(id) && !shown) {
      doubts.add(Doubt.GUESSED_PERSON, id);
    }
  }

  /** Returns whether it is a new person's id. */
  private boolean add(Field id) {
    if (people.stream().flatMap(person -> person.ids.stream()).anyMatch(id::overlaps)) {
      return false;
    }
    for (Person person : people) {
      if (isAlsoNamedBy(person, id)) {
        person.ids.add(id);
        return false;
      } else if (person.id().siblings().anyMatch(id::equals)
          && Signs.stemOf(id).equals(Signs.stemOf(person.id()))) {
        doubts.add(Doubt.SECOND_ID, id);
        return false;
      }
    }
    return people.add(new Person(id));
  }

  /** Whether the field is another spelling of the person's id, such as after a rename. */
  private boolean isAlsoNamedBy(Person person, Field id) {
    Envelope envelope = events.envelope();
    boolean otherImage =
        envelope.imageOf(id).isPresent()
            && person.ids.stream()
                .flatMap(known -> envelope.imageOf(known).stream())
                .anyMatch(image -> !image.contains(id));
    // A change can give a row to another customer, but can't give it another id of its own.
    if (!id.lists().equals(person.id().lists()) || (otherImage && !Signs.stemOf(id).isEmpty())) {
      return false;
    }
    Tie tie = evidence.tie(person.ids, id);
    List<String> stem = Signs.stemOf(id);
    return tie.equal() == tie.together()
        && person
            .stems()
            .anyMatch(
                known ->
                    known.equals(stem)
                        || (id.lists().isEmpty() && isAnyone(known) && isAnyone(stem)));
  }

  private static boolean isAnyone(List<String> stem) {
    return stem.isEmpty() || Vocabulary.ANYONE.contains(stem.getLast());
  }

  private boolean goesWithSomeone(Field field) {
    return people.stream()
        .anyMatch(
            person ->
                events.reaches(person, field) && evidence.tie(person.ids, field).isOneToOne());
  }

  private boolean isCopy(Person person, Field field) {
    return person.id().lists().equals(field.lists()) && evidence.tie(person.ids, field).isCopy();
  }

  private boolean repeats(Field id) {
    return tie(id, id).repeatedIds() > 1;
  }

  private Tie tie(Field id, Field field) {
    return evidence.tie(List.of(id), field);
  }

  /** Whether its values are people's ids elsewhere. Two series of small numbers overlap anyway. */
  private boolean isKnown(Field field) {
    return knownIds.stream()
        .filter(known -> known.count(Trait.NUMBER) == 0 || !events.isAboutAThing())
        .anyMatch(field.shape()::liesWithin);
  }

  private boolean isId(Field field) {
    return people.stream().anyMatch(person -> person.ids.contains(field));
  }

  private static boolean isEmail(Field field) {
    FieldSummary shape = field.shape();
    return shape.mostly(Trait.EMAIL) && !shape.mostly(Trait.WRAPPED_ID) && Signs.couldBeId(field);
  }
}
