package io.shredlog.sealing.schema;

import io.shredlog.sealing.json.JsonText;
import io.shredlog.sealing.json.Utf8Names;
import io.shredlog.sealing.policy.FieldPath;
import io.shredlog.sealing.schema.Type.Absence;
import io.shredlog.sealing.schema.Type.Kind;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A place in a schema where a value can be, with all that a scan needs to know of it. */
final class Field {
  /** What holds the value. */
  enum Site {
    ROOT,
    RECORD,
    LIST,
    /** A Protobuf list whose elements have no tags. */
    PACKED_LIST,
    MAP,
    /** A Protobuf field that the schema doesn't have. */
    UNKNOWN
  }

  static final Field[] NONE = {};

  private static final int NO_TAG = Integer.MAX_VALUE;

  /** Its place among its schema's fields. */
  final int id;

  final Site site;
  final String name;
  final byte[] nameBytes;
  final int nameHash;

  /** Its step in a path, such as {@code .email}. */
  final byte[] step;

  final int number;
  final Absence absence;

  /** The highest number in its oneof, or 0. */
  final int lastChoice;

  final Type type;
  final Kind kind;
  final byte[] typeName;
  final int wireType;

  /** The one byte of a Protobuf scalar's tag, if nothing more decides that it is this field. */
  final int shortTag;

  final boolean isCheckedText;

  /** What its values' rows on a tape start with. */
  final int row;

  /** The type that an erased value takes. For a union's branch, it is the union. */
  final Type declared;

  /** Its id or, if it is a scalar branch of a union, the union's. */
  int outlineId;

  /**
   * Whether a Protobuf field that is left out reads as null. A missing string or list says no more
   * than it does in JSON, but a missing boolean or number gives its value away.
   */
  final boolean isNullIfAbsent;

  /** As its type's members. A Protobuf list has its element twice, the second time packed. */
  Field[] children = NONE;

  volatile byte @Nullable [] blank;

  Field(int id, Site site, Type.Member member, Type declared) {
    this.id = id;
    this.site = site;
    this.name = member.name();
    this.nameBytes = JsonText.bytesOf(name);
    this.nameHash = Utf8Names.hash(nameBytes, 0, nameBytes.length);
    this.step = JsonText.bytesOf(FieldPath.member("", name));
    this.number = member.number();
    this.absence = member.absence();
    this.lastChoice = member.lastChoice();
    this.type = member.type();
    this.kind = type.kind;
    this.typeName = JsonText.bytesOf(site == Site.ROOT ? type.name : "");
    this.wireType = Wire.typeOf(kind);
    boolean isPlain =
        kind.compareTo(Kind.RECORD) < 0 && (kind != Kind.ENUM || absence != Absence.INVALID);
    this.shortTag = (isPlain && number > 0 && number < 16) ? number << 3 | wireType : NO_TAG;
    this.isCheckedText = type.meaning == Type.Meaning.CHECKED_TEXT;
    this.row = BinaryTape.rowOf(id, kind);
    this.declared = declared;
    this.outlineId = id;
    this.isNullIfAbsent =
        absence == Absence.NULL || (absence == Absence.EMPTY && wireType == Wire.DELIMITED);
  }

  /** Whether it is bytes with no logical type, and no union's branch. */
  boolean isPlainBytes() {
    return declared.kind == Kind.BYTES && type.meaning == Type.Meaning.PLAIN;
  }

  /** Whether a value here has a place for that path. */
  boolean declares(List<FieldPath.Step> path) {
    if (path.isEmpty() || path.getFirst().inside()) {
      return true;
    }
    FieldPath.Step first = path.getFirst();
    List<FieldPath.Step> rest = path.subList(1, path.size());
    return switch (kind) {
      case UNION -> Arrays.stream(children).anyMatch(branch -> branch.declares(path));
      case RECORD ->
          Arrays.stream(children)
              .anyMatch(
                  member ->
                      (first.isAny() || member.name.equals(first.name())) && member.declares(rest));
      case LIST -> children[0].declares(rest);
      case MAP -> children[1].declares(rest);
      default -> false;
    };
  }

  /** All that bears on how an event is read, to compare with another's. */
  List<?> outline() {
    return List.of(
        List.of(
            site, name, number, absence, Arrays.stream(children).map(child -> child.id).toList()),
        List.of(
            kind, type.name, type.meaning, type.scale, type.size, type.symbols, type.emptySymbol));
  }
}
