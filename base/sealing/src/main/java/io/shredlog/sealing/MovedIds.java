package io.shredlog.sealing;

import io.shredlog.records.EventBatch;
import io.shredlog.sealing.PersonalSpans.Kind;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.json.Document;
import io.shredlog.sealing.json.JsonDocument;
import io.shredlog.sealing.json.Tape;
import io.shredlog.sealing.policy.FieldPath;
import io.shredlog.sealing.schema.Payload;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Finds a missing id that has kept {@linkplain IdNames.Own its own name} in whatever is undeclared,
 * JSON within a string, a key or a header included. A null in its old place doesn't excuse that.
 */
final class MovedIds {
  private static final int MOST_NESTING = 4;

  /** Reading a string's JSON takes several times its size, and no policy has asked for it. */
  private static final int MOST_UNDECLARED_BYTES = 1 << 20;

  private final Walk walk;
  private final Classifier classifier;
  private final BiConsumer<Integer, Integer> found;
  private final Map<FieldPath, IdNames.Own> ownNames = new HashMap<>();
  private final JsonDocument whole = new JsonDocument();

  private List<IdNames.Own> names = List.of();
  private BitSet undeclared = new BitSet();
  private int eventStart;
  private int role;

  /** It reports where in the record each find starts and ends. */
  MovedIds(Walk walk, Classifier classifier, BiConsumer<Integer, Integer> found) {
    this.walk = walk;
    this.classifier = classifier;
    this.found = found;
  }

  /**
   * Searches the event that has just been walked, and whose value is on its tape if it has paths.
   *
   * @param undeclared the undeclared values' bytes, from the event's start
   */
  void search(int role, BitSet undeclared, EventBatch events, int event, int headers) {
    this.role = role;
    this.undeclared = undeclared;
    eventStart = events.bodyStart(event);
    names =
        walk.entity.roles().get(role).ids().stream()
            .map(id -> ownNames.computeIfAbsent(id, path -> IdNames.ownOf(path.steps())))
            .toList();
    if (classifier.value.isPresent() && walk.entity.json()) {
      search(classifier.value.document(), "");
    }
    Payload key = walk.keyOnTape();
    if (key != null) {
      search(key.document(), "");
    }
    var headerAt = new HashMap<Integer, Integer>();
    for (int header = 0; header < headers; header++) {
      if (events.headerValueLength(event, header) > 0) {
        headerAt.put(events.headerValueStart(event, header), header);
      }
    }
    PersonalSpans holes = walk.found.holes;
    for (int hole = 0; hole < holes.size(); hole++) {
      Kind kind = holes.kind(hole);
      if ((kind == Kind.KEY || kind == Kind.VALUE || kind == Kind.HEADER_VALUE)
          && holes.owner(hole) == FoundHoles.UNDECLARED
          && holes.length(hole) > 0
          && holes.length(hole) <= MOST_UNDECLARED_BYTES
          && Classifier.isOnTape(
              whole.scan(events.bytes(), holes.start(hole), holes.length(hole)))) {
        Integer header = headerAt.get(holes.start(hole));
        String name = header == null ? "" : OwnHeaders.servedName(events, event, header);
        search(whole, IdNames.lettersOf(name));
      }
    }
    whole.release();
  }

  /** Whether a header's name and value, of the event last searched, would be such an id. */
  boolean isId(String name, byte[] bytes, int start, int length) {
    return names.stream().anyMatch(own -> own.is(name, () -> ""))
        && walk.ids.readBytes(bytes, start, length, null)
        && namesAnother();
  }

  /** The holder is the letters of the name of the string or header that the document is in. */
  private void search(Document document, String holder) {
    Tape tape = document.tape();
    var over = new Holders(tape, holder, new HashMap<>());
    for (int value = 0; value < tape.after(0); value++) {
      if (tape.isNull(value) || tape.isEmpty(value)) {
        continue;
      }
      int start = document.inRecord(tape.start(value));
      int end = document.inRecord(tape.start(value) + tape.length(value));
      if (start < eventStart) {
        continue;
      }
      boolean isUndeclared = undeclared.get(start - eventStart);
      if (isUndeclared && hasOwnName(tape, value, over) && mayNameAnother(document, value)) {
        found.accept(start, end);
      } else if (tape.canHoldJson(value)
          && document.nesting() < MOST_NESTING
          && (isUndeclared
              ? tape.length(value) <= MOST_UNDECLARED_BYTES
              : !undeclared.get(start - eventStart, end - eventStart).isEmpty())
          && Classifier.isOnTape(document.scanInside(value))) {
        search(document.inner(), over.lettersOf(value));
      }
    }
  }

  private boolean hasOwnName(Tape tape, int value, Holders over) {
    if (!tape.isMember(value)) {
      return false;
    }
    String name = tape.name(value);
    return names.stream().anyMatch(own -> own.is(name, () -> over.lettersOf(tape.parent(value))));
  }

  /** The names over a document's values. Each is read once, however much it has. */
  private record Holders(Tape tape, String ofDocument, Map<Integer, String> known) {
    /** Those of the nearest member that is the value or has it. */
    String lettersOf(int value) {
      int at = value;
      while (at > 0 && !tape.isMember(at)) {
        at = tape.parent(at);
      }
      return at > 0
          ? known.computeIfAbsent(at, member -> IdNames.lettersOf(tape.name(member)))
          : ofDocument;
    }
  }

  private boolean mayNameAnother(Document document, int value) {
    return document.tape().isContainer(value) || (walk.ids.read(document, value) && namesAnother());
  }

  /** A copy of the id of someone whom the event names does go with their erasure. */
  private boolean namesAnother() {
    IdReader ids = walk.ids;
    if (ids.namesNobody()) {
      return false;
    }
    ids.hash(walk.entity.idPrefixes().get(role), null, false);
    return walk.cast.people.indexOf(ids.hash.hi, ids.hash.lo) < 0
        && !walk.cast.ownIds.containsValue(new KeyId(ids.hash.hi, ids.hash.lo));
  }
}
