package io.shredlog.sealing;

import io.shredlog.sealing.PersonalSpans.Kind;
import io.shredlog.sealing.json.Document;
import io.shredlog.sealing.json.JsonText;
import io.shredlog.sealing.json.Tape;
import io.shredlog.sealing.policy.Place;
import io.shredlog.sealing.policy.Rule;
import io.shredlog.sealing.schema.BinaryTape;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The holes that a {@link Walk} has found in one event, each owned by a part in the cast, up to the
 * limits on one event. A rule's {@code slots} are those of {@link Walk#slotsOf}.
 */
final class FoundHoles {
  // A hole's owner is a part in the cast, or one of these.
  static final int UNDECLARED = -1;
  static final int COPIED_MARK = -2;

  /** Less a part: an undeclared object that stands where that part's id should be. */
  static final int EXPANDED_ID = -3;

  private static final int MOST_INNER_HOLES = 250_000;

  // A sealed event lists the paths of its binary holes, and they can be far longer than the event.
  private static final int MOST_PATH_BYTES = 8 << 20;
  static final int FREE_PATH_BYTES = 64 << 10;
  private static final int MOST_PATH_BYTES_A_BYTE = 256;

  private static final byte[] NULL = JsonText.bytesOf("null");

  final PersonalSpans holes = new PersonalSpans();

  /** The path of each hole, kept only while an event is gone over again to name a finding. */
  @Nullable List<String> paths;

  /** The roles whose id has its place in a hole. Kept only when {@link #paths} are. */
  final BitSet idsInHoles = new BitSet();

  /** The holes that were walked to, and are empty. The spans of those in JSON may be escaped. */
  final BitSet empty = new BitSet();

  /** Whether the event is past a limit, so that some holes are left out. */
  boolean tooMany;

  /** Whether a hole in Avro or Protobuf is a name, so that the holes may be out of order. */
  boolean hasBinaryName;

  /** By the kind of its holes, each Protobuf document whose fields came out of numbered order. */
  final Map<Kind, BinaryTape> reordered = new EnumMap<>(Kind.class);

  /** The size of the paths of the holes in Avro or Protobuf. */
  int pathBytes;

  /** Whether the walk is in the key's document. */
  boolean inKey;

  private final EventPeople cast;
  private final Tape[] tapes;
  final BinaryHoles binary;
  private long mostPathBytes;
  private int innerHoles;
  private boolean isRebuilt;

  /** The arrays are the walk's, and say where it is. */
  FoundHoles(EventPeople cast, Tape[] tapes, int[] trail, boolean[] namesSealed) {
    this.cast = cast;
    this.tapes = tapes;
    this.binary = new BinaryHoles(tapes, trail, namesSealed);
  }

  /**
   * Starts on an event.
   *
   * @param isMasked if so it is shorter than the one that was accepted, and its size sets no limit
   * @param isRebuilt whether its documents may be repaired ones, which are nowhere in the record
   */
  void begin(int eventBytes, boolean isMasked, boolean isRebuilt) {
    this.isRebuilt = isRebuilt;
    holes.clear();
    if (!empty.isEmpty()) {
      empty.clear();
    }
    idsInHoles.clear();
    binary.begin();
    innerHoles = 0;
    tooMany = false;
    hasBinaryName = false;
    if (!reordered.isEmpty()) {
      reordered.clear();
    }
    pathBytes = 0;
    long earned = FREE_PATH_BYTES + (long) MOST_PATH_BYTES_A_BYTE * eventBytes;
    mostPathBytes = isMasked ? MOST_PATH_BYTES : Math.min(MOST_PATH_BYTES, earned);
  }

  /** Adds a hole that is not in Avro or Protobuf, and returns whether it did. */
  boolean add(Kind kind, int start, int length, int position, Rule rule, Place place, int[] slots) {
    if (kind.isJson() && ++innerHoles > MOST_INNER_HOLES) {
      tooMany = true;
      return false;
    }
    holes.add(kind, start, length, position, ownerOf(kind.isName(), rule, place, slots));
    note(kind.isName(), rule, place);
    return true;
  }

  void addCopiedMark(int start, int length, int header, Place place) {
    holes.add(Kind.HEADER_VALUE, start, length, header, COPIED_MARK);
    if (paths != null) {
      paths.add(place.path());
    }
  }

  /** Adds the JSON value at that depth of the trail, which may be inside Avro or Protobuf. */
  void addJson(Document document, int value, int depth, Rule rule, Place place, int[] slots) {
    Tape tape = document.tape();
    int start = inRecord(document, tape.start(value));
    int length = inRecord(document, tape.start(value) + tape.length(value)) - start;
    boolean added;
    if (tapes[0] instanceof BinaryTape) {
      added =
          !tooMany
              && add(binary.site(inKey, depth, false, NULL), start, length, rule, place, slots);
    } else {
      Kind kind = inKey ? Kind.KEY_JSON_VALUE : Kind.JSON_VALUE;
      added =
          add(kind, start, length, PersonalSpans.nested(0, document.nesting()), rule, place, slots);
    }
    if (added) {
      empty.set(holes.size() - 1, tape.isEmpty(value));
    }
  }

  /** Adds the name of the member at that depth of the trail. */
  void addName(Document document, int member, int depth, Place place, int[] slots) {
    Tape tape = document.tape();
    int start = inRecord(document, tape.nameStart(member));
    int length = inRecord(document, tape.nameStart(member) + tape.nameLength(member)) - start;
    if (!(tapes[0] instanceof BinaryTape)) {
      Kind kind = inKey ? Kind.KEY_JSON_NAME : Kind.JSON_NAME;
      int position = PersonalSpans.nested(tape.position(member), document.nesting());
      add(kind, start, length, position, place.name(), place, slots);
    } else if (!tooMany) {
      hasBinaryName = true;
      byte[] blank = BinaryHoles.blankName(document, member);
      add(binary.site(inKey, depth, true, blank), start, length, place.name(), place, slots);
    }
  }

  /**
   * The site of the binary value at that depth of the trail, or null if the document is going to be
   * sealed whole. The empty values of a damaged one's types may be vast.
   *
   * @param typedBySchema whether the name of the whole value's type may be the entity type
   */
  BinaryHoles.@Nullable Site site(BinaryTape tape, int value, int depth, boolean typedBySchema) {
    if (tooMany || !tape.isValid()) {
      return null;
    }
    boolean isType = typedBySchema && value == 0 && !inKey;
    return binary.site(inKey, depth, false, isType ? tape.blankOfSameType() : tape.blank(value));
  }

  void addBinary(BinaryTape tape, BinaryShape.Spot spot, BinaryHoles.Site site) {
    int value = spot.value();
    if (add(
            tape,
            site,
            tape.start(value),
            tape.length(value),
            spot.rule(),
            spot.place(),
            spot.slots())
        && tape.isEmpty(value)) {
      empty.set(holes.size() - 1);
    }
  }

  private boolean add(
      BinaryHoles.Site site, int start, int length, Rule rule, Place place, int[] slots) {
    return add((BinaryTape) tapes[0], site, start, length, rule, place, slots);
  }

  /** Adds a hole in Avro or Protobuf, after any lengths around it. */
  private boolean add(
      BinaryTape tape,
      BinaryHoles.Site site,
      int start,
      int length,
      Rule rule,
      Place place,
      int[] slots) {
    int path = site.note().path().length;
    if (++innerHoles > MOST_INNER_HOLES || path > mostPathBytes - pathBytes) {
      tooMany = true;
      return false;
    }
    pathBytes += path;
    int level = binary.enclose(tape, site, inKey, holes);
    while (paths != null && paths.size() < holes.size()) {
      paths.add("");
    }
    holes.setNote(holes.size(), site.note());
    Kind kind = inKey ? Kind.KEY_BINARY : Kind.BINARY;
    if (tape.isReordered()) {
      reordered.put(kind, tape);
    }
    holes.add(kind, start, length, level, ownerOf(site.isName(), rule, place, slots));
    note(site.isName(), rule, place);
    return true;
  }

  private int inRecord(Document document, int position) {
    return isRebuilt ? 0 : document.inRecord(position);
  }

  private int ownerOf(boolean isName, Rule rule, Place place, int[] slots) {
    if (!rule.isUndeclared()) {
      return cast.part(slots[0]);
    }
    boolean standsForId = place.scalarsOnly() && place.valueIds().length > 0 && !isName;
    return standsForId ? EXPANDED_ID - cast.part(slots[1]) : UNDECLARED;
  }

  private void note(boolean isName, Rule rule, Place place) {
    if (paths != null) {
      paths.add(rule.isUndeclared() ? place.path() : rule.path());
      if (!isName) {
        noteIdsIn(place);
      }
    }
  }

  /** An erased value counts as the hole that it was, so that masking changes no other. */
  void noteErased(Place place) {
    if (paths != null) {
      noteIdsIn(place);
    }
  }

  private void noteIdsIn(Place place) {
    Arrays.stream(place.valueIds()).forEach(source -> idsInHoles.set(source.role()));
    place.namedBelow().forEach(this::noteIdsIn);
  }
}
