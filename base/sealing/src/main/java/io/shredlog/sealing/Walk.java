package io.shredlog.sealing;

import io.shredlog.env.Release;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Finding.Reason;
import io.shredlog.sealing.PersonalSpans.Kind;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.json.Document;
import io.shredlog.sealing.json.JsonDocument;
import io.shredlog.sealing.json.JsonRepair;
import io.shredlog.sealing.json.JsonTape;
import io.shredlog.sealing.json.JsonText;
import io.shredlog.sealing.json.Skeletons;
import io.shredlog.sealing.json.Tape;
import io.shredlog.sealing.json.Utf8;
import io.shredlog.sealing.json.Utf8Names;
import io.shredlog.sealing.policy.Entity;
import io.shredlog.sealing.policy.FieldPath;
import io.shredlog.sealing.policy.PersonRule;
import io.shredlog.sealing.policy.Place;
import io.shredlog.sealing.policy.Place.IdSource;
import io.shredlog.sealing.policy.Rule;
import io.shredlog.sealing.schema.BinaryDocument;
import io.shredlog.sealing.schema.BinaryTape;
import io.shredlog.sealing.schema.Framing;
import io.shredlog.sealing.schema.Payload;
import io.shredlog.sealing.schema.SchemaId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Follows an entity's rules through one event, and gathers its ids and its personal spans. Call
 * {@link #begin}, which takes the key, then one of the methods for the value, then {@link #finish}.
 *
 * <p>Invariant: a null and a placeholder name are never holes and never ids. So a masked event
 * attributes like its original, less what is gone, and can be masked again or sealed.
 */
final class Walk {
  /** The two things that a binary record key can be taken for. */
  enum KeyGuess {
    FRAMED,
    PLAIN
  }

  /** More steps than a path can have. */
  static final int MOST_DEPTH = 128;

  private static final int WALKS_A_BINARY_LESSON = 8;

  /** The entity whose rules are being followed. */
  Entity entity;

  final EventPeople cast = new EventPeople();
  final FoundHoles found;

  /** What is wrong with a document in the key or in a string, or with the number of holes. */
  @Nullable Reason damage;

  /** The key's schema, if it was needed and is not held. */
  @Nullable SchemaId unknownSchema;

  /** Whether the place of an id, or one on the way to it, has something that may hide an id. */
  boolean hasUnreadId;

  /** Whether the key was read, and is framed Avro or Protobuf. */
  boolean readBinaryKey;

  /** How the key was taken for an id, if the policy doesn't say and it isn't text. */
  @Nullable KeyGuess keyGuess;

  /** Takes each document that had to be rebuilt. If null, a damaged one is only noted. */
  @Nullable List<JsonRepair> repairs;

  /** The parts whose id is there and could not be read, in a document that was rebuilt. */
  final BitSet unreadable = new BitSet();

  /** Where a rebuilt value has its first id, and its last hole, or -1. */
  int firstIdAt;

  int lastPersonalAt;

  private final Classifier classifier;
  final IdReader ids;
  private final Payload key;
  private final Policy policy;
  private final boolean decodesKey;
  private final boolean refusesRepeatedKeys;

  // The value at each depth on the way to the one being visited, and the tape that it is on.
  private final int[] trail = new int[MOST_DEPTH];
  private final Tape[] tapes = new Tape[MOST_DEPTH];
  private final boolean[] namesSealed = new boolean[MOST_DEPTH];

  private @Nullable ErasedPaths erased;

  /** What is erased or lost. */
  private @Nullable ErasedPaths blanked;

  private boolean valueIsErased;
  private boolean keyIsOnTape;

  /** Whether the value being visited is in a choice of a oneof that a later one overrides. */
  private boolean isOverridden;

  private int binaryWalks;
  private int lessons;
  private int[] slots = new int[4];
  private byte[] bytes = new byte[0];

  /** The spots that the walk has met, while it is learning a shape. */
  private @Nullable List<SkeletonPlan.Spot> lesson;

  private @Nullable List<BinaryShape.Spot> binaryLesson;

  Walk(StreamRules rules, Classifier classifier, EventLives lives) {
    this.classifier = classifier;
    this.found = new FoundHoles(cast, tapes, trail, namesSealed);
    this.entity = rules.policy().compiled().unknown();
    this.ids = new IdReader(rules, lives);
    this.key = rules.payload(true);
    this.policy = rules.policy();
    this.decodesKey = policy.compiled().typedBySchema();
    this.refusesRepeatedKeys = rules.release().covers(Release.V0_6);
  }

  /** The key's tape, if it was read as Avro or Protobuf. */
  @Nullable BinaryTape binaryKey() {
    return readBinaryKey && key.encoding() == Payload.Encoding.BINARY ? key.binaryTape() : null;
  }

  /** The key, if the policy's paths lead into it and it is a document. */
  @Nullable Payload keyOnTape() {
    return keyIsOnTape ? key : null;
  }

  boolean keyIsAmbiguous() {
    return readBinaryKey && key.isAmbiguous();
  }

  void release() {
    ids.release();
    key.release();
  }

  @SuppressWarnings("ReferenceEquality")
  void begin(
      Entity entity,
      EventBatch events,
      int event,
      @Nullable ErasedPaths erased,
      @Nullable ErasedPaths blanked) {
    if (bytes != events.bytes()) {
      bytes = events.bytes();
    }
    this.entity = entity;
    this.erased = erased;
    this.blanked = blanked;
    cast.reset(entity.idPrefixes().size(), blanked != null);
    found.begin(events.bodyLength(event), blanked != null, repairs != null);
    damage = null;
    unknownSchema = null;
    readBinaryKey = false;
    keyIsOnTape = false;
    hasUnreadId = false;
    keyGuess = null;
    valueIsErased = false;
    isOverridden = false;
    firstIdAt = -1;
    lastPersonalAt = -1;
    int start = events.keyStart(event);
    int length = events.keyLength(event);
    if (entity.keyIsJson()) {
      key.locate(events, event);
      documentKey(entity.key(), start, length);
    } else {
      field(Kind.KEY, entity.key(), start, length, 0, wholeKey(events, event));
    }
  }

  /** Takes the value, as the classifier has read it. */
  void value(int start, int length) {
    if (entity.json() && classifier.shape != null) {
      follow(classifier.shape);
    } else if (entity.json() && classifier.scanned()) {
      if (classifier.value.document() instanceof BinaryDocument binary) {
        walkBinary(binary);
      } else {
        walkJson();
      }
    } else if (!entity.json() && length > 0) {
      field(Kind.VALUE, entity.value(), start, length, 0, null);
    } else if (length < 0 && erased != null && erased.contains("value")) {
      offerGoneBelow(entity.value(), Rule.UNDECLARED, 0);
      valueIsErased = true;
    }
  }

  /** Takes a document as the value. */
  void value(JsonDocument document) {
    walk(document, 0, entity.value(), 0);
  }

  void finish(EventBatch events, int event, int headers) {
    for (int header = 0; header < headers; header++) {
      header(events, event, header);
    }
    cast.settle();
    if (valueIsErased && cast.people.size() == 0) {
      // The value went with somebody, though it can no longer be told what kind of event it was.
      cast.people.add(EventPeople.GONE);
    }
    if (found.tooMany) {
      damage = Reason.TOO_COMPLEX;
    }
  }

  /** The key as a document, if it is an id that its schema is to decode. */
  private @Nullable Document wholeKey(EventBatch events, int event) {
    if (!decodesKey || !isReadAsText(entity.key().valueIds())) {
      return null;
    }
    key.locate(events, event);
    Document decoded =
        key.encoding() != Payload.Encoding.PLAIN && readKey() ? key.document() : null;
    if (policy.guessesAtKeys() && key.isPresent()) {
      keyGuess = guessAbout(decoded);
    }
    return decoded;
  }

  private @Nullable KeyGuess guessAbout(@Nullable Document decoded) {
    if (decoded != null) {
      return decoded.tape().isContainer(0) ? null : KeyGuess.FRAMED;
    }
    boolean binary =
        key.encoding() == Payload.Encoding.PLAIN
            && !Utf8.isText(bytes, key.start(), key.start() + key.length());
    return binary ? KeyGuess.PLAIN : null;
  }

  private boolean isReadAsText(IdSource[] sources) {
    for (IdSource source : sources) {
      if (as(source) == null) {
        return true;
      }
    }
    return false;
  }

  private PersonRule.@Nullable Binary as(IdSource source) {
    return entity.roles().get(source.role()).as();
  }

  /** Whether the key is on its tape. It notes any damage. */
  private boolean readKey() {
    JsonTape.Result result = key.scan(bytes, blanked != null);
    if (key.isJson()) {
      return canWalk(key.json, result);
    }
    readBinaryKey = true;
    if (key.encoding() == Payload.Encoding.UNKNOWN_SCHEMA) {
      unknownSchema = key.schemaId();
    } else if (result != JsonTape.Result.VALID) {
      damage = Reason.of(result, false);
    }
    return key.isOnTape(result);
  }

  private void documentKey(Place place, int start, int length) {
    if (length < 0 && erased != null && erased.contains(place.path())) {
      found.noteErased(place);
      offerGoneBelow(place, place.value(), 0);
    }
    boolean readable = key.isPresent() && readKey();
    keyIsOnTape = readable;
    boolean whole =
        readable && key.document().tape() instanceof BinaryTape binary && !binary.isValid();
    boolean inParts =
        readable && !whole && key.document().tape().isContainer(0) && place.keepsContainer();
    boolean decoded = readable && decodesKey && key.encoding() != Payload.Encoding.PLAIN;
    boolean harmless =
        !inParts && isHarmless(place, start, length, decoded ? key.document() : null);
    Rule rule = ruleForUnread(place);
    if (entity.anonymousFor() != null) {
      if (readable) {
        noteIfInTheWay(key.document(), 0, place);
      } else if (length > 0 && place.valueIds().length == 0 && place.hasIdBelow()) {
        hasUnreadId |= ids.readBytes(bytes, start, length, null) && !ids.namesNobody();
      }
    }
    if (!inParts && !harmless && length > 0 && !rule.isClear()) {
      found.add(Kind.KEY, start, length, 0, rule, place, slots);
    }
    if (readable) {
      found.inKey = true;
      trail[0] = 0;
      tapes[0] = key.document().tape();
      if (tapes[0] instanceof BinaryTape binary) {
        markGone(binary, FieldPath.KEY_ROOT);
      }
      walkChildren(key.document(), 0, place, 0);
      found.inKey = false;
      isOverridden = false;
    }
  }

  /** Text that should have been JSON is not clear, since the personal parts may be in it. */
  private static Rule ruleForUnread(Place place) {
    return place.value().isClear() && place.structure() ? Rule.UNDECLARED : place.value();
  }

  /** Whether a key's or a string's document is on its tape. It notes or repairs any damage. */
  private boolean canWalk(JsonDocument document, JsonTape.Result result) {
    if (result == JsonTape.Result.VALID) {
      return true;
    }
    if (!document.startsAsContainer()) {
      return false;
    }
    damage = damage != null ? damage : Reason.of(result, true);
    if (Classifier.isOnTape(result) || repairs == null) {
      return Classifier.isOnTape(result);
    }
    JsonRepair repair = document.repair();
    repairs.add(repair);
    byte[] first = repair.documents().getFirst();
    return Classifier.isOnTape(document.scan(first, 0, first.length));
  }

  private void follow(SkeletonPlan shape) {
    for (SkeletonPlan.Spot spot : shape.spots()) {
      int start = classifier.fit.position(spot.start());
      int length = classifier.fit.position(spot.end()) - start;
      if (isPersonal(spot.place(), spot.rule(), bytes, start, length, spot.slots())) {
        found.add(Kind.JSON_VALUE, start, length, 0, spot.rule(), spot.place(), spot.slots());
      }
    }
  }

  /** A shape holds the numbers of wildcards' bindings, and a key's would shift them. */
  private boolean takesShapes() {
    return !entity.keyIsJson() || !hasWildcards();
  }

  private void markGone(BinaryTape tape, String root) {
    if (blanked != null) {
      blanked.markGone(tape, 0, root);
    }
  }

  private void walkBinary(BinaryDocument document) {
    BinaryTape tape = document.tape();
    markGone(tape, "$");
    boolean usual = blanked == null && tape.isOutlined();
    int type = classifier.typeIn(false);
    BinaryShape shape = usual ? policy.binaryShapes().find(entity, type, tape) : null;
    if (shape != null) {
      for (BinaryShape.Spot spot : shape.spots()) {
        take(tape, spot);
      }
      return;
    }
    boolean learns = usual && binaryWalks++ % WALKS_A_BINARY_LESSON == 0 && takesShapes();
    binaryLesson = learns ? new ArrayList<>() : null;
    walk(document, 0, entity.value(), 0);
    isOverridden = false;
    if (binaryLesson != null && !found.tooMany) {
      var spots = binaryLesson.toArray(BinaryShape.Spot[]::new);
      policy.binaryShapes().put(tape, new BinaryShape(entity, type, tape.outline(), spots));
    }
    binaryLesson = null;
  }

  private void walkJson() {
    lesson = takesShapes() && classifier.beginLesson(entity) ? new ArrayList<>() : null;
    value(classifier.value.json);
    if (lesson != null) {
      var shape =
          new SkeletonPlan(
              entity, lesson.toArray(SkeletonPlan.Spot[]::new), classifier.fit.gaps(), lessons++);
      classifier.learn(bytes, shape);
      lesson = null;
    }
  }

  private boolean hasWildcards() {
    return entity.roles().stream().anyMatch(role -> role.wildcards() > 0);
  }

  @SuppressWarnings("ReferenceEquality")
  private void walk(Document document, int value, Place place, int depth) {
    Tape tape = document.tape();
    trail[depth] = value;
    cast.moved(depth, place);
    if (tape instanceof BinaryTape binary) {
      isOverridden = binary.isOverridden(value);
    }
    if (tapes[depth] != tape) {
      tapes[depth] = tape;
    }
    namesSealed[depth] = false;
    if (binaryLesson != null && place.inside() != null) {
      // An outline says nothing of what a string holds.
      binaryLesson = null;
    }
    if (isListedName(blanked, document, value)) {
      cast.forgetName(depth);
    }
    if ((!place.name().isClear() || place.nameIds().length > 0) && tape.hasOwnName(value)) {
      // A name that matters is likely someone's own, so its skeleton is not one to keep.
      lesson = null;
      name(document, value, place, depth);
    }
    if (erased != null
        && (tape.isNull(value) || isSpareId(tape, value, place))
        && (place.valueIds().length > 0 || place.children() != null || place.inside() != null)
        && erased.contains(found.inKey, document, value, "")) {
      found.noteErased(place);
      offerGone(place.valueIds());
      offerGoneBelow(place, place.value(), depth);
    }
    if (entity.anonymousFor() != null && (tape.isContainer(value) || place.inside() == null)) {
      noteIfInTheWay(document, value, place);
    }
    if (tape.isContainer(value)) {
      container(document, value, place, depth);
    } else if (place.inside() != null) {
      lesson = null;
      string(document, value, place, depth);
    } else if (!place.value().isClear() || place.valueIds().length > 0) {
      visit(document, value, place, place.value(), depth);
    }
  }

  /** Notes a value that the path of an id can't enter, such as a number in place of an object. */
  private void noteIfInTheWay(Document document, int value, Place place) {
    Tape tape = document.tape();
    Place.Children children = place.children();
    boolean isRead =
        tape.isContainer(value)
            ? children != null && (tape.isObject(value) || children.other().leadsToId())
            : place.valueIds().length > 0;
    if (!isRead && place.hasIdBelow()) {
      // A shape would not say so.
      lesson = null;
      binaryLesson = null;
      hasUnreadId |=
          tape.isContainer(value)
              ? tape.isFilled(value)
              : ids.read(document, value) && !ids.namesNobody();
    }
  }

  /** A Protobuf id can be given twice, and the one that names nobody stays when the other goes. */
  private boolean isSpareId(Tape tape, int value, Place place) {
    return place.valueIds().length > 0
        && tape instanceof BinaryTape binary
        && ids.readValue(binary, value, as(place.valueIds()[0]))
        && ids.namesNobody();
  }

  private void container(Document document, int value, Place place, int depth) {
    Tape tape = document.tape();
    if (place.valueIds().length > 0 && entity.anonymousFor() != null) {
      // A shape would not say so.
      lesson = null;
      binaryLesson = null;
      hasUnreadId |= tape.isFilled(value);
    }
    if (place.keepsContainer()) {
      walkChildren(document, value, place, depth);
      return;
    }
    if (!place.value().isClear()) {
      visit(document, value, place, place.value(), depth);
    } else if (place.keepsString() || (place.scalarsOnly() && tape.isObject(value))) {
      undeclaredIfFilled(document, value, place, depth);
    } else if (place.scalarsOnly()) {
      for (int child = value + 1; child < tape.after(value); child = tape.after(child)) {
        trail[depth + 1] = child;
        tapes[depth + 1] = tape;
        undeclaredIfFilled(document, child, place, depth + 1);
      }
    }
    walkChildren(document, value, place, depth);
  }

  private void undeclaredIfFilled(Document document, int value, Place place, int depth) {
    if (document.tape().isContainer(value)) {
      // Nor does an outline say whether a message has anything set.
      binaryLesson = null;
    }
    if (document.tape().isFilled(value)) {
      visit(document, value, place, Rule.UNDECLARED, depth);
    }
  }

  private void walkChildren(Document document, int value, Place place, int depth) {
    Tape tape = document.tape();
    Place.Children children = place.children();
    if (children == null) {
      return;
    }
    if (refusesRepeatedKeys && blanked == null && repeatsAKey(tape, value, place)) {
      damage = damage != null ? damage : Reason.REPEATED_MEMBER;
    }
    boolean scalarsAreClear =
        place.scalarsOnly() && !tape.isObject(value) && children.other().value().isUndeclared();
    for (int child = value + 1, end = tape.after(value); child < end; child = tape.after(child)) {
      if (binaryLesson != null
          && tape.hasOwnName(child)
          && !isClearByAnyName(tape, child, children)) {
        // An outline says nothing of a map's keys.
        binaryLesson = null;
      }
      Place named = tape.isMember(child) ? tape.byName(child, children.named()) : null;
      if (!scalarsAreClear || tape.isContainer(child) || children.other().inside() != null) {
        walk(document, child, named == null ? children.other() : named, depth + 1);
      }
    }
  }

  /**
   * Whether an Avro or Protobuf map that leads to ids has a key twice. Its entries would share
   * their paths, so after one's erasure nothing would tell them apart.
   */
  private static boolean repeatsAKey(Tape tape, int value, Place place) {
    int end = tape.after(value);
    if (!(tape instanceof BinaryTape)
        || value + 1 == end
        || !tape.hasOwnName(value + 1)
        || tape.after(value + 1) == end
        || !place.hasIdBelow()) {
      return false;
    }
    var keys = new HashSet<String>();
    for (int entry = value + 1; entry < end; entry = tape.after(entry)) {
      if (!keys.add(tape.name(entry))) {
        return true;
      }
    }
    return false;
  }

  private static boolean isClearByAnyName(Tape tape, int member, Place.Children children) {
    Place any = children.other();
    return children.named().names().isEmpty()
        && !tape.isContainer(member)
        && any.name().isClear()
        && any.value().isClear()
        && any.nameIds().length + any.valueIds().length == 0;
  }

  /** A scalar where the policy expects JSON in a string. */
  private void string(Document document, int value, Place place, int depth) {
    Tape tape = document.tape();
    boolean text = tape.canHoldJson(value);
    if (text && tape.isEmpty(value)) {
      return;
    }
    boolean readable =
        text
            && canWalk(document.inner(), document.scanInside(value))
            && !isEncodedAgain(document.inner().tape, Objects.requireNonNull(place.inside()));
    boolean unread = text || (tape instanceof BinaryTape binary && binary.isBytes(value));
    if (!readable && entity.anonymousFor() != null) {
      noteIfInTheWay(document, value, place);
    }
    if (!readable || !place.structure()) {
      visit(document, value, place, unread ? ruleForUnread(place) : place.value(), depth);
    }
    if (readable) {
      walk(document.inner(), 0, Objects.requireNonNull(place.inside()), depth + 1);
    }
  }

  /** Whether a string's JSON is one more string, which would be clear with all the fields in it. */
  private static boolean isEncodedAgain(Tape inner, Place inside) {
    return inside.keepsContainer()
        && inside.inside() == null
        && inside.value().isClear()
        && inner.isString(0)
        && !inner.isEmpty(0);
  }

  /** Takes the id from a value, if it is one, and makes it a hole, if it is personal. */
  private void visit(Document document, int value, Place place, Rule rule, int depth) {
    if (document.tape() instanceof BinaryTape tape) {
      visitBinary(
          tape, value, place, value == classifier.typeIn(found.inKey) ? Rule.CLEAR : rule, depth);
    } else {
      visitJson(document, value, place, rule, depth);
    }
  }

  private void visitBinary(BinaryTape tape, int value, Place place, Rule rule, int depth) {
    boolean needsSite = !rule.isClear() && (binaryLesson != null || !tape.isNull(value));
    BinaryHoles.Site site = needsSite ? found.site(tape, value, depth, decodesKey) : null;
    var spot =
        new BinaryShape.Spot(value, place, rule, slotsOf(rule, place.valueIds()).clone(), site);
    if (binaryLesson != null) {
      binaryLesson.add(spot);
    }
    take(tape, spot);
  }

  private void take(BinaryTape tape, BinaryShape.Spot spot) {
    int value = spot.value();
    IdSource[] sources = spot.place().valueIds();
    boolean harmless = spot.isVacant(tape);
    if (!harmless && sources.length > 0) {
      boolean read = ids.readValue(tape, value, as(sources[0]));
      harmless = read && !offer(sources, spot.slots());
      hasUnreadId |= !read && tape.canBeId(value);
    }
    if (!harmless && spot.site() != null) {
      found.addBinary(tape, spot, spot.site());
    }
  }

  private void visitJson(Document document, int value, Place place, Rule rule, int depth) {
    int start = document.tape().start(value);
    int length = document.tape().length(value);
    int[] slots = slotsOf(rule, place.valueIds());
    boolean isType = repairs == null && document.inRecord(start) == classifier.typeStart;
    Rule applied = isType ? Rule.CLEAR : rule;
    if (repairs != null && document.bytes()[start] == JsonRepair.UNREADABLE) {
      for (int source = 0; source < place.valueIds().length; source++) {
        unreadable.set(cast.part(slots[source + 1]));
      }
    }
    boolean personal = isPersonal(place, applied, document.bytes(), start, length, slots);
    if (personal) {
      found.addJson(document, value, depth, applied, place, slots);
    }
    if (repairs != null && !found.inKey) {
      int at = startInValue(document, value);
      firstIdAt = firstIdAt < 0 && place.valueIds().length > 0 ? at : firstIdAt;
      lastPersonalAt = personal ? at : lastPersonalAt;
    }
    if (lesson != null) {
      Skeletons.Fit fit = classifier.fit;
      lesson.add(
          new SkeletonPlan.Spot(
              place, applied, fit.landmark(start), fit.landmark(start + length), slots.clone()));
    }
  }

  /** Where a value starts in the outermost document, or the string that holds it does. */
  private static int startInValue(Document document, int value) {
    Document outer = document.outer();
    return outer == null ? document.tape().start(value) : startInValue(outer, document.string());
  }

  /** Also offers the value, if the place is one for ids. */
  private boolean isPersonal(
      Place place, Rule rule, byte[] json, int start, int length, int[] slots) {
    boolean harmless =
        json[start] == 'n'
            || (place.valueIds().length > 0
                && ids.readValue(json, start, length)
                && !offer(place.valueIds(), slots));
    return !harmless && !rule.isClear();
  }

  /** Whether a hole is an empty string, object or list. */
  boolean isEmpty(int hole) {
    if (found.holes.kind(hole) == Kind.JSON_VALUE && classifier.shape != null && repairs == null) {
      return JsonText.isEmpty(bytes, found.holes.start(hole), found.holes.length(hole));
    }
    return (found.holes.kind(hole).isJson() || found.holes.kind(hole).isBinary())
        ? found.empty.get(hole)
        : found.holes.length(hole) == 0;
  }

  /** The cast's slots where the trail has led: the owner's, and then one for each source of ids. */
  private int[] slotsOf(Rule owner, IdSource[] sources) {
    if (slots.length <= sources.length) {
      slots = new int[sources.length + 1];
    }
    slots[0] = owner.role() < 0 ? -1 : cast.slot(owner.role(), owner.bindingDepths(), tapes, trail);
    for (int source = 0; source < sources.length; source++) {
      slots[source + 1] = slotOf(sources[source]);
    }
    return slots;
  }

  private int slotOf(IdSource source) {
    return cast.slot(source.role(), source.bindingDepths(), tapes, trail);
  }

  private void name(Document document, int member, Place place, int depth) {
    Tape tape = document.tape();
    int[] slots = slotsOf(place.name(), place.nameIds());
    if (isListedName(erased, document, member)) {
      offerGone(place.nameIds());
      offerGoneOwner(place.name(), depth);
    }
    boolean harmless =
        tape.nameIsPlaceholder(member)
            || (place.nameIds().length > 0
                && ids.readName(tape, member)
                && !offer(place.nameIds(), slots));
    if (!harmless && !place.name().isClear()) {
      namesSealed[depth] = true;
      found.addName(document, member, depth, place, slots);
    }
  }

  /** Two entries of an Avro or Protobuf map can have one path, and only one be erased. */
  private boolean isListedName(@Nullable ErasedPaths paths, Document document, int value) {
    return paths != null
        && document.tape().hasOwnName(value)
        && document.tape().nameIsPlaceholder(value)
        && paths.contains(found.inKey, document, value, "~");
  }

  private void header(EventBatch events, int event, int header) {
    int nameStart = events.headerNameStart(event, header);
    int nameLength = events.headerNameLength(event, header);
    int start = events.headerValueStart(event, header);
    int length = events.headerValueLength(event, header);
    if (classifier.holdsKnownType(events, event, header)
        || (policy.readsFraming() && Framing.isHeader(events, event, header))) {
      return;
    }
    Place place = entity.headers().named().get(bytes, nameStart, nameLength);
    if (place == null && OwnHeaders.isReserved(events, event, header)) {
      place = entity.headers().place(OwnHeaders.servedName(events, event, header));
    }
    place = place == null ? entity.headers().other() : place;
    if (place.name().isUndeclared()) {
      // A record copied from another stream must be storable, however many people it names.
      if (OwnHeaders.isCopied(events, event, header)) {
        if (length >= 0) {
          found.addCopiedMark(start, length, header, place);
        }
        return;
      }
      if (!Utf8Names.isPlaceholder(bytes, nameStart, nameLength, header)
          && !classifier.isTypeHeader(events, event, header)) {
        found.add(Kind.HEADER_NAME, nameStart, nameLength, header, place.name(), place, slots);
      }
    }
    field(Kind.HEADER_VALUE, place, start, length, header, null);
  }

  private void field(
      Kind kind, Place place, int start, int length, int position, @Nullable Document decoded) {
    if (place.value().isClear() && place.valueIds().length == 0) {
      return;
    }
    if (!isHarmless(place, start, length, decoded) && !place.value().isClear()) {
      found.add(kind, start, length, position, place.value(), place, slots);
    }
  }

  /**
   * Offers a key or header as an id, and returns whether it is null or a placeholder.
   *
   * @param decoded the key under its schema, if it has one
   */
  private boolean isHarmless(Place place, int start, int length, @Nullable Document decoded) {
    IdSource[] sources = place.valueIds();
    int[] slots = slotsOf(place.value(), sources);
    if (length < 0 && erased != null && erased.contains(place.path())) {
      found.noteErased(place);
      offerGone(sources);
    }
    boolean placeholder = sources.length > 0;
    for (int n = 0; n < sources.length && length >= 0; n++) {
      PersonRule.Binary as = as(sources[n]);
      int suffix = entity.roles().get(sources[n].role()).dropLast();
      boolean read =
          (decoded != null && as == null && !decoded.tape().isContainer(0))
              ? ids.read(decoded, 0)
              : (suffix == 0 || length > suffix)
                  && ids.readBytes(bytes, start, length - suffix, as);
      if (!read) {
        placeholder = false;
        hasUnreadId = true;
      } else if (!ids.namesNobody()) {
        placeholder = false;
        offer(sources[n], slots[n + 1]);
      }
    }
    return length < 0 || placeholder;
  }

  /** Offers the id just read, and returns false if it is a placeholder, which needs no sealing. */
  private boolean offer(IdSource[] sources, int[] slots) {
    if (ids.namesNobody()) {
      return false;
    }
    for (int n = 0; n < sources.length; n++) {
      offer(sources[n], slots[n + 1]);
    }
    return true;
  }

  private void offer(IdSource source, int slot) {
    int part = cast.part(slot);
    if (cast.outranks(part, source.rank())) {
      return;
    }
    ids.hash(
        entity.idPrefixes().get(source.role()),
        entity.roles().get(source.role()).purpose(),
        policy.wasHexadecimal(entity, source));
    if (isOverridden) {
      cast.offerOverridden(part, source.rank(), ids.hash.hi, ids.hash.lo);
    } else {
      cast.offer(part, source.rank(), ids.hash.hi, ids.hash.lo);
    }
    if (ids.own != null) {
      cast.ownIds.put(new KeyId(ids.hash.hi, ids.hash.lo), ids.own);
    }
    if (ids.alias != null) {
      cast.aliases.add(ids.alias);
    }
    if (ids.former != null) {
      cast.formerIds.putIfAbsent(new KeyId(ids.hash.hi, ids.hash.lo), ids.former);
    }
  }

  /** An id that was erased names someone erased, so what a later policy makes theirs goes too. */
  private void offerGone(IdSource[] sources) {
    for (IdSource source : sources) {
      if (policy.isErasedWithItsPerson(entity, source)) {
        // What was erased at a clear place was an object, which may have been anyone's.
        boolean clear = policy.isAlwaysClear(entity, source);
        cast.offerGone(cast.part(slotOf(source)), clear ? EventPeople.LAST_RANK : source.rank());
      }
    }
  }

  /** An erased name may have been all that tied what is under it to its owner's id. */
  private void offerGoneOwner(Rule name, int depth) {
    if (name.role() < 0 || Arrays.stream(name.bindingDepths()).noneMatch(step -> step == depth)) {
      return;
    }
    List<IdSource> sources =
        IntStream.range(0, entity.roles().get(name.role()).ids().size())
            .mapToObj(rank -> new IdSource(name.role(), rank, name.bindingDepths()))
            .toList();
    if (sources.stream().allMatch(source -> policy.isErasedWithItsPerson(entity, source))) {
      cast.offerGone(cast.part(slotOf(sources.getFirst())), EventPeople.LAST_RANK);
    }
  }

  /** An erased object may have held an id. Any id that is still there outranks that guess. */
  private void offerGoneBelow(Place place, Rule owner, int depth) {
    for (Place child : place.namedBelow()) {
      for (IdSource source : child.valueIds()) {
        boolean bound = Arrays.stream(source.bindingDepths()).allMatch(step -> step <= depth);
        if (bound
            && (owner.role() < 0 || owner.role() == source.role())
            && policy.isErasedWithItsPerson(entity, source)) {
          cast.offerGone(cast.part(slotOf(source)), EventPeople.LAST_RANK);
        }
      }
      offerGoneBelow(child, owner, depth);
    }
  }
}
