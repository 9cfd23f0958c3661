package io.shredlog.sealing.schema;

import io.shredlog.records.EventBatch;
import io.shredlog.sealing.json.Document;
import io.shredlog.sealing.json.JsonDocument;
import io.shredlog.sealing.json.JsonTape.Result;
import io.shredlog.sealing.json.NameTable;
import io.shredlog.sealing.policy.FieldPath;
import io.shredlog.sealing.schema.Schema.Format;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One event's key or value, less any framing. Call {@link #locate}, and then {@link #scan}.
 * Reusable, and not thread-safe.
 */
public final class Payload {
  /** What the framing says. */
  public enum Encoding {
    /** It has no framing, and may be JSON. */
    PLAIN,
    JSON,
    /** Avro or Protobuf. */
    BINARY,
    UNKNOWN_SCHEMA,
    /** Its indexes name no Protobuf message of its schema, or may name either of two. */
    NO_SUCH_MESSAGE
  }

  public final JsonDocument json = new JsonDocument();

  private final @Nullable Schemas schemas;
  private final boolean isKey;
  private final boolean readsPastDamage;
  private @Nullable BinaryDocument binary;
  private @Nullable SchemaId id;
  private @Nullable Schema schema;
  private int root;
  private boolean ambiguous;
  private Encoding encoding = Encoding.PLAIN;
  private int start;
  private int length;

  /** With no schemas, framing is not looked for. */
  public Payload(@Nullable Schemas schemas, boolean isKey) {
    this(schemas, isKey, false);
  }

  /** The same, and it may read on after a damaged part of a Protobuf message. */
  public Payload(@Nullable Schemas schemas, boolean isKey, boolean readsPastDamage) {
    this.readsPastDamage = readsPastDamage;
    this.schemas = schemas;
    this.isKey = isKey;
  }

  /** Reads the framing. As in Confluent's deserializers, a header comes before a prefix. */
  public void locate(EventBatch events, int event) {
    start = isKey ? events.keyStart(event) : events.valueStart(event);
    length = isKey ? events.keyLength(event) : events.valueLength(event);
    Encoding found = schemas == null || length < 0 ? Encoding.PLAIN : readFraming(events, event);
    // Storing a reference costs a memory fence under some collectors.
    if (encoding != found) {
      encoding = found;
    }
  }

  private Encoding readFraming(EventBatch events, int event) {
    byte[] bytes = events.bytes();
    byte[] name = isKey ? Framing.KEY_HEADER : Framing.VALUE_HEADER;
    for (int header = events.headerCount(event) - 1; header >= 0; header--) {
      if (Framing.isHeader(events, event, header, name)) {
        int from = events.headerValueStart(event, header);
        return readId(bytes, from, from + events.headerValueLength(event, header), false);
      }
    }
    return Framing.prefixLength(bytes, start, length) == 0
        ? Encoding.PLAIN
        : readId(bytes, start, start + length, true);
  }

  private Encoding readId(byte[] bytes, int from, int end, boolean isPrefix) {
    if (schema == null || !Framing.names(bytes, from, schemaId())) {
      id = Framing.id(bytes, from);
      schema = Objects.requireNonNull(schemas).peek(id);
    }
    if (schema == null) {
      return Encoding.UNKNOWN_SCHEMA;
    }
    int at = from + Framing.idLength(bytes, from, end - from);
    root = schema.firstRoot;
    if (schema.format() == Format.PROTOBUF && (isPrefix || at < end)) {
      at = readIndexes(schema.roots, bytes, at, end);
    } else if (length == 0 && schema.format() != Format.PROTOBUF) {
      return Encoding.PLAIN;
    }
    if (at < 0) {
      return Encoding.NO_SUCH_MESSAGE;
    }
    if (isPrefix) {
      start = at;
      length = end - at;
    }
    return schema.format() == Format.JSON ? Encoding.JSON : Encoding.BINARY;
  }

  /** Sets the root, and returns the end of the indexes, or -1. */
  private int readIndexes(List<Schema.Root> roots, byte[] bytes, int from, int limit) {
    if (from < limit && bytes[from] == 0) {
      return from + 1;
    }
    ambiguous = false;
    int end = Framing.afterIndexes(bytes, from, limit);
    List<Schema.Root> choices = roots;
    for (int at = Wire.end(bytes, from, limit), next; at < end; at = next) {
      next = Wire.end(bytes, at, end);
      long index = Wire.unzigzag(Wire.read(bytes, at, next));
      List<Schema.Root> meant =
          Schema.at(choices, index, Objects.requireNonNull(schemas).counting());
      if (meant.size() != 1) {
        ambiguous = !meant.isEmpty();
        return -1;
      }
      root = meant.getFirst().field().id;
      choices = meant.getFirst().nested();
    }
    return end;
  }

  public Encoding encoding() {
    return encoding;
  }

  /** Whether it can't be read only because its indexes may name either of two messages. */
  public boolean isAmbiguous() {
    return encoding == Encoding.NO_SUCH_MESSAGE && ambiguous;
  }

  /** Whether its schema, if any, has a place for that path. Binary must be on tape. */
  public boolean declares(List<FieldPath.Step> path) {
    return switch (encoding) {
      case BINARY -> binaryTape().declares(path);
      case JSON -> Objects.requireNonNull(schema).jsonPlaces.test(path);
      default -> true;
    };
  }

  /** Whether there is anything to read. An empty Protobuf message has no bytes. */
  public boolean isPresent() {
    return length > 0 || encoding != Encoding.PLAIN;
  }

  /** Whether it is to be read as JSON, with framing or without. */
  public boolean isJson() {
    return encoding == Encoding.PLAIN || encoding == Encoding.JSON;
  }

  /** The schema that framing names. */
  public SchemaId schemaId() {
    return Objects.requireNonNull(id);
  }

  public int start() {
    return start;
  }

  public int length() {
    return length;
  }

  /**
   * Reads it onto its tape.
   *
   * @param listsNulls whether a Protobuf message that is left out is there as a null
   */
  public Result scan(byte[] bytes, boolean listsNulls) {
    if (isJson()) {
      return json.scan(bytes, start, length);
    }
    if (encoding != Encoding.BINARY) {
      return Result.MALFORMED;
    }
    binary = binary != null ? binary : new BinaryDocument(readsPastDamage);
    Schema known = Objects.requireNonNull(schema);
    return binary.scan(known, known.fields[root], bytes, start, length, listsNulls);
  }

  /** Whether a scan that ended so left something to read. Damaged binary leaves a part. */
  public boolean isOnTape(@Nullable Result result) {
    if (result != null && encoding == Encoding.BINARY) {
      return binaryTape().count() > 0;
    }
    return result == Result.VALID || result == Result.REPEATED_MEMBER;
  }

  /** What was last scanned. */
  public Document document() {
    return encoding == Encoding.BINARY ? Objects.requireNonNull(binary) : json;
  }

  /** The tape of Avro or Protobuf that has been scanned. */
  public BinaryTape binaryTape() {
    return Objects.requireNonNull(binary).tape();
  }

  /** The full name of its record or message, or its JSON schema's title. Binary must be on tape. */
  public String typeName() {
    return rootField().type.name;
  }

  /** The table's entry for {@link #typeName}. */
  public <V> @Nullable V byTypeName(NameTable<V> table) {
    byte[] name = rootField().typeName;
    return table.get(name, 0, name.length);
  }

  /** Whether its schema is an Avro union, of which each value takes one branch. */
  public boolean isUnion() {
    return encoding == Encoding.BINARY
        && Objects.requireNonNull(schema).fields[root].kind == Type.Kind.UNION;
  }

  /** What an erased value of a union's branch is, or null if no branch has that name. */
  public byte @Nullable [] blankOfBranch(String typeName) {
    Schema known = Objects.requireNonNull(schema);
    return Arrays.stream(known.fields[root].children)
        .filter(branch -> branch.type.name.equals(typeName))
        .findFirst()
        .map(known.blanks::ofSameType)
        .orElse(null);
  }

  private Field rootField() {
    return encoding == Encoding.BINARY
        ? binaryTape().field(0)
        : Objects.requireNonNull(schema).fields[root];
  }

  /** Lets go of what an unusually large event needed. */
  public void release() {
    json.release();
    if (binary != null) {
      binary.release();
    }
  }
}
