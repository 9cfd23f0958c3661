package io.shredlog.sealing.schema;

import io.shredlog.records.Bytes;
import io.shredlog.sealing.json.JsonTape;
import io.shredlog.sealing.json.NameTable;
import io.shredlog.sealing.json.Tape;
import io.shredlog.sealing.json.Utf8;
import io.shredlog.sealing.json.Utf8Names;
import io.shredlog.sealing.policy.FieldPath;
import io.shredlog.sealing.schema.Field.Site;
import io.shredlog.sealing.schema.Type.Absence;
import io.shredlog.sealing.schema.Type.Kind;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where each value of one Avro or Protobuf document lies. A record or map is an object, and its
 * fields or entries are members. Reusable, and not thread-safe.
 */
public final class BinaryTape implements Tape {
  /** Stands for the place of a length where there is none. */
  public static final int NO_LENGTH = -1;

  /** Which fields a document has, and how they nest. Scalars may be null, or of any branch. */
  public record Outline(Schema schema, int[] codes) {}

  /** The encodings of a scalar's content. */
  public enum Form {
    /** Bytes after their length. */
    DELIMITED,
    ZIGZAG,
    VARINT,
    /** Any other bytes. */
    FIXED
  }

  // Each value has one row of these columns. A span includes any tag, union index and length.
  private static final int FIELD = 0;
  private static final int POSITION = 1;
  private static final int PARENT = 2;
  private static final int AFTER = 3;
  private static final int OUTER_LENGTH = 4;
  private static final int START = 5;
  private static final int CONTENT = 6;
  private static final int END = 7;
  private static final int NAME_START = 8;
  private static final int NAME_CONTENT = 9;
  private static final int NAME_END = 10;
  private static final int COLUMNS = 11;

  // Beside the field's id.
  private static final int ABSENT = 1;
  private static final int NULL = 2;
  private static final int NAME_GONE = 4;
  private static final int CONTAINER = 8;
  private static final int FLAG_BITS = 4;

  private static final int FIRST_VALUES = 64;
  private static final int MOST_VALUES_KEPT = 8192;
  private static final int PARENT_BITS = 10;
  private static final int MOST_OUTLINED_VALUES = 512;
  private static final int MOST_OUTLINED_FIELDS = 1 << 20;
  private static final Schema NO_SCHEMA = Schema.json("", _ -> true);

  private final Bytes text = new Bytes();
  private Schema schema = NO_SCHEMA;
  private Field[] fields = Field.NONE;
  private byte[] bytes = new byte[0];
  private int[] rows = new int[FIRST_VALUES * COLUMNS];
  private int count;
  private int[] outline = new int[FIRST_VALUES];
  private int outlineHash;
  private boolean outlined;
  private boolean valid;
  private boolean reordered;
  private final List<Overridden> overrides = new ArrayList<>();
  private final BitSet overridden = new BitSet();

  @SuppressWarnings("ReferenceEquality")
  void begin(Schema schema, byte[] bytes) {
    if (this.schema != schema || this.bytes != bytes) {
      this.schema = schema;
      this.fields = schema.fields;
      this.bytes = bytes;
    }
    count = 0;
    reordered = false;
    overrides.clear();
    if (!overridden.isEmpty()) {
      overridden.clear();
    }
    outlineHash = System.identityHashCode(schema);
    outlined = fields.length < MOST_OUTLINED_FIELDS;
  }

  void release() {
    count = 0;
    if (rows.length > MOST_VALUES_KEPT * COLUMNS) {
      rows = new int[FIRST_VALUES * COLUMNS];
      outline = new int[FIRST_VALUES];
    }
  }

  /** The array that its positions are in. */
  public byte[] bytes() {
    return bytes;
  }

  static int rowOf(int fieldId, Kind kind) {
    int flags = kind.compareTo(Kind.RECORD) >= 0 ? CONTAINER : kind == Kind.NULL ? NULL : 0;
    return fieldId << FLAG_BITS | flags;
  }

  int add(Field field, int parent, int position, int outerLength, int start, int content, int end) {
    int row = nextRow();
    int[] rows = this.rows;
    rows[row + FIELD] = field.row;
    rows[row + POSITION] = position;
    rows[row + PARENT] = parent;
    rows[row + AFTER] = count + 1;
    rows[row + OUTER_LENGTH] = outerLength;
    rows[row + START] = start;
    rows[row + CONTENT] = content;
    rows[row + END] = end;
    int code = field.outlineId << (PARENT_BITS + 1) | (parent + 1) << 1 | end >>> 31;
    outline[count] = code;
    outlineHash = 31 * outlineHash + code;
    return count++;
  }

  private int nextRow() {
    if (count == outline.length) {
      grow();
    }
    return count * COLUMNS;
  }

  private void grow() {
    if (count == JsonTape.MOST_VALUES) {
      throw new Scanner.Stop(JsonTape.Result.TOO_COMPLEX);
    }
    VastDocuments.requireTurn(count);
    rows = Arrays.copyOf(rows, Math.min(2 * count, JsonTape.MOST_VALUES) * COLUMNS);
    outline = Arrays.copyOf(outline, rows.length / COLUMNS);
  }

  int addAbsent(Field field, int parent, int position, int outerLength, int place) {
    int value = add(field, parent, position, outerLength, place, place, place);
    rows[value * COLUMNS + FIELD] |= field.isNullIfAbsent ? ABSENT | NULL : ABSENT;
    return value;
  }

  /** Makes a field that was left out another one that was. */
  void replaceAbsent(int value, Field field) {
    rows[value * COLUMNS + FIELD] = field.row | ABSENT;
    outline[value] = field.outlineId << (PARENT_BITS + 1) | (parent(value) + 1) << 1;
    outlineHash = 31 * outlineHash + outline[value];
  }

  void markReordered() {
    reordered = true;
  }

  /** Where two choices of one Protobuf oneof start. */
  public record Overridden(int earlier, int later) {}

  void addOverride(int earlier, int later) {
    overrides.add(new Overridden(earlier, later));
  }

  void markOverridden(int choice) {
    overridden.set(choice, after(choice));
    outlined = false;
  }

  /** Whether it is in a choice of a oneof that decoders drop for a later one. */
  public boolean isOverridden(int value) {
    return overridden.get(value);
  }

  /** Each choice that follows another of its oneof in one message. */
  public List<Overridden> overrides() {
    return overrides;
  }

  /** Whether a Protobuf field came after one with a higher number. */
  public boolean isReordered() {
    return reordered;
  }

  /** The number of a Protobuf message's field, or 0 for any other value. */
  public int number(int value) {
    return field(value).site == Site.RECORD ? field(value).number : 0;
  }

  /** The highest number in a Protobuf field's oneof, or 0. */
  public int lastChoice(int value) {
    return field(value).lastChoice;
  }

  /** Gives the key of the map's value that is added next. */
  void nameNext(int start, int content, int end) {
    int row = nextRow();
    rows[row + NAME_START] = start;
    rows[row + NAME_CONTENT] = content;
    rows[row + NAME_END] = end;
  }

  int open(Field field, int parent, int position, int outerLength, int start, int content) {
    return add(field, parent, position, outerLength, start, content, -1);
  }

  void close(int container, int end) {
    rows[container * COLUMNS + END] = end;
    rows[container * COLUMNS + AFTER] = count;
  }

  /** Closes one run of a Protobuf list or map, which a later run may continue. */
  void closeRun(int run, int end, int nextPosition) {
    close(run, end);
    rows[run * COLUMNS + POSITION] = nextPosition;
  }

  int nextPosition(int run) {
    return position(run);
  }

  /** Keeps only so many values, and of those from the first on, closes any that is open. */
  void cut(int first, int kept, int end) {
    count = kept;
    for (int value = first; value < count; value++) {
      if (end(value) < 0 || after(value) > count) {
        close(value, end);
      }
    }
  }

  void addUnknown(int number, int parent, int start, int content, int end) {
    add(schema.unknown, parent, number, NO_LENGTH, start, content, end);
    outlined = false;
  }

  /** Adds a whole Avro value of bytes that has no length before it. */
  void addBare(Field root, int start, int end) {
    add(root, -1, 0, NO_LENGTH, start, start, end);
    outlined = false;
  }

  private boolean isBare(int value) {
    return value == 0 && field(0).isPlainBytes() && start(0) == contentStart(0);
  }

  /** Whether what was read as the value's length may instead be the start of its content. */
  public boolean mayBeBare(int value) {
    return value == 0 && field(0).isPlainBytes() && !isBare(0);
  }

  /** Appends the text that such a value would then have. */
  public void putBareText(Bytes out) {
    ScalarText.put(schema, field(0), bytes, start(0), end(0), out);
  }

  void finish(boolean valid) {
    this.valid = valid;
  }

  /** If not, it has only the values that could still be read. */
  public boolean isValid() {
    return valid;
  }

  /** Whether it has an outline. A large or damaged document hasn't, nor one with unknown fields. */
  public boolean isOutlined() {
    return valid && outlined && count <= MOST_OUTLINED_VALUES;
  }

  public int outlineHash() {
    return outlineHash;
  }

  public Outline outline() {
    return new Outline(schema, Arrays.copyOf(outline, count));
  }

  @SuppressWarnings("ReferenceEquality")
  public boolean has(Outline other) {
    return schema == other.schema()
        && Arrays.equals(outline, 0, count, other.codes(), 0, other.codes().length);
  }

  void markNull(int value) {
    rows[value * COLUMNS + FIELD] |= NULL;
  }

  /** Takes an erased value as null from now on, provided that it is blank. */
  public void markGone(int value) {
    if (isBlank(value) || (value == 0 && is(value, blankOfSameType()))) {
      markNull(value);
    }
  }

  /** Takes an erased key of a map as a placeholder from now on, provided that it is one. */
  public void markNameGone(int member) {
    text.clear();
    putBlankName(member, text);
    int start = nameStart(member);
    if (Arrays.equals(bytes, start, start + nameLength(member), text.array(), 0, text.size())) {
      rows[member * COLUMNS + FIELD] |= NAME_GONE;
    }
  }

  /** What stands for the value once it is sealed or erased. The caller must not change it. */
  public byte[] blank(int value) {
    return isBare(value) ? new byte[0] : schema.blanks.of(field(value));
  }

  /** As {@link #blank} for the whole document, but a union keeps its branch. */
  public byte[] blankOfSameType() {
    return isBare(0) ? blank(0) : schema.blanks.ofSameType(field(0));
  }

  /** Appends what stands for the key of a map's value. */
  public void putBlankName(int member, Bytes out) {
    schema.blanks.putKey(key(member), position(member), out);
  }

  /** Whether it is what an erased value would be. */
  public boolean isBlank(int value) {
    return is(value, blank(value));
  }

  private boolean is(int value, byte[] blank) {
    return length(value) == blank.length
        && Arrays.equals(bytes, start(value), end(value), blank, 0, blank.length);
  }

  /** How many values the document has. */
  public int count() {
    return count;
  }

  Field field(int value) {
    return fields[fieldId(value)];
  }

  /** Whether the document's type has a place for that path, set or not. */
  public boolean declares(List<FieldPath.Step> path) {
    return field(0).declares(path);
  }

  /** A number for the value's place in its schema. */
  public int fieldId(int value) {
    return rows[value * COLUMNS + FIELD] >>> FLAG_BITS;
  }

  /** Whether it is a map whose keys are booleans. */
  public boolean isBooleanMap(int value) {
    return isFilled(value) && hasOwnName(value + 1) && key(value + 1).kind == Type.Kind.BOOLEAN;
  }

  private Field key(int member) {
    return field(parent(member)).children[0];
  }

  /** The step of a path that leads to a record's field, or null for any other value. */
  public byte @Nullable [] step(int value) {
    Field field = field(value);
    return field.site == Site.RECORD ? field.step : null;
  }

  /** Whether lengths are zigzag varints, and not unsigned ones. */
  public boolean hasZigzagLengths() {
    return schema.format() == Schema.Format.AVRO;
  }

  /** Where the length of the block, packed list or map entry that the value is in lies. */
  public int outerLength(int value) {
    return rows[value * COLUMNS + OUTER_LENGTH];
  }

  /** How a scalar's content is encoded. */
  public Form form(int scalar) {
    Field field = field(scalar);
    return switch (field.kind) {
      case STRING -> Form.DELIMITED;
      case BYTES -> (field.site == Site.UNKNOWN || isBare(scalar)) ? Form.FIXED : Form.DELIMITED;
      case ZIGZAG32, ZIGZAG64 -> Form.ZIGZAG;
      case BOOLEAN ->
          (hasZigzagLengths() && bytes[contentStart(scalar)] < 0) ? Form.FIXED : Form.VARINT;
      default -> field.wireType == Wire.VARINT ? Form.VARINT : Form.FIXED;
    };
  }

  /** Where the length of a string, some bytes or a message lies. */
  public int ownLength(int value) {
    boolean isMessage = field(value).kind == Kind.RECORD && value > 0 && !hasZigzagLengths();
    return (isMessage || (!isContainer(value) && form(value) == Form.DELIMITED))
        ? knownLength(value)
        : NO_LENGTH;
  }

  /** As {@link #ownLength}, for a value that is known to have one. */
  public int knownLength(int value) {
    int at = contentStart(value) - 1;
    while (at > start(value) && bytes[at - 1] < 0) {
      at--;
    }
    return at;
  }

  @Override
  public int start(int value) {
    return rows[value * COLUMNS + START];
  }

  /** Where a scalar's own bytes start. They go on to the end of its span. */
  public int contentStart(int value) {
    return rows[value * COLUMNS + CONTENT];
  }

  public int end(int value) {
    return rows[value * COLUMNS + END];
  }

  @Override
  public int length(int value) {
    return end(value) - start(value);
  }

  @Override
  public int after(int value) {
    return rows[value * COLUMNS + AFTER];
  }

  @Override
  public int parent(int value) {
    return rows[value * COLUMNS + PARENT];
  }

  /** Only an element and a map's value have a place. An unknown field has its number here. */
  @Override
  public int position(int value) {
    return rows[value * COLUMNS + POSITION];
  }

  @Override
  public boolean isMember(int value) {
    Site site = field(value).site;
    return site == Site.RECORD || site == Site.MAP || site == Site.UNKNOWN;
  }

  @Override
  public boolean hasOwnName(int value) {
    return field(value).site == Site.MAP;
  }

  @Override
  public int nameStart(int member) {
    return rows[member * COLUMNS + NAME_START];
  }

  @Override
  public int nameLength(int member) {
    return rows[member * COLUMNS + NAME_END] - nameStart(member);
  }

  @Override
  public boolean nameIsPlaceholder(int member) {
    if (!hasOwnName(member)) {
      return false;
    }
    int start = rows[member * COLUMNS + NAME_CONTENT];
    int length = rows[member * COLUMNS + NAME_END] - start;
    return has(member, NAME_GONE)
        || Utf8Names.isPlaceholder(bytes, start, length, position(member));
  }

  @Override
  public String name(int member) {
    return switch (field(member).site) {
      case MAP ->
          has(member, NAME_GONE) ? Utf8Names.placeholder(position(member)) : keyText(member);
      case UNKNOWN -> "#" + position(member);
      default -> field(member).name;
    };
  }

  private String keyText(int member) {
    int row = member * COLUMNS;
    text.clear();
    ScalarText.put(
        schema, key(member), bytes, rows[row + NAME_CONTENT], rows[row + NAME_END], text);
    return new String(text.array(), 0, text.size(), StandardCharsets.UTF_8);
  }

  @Override
  public <V> @Nullable V byName(int member, NameTable<V> table) {
    Field field = field(member);
    if (field.site == Site.RECORD) {
      return table.get(field.nameHash, field.nameBytes, 0, field.nameBytes.length);
    }
    return table.names().isEmpty() ? null : table.get(name(member));
  }

  /** Of several, a decoder takes the last, in whichever part of its message or map that is. */
  @Override
  public int member(int value, NameTable<Boolean> names) {
    if (!reordered) {
      return memberOfPart(value, names, -1);
    }
    int found = -1;
    for (int part : partsOf(value)) {
      found = memberOfPart(part, names, found);
    }
    return found;
  }

  /** The rows that a Protobuf decoder merges with this one, and itself, in order. */
  private List<Integer> partsOf(int value) {
    if (field(value).site != Site.RECORD) {
      return List.of(value);
    }
    var parts = new ArrayList<Integer>();
    for (int above : partsOf(parent(value))) {
      for (int child = above + 1; child < after(above); child = after(child)) {
        if (fieldId(child) == fieldId(value)) {
          parts.add(child);
        }
      }
    }
    return parts;
  }

  private int memberOfPart(int value, NameTable<Boolean> names, int earlier) {
    int found = earlier;
    for (int child = value + 1; child < after(value); child = after(child)) {
      if (!isMember(child) || byName(child, names) == null || isOverridden(child)) {
        continue;
      }
      boolean isSet = !isNull(child) && !isUnset(child);
      if (hasOwnName(child)) {
        // A map's entry replaces any earlier one of its key, even with nothing.
        found = isSet ? child : -1;
      } else if (isSet && schema.format() == Schema.Format.AVRO) {
        return child;
      } else if (isSet && (found < 0 || !isAbsent(child))) {
        found = child;
      }
    }
    return found;
  }

  /** An enum that is left out still has a symbol. */
  private boolean isUnset(int value) {
    return isAbsent(value)
        && (field(value).kind != Kind.ENUM || field(value).absence != Absence.EMPTY);
  }

  @Override
  public <V> @Nullable V byText(int value, NameTable<V> table) {
    if (isContainer(value) || isNull(value)) {
      return null;
    }
    if (isString(value)) {
      return table.get(bytes, contentStart(value), end(value) - contentStart(value));
    }
    text.clear();
    putText(value, text);
    return table.get(text.array(), 0, text.size());
  }

  /** Appends a scalar's text, in UTF-8. */
  public void putText(int scalar, Bytes out) {
    ScalarText.put(schema, field(scalar), bytes, contentStart(scalar), end(scalar), out);
  }

  /** Whether it is a Protobuf field that is left out. */
  public boolean isAbsent(int value) {
    return has(value, ABSENT);
  }

  private boolean has(int value, int flags) {
    return (rows[value * COLUMNS + FIELD] & flags) != 0;
  }

  @Override
  public boolean isContainer(int value) {
    return (rows[value * COLUMNS + FIELD] & (ABSENT | NULL | CONTAINER)) == CONTAINER;
  }

  @Override
  public boolean isFilled(int value) {
    return isContainer(value) && after(value) > value + 1 && end(value) > contentStart(value);
  }

  @Override
  public boolean isObject(int value) {
    return isContainer(value) && field(value).kind != Kind.LIST;
  }

  @Override
  public boolean isNull(int value) {
    return has(value, NULL);
  }

  @Override
  public boolean isString(int value) {
    return !has(value, ABSENT | NULL) && field(value).kind == Kind.STRING;
  }

  @Override
  public boolean canHoldJson(int value) {
    return !has(value, ABSENT | NULL | CONTAINER)
        && (form(value) == Form.DELIMITED || isBare(value));
  }

  /** Whether it is a string of bytes. */
  public boolean isBytes(int value) {
    return field(value).kind == Kind.BYTES || field(value).kind == Kind.FIXED;
  }

  /** Whether it is a scalar that can name someone. */
  public boolean canBeId(int value) {
    return !has(value, ABSENT | NULL | CONTAINER)
        && field(value).kind != Kind.BOOLEAN
        && (valid
            || !field(value).isCheckedText
            || Utf8.isValid(bytes, contentStart(value), end(value)));
  }

  @Override
  public boolean isEmpty(int value) {
    return isContainer(value)
        ? !isFilled(value) || isBlank(value)
        : end(value) == contentStart(value) || isBlank(value);
  }
}
