package io.shredlog.sealing;

import io.shredlog.records.Bytes;
import io.shredlog.sealing.PersonalSpans.Kind;
import io.shredlog.sealing.json.Document;
import io.shredlog.sealing.json.JsonText;
import io.shredlog.sealing.json.Tape;
import io.shredlog.sealing.json.Utf8Names;
import io.shredlog.sealing.policy.FieldPath;
import io.shredlog.sealing.schema.BinaryTape;
import io.shredlog.sealing.schema.ScalarText;
import io.shredlog.sealing.schema.Wire;
import java.util.Arrays;

/**
 * Works out what a hole in Avro or Protobuf needs that one in JSON doesn't: its path, since a
 * reader has no schema to name it by, and the lengths around it, which change with what fills it.
 */
final class BinaryHoles {
  /**
   * Where a hole is, which is the same in every document of one outline.
   *
   * @param around the values whose lengths may enclose it, outermost first: twice the value's
   *     number, plus 1 for its own length and not that of its block or entry
   */
  record Site(PersonalSpans.Note note, boolean isName, int[] around) {}

  private static final byte[] KEY_ROOT = JsonText.bytesOf(FieldPath.KEY_ROOT);
  private static final byte[] INSIDE = JsonText.bytesOf(FieldPath.INSIDE);

  private final Tape[] tapes;
  private final int[] trail;
  private final boolean[] namesSealed;
  private final Bytes path = new Bytes();

  // Where the lengths around the last hole lie, outermost first.
  private final int[] open = new int[PersonalSpans.MOST_LEVELS];
  private int opened;

  private final int[] around = new int[PersonalSpans.MOST_LEVELS];

  /** The arrays are the walk's, and say where it is. */
  BinaryHoles(Tape[] tapes, int[] trail, boolean[] namesSealed) {
    this.tapes = tapes;
    this.trail = trail;
    this.namesSealed = namesSealed;
  }

  /** Starts on an event. */
  void begin() {
    opened = 0;
  }

  /** What stands for a member's name: a map's key, or a name in the JSON that a string holds. */
  static byte[] blankName(Document document, int member) {
    if (document.tape() instanceof BinaryTape tape) {
      var blank = new Bytes(Long.SIZE);
      tape.putBlankName(member, blank);
      return blank.toArray();
    }
    return JsonText.bytesOf(
        PersonalSpans.quotedName(document.tape().position(member), document.nesting()));
  }

  /** The site of the value at that depth of the trail, or of its name. */
  Site site(boolean inKey, int depth, boolean isName, byte[] blank) {
    path.clear();
    path.put(KEY_ROOT, inKey ? 0 : KEY_ROOT.length - 1, inKey ? KEY_ROOT.length : 1);
    for (int step = 1; step <= depth; step++) {
      putStep(step);
    }
    if (isName) {
      path.put('~');
    }
    int value = trail[depth];
    var note =
        blank.length == 0 && tapes[depth] instanceof BinaryTape tape && tape.number(value) > 0
            ? new PersonalSpans.Note(
                path.toArray(),
                blank,
                tape.parent(value),
                tape.number(value),
                tape.lastChoice(value),
                null)
            : new PersonalSpans.Note(path.toArray(), blank);
    return new Site(note, isName, around(depth));
  }

  private void putStep(int depth) {
    Tape tape = tapes[depth];
    int value = trail[depth];
    byte[] field = tape instanceof BinaryTape binary ? binary.step(value) : null;
    if (value == 0) {
      path.put(INSIDE);
    } else if (field != null) {
      path.put(field);
    } else if (!tape.isMember(value)) {
      path.put('[');
      ScalarText.put(tape.position(value), path);
      path.put(']');
    } else {
      // A path never shows a sealed name.
      String name =
          namesSealed[depth] ? Utf8Names.placeholder(tape.position(value)) : tape.name(value);
      path.put(JsonText.bytesOf(FieldPath.member("", name)));
    }
  }

  private int[] around(int depth) {
    int count = 0;
    for (int step = 0; step <= depth && tapes[step] instanceof BinaryTape tape; step++) {
      int value = trail[step];
      if (tape.step(value) == null && step > 0) {
        around[count++] = 2 * value;
      }
      if (step < depth && tape.ownLength(value) != BinaryTape.NO_LENGTH) {
        around[count++] = 2 * value + 1;
      }
    }
    return Arrays.copyOf(around, count);
  }

  /** Adds the lengths around a hole that no hole before it has, and returns how many there are. */
  int enclose(BinaryTape tape, Site site, boolean inKey, PersonalSpans found) {
    int level = 0;
    for (int code : site.around()) {
      int at = (code & 1) == 0 ? tape.outerLength(code >> 1) : tape.knownLength(code >> 1);
      if (at == BinaryTape.NO_LENGTH) {
        continue;
      }
      if (level == opened || open[level] != at) {
        open[level] = at;
        opened = level + 1;
        found.add(
            inKey ? Kind.KEY_LENGTH : Kind.LENGTH,
            at,
            Wire.end(tape.bytes(), at, tape.bytes().length) - at,
            PersonalSpans.ofLength(level, tape.hasZigzagLengths()),
            PersonalSpans.NOBODY);
      }
      level++;
    }
    return level;
  }
}
