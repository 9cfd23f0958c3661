package io.shredlog.sealing;

import io.shredlog.env.Release;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.EventProgram.IdPlace;
import io.shredlog.sealing.Finding.Reason;
import io.shredlog.sealing.PersonalSpans.Kind;
import io.shredlog.sealing.ids.AnonymousKey;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.Lifetime;
import io.shredlog.sealing.ids.Purpose;
import io.shredlog.sealing.json.JsonDocument;
import io.shredlog.sealing.json.JsonTape;
import io.shredlog.sealing.json.Skeletons;
import io.shredlog.sealing.policy.Entity;
import io.shredlog.sealing.policy.PersonRule;
import io.shredlog.sealing.policy.Succession;
import io.shredlog.sealing.schema.BinaryTape;
import io.shredlog.sealing.schema.Payload;
import io.shredlog.sealing.schema.SchemaId;
import io.shredlog.sealing.schema.VastDocuments;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies a policy to one plaintext event at a time: finds its personal spans, and whose each is.
 */
final class Attribution {
  /** Programs may differ only in which ids are the same, and each must then hash them to tell. */
  private static final int MOST_PROGRAMS_TRIED = 3;

  private static final int FOLLOWED = -1;

  /** Why the last event could not be wholly attributed and where, if so. */
  @Nullable Reason reason;

  String reasonPath = "";

  /** Whether the last event had undeclared fields that went to its one person. */
  boolean drifted;

  /** Whether the last event may hold values of someone whose id could not be read. */
  boolean mayHideSomeone;

  /**
   * Whether all that is wrong with the last event is values with no id, beside someone who has one.
   * No amendment need be able to attribute those.
   */
  boolean lacksOnlyIds;

  /**
   * Whether the last event had so many values that it was read {@linkplain VastDocuments alone}.
   */
  boolean wasVast;

  /** Whether it is {@linkplain #isAmbiguous ambiguous}, and 0.2.0 may have sealed it wrongly. */
  boolean mayHaveBeenMisread;

  /** Where those of its holes start that an erased name may have parted from their owner's id. */
  final Set<Integer> unlinked = new HashSet<>();

  /** See {@link SealPlan#withHindsight}. */
  @Nullable IntPredicate sealedStarts;

  /** Whether it may record {@linkplain EventProgram programs}, and follow them. */
  boolean usesPrograms;

  /** Whether the next event is assigned or stays quarantined, so that it is not anonymous. */
  boolean hasItsKeys;

  /** The {@link AnonymousKey} that the next event is already stored under, if any. */
  @Nullable KeyId earlierDay;

  /**
   * The program that the last event followed, if any. Only its {@link #type}, its holes and {@link
   * #followedIds} are then known.
   */
  @Nullable EventProgram program;

  /** The two halves of each of that event's people's ids. */
  long[] followedIds = new long[16];

  /** The schema that the last event could not be read without, if any. */
  @Nullable SchemaId unknownSchema;

  private final StreamRules rules;
  final EventLives lives;
  final Classifier classifier;
  final Walk walk;
  final MissingIds missingIds;
  private final JsonDocument listOfPaths = new JsonDocument();
  private final EventPeople cast;
  private final PersonalSpans found;
  private boolean namesAnyone;
  private boolean idsAreVerbatim;
  private final int[] skeletonsLately = new int[128];
  private @Nullable DamagedEventSearch recovery;
  private @Nullable BothReadings readings;

  Attribution(StreamRules rules) {
    this(rules, new EventLives(rules.erasureEntries()));
  }

  Attribution(StreamRules rules, EventLives lives) {
    this.lives = lives;
    this.rules = rules;
    this.classifier = new Classifier(rules);
    this.walk = new Walk(rules, classifier, lives);
    this.missingIds = new MissingIds(rules, walk, classifier);
    this.cast = walk.cast;
    this.found = walk.found.holes;
  }

  /** Lets go of what an unusually large event needed, since many plans may be kept at once. */
  void release() {
    classifier.release();
    walk.release();
    listOfPaths.release();
    recovery = null;
    readings = null;
  }

  StreamRules rules() {
    return rules;
  }

  /** The last event's type. */
  String type() {
    if (program != null) {
      return program.type();
    }
    return classifier.typeWithoutValue != null ? classifier.typeWithoutValue : walk.entity.name();
  }

  /** The size of the paths of the last event's holes in Avro or Protobuf. */
  int pathBytes() {
    return walk.found.pathBytes;
  }

  /** Whether the last event has holes in Protobuf whose fields came out of numbered order. */
  boolean isReordered() {
    return !walk.found.reordered.isEmpty();
  }

  /** Whether the last event is sound but for a message index that may mean either of two. */
  boolean isAmbiguous() {
    return reason == Reason.MALFORMED_BINARY
        && (classifier.value.isAmbiguous() || walk.keyIsAmbiguous());
  }

  /** Whether the last event is sound and names someone, but has values that are nobody's. */
  boolean hasUnownedBesidePeople() {
    return (reason == Reason.NO_ID || reason == Reason.UNDECLARED_FIELD) && namesAnyone;
  }

  /** Whether the last event's values with no id may have had one, by a name that is now erased. */
  boolean mayHaveLostAnOwner() {
    return reason == Reason.NO_ID && cast.hasErasedName();
  }

  Walk.@Nullable KeyGuess keyGuess() {
    return walk.keyGuess;
  }

  /** The purposes that the last event's values with no id may have. Damage may hide any. */
  List<Purpose> purposesWithNoId() {
    List<Purpose> all = walk.entity.purposes();
    if (!rules.release().covers(Release.V0_5)
        || (reason != null && reason != Reason.NO_ID && reason != Reason.UNDECLARED_FIELD)) {
      return all;
    }
    List<PersonRule> unnamed =
        IntStream.range(0, reason == null ? 0 : found.size())
            .filter(hole -> !found.isLength(hole))
            .map(found::owner)
            .filter(part -> part >= 0 && cast.person(part) < 0)
            .mapToObj(part -> walk.entity.roles().get(cast.role(part)))
            .toList();
    return all.stream()
        .filter(purpose -> unnamed.stream().anyMatch(role -> purpose.equals(role.purpose())))
        .toList();
  }

  /** The people that the last event names. */
  KeyBatch people() {
    return cast.people;
  }

  /** The former ids of those of them who have one. */
  Map<KeyId, KeyId> formerIds() {
    return cast.formerIds;
  }

  /** The ids that some of them were once sealed under. */
  List<KeyId> aliases() {
    return cast.aliases;
  }

  /**
   * Appends the event's holes, each owned by an entry in {@link #people}, by everyone or, if the
   * event has a {@link #reason}, by someone unnamed.
   */
  void attribute(EventBatch events, int event, Form form, PersonalSpans holes) {
    int first = holes.size();
    wasVast = false;
    try {
      attribute(events, event, form, holes, first);
    } catch (VastDocuments.OutOfTurn _) {
      release();
      wasVast =
          VastDocuments.inTurn(
              () -> {
                attribute(events, event, form, holes, first);
                release();
                return true;
              });
    }
  }

  private void attribute(EventBatch events, int event, Form form, PersonalSpans holes, int first) {
    for (boolean again = true; again; ) {
      holes.truncate(first);
      find(events, event, form, holes);
      again =
          walk.found.paths == null && (reason == Reason.UNDECLARED_FIELD || reason == Reason.NO_ID);
      walk.found.paths = again ? new ArrayList<>() : null;
    }
  }

  private void find(EventBatch events, int event, Form form, PersonalSpans holes) {
    int headers = OwnHeaders.producerHeaders(events, event, form);
    int erasedMark = OwnHeaders.find(events, event, headers, OwnHeaders.ERASED);
    int lostMark = OwnHeaders.find(events, event, headers, OwnHeaders.LOST);
    drifted = false;
    mayHideSomeone = false;
    lacksOnlyIds = false;
    mayHaveBeenMisread = false;
    if (!unlinked.isEmpty()) {
      unlinked.clear();
    }
    boolean isMasked = erasedMark >= 0 || lostMark >= 0;
    boolean mayHaveProgram =
        usesPrograms && headers + (erasedMark < 0 ? 0 : 1) == events.headerCount(event);
    Entity entity = classifier.classify(events, event, headers, isMasked && !mayHaveProgram);
    ProgramShelf shape =
        mayHaveProgram && entity.json() && classifier.unknownSchema == null
            ? shapeOf(entity)
            : null;
    boolean isFrequent = shape != null && shape.meet(skeletonsLately);
    int tried = shape == null ? 0 : followAny(shape, entity, isMasked, events, event, holes);
    if (tried == FOLLOWED) {
      return;
    }
    program = null;
    int first = holes.size();
    if (isMasked) {
      beginMasked(
          mayHaveProgram ? classifier.classify(events, event, headers, true) : entity,
          events,
          event,
          erasedMark,
          lostMark);
    } else {
      walk.begin(entity, events, event, null, null);
    }
    walk.value(events.valueStart(event), events.valueLength(event));
    walk.finish(events, event, headers);
    conclude(events, event, form, isMasked, holes);
    if (shape != null
        && tried < MOST_PROGRAMS_TRIED
        && reason == null
        && shape.isDueForRecording(isFrequent)) {
      shape.add(new ProgramRecorder(this, events, event, holes, first).record(shape, headers));
    }
  }

  /** The shape of the value just classified, if it is known and may have programs. */
  private @Nullable ProgramShelf shapeOf(Entity entity) {
    if (classifier.value.encoding() != Payload.Encoding.BINARY) {
      return classifier.shape;
    }
    BinaryTape tape = classifier.value.binaryTape();
    if (!tape.isOutlined() || tape.isReordered() || !tape.overrides().isEmpty()) {
      return null;
    }
    BinaryShape shape = rules.policy().binaryShapes().find(entity, classifier.typeIn(false), tape);
    return shape != null && shape.spots().length <= BinaryShape.MOST_PROGRAM_SPOTS ? shape : null;
  }

  /** Returns {@link #FOLLOWED}, or else how many programs fitted and could not be followed. */
  private int followAny(
      ProgramShelf shape,
      Entity entity,
      boolean isMasked,
      EventBatch events,
      int event,
      PersonalSpans holes) {
    long vacancies =
        shape instanceof BinaryShape binary ? binary.vacancies(classifier.value.binaryTape()) : 0;
    int tried = 0;
    for (EventProgram known : shape.programs) {
      if (known == null) {
        break;
      }
      if (known.isMasked() == isMasked
          && known.vacancies() == vacancies
          && (shape instanceof BinaryShape
              ? known.fits(events, event, classifier.value.binaryTape())
              : known.fits(events, event, classifier.fit))) {
        if (follow(known, entity, events, event, holes)) {
          return FOLLOWED;
        }
        tried++;
      }
    }
    return tried;
  }

  private void beginMasked(
      Entity entity, EventBatch events, int event, int erasedMark, int lostMark) {
    ErasedPaths erased =
        erasedMark < 0 ? null : new ErasedPaths(events, event, erasedMark, listOfPaths.tape);
    walk.begin(
        entity,
        events,
        event,
        erased,
        lostMark < 0 ? erased : ErasedPaths.goneFrom(events, event, listOfPaths.tape));
  }

  /** Returns false, having added no holes, unless the same of the event's ids are equal. */
  @SuppressWarnings("ReferenceEquality")
  private boolean follow(
      EventProgram known, Entity entity, EventBatch events, int event, PersonalSpans holes) {
    if (known.drifts() && !rules.takesUndeclared(entity)) {
      // Programs are the policy's, and outlast the cluster's switch.
      return false;
    }
    int people = known.stakes().length;
    if (followedIds.length < 2 * people) {
      followedIds = new long[2 * people];
    }
    IdPlace[] places = known.ids();
    IdReader ids = walk.ids;
    idsAreVerbatim = true;
    for (int nth = 0; nth != places.length; nth++) {
      if (!EventProgram.hash(places[nth], events, event, classifier, ids)) {
        return false;
      }
      int person = places[nth].person();
      if (nth < people && !isAmongFollowed(ids.hash.hi, person)) {
        followedIds[2 * person] = ids.hash.hi;
        followedIds[2 * person + 1] = ids.hash.lo;
      } else if (nth < people
          || followedIds[2 * person] != ids.hash.hi
          || followedIds[2 * person + 1] != ids.hash.lo) {
        return false;
      }
      idsAreVerbatim &= ids.isVerbatim;
    }
    if (!known.addHoles(events, event, classifier, walk.found.binary, holes)) {
      return false;
    }
    // Storing a reference costs a memory fence under some collectors.
    if (program != known) {
      program = known;
    }
    reason = null;
    unknownSchema = null;
    return true;
  }

  /** It may say so of someone whose id merely starts alike, which costs only time. */
  private boolean isAmongFollowed(long hi, int people) {
    for (int person = 0; person != people; person++) {
      if (followedIds[2 * person] == hi) {
        return true;
      }
    }
    return false;
  }

  /**
   * For an event that followed a program: where its scalars lie, if its skeleton is its whole value
   * and each id was hashed just as it is spelt.
   */
  Skeletons.@Nullable Fit plainFit() {
    return idsAreVerbatim && classifier.value.encoding() == Payload.Encoding.PLAIN
        ? classifier.fit
        : null;
  }

  /** Gives the holes that the walk has found their owners, or says why it can't. */
  private void conclude(
      EventBatch events, int event, Form form, boolean isMasked, PersonalSpans holes) {
    int headers = OwnHeaders.producerHeaders(events, event, form);
    Entity entity = walk.entity;
    unknownSchema =
        classifier.unknownSchema != null ? classifier.unknownSchema : walk.unknownSchema;
    reason = flaw(entity, isMasked);
    if (reason == null) {
      int first = holes.size();
      assignOwners(holes, events, event, headers);
      if (!bringsBackAChoice(holes, first)) {
        if (isReordered()) {
          walk.found.reordered.forEach((kind, tape) -> FieldTurns.settle(holes, first, kind, tape));
        }
        if (walk.found.hasBinaryName) {
          holes.sortBinary(first);
        }
        return;
      }
      holes.truncate(first);
      reason = Reason.REPEATED_MEMBER;
      drifted = false;
      lacksOnlyIds = false;
      unlinked.clear();
    }
    reasonPath =
        unknownSchema != null
            ? "schema " + unknownSchema
            : isAmbiguous() ? "a message index that needs message_indexes in the policy" : "value";
    assignAllToEveryone(events, event, holes);
    if (reason.isDamage()
        && (walk.readBinaryKey || (classifier.result != null && !classifier.value.isJson()))) {
      // Nothing shows where the next value starts, so the damaged part may have further ids.
      mayHideSomeone =
          walk.damage != null
              || !isSound(classifier.result)
              || DamagedEventSearch.mayHideSomeone(walk, false);
    } else if (reason.isDamage()) {
      recovery = recovery != null ? recovery : new DamagedEventSearch(rules, classifier, lives);
      mayHideSomeone = recovery.recover(entity, events, event, headers, cast);
    }
    if (isAmbiguous()) {
      readings = readings != null ? readings : new BothReadings(rules, lives);
      mayHaveBeenMisread = !readings.read(events, event, form, cast.people);
    }
  }

  private boolean bringsBackAChoice(PersonalSpans holes, int first) {
    Payload value = classifier.value;
    BinaryTape key = walk.binaryKey();
    return (value.encoding() == Payload.Encoding.BINARY
            && classifier.result != null
            && RivalChoices.canComeBack(value.binaryTape(), Kind.BINARY, holes, first))
        || (key != null && RivalChoices.canComeBack(key, Kind.KEY_BINARY, holes, first));
  }

  /** What makes the event as a whole untrustworthy, if anything. */
  private @Nullable Reason flaw(Entity entity, boolean isMasked) {
    if (unknownSchema != null) {
      return Reason.UNKNOWN_SCHEMA;
    }
    if (classifier.result != null && !isSound(classifier.result)) {
      return Reason.of(classifier.result, classifier.value.isJson());
    }
    if (walk.damage != null) {
      return walk.damage;
    }
    if (classifier.value.isPresent() && entity.name().equals(Policy.UNKNOWN_TYPE)) {
      return Reason.UNKNOWN_TYPE;
    }
    // Two ids that an erased one outranked can be left, with nothing of theirs to dispute.
    return cast.ambiguous() && (!isMasked || hasDisputedHole()) ? Reason.REPEATED_MEMBER : null;
  }

  private boolean hasDisputedHole() {
    return IntStream.range(0, found.size())
        .filter(hole -> !found.isLength(hole))
        .map(found::owner)
        .anyMatch(part -> part >= 0 && cast.isAmbiguous(part));
  }

  private static boolean isSound(JsonTape.@Nullable Result result) {
    return result == null || result == JsonTape.Result.VALID;
  }

  private void assignOwners(PersonalSpans holes, EventBatch events, int event, int headers) {
    int first = holes.size();
    int people = cast.people.size();
    namesAnyone = people > 0;
    Boolean takesDrift = null;
    boolean takesUndeclared = false;
    int driftOwner = PersonalSpans.EVERYONE;
    boolean undeclared = false;
    ErasedPaths copied = null;
    missingIds.search(events, event, headers);
    for (int hole = 0; hole < found.size(); hole++) {
      if (found.isLength(hole)) {
        holes.addCopy(found, hole, PersonalSpans.NOBODY);
        continue;
      }
      boolean mayHaveId = missingIds.mayBeIn(hole);
      int part = mayHaveId ? FoundHoles.UNDECLARED : found.owner(hole);
      int person = part >= 0 ? cast.person(part) : -1;
      if (person >= 0 && !mayNeverHaveHadAnId(person, hole)) {
        holes.addCopy(found, hole, person);
        continue;
      }
      boolean stranger =
          mayHaveId
              || (part <= FoundHoles.EXPANDED_ID && cast.person(FoundHoles.EXPANDED_ID - part) < 0);
      // In a copy of an erased person's event, a header is empty and a binary value is blank.
      if (part == FoundHoles.UNDECLARED && people != 1 && isEmptyHeader(hole)) {
        continue;
      }
      if (part == FoundHoles.UNDECLARED && people == 0 && found.isBlank(hole, events.bytes())) {
        copied = copied != null ? copied : ErasedPaths.copied(events, event, headers);
        if (copied.contains(new String(found.note(hole).path(), StandardCharsets.UTF_8))) {
          continue;
        }
      }
      if (mayHaveId && !mayHideSomeone && people == 0 && walk.entity.anonymousFor() != null) {
        // Values with no id are no fault here, so this is what the producer must hear of.
        reason = null;
      }
      if (part < 0 && takesDrift == null) {
        takesDrift = isAboutOnePerson();
        takesUndeclared = rules.takesUndeclared(walk.entity);
      }
      mayHideSomeone |= stranger;
      undeclared |= part < 0 && part != FoundHoles.COPIED_MARK;
      if (part == FoundHoles.COPIED_MARK) {
        if (people > 0) {
          holes.addCopy(found, hole, PersonalSpans.EVERYONE);
        }
      } else if (part < 0
          && Boolean.TRUE.equals(takesDrift)
          && !stranger
          && (takesUndeclared || isEmptyHeader(hole))) {
        driftOwner = drifted ? driftOwner : ownerOfDrift();
        drifted = true;
        holes.addCopy(found, hole, driftOwner);
      } else if (part < 0 || !walk.isEmpty(hole) || wasSealed(hole)) {
        if (reason == null) {
          reason = part < 0 ? Reason.UNDECLARED_FIELD : Reason.NO_ID;
          reasonPath = walk.found.paths == null ? "" : walk.found.paths.get(hole);
        }
        if (part >= 0 && person < 0 && cast.hasErasedName()) {
          unlinked.add(found.start(hole));
        }
        holes.addCopy(found, hole, PersonalSpans.UNNAMED);
      } else if (sealedStarts == null && walk.found.idsInHoles.get(cast.role(part))) {
        // Once that hole is erased, the role passes for an erased person's, and this would go then.
        holes.addCopy(found, hole, PersonalSpans.UNNAMED);
      }
    }
    lacksOnlyIds = reason == Reason.NO_ID && people > 0 && !undeclared;
    if (reason != null && people == 0) {
      takeIfAnonymous(holes, first, undeclared);
    }
  }

  /** Gives a sound event that names nobody to its day, unless it may have an id after all. */
  private void takeIfAnonymous(PersonalSpans holes, int first, boolean hasUndeclared) {
    Lifetime life = walk.entity.anonymousFor();
    String standIn = missingIds.placeOfStandIn();
    if (life != null && standIn != null) {
      reason = Reason.UNDECLARED_FIELD;
      reasonPath = standIn;
    } else if (life != null
        && !hasItsKeys
        && !mayHideSomeone
        && !walk.hasUnreadId
        && !cast.hasErasedName()) {
      holes.nameFrom(
          first,
          cast.people.add(
              earlierDay != null
                  ? earlierDay
                  : new AnonymousKey(rules.epochDay(), life.inSeconds()).id()));
      reason = null;
      drifted = hasUndeclared && !walk.entity.roles().isEmpty();
    }
  }

  /** An Avro or Protobuf id that was sent empty passes for an erased one that shares its path. */
  private boolean mayNeverHaveHadAnId(int person, int hole) {
    return sealedStarts != null
        && found.isBinaryPart(hole)
        && cast.people.id(person).equals(EventPeople.GONE);
  }

  private boolean wasSealed(int hole) {
    return sealedStarts != null && found.length(hole) > 0 && sealedStarts.test(found.start(hole));
  }

  /**
   * The erased all have one entry. What was kept apart from them must not become theirs for that.
   */
  private boolean isAboutOnePerson() {
    return (cast.people.size() == 1 || (cast.onlyPerson().isPresent() && !hasIdUnderAPurpose()))
        && !(rules.quarantinesUnowned() && (cast.hasSeveralGone() || lacksAnId()));
  }

  /** Once that purpose is erased, nothing would show that the id was not someone else's. */
  private boolean hasIdUnderAPurpose() {
    List<PersonRule> roles = walk.entity.roles();
    return IntStream.range(0, roles.size())
        .filter(cast::namesAnyone)
        .mapToObj(roles::get)
        .anyMatch(role -> role.purpose() != null && !Succession.hasClearIds(walk.entity, role));
  }

  /**
   * An undeclared field has no purpose, so it is under the person's own key if the event names
   * that.
   */
  private int ownerOfDrift() {
    if (cast.people.size() == 1) {
      return PersonalSpans.EVERYONE;
    }
    KeyId own = cast.onlyPerson().orElseThrow();
    int entry = cast.people.indexOf(own.hi(), own.lo());
    // Release 0.4.0 takes the first of two case-blind ids for the own, and may be the auditor.
    boolean takesFirst =
        !rules.release().covers(Release.V0_5) && own.caseBlind() && cast.people.size() == 2;
    return entry < 0 ? PersonalSpans.EVERYONE : takesFirst ? 0 : entry;
  }

  /** Whether some value is that of a person with no id, whose an undeclared field may be too. */
  private boolean lacksAnId() {
    for (int hole = 0; hole < found.size(); hole++) {
      int part = found.owner(hole);
      if (part >= 0 && !found.isLength(hole) && cast.person(part) < 0 && !walk.isEmpty(hole)) {
        return true;
      }
    }
    return false;
  }

  private boolean isEmptyHeader(int hole) {
    return found.kind(hole) == Kind.HEADER_VALUE && walk.isEmpty(hole);
  }

  /** Takes the key and the value whole, since their members may not be what they seem. */
  private void assignAllToEveryone(EventBatch events, int event, PersonalSpans holes) {
    walk.found.pathBytes = 0;
    if (found.size() > 0 && found.kind(0).isInKey()) {
      holes.add(
          Kind.KEY, events.keyStart(event), events.keyLength(event), 0, PersonalSpans.EVERYONE);
    }
    if (events.valueLength(event) > 0) {
      holes.add(
          Kind.VALUE,
          events.valueStart(event),
          events.valueLength(event),
          0,
          PersonalSpans.EVERYONE);
    }
    for (int hole = 0; hole < found.size(); hole++) {
      if (found.kind(hole) == Kind.HEADER_NAME || found.kind(hole) == Kind.HEADER_VALUE) {
        holes.addCopy(found, hole, PersonalSpans.EVERYONE);
      }
    }
  }
}
