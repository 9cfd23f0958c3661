package io.shredlog.sealing.schema;

import static io.shredlog.sealing.schema.BinaryTape.NO_LENGTH;

import io.shredlog.sealing.json.JsonTape.Result;
import io.shredlog.sealing.json.Utf8;
import io.shredlog.sealing.schema.Type.Absence;
import io.shredlog.sealing.schema.Type.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads Protobuf's binary encoding. A value's span starts at its tag, and each unbroken run of a
 * repeated field is one list or map.
 *
 * <p>A field that is left out because it is false or 0 still has that value. So it goes on the tape
 * with no bytes, where a serializer would have put it, and is sealed and erased like any other.
 * Otherwise the list of erased paths would tell which fields had been set.
 *
 * <p>Damage ends only the message, map entry or packed list that it is in, since the length before
 * that says where the next field starts. So a damaged event still names those who come after it.
 */
final class ProtobufScanner extends Scanner {
  /** The limit of Protobuf's own decoders. */
  private static final int MOST_DEPTH = 100;

  private static final int NONE = -1;

  /** Each costs an exception, and an event can have millions. */
  private static final int MOST_RESUMPTIONS = 1000;

  /** Whether it reads on after damage. Release 0.2.0 doesn't, and so names fewer people. */
  boolean readsPastDamage;

  /** Whether messages that are left out go on the tape too, as nulls. */
  boolean listsNulls;

  // For each field of each message being read, its last row.
  private int[] lastRows = new int[64];
  private int lastRowsUsed;

  /** Those of them that are on the tape as left out, before their turn. */
  private final BitSet early = new BitSet();

  private record Choice(Field field, int start) {}

  /** The latest choice of each oneof of the messages being read. */
  private final List<Choice> choices = new ArrayList<>();

  /** How many of the messages being read continue an earlier one of the same field. */
  private int merging;

  private boolean merged;
  private boolean lacksRequired;

  /** The first thing that was wrong, if the scan has gone on past it. */
  private @Nullable Result damage;

  /** How many rows the tape had at each place where the scan skipped bytes. */
  private final List<Integer> resumptions = new ArrayList<>();

  ProtobufScanner(BinaryTape tape) {
    super(tape);
  }

  @Override
  void scan(Field root, int end) {
    lastRowsUsed = 0;
    early.clear();
    choices.clear();
    merging = 0;
    merged = false;
    lacksRequired = false;
    damage = null;
    resumptions.clear();
    int row = tape.open(root, -1, 0, NO_LENGTH, at, at);
    message(root.children, row, end, 0);
    tape.close(row, end);
    if (damage != null) {
      throw new Stop(damage);
    }
    if (merged || !tape.overrides().isEmpty()) {
      chooseAcrossParts();
    }
    if (lacksRequired) {
      // Another part of the same message may have the field.
      throw new Stop(merged ? Result.REPEATED_MEMBER : Result.MALFORMED);
    }
  }

  /** Notes damage that leaves no doubt about where the next field starts. */
  private void note(Result flaw) {
    if (!readsPastDamage) {
      throw new Stop(flaw);
    }
    damage = damage != null ? damage : flaw;
  }

  /** Gives up the rest of something that ends there, and whose rows follow that one. */
  private void resume(Stop stop, int row, int end) {
    note(stop.result);
    if (resumptions.size() == MOST_RESUMPTIONS) {
      throw new Stop(Objects.requireNonNull(damage));
    }
    // If it was resumed before, that length was likely wrong, and what was read since is noise.
    int kept = resumptions.stream().filter(rows -> rows > row).findFirst().orElse(tape.count());
    tape.cut(row + 1, kept, at);
    resumptions.replaceAll(rows -> Math.min(rows, kept));
    resumptions.add(kept);
    at = end;
  }

  private void message(Field[] fields, int row, int end, int depth) {
    int base = lastRowsUsed;
    int firstChoice = choices.size();
    try {
      fields(fields, row, end, depth);
    } catch (Stop stop) {
      resume(stop, row, end);
    }
    if (!early.isEmpty()) {
      early.clear(base, lastRowsUsed);
    }
    lastRowsUsed = base;
    while (choices.size() > firstChoice) {
      choices.removeLast();
    }
  }

  private void fields(Field[] fields, int row, int end, int depth) {
    checkDepth(depth);
    int base = lastRowsUsed;
    lastRowsUsed += fields.length;
    if (lastRows.length < lastRowsUsed) {
      lastRows = Arrays.copyOf(lastRows, 2 * lastRowsUsed);
    }
    int next = 0;
    int required = 0;
    int firstChoice = choices.size();
    while (at < end) {
      int start = at;
      if (next < fields.length && bytes[start] == fields[next].shortTag) {
        at++;
        choose(fields[next], firstChoice, start);
        int content = scalar(fields[next], end);
        lastRows[base + next] = tape.add(fields[next++], row, 0, NO_LENGTH, start, content, at);
        continue;
      }
      int tag = tag(end);
      int index =
          next < fields.length && fields[next].number == tag >>> 3 ? next : find(fields, tag >>> 3);
      if (index == NONE || !takes(fields[index], tag & 7) || lacksSymbol(fields[index], end)) {
        unknown(tag, row, start, end, depth);
        continue;
      }
      for (; next < index; next++) {
        required += absent(fields[next], row, base + next, start);
      }
      Field field = fields[index];
      choose(field, firstChoice, start);
      int earlier = index < next ? lastRows[base + index] : NONE;
      if (index < next) {
        tape.markReordered();
      }
      if (index < next && (earlier == NONE || tape.isAbsent(earlier))) {
        required -= field.absence == Absence.INVALID ? 1 : 0;
        withdraw(
            field.number < field.lastChoice ? passOn(earlier, fields, index, base, next) : earlier);
        earlier = NONE;
      }
      next = Math.max(next, index + 1);
      lastRows[base + index] = tape.count();
      member(field, row, earlier, start, tag, end, depth);
    }
    for (; next < fields.length; next++) {
      required += absent(fields[next], row, base + next, end);
    }
    lacksRequired |= required > 0;
  }

  private void choose(Field field, int firstChoice, int start) {
    if (field.lastChoice == 0) {
      return;
    }
    for (int nth = firstChoice; nth < choices.size(); nth++) {
      Choice earlier = choices.get(nth);
      if (earlier.field.lastChoice == field.lastChoice) {
        if (earlier.field.number != field.number) {
          tape.addOverride(earlier.start, start);
        }
        choices.set(nth, new Choice(field, start));
        return;
      }
    }
    choices.add(new Choice(field, start));
  }

  /** A decoder merges the parts of a message, so a choice also overrides one in an earlier part. */
  private void chooseAcrossParts() {
    record Slot(int message, int number) {}
    var firstParts = new HashMap<Slot, Integer>();
    // The rows of each oneof's latest choice.
    var latest = new HashMap<Slot, List<Integer>>();
    int[] wholes = new int[tape.count()];
    for (int row = 1; row < wholes.length; row++) {
      wholes[row] = row;
      int parent = tape.parent(row);
      if (tape.isAbsent(row) || tape.field(parent).kind != Kind.RECORD) {
        continue;
      }
      Field field = tape.field(row);
      if (field.kind == Kind.RECORD) {
        Integer first = firstParts.putIfAbsent(new Slot(wholes[parent], field.number), row);
        wholes[row] = first == null ? row : first;
      }
      if (field.lastChoice == 0) {
        continue;
      }
      List<Integer> rows =
          latest.computeIfAbsent(
              new Slot(wholes[parent], field.lastChoice), _ -> new ArrayList<>());
      if (!rows.isEmpty() && tape.field(rows.getLast()).number != field.number) {
        if (tape.parent(rows.getLast()) != parent) {
          tape.addOverride(tape.start(rows.getLast()), tape.start(row));
        }
        rows.forEach(tape::markOverridden);
        rows.clear();
      }
      rows.add(row);
    }
  }

  private static void checkDepth(int depth) {
    if (depth > MOST_DEPTH) {
      throw new Stop(Result.TOO_COMPLEX);
    }
  }

  private int tag(int end) {
    int tag = (int) varint(end);
    if (tag >>> 3 == 0) {
      throw malformed();
    }
    return tag;
  }

  private static int find(Field[] fields, int number) {
    for (int low = 0, high = fields.length - 1; low <= high; ) {
      int middle = (low + high) >>> 1;
      if (fields[middle].number == number) {
        return middle;
      } else if (fields[middle].number < number) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return NONE;
  }

  /** A decoder keeps a field of any other wire type among the unknown ones. */
  private static boolean takes(Field field, int wireType) {
    return wireType == field.wireType
        || (field.kind == Kind.LIST && wireType == field.children[0].wireType);
  }

  /** So it does a required enum with a number that is no symbol's, and then misses the field. */
  private boolean lacksSymbol(Field field, int end) {
    return field.absence == Absence.INVALID
        && field.kind == Kind.ENUM
        && !field.type.symbols.containsKey((int) Wire.read(bytes, at, Wire.end(bytes, at, end)));
  }

  /** Notes a field that has not come in its turn. Returns 1 if it must still come. */
  private int absent(Field field, int row, int slot, int place) {
    if (early.get(slot)) {
      return 0;
    }
    lastRows[slot] = NONE;
    if (field.absence == Absence.INVALID) {
      return 1;
    }
    if (field.kind != Kind.RECORD || !field.isNullIfAbsent || listsNulls) {
      lastRows[slot] = tape.addAbsent(field, row, 0, NO_LENGTH, place);
    }
    return 0;
  }

  /**
   * Some serializers write a oneof after the other fields. Whichever its choice, the same places
   * must be left out as for the last one, so that one takes the place of a choice that came late.
   * Returns the row that is then one too many.
   */
  private int passOn(int place, Field[] fields, int choice, int base, int next) {
    int last = find(fields, fields[choice].lastChoice);
    boolean noted = last < next || early.get(base + last);
    int spare = noted ? lastRows[base + last] : NONE;
    if (place == NONE || (noted && (spare == NONE || !tape.isAbsent(spare)))) {
      return place;
    }
    tape.replaceAbsent(place, fields[last]);
    lastRows[base + last] = place;
    early.set(base + last);
    return spare;
  }

  private void withdraw(int absent) {
    if (absent != NONE) {
      tape.markNull(absent);
    }
  }

  private void member(Field field, int row, int earlier, int start, int tag, int end, int depth) {
    if (field.kind == Kind.LIST || field.kind == Kind.MAP) {
      run(field, row, earlier == NONE ? 0 : tape.nextPosition(earlier), start, tag, end, depth);
    } else {
      int merges = earlier != NONE && field.kind == Kind.RECORD ? 1 : 0;
      merging += merges;
      merged |= merges > 0;
      value(field, row, 0, NO_LENGTH, start, end, depth);
      merging -= merges;
    }
  }

  private void run(Field field, int parent, int first, int from, int firstTag, int end, int depth) {
    if (merging > 0 && field.kind == Kind.LIST) {
      // Its elements would go on from those of the earlier message, which may be other people.
      note(Result.REPEATED_MEMBER);
    }
    int row = tape.open(field, parent, 0, NO_LENGTH, from, from);
    int position = first;
    int start = from;
    int tag = firstTag;
    do {
      if (field.kind == Kind.MAP) {
        entry(field.children[0], field.children[1], row, position++, end, depth + 1);
      } else if ((tag & 7) == field.children[0].wireType) {
        value(field.children[0], row, position++, NO_LENGTH, start, end, depth);
      } else {
        position = packed(field.children[1], row, position, end, depth);
      }
      start = at;
      tag = at < end ? tag(end) : 0;
    } while (tag >>> 3 == field.number && takes(field, tag & 7));
    at = start;
    tape.closeRun(row, at, position);
  }

  private int packed(Field element, int row, int first, int end, int depth) {
    int length = at;
    int position = first;
    int after = delimited(0, end);
    try {
      while (at < after) {
        value(element, row, position++, length, at, after, depth);
      }
    } catch (Stop stop) {
      resume(stop, tape.count(), after);
    }
    return position;
  }

  private void entry(Field key, Field value, int row, int position, int end, int depth) {
    checkDepth(depth);
    int length = at;
    int after = delimited(0, end);
    try {
      keyAndValue(key, value, row, position, length, after, depth);
    } catch (Stop stop) {
      resume(stop, tape.count(), after);
    }
  }

  private void keyAndValue(
      Field key, Field value, int row, int position, int length, int after, int depth) {
    int valueStart = NONE;
    int keyStart = at;
    int keyContent = at;
    int keyEnd = at;
    while (at < after) {
      int start = at;
      int tag = tag(after);
      if (tag == (1 << 3 | key.wireType) && keyEnd == keyStart) {
        keyStart = start;
        keyContent = scalar(key, after);
        keyEnd = at;
      } else if (tag == (2 << 3 | value.wireType) && valueStart == NONE) {
        valueStart = start;
        skipValue(tag, after, depth);
      } else {
        // A decoder would drop these bytes, and no path could name them.
        note(Result.REPEATED_MEMBER);
        skipValue(tag, after, depth);
      }
    }
    tape.nameNext(keyStart, keyContent, keyEnd);
    if (valueStart != NONE) {
      at = Wire.end(bytes, valueStart, after);
      value(value, row, position, length, valueStart, after, depth);
      at = after;
    } else if (Arrays.stream(value.children).anyMatch(field -> field.absence == Absence.INVALID)) {
      throw malformed();
    } else {
      tape.addAbsent(value, row, position, length, after);
    }
  }

  private void value(
      Field field, int parent, int position, int length, int start, int end, int depth) {
    if (field.kind == Kind.RECORD) {
      int after = delimited(0, end);
      int row = tape.open(field, parent, position, length, start, at);
      message(field.children, row, after, depth + 1);
      tape.close(row, after);
    } else {
      int content = scalar(field, end);
      tape.add(field, parent, position, length, start, content, at);
    }
  }

  /** Returns where its content starts. */
  private int scalar(Field field, int end) {
    int content = skipScalar(field.wireType, end);
    if (field.isCheckedText && !Utf8.isValid(bytes, content, at)) {
      note(Result.MALFORMED);
    }
    return content;
  }

  private int skipScalar(int wireType, int end) {
    int content = at;
    switch (wireType) {
      case Wire.VARINT -> skipVarint(end);
      case Wire.FOUR_BYTES -> skip(Integer.BYTES, end);
      case Wire.EIGHT_BYTES -> skip(Long.BYTES, end);
      case Wire.DELIMITED -> {
        int after = delimited(0, end);
        content = at;
        at = after;
      }
      default -> throw malformed();
    }
    return content;
  }

  private void unknown(int tag, int parent, int start, int end, int depth) {
    int content = skipValue(tag, end, depth);
    tape.addUnknown(tag >>> 3, parent, start, content, at);
  }

  private int skipValue(int tag, int end, int depth) {
    if ((tag & 7) != Wire.GROUP) {
      return skipScalar(tag & 7, end);
    }
    checkDepth(depth + 1);
    int content = at;
    for (int inner; (inner = tag(end)) != tag - Wire.GROUP + Wire.GROUP_END; ) {
      skipValue(inner, end, depth + 1);
    }
    return content;
  }
}
