package io.shredlog.sealing.schema;

import io.shredlog.sealing.policy.FieldPath;
import io.shredlog.sealing.schema.Field.Site;
import io.shredlog.sealing.schema.Type.Absence;
import io.shredlog.sealing.schema.Type.Kind;
import io.shredlog.sealing.schema.Type.Member;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A schema in the form that scans run on. Immutable, and thread-safe. */
public final class Schema {
  /** The encodings that a schema registry's framing can hold. */
  public enum Format {
    AVRO,
    PROTOBUF,
    JSON
  }

  /**
   * A Protobuf message, and those declared inside it, in the order that events count them.
   *
   * @param uncertain how many maps and groups before it a serializer may count as well, or may not
   */
  public record Message(Type type, List<Message> nested, int uncertain) {
    public Message(Type type, List<Message> nested) {
      this(type, nested, 0);
    }
  }

  /** A type that a whole value can have, and those that message indexes reach from it. */
  record Root(Field field, List<Root> nested, int uncertain) {}

  /** Those of these that a message index may mean, by one count or another. */
  static List<Root> at(List<Root> choices, long index, Counting counting) {
    int last = (int) Math.min(index, choices.size() - 1L);
    int first = last + 1;
    while (index >= 0 && first > 0 && index - (first - 1) <= choices.get(first - 1).uncertain()) {
      first--;
    }
    if (first > last) {
      return List.of();
    }
    return switch (counting) {
      case UNSAID -> choices.subList(first, last + 1);
      case COUNT_MAPS -> choices.subList(first, first + 1);
      case SKIP_MAPS -> choices.subList(last, last + 1);
    };
  }

  final List<Root> roots;
  final int firstRoot;
  final Field[] fields;
  final Field unknown;
  final Blanks blanks;

  private final Format format;

  /** For JSON, whether it has a place for a path. */
  final Predicate<List<FieldPath.Step>> jsonPlaces;

  private Schema(Format format, List<Message> messages) {
    this(format, messages, _ -> true);
  }

  private Schema(
      Format format, List<Message> messages, Predicate<List<FieldPath.Step>> jsonPlaces) {
    this.jsonPlaces = jsonPlaces;
    this.format = format;
    var made = new ArrayList<Field>();
    unknown = field(Site.UNKNOWN, new Member("", new Type(Kind.BYTES, ""), 0, Absence.NULL), made);
    roots = roots(messages, made);
    firstRoot = roots.getFirst().field().id;
    var ofRecords = new HashMap<Type, Field[]>();
    for (int next = 0; next < made.size(); next++) {
      made.get(next).children = children(made.get(next), ofRecords, made);
    }
    fields = made.toArray(Field[]::new);
    blanks = format == Format.PROTOBUF ? new ProtobufBlanks() : new AvroBlanks(made);
  }

  public static Schema avro(Type root) {
    return new Schema(Format.AVRO, List.of(new Message(root, List.of())));
  }

  /** Takes a file's messages, of which there is at least one. */
  public static Schema protobuf(List<Message> messages) {
    return new Schema(Format.PROTOBUF, messages);
  }

  /**
   * JSON describes itself, so only the schema's title is kept, which may be empty, and which paths
   * it has a place for.
   */
  public static Schema json(String title, Predicate<List<FieldPath.Step>> places) {
    var root = new Message(new Type(Kind.RECORD, title), List.of());
    return new Schema(Format.JSON, List.of(root), places);
  }

  public Format format() {
    return format;
  }

  /** The full name of its record or first message, or its title. */
  public String name() {
    return roots.getFirst().field().type.name;
  }

  /** Whether some nested message's index may also mean another. */
  public boolean hasAmbiguousIndex() {
    return hasAmbiguousIndex(roots);
  }

  private static boolean hasAmbiguousIndex(List<Root> choices) {
    return IntStream.range(0, choices.size())
        .anyMatch(
            place ->
                at(choices, place, Counting.UNSAID).size() > 1
                    || hasAmbiguousIndex(choices.get(place).nested()));
  }

  /** Whether every event reads the same under both, however their texts were spelt. */
  public boolean readsAs(Schema other) {
    return format == other.format && outline().equals(other.outline());
  }

  private List<?> outline() {
    return List.of(outline(roots), Arrays.stream(fields).map(Field::outline).toList());
  }

  private static List<?> outline(List<Root> roots) {
    return roots.stream().map(root -> List.of(root.field().id, outline(root.nested()))).toList();
  }

  private static List<Root> roots(List<Message> messages, List<Field> made) {
    return messages.stream()
        .map(
            message ->
                new Root(
                    field(Site.ROOT, new Member("", message.type()), made),
                    roots(message.nested(), made),
                    message.uncertain()))
        .toList();
  }

  private Field[] children(Field of, Map<Type, Field[]> ofRecords, List<Field> made) {
    List<Member> members = of.type.members;
    return switch (of.kind) {
      case RECORD ->
          ofRecords.computeIfAbsent(
              of.type,
              _ ->
                  members.stream()
                      .sorted(Comparator.comparingInt(Member::number))
                      .map(member -> field(Site.RECORD, member, made))
                      .toArray(Field[]::new));
      case LIST -> {
        var element = new Member("", members.getFirst().type(), of.number, Absence.INVALID);
        yield format == Format.PROTOBUF
            ? new Field[] {field(Site.LIST, element, made), field(Site.PACKED_LIST, element, made)}
            : new Field[] {field(Site.LIST, element, made)};
      }
      case MAP -> members.stream().map(part -> field(Site.MAP, part, made)).toArray(Field[]::new);
      case UNION ->
          members.stream().map(branch -> branch(of, branch.type(), made)).toArray(Field[]::new);
      default -> Field.NONE;
    };
  }

  private static Field branch(Field union, Type type, List<Field> made) {
    Field branch = field(union.site, new Member(union.name, type), union.type, made);
    // At the root, the branch is the entity type.
    if (type.kind.compareTo(Kind.RECORD) < 0 && union.site != Site.ROOT) {
      branch.outlineId = union.id;
    }
    return branch;
  }

  private static Field field(Site site, Member member, List<Field> made) {
    return field(site, member, member.type(), made);
  }

  private static Field field(Site site, Member member, Type declared, List<Field> made) {
    made.add(new Field(made.size(), site, member, declared));
    return made.getLast();
  }
}
