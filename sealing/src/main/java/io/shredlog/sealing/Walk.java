package io.shredlog.sealing;

import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Finding.Reason;
import io.shredlog.sealing.Holes.Kind;
import io.shredlog.sealing.json.JsonDocument;
import io.shredlog.sealing.json.JsonRepair;
import io.shredlog.sealing.json.JsonTape;
import io.shredlog.sealing.json.JsonText;
import io.shredlog.sealing.json.Names;
import io.shredlog.sealing.json.Skeletons;
import io.shredlog.sealing.policy.Entity;
import io.shredlog.sealing.policy.Place;
import io.shredlog.sealing.policy.Place.IdSource;
import io.shredlog.sealing.policy.Rule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Follows an entity's rules through one event, and gathers its ids and its personal spans. Call
 * {@link #begin}, which takes the key, then one of the methods for the value, then {@link #finish}.
 *
 * <p>Invariant: a null and a placeholder name are never holes and never ids. So a masked event
 * attributes like its original, less what is gone, and can be masked again or sealed.
 */
final class Walk {
  // A hole's owner is a part in the cast, or one of these.
  static final int UNDECLARED = -1;
  static final int COPIED_MARK = -2;

  /** Less a part: an undeclared object that stands where that part's id should be. */
  static final int EXPANDED_ID = -3;

  private static final int MOST_JSON_HOLES = 250_000;

  /** The entity whose rules are being followed. */
  Entity entity;

  final Cast cast = new Cast();
  final Holes found = new Holes();

  /** What is wrong with a document in the key or in a string, or with the number of holes. */
  @Nullable Reason damage;

  /** The path of each hole found, kept only while an event is gone over again to name a finding. */
  @Nullable List<String> foundPaths;

  /** The roles whose id has its place in a hole. Kept only when {@link #foundPaths} are. */
  final BitSet idsInHoles = new BitSet();

  /** Takes each document that had to be rebuilt. If null, a damaged one is only noted. */
  @Nullable List<JsonRepair> repairs;

  /** The parts whose id is there and could not be read, in a document that was rebuilt. */
  final BitSet unreadable = new BitSet();

  // The holes that were walked to, and whose JSON is empty. Their spans may be escaped.
  private final BitSet empty = new BitSet();

  private final Classifier classifier;
  private final IdReader ids;
  private final JsonDocument key = new JsonDocument();

  // The value at each depth on the way to the one being visited, and the tape that it is on.
  private final int[] trail = new int[128];
  private final JsonTape[] tapes = new JsonTape[128];

  private @Nullable ErasedPaths erased;
  private int[] slots = new int[4];
  private int jsonHoles;
  private boolean inKey;
  private byte[] bytes = new byte[0];

  /** The spots that the walk has met, while it is learning a shape. */
  private @Nullable List<Shape.Spot> lesson;

  Walk(StreamRules rules, Classifier classifier) {
    this.classifier = classifier;
    this.entity = rules.policy().compiled().unknown();
    this.ids = new IdReader(rules);
  }

  void release() {
    key.release();
  }

  @SuppressWarnings("ReferenceEquality")
  void begin(Entity entity, EventBatch events, int event, @Nullable ErasedPaths erased) {
    if (bytes != events.bytes()) {
      bytes = events.bytes();
    }
    this.entity = entity;
    this.erased = erased;
    cast.reset(entity.idPrefixes().size());
    found.clear();
    if (!empty.isEmpty()) {
      empty.clear();
    }
    idsInHoles.clear();
    jsonHoles = 0;
    damage = null;
    int start = events.keyStart(event);
    int length = events.keyLength(event);
    if (entity.keyIsJson()) {
      jsonKey(entity.key(), start, length);
    } else {
      field(Kind.KEY, entity.key(), start, length, 0);
    }
  }

  /** Takes the value, as the classifier has read it. */
  void value(int start, int length) {
    if (entity.json() && classifier.shape != null) {
      follow(classifier.shape);
    } else if (entity.json() && classifier.scanned()) {
      walkAll(start, length);
    } else if (!entity.json() && length > 0) {
      field(Kind.VALUE, entity.value(), start, length, 0);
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
  }

  private void jsonKey(Place place, int start, int length) {
    if (length < 0 && erased != null && erased.contains(place.path())) {
      offerGoneBelow(place, place.value(), 0);
    }
    boolean readable = length > 0 && canWalk(key, key.scan(bytes, start, length));
    boolean inParts = readable && key.tape.isContainer(0) && place.keepsContainer();
    boolean harmless = !inParts && isHarmless(place, start, length);
    Rule rule = ruleForUnread(place);
    if (!inParts && !harmless && length > 0 && !rule.isClear()) {
      hole(Kind.KEY, start, length, 0, rule, place, slots);
    }
    if (readable) {
      inKey = true;
      trail[0] = 0;
      tapes[0] = key.tape;
      walkChildren(key, 0, place, 0);
      inKey = false;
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
    damage = damage != null ? damage : Reason.of(result);
    if (Classifier.isOnTape(result) || repairs == null) {
      return Classifier.isOnTape(result);
    }
    JsonRepair repair = document.repair();
    repairs.add(repair);
    byte[] first = repair.documents().getFirst();
    return Classifier.isOnTape(document.scan(first, 0, first.length));
  }

  private void follow(Shape shape) {
    for (Shape.Spot spot : shape.spots()) {
      int start = classifier.fit.position(spot.start());
      int length = classifier.fit.position(spot.end()) - start;
      if (isPersonal(spot.place(), spot.rule(), bytes, start, length, spot.slots())) {
        hole(Kind.JSON_VALUE, start, length, 0, spot.rule(), spot.place(), spot.slots());
      }
    }
  }

  private void walkAll(int valueStart, int valueLength) {
    // A shape holds the numbers of wildcards' bindings, and a key's would shift them.
    boolean fixed = !entity.keyIsJson() || !hasWildcards();
    lesson = fixed && classifier.beginLesson(entity, valueStart) ? new ArrayList<>() : null;
    value(classifier.value);
    if (lesson != null) {
      var shape = new Shape(entity, lesson.toArray(Shape.Spot[]::new));
      classifier.learn(bytes, valueStart + valueLength, shape);
      lesson = null;
    }
  }

  private boolean hasWildcards() {
    return entity.roles().stream().anyMatch(role -> role.wildcards() > 0);
  }

  private void walk(JsonDocument document, int value, Place place, int depth) {
    JsonTape tape = document.tape;
    trail[depth] = value;
    if (tapes[depth] != tape) {
      tapes[depth] = tape;
    }
    if ((!place.name().isClear() || place.nameIds().length > 0) && tape.isMember(value)) {
      // A name that matters is likely someone's own, so its skeleton is not one to keep.
      lesson = null;
      name(document, value, place);
    }
    if (erased != null
        && tape.isNull(value)
        && (place.valueIds().length > 0 || place.children() != null || place.inside() != null)
        && erased.contains(inKey, document, value, "")) {
      offerGone(place.valueIds());
      offerGoneBelow(place, place.value(), depth);
    }
    if (tape.isContainer(value)) {
      container(document, value, place, depth);
    } else if (place.inside() != null) {
      lesson = null;
      string(document, value, place, depth);
    } else if (!place.value().isClear() || place.valueIds().length > 0) {
      visit(document, value, place, place.value());
    }
  }

  private void container(JsonDocument document, int value, Place place, int depth) {
    JsonTape tape = document.tape;
    if (place.keepsContainer()) {
      walkChildren(document, value, place, depth);
      return;
    }
    if (!place.value().isClear()) {
      visit(document, value, place, place.value());
    } else if (place.scalarsOnly() && tape.isObject(value)) {
      undeclaredIfFilled(document, value, place);
    } else if (place.scalarsOnly()) {
      for (int child = value + 1; child < tape.after(value); child = tape.after(child)) {
        undeclaredIfFilled(document, child, place);
      }
    }
    walkChildren(document, value, place, depth);
  }

  private void undeclaredIfFilled(JsonDocument document, int value, Place place) {
    if (document.tape.after(value) > value + 1) {
      visit(document, value, place, Rule.UNDECLARED);
    }
  }

  private void walkChildren(JsonDocument document, int value, Place place, int depth) {
    JsonTape tape = document.tape;
    Place.Children children = place.children();
    if (children == null) {
      return;
    }
    boolean scalarsAreClear =
        place.scalarsOnly() && !tape.isObject(value) && children.other().value().isUndeclared();
    for (int child = value + 1, end = tape.after(value); child < end; child = tape.after(child)) {
      Place named = tape.isMember(child) ? tape.byName(child, children.named()) : null;
      if (!scalarsAreClear || tape.isContainer(child) || children.other().inside() != null) {
        walk(document, child, named == null ? children.other() : named, depth + 1);
      }
    }
  }

  /** A scalar where the policy expects JSON in a string. */
  private void string(JsonDocument document, int value, Place place, int depth) {
    boolean text = document.tape.isString(value);
    if (text && document.tape.length(value) == 2) {
      return;
    }
    boolean readable = text && canWalk(document.inner(), document.scanInside(value));
    if (!readable || !place.structure()) {
      visit(document, value, place, text ? ruleForUnread(place) : place.value());
    }
    if (readable) {
      walk(document.inner(), 0, Objects.requireNonNull(place.inside()), depth + 1);
    }
  }

  /** Takes the id from a JSON value, if it is one, and makes it a hole, if it is personal. */
  private void visit(JsonDocument document, int value, Place place, Rule rule) {
    int start = document.tape.start(value);
    int length = document.tape.length(value);
    int[] slots = slotsOf(rule, place.valueIds());
    int from = repairs == null ? document.inRecord(start) : 0;
    boolean isType = repairs == null && from == classifier.typeStart;
    Rule applied = isType ? Rule.CLEAR : rule;
    if (repairs != null && document.bytes()[start] == JsonRepair.UNREADABLE) {
      for (int source = 0; source < place.valueIds().length; source++) {
        unreadable.set(cast.part(slots[source + 1]));
      }
    }
    if (isPersonal(place, applied, document.bytes(), start, length, slots)) {
      empty.set(found.size(), JsonText.isEmpty(document.bytes(), start, length));
      hole(
          inKey ? Kind.KEY_JSON_VALUE : Kind.JSON_VALUE,
          from,
          repairs == null ? document.inRecord(start + length) - from : 0,
          Holes.nested(0, document.nesting()),
          applied,
          place,
          slots);
    }
    if (lesson != null) {
      Skeletons.Fit fit = classifier.fit;
      lesson.add(
          new Shape.Spot(
              place, applied, fit.landmark(start), fit.landmark(start + length), slots.clone()));
    }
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
    if (found.kind(hole) == Kind.JSON_VALUE && classifier.shape != null && repairs == null) {
      return JsonText.isEmpty(bytes, found.start(hole), found.length(hole));
    }
    return found.kind(hole).isJson() ? empty.get(hole) : found.length(hole) == 0;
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

  private void name(JsonDocument document, int member, Place place) {
    JsonTape tape = document.tape;
    int[] slots = slotsOf(place.name(), place.nameIds());
    if (erased != null
        && place.nameIds().length > 0
        && erased.contains(inKey, document, member, "~")) {
      offerGone(place.nameIds());
    }
    boolean harmless =
        tape.nameIsPlaceholder(member)
            || (place.nameIds().length > 0
                && ids.readName(tape, member)
                && !offer(place.nameIds(), slots));
    if (!harmless && !place.name().isClear()) {
      int start = tape.nameStart(member);
      int from = repairs == null ? document.inRecord(start) : 0;
      hole(
          inKey ? Kind.KEY_JSON_NAME : Kind.JSON_NAME,
          from,
          repairs == null ? document.inRecord(start + tape.nameLength(member)) - from : 0,
          Holes.nested(tape.position(member), document.nesting()),
          place.name(),
          place,
          slots);
    }
  }

  private void header(EventBatch events, int event, int header) {
    int nameStart = events.headerNameStart(event, header);
    int nameLength = events.headerNameLength(event, header);
    int start = events.headerValueStart(event, header);
    int length = events.headerValueLength(event, header);
    if (classifier.holdsKnownType(events, event, header)) {
      return;
    }
    Place place = entity.headers().named().get(bytes, nameStart, nameLength);
    if (place == null && Marks.isReserved(events, event, header)) {
      place = entity.headers().place(Marks.servedName(events, event, header));
    }
    place = place == null ? entity.headers().other() : place;
    if (place.name().isUndeclared()) {
      // A record copied from another stream must be storable, however many people it names.
      if (Marks.isCopied(events, event, header)) {
        if (length >= 0) {
          found.add(Kind.HEADER_VALUE, start, length, header, COPIED_MARK);
          notePath(place.path());
        }
        return;
      }
      if (!Names.isPlaceholder(bytes, nameStart, nameLength, header)
          && !classifier.isTypeHeader(events, event, header)) {
        hole(Kind.HEADER_NAME, nameStart, nameLength, header, place.name(), place, slots);
      }
    }
    field(Kind.HEADER_VALUE, place, start, length, header);
  }

  private void field(Kind kind, Place place, int start, int length, int position) {
    if (place.value().isClear() && place.valueIds().length == 0) {
      return;
    }
    if (!isHarmless(place, start, length) && !place.value().isClear()) {
      hole(kind, start, length, position, place.value(), place, slots);
    }
  }

  /** Offers a key or header as an id, and returns whether it is null or a placeholder. */
  private boolean isHarmless(Place place, int start, int length) {
    IdSource[] sources = place.valueIds();
    int[] slots = slotsOf(place.value(), sources);
    if (length < 0 && erased != null && erased.contains(place.path())) {
      offerGone(sources);
    }
    boolean placeholder = sources.length > 0;
    for (int n = 0; n < sources.length && length >= 0; n++) {
      if (!ids.readBytes(bytes, start, length, entity.roles().get(sources[n].role()).as())) {
        placeholder = false;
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
    ids.hash(entity.idPrefixes().get(source.role()));
    cast.offer(part, source.rank(), ids.hash.hi, ids.hash.lo);
    if (ids.former != null) {
      cast.formerIds.putIfAbsent(new KeyId(ids.hash.hi, ids.hash.lo), ids.former);
    }
  }

  /** An id that was erased names someone erased, so what a later policy makes theirs goes too. */
  private void offerGone(IdSource[] sources) {
    for (IdSource source : sources) {
      cast.offerGone(cast.part(slotOf(source)), source.rank());
    }
  }

  private static List<Place> namedBelow(Place place) {
    var below = new ArrayList<Place>();
    Place.Children children = place.children();
    if (children != null) {
      children.named().names().forEach(name -> below.add(children.place(name)));
    }
    if (place.inside() != null) {
      below.add(place.inside());
    }
    return below;
  }

  /** An erased object may have held an id. Any id that is still there outranks that guess. */
  private void offerGoneBelow(Place place, Rule owner, int depth) {
    for (Place child : namedBelow(place)) {
      for (IdSource source : child.valueIds()) {
        boolean bound = Arrays.stream(source.bindingDepths()).allMatch(step -> step <= depth);
        if (bound && (owner.role() < 0 || owner.role() == source.role())) {
          cast.offerGone(cast.part(slotOf(source)), Cast.LAST_RANK);
        }
      }
      offerGoneBelow(child, owner, depth);
    }
  }

  private void hole(
      Kind kind, int start, int length, int position, Rule rule, Place place, int[] slots) {
    if (kind.isJson() && ++jsonHoles > MOST_JSON_HOLES) {
      damage = Reason.TOO_COMPLEX;
      return;
    }
    int owner;
    if (!rule.isUndeclared()) {
      owner = cast.part(slots[0]);
    } else if (place.scalarsOnly() && place.valueIds().length > 0 && !kind.isName()) {
      owner = EXPANDED_ID - cast.part(slots[1]);
    } else {
      owner = UNDECLARED;
    }
    found.add(kind, start, length, position, owner);
    notePath(rule.isUndeclared() ? place.path() : rule.path());
    if (foundPaths != null && !kind.isName()) {
      noteIdsIn(place);
    }
  }

  private void noteIdsIn(Place place) {
    Arrays.stream(place.valueIds()).forEach(source -> idsInHoles.set(source.role()));
    namedBelow(place).forEach(this::noteIdsIn);
  }

  private void notePath(String path) {
    if (foundPaths != null) {
      foundPaths.add(path);
    }
  }
}
