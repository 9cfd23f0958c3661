package io.shredlog.sealing;

import io.shredlog.records.EventBatch;
import io.shredlog.sealing.PersonalSpans.Kind;
import io.shredlog.sealing.json.JsonDocument;
import io.shredlog.sealing.json.JsonTape;
import io.shredlog.sealing.json.JsonText;
import io.shredlog.sealing.json.Utf8Names;
import io.shredlog.sealing.policy.FieldPath;
import io.shredlog.sealing.schema.Framing;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Names some of one event's holes by their paths. Every name that is itself a hole is shown as its
 * placeholder, so an event and its stored form give the same paths.
 *
 * <p>So is a long name in a large document, which the paths below it would otherwise repeat without
 * bound. That goes by what sealing and masking leave as it is, for the same reason.
 */
final class HolePaths {
  /** A step of up to this many bytes, as the header quotes it, always has its name. */
  private static final int SHORT_STEP_BYTES = 72;

  /** A longer one has it if this many bytes would hold it once for each value of its document. */
  private static final int REPEATED_STEP_BYTES = 64 << 10;

  private final PersonalSpans holes;
  private final int endHole;
  private final IntPredicate wanted;
  private final Consumer<String> paths;
  private int hole;

  private HolePaths(
      PersonalSpans holes,
      int firstHole,
      int endHole,
      IntPredicate wanted,
      Consumer<String> paths) {
    this.holes = holes;
    this.hole = firstHole;
    this.endHole = endHole;
    this.wanted = wanted;
    this.paths = paths;
  }

  /** Gives the path of each wanted hole in the range. It reads JSON into the spare document. */
  static void name(
      PersonalSpans holes,
      int firstHole,
      int endHole,
      IntPredicate wanted,
      EventBatch events,
      int event,
      JsonDocument spare,
      Consumer<String> paths) {
    new HolePaths(holes, firstHole, endHole, wanted, paths).nameAll(events, event, spare);
  }

  private void nameAll(EventBatch events, int event, JsonDocument spare) {
    int sealedHeader = -1;
    while (hole < endHole) {
      Kind kind = holes.kind(hole);
      if (kind.isBinary()) {
        give(wanted.test(hole) ? new String(holes.note(hole).path(), StandardCharsets.UTF_8) : "");
      } else if (kind.isJson()) {
        boolean inKey = kind.isInKey();
        int start = inKey ? events.keyStart(event) : events.valueStart(event);
        int length = inKey ? events.keyLength(event) : events.valueLength(event);
        int prefix = Framing.prefixLength(events.bytes(), start, length);
        if (length > 0
            && Classifier.isOnTape(spare.scan(events.bytes(), start + prefix, length - prefix))) {
          nameIn(
              spare,
              inKey ? FieldPath.KEY_ROOT : "$",
              Math.max(SHORT_STEP_BYTES, REPEATED_STEP_BYTES / valuesAroundHoles(spare.tape)));
        }
        // The reader library may be given a record without its key.
        while (hole < endHole && holes.kind(hole).isJson() && holes.kind(hole).isInKey() == inKey) {
          give(inKey ? "key" : "value");
        }
      } else if (kind == Kind.KEY || kind == Kind.VALUE) {
        give(kind == Kind.KEY ? "key" : "value");
      } else {
        int header = holes.position(hole);
        sealedHeader = kind.isName() ? header : sealedHeader;
        String name =
            sealedHeader == header
                ? Utf8Names.placeholder(header)
                : OwnHeaders.servedName(events, event, header);
        give("header:" + name + (kind.isName() ? "~" : ""));
      }
    }
  }

  /** How many values the stored form has, where each hole is one. */
  private int valuesAroundHoles(JsonTape tape) {
    int values = 0;
    int next = hole;
    for (int value = 0; value < tape.count(); values++) {
      while (isJsonHole(next) && holes.start(next) < tape.start(value)) {
        next++;
      }
      value =
          isJsonHole(next) && holes.start(next) == tape.start(value)
              ? tape.after(value)
              : value + 1;
    }
    return values;
  }

  private void nameIn(JsonDocument document, String root, int longestStep) {
    JsonTape tape = document.tape;
    var sealedNames = new BitSet();
    var trail = new Trail(root, tape, sealedNames, longestStep);
    var intoStrings = new Trail(root, tape, sealedNames, SHORT_STEP_BYTES);
    for (int value = 0; value < tape.count() && isJsonHoleLeft(); value++) {
      if (tape.isMember(value) && holes.start(hole) == document.inRecord(tape.nameStart(value))) {
        sealedNames.set(value);
        give(wanted.test(hole) ? trail.to(value) + "~" : "");
      }
      int start = document.inRecord(tape.start(value));
      if (!isJsonHoleLeft() || holes.start(hole) < start) {
        return;
      }
      if (holes.start(hole) == start) {
        give(wanted.test(hole) ? trail.to(value) : "");
      } else if (tape.isString(value)
          && holes.start(hole) < document.inRecord(tape.start(value) + tape.length(value))
          && Classifier.isOnTape(document.scanInside(value))) {
        String inside = intoStrings.to(value) + FieldPath.INSIDE;
        nameIn(document.inner(), inside, SHORT_STEP_BYTES);
      }
    }
  }

  private boolean isJsonHoleLeft() {
    return isJsonHole(hole);
  }

  private boolean isJsonHole(int number) {
    return number < endHole && holes.kind(number).isJson();
  }

  /** Moves past the present hole. */
  private void give(String path) {
    if (wanted.test(hole++)) {
      paths.accept(path);
    }
  }

  /** The paths of a document's values, asked for in order. Each step is spelt once. */
  private static final class Trail {
    /** A value on the way to the last one, and the length of its path. */
    private record Step(int value, int end) {}

    private final ArrayDeque<Step> steps = new ArrayDeque<>();
    private final StringBuilder path;
    private final JsonTape tape;
    private final BitSet sealedNames;
    private final int longestStep;

    Trail(String root, JsonTape tape, BitSet sealedNames, int longestStep) {
      this.path = new StringBuilder(root);
      this.tape = tape;
      this.sealedNames = sealedNames;
      this.longestStep = longestStep;
      steps.add(new Step(0, root.length()));
    }

    String to(int value) {
      while (tape.after(steps.getLast().value()) <= value) {
        steps.removeLast();
      }
      path.setLength(steps.getLast().end());
      descendTo(value);
      return path.toString();
    }

    private void descendTo(int value) {
      if (value == steps.getLast().value()) {
        return;
      }
      descendTo(tape.parent(value));
      if (tape.isMember(value)) {
        boolean shown = !sealedNames.get(value) && fits(tape, value, longestStep);
        FieldPath.appendName(
            shown ? tape.name(value) : Utf8Names.placeholder(tape.position(value)), path);
      } else {
        path.append('[').append(tape.position(value)).append(']');
      }
      steps.add(new Step(value, path.length()));
    }
  }

  private static boolean fits(JsonTape tape, int member, int longestStep) {
    if (tape.nameLength(member) > ErasedPaths.MOST_BYTES_A_CHARACTER * longestStep) {
      return false;
    }
    var quoted = new StringBuilder();
    JsonText.quote(FieldPath.member("", tape.name(member)), quoted);
    return JsonText.bytesOf(quoted.toString()).length <= longestStep;
  }
}
