package io.shredlog.sealing.schema;

import io.shredlog.records.Bytes;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.json.JsonTape.Result;
import io.shredlog.sealing.json.JsonText;
import io.shredlog.sealing.schema.Type.Absence;
import io.shredlog.sealing.schema.Type.Kind;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Shows a framed key or value as JSON, with the names that a policy's paths use and the text that
 * ids compare by. It is for people and for drafts, and sealing never uses it. Not thread-safe.
 */
public final class FramedJson {
  /** What a key or value turned out to be. */
  public enum Status {
    /** It has no framing. */
    PLAIN,
    DECODED,
    UNKNOWN_SCHEMA,
    MALFORMED,
    /** It is sound, but its names repeat so often that its JSON would be vast. */
    TOO_LONG
  }

  /**
   * One key or value.
   *
   * @param schemaId null if it is plain
   * @param typeName its type under {@code type: schema}, or empty if it has none
   * @param json empty unless it is decoded
   */
  public record View(Status status, @Nullable SchemaId schemaId, String typeName, byte[] json) {}

  /** The headers in which a record may name its key's schema, and its value's. */
  public static final List<String> ID_HEADERS =
      List.of(
          new String(Framing.KEY_HEADER, StandardCharsets.UTF_8),
          new String(Framing.VALUE_HEADER, StandardCharsets.UTF_8));

  // The JSON may have this many characters, and so many more for each byte.
  private static final int FREE_CHARS = 2 << 20;
  private static final int CHARS_A_BYTE = 8;

  private final Payload key;
  private final Payload value;
  private final Bytes text = new Bytes();
  private long mostChars;

  public FramedJson(Schemas schemas) {
    key = new Payload(schemas, true);
    value = new Payload(schemas, false);
  }

  public View key(EventBatch events, int event) {
    return view(key, events, event);
  }

  public View value(EventBatch events, int event) {
    return view(value, events, event);
  }

  private View view(Payload payload, EventBatch events, int event) {
    payload.locate(events, event);
    if (payload.encoding() == Payload.Encoding.PLAIN) {
      return new View(Status.PLAIN, null, "", new byte[0]);
    }
    if (payload.encoding() == Payload.Encoding.UNKNOWN_SCHEMA) {
      return new View(Status.UNKNOWN_SCHEMA, payload.schemaId(), "", new byte[0]);
    }
    try {
      return decode(payload, events);
    } catch (VastDocuments.OutOfTurn _) {
      return VastDocuments.inTurn(() -> decode(payload, events));
    }
  }

  private View decode(Payload payload, EventBatch events) {
    try {
      if (payload.scan(events.bytes(), false) != Result.VALID) {
        return new View(Status.MALFORMED, payload.schemaId(), "", new byte[0]);
      }
      byte[] json = json(payload, events);
      return json == null
          ? new View(Status.TOO_LONG, payload.schemaId(), payload.typeName(), new byte[0])
          : new View(Status.DECODED, payload.schemaId(), payload.typeName(), json);
    } finally {
      payload.release();
    }
  }

  private byte @Nullable [] json(Payload payload, EventBatch events) {
    if (payload.isJson()) {
      return Arrays.copyOfRange(
          events.bytes(), payload.start(), payload.start() + payload.length());
    }
    var json = new StringBuilder();
    mostChars = FREE_CHARS + (long) CHARS_A_BYTE * payload.length();
    write(payload.binaryTape(), List.of(0), json);
    return json.length() > mostChars ? null : json.toString().getBytes(StandardCharsets.UTF_8);
  }

  /** Protobuf may give one field in several parts: containers merge, and the last scalar wins. */
  private void write(BinaryTape tape, List<Integer> parts, StringBuilder json) {
    if (json.length() > mostChars) {
      return;
    }
    int last = parts.getLast();
    Kind kind = tape.field(last).kind;
    if (kind == Kind.LIST) {
      json.append('[');
      for (int child : children(tape, parts)) {
        write(tape, List.of(child), json.append(endsWith(json, '[') ? "" : ","));
      }
      json.append(']');
    } else if (kind == Kind.RECORD || kind == Kind.MAP) {
      writeObject(tape, parts, json);
    } else {
      writeScalar(tape, last, json);
    }
  }

  private void writeObject(BinaryTape tape, List<Integer> parts, StringBuilder json) {
    var members = new LinkedHashMap<String, List<Integer>>();
    for (int child : children(tape, parts)) {
      boolean absent = tape.isAbsent(child) && !tape.hasOwnName(child);
      if (absent && tape.field(child).absence != Absence.EMPTY) {
        continue;
      }
      List<Integer> same = members.computeIfAbsent(tape.name(child), _ -> new ArrayList<>());
      if (tape.hasOwnName(child)) {
        same.clear();
      }
      if (!absent || same.isEmpty()) {
        same.add(child);
      }
    }
    json.append('{');
    members.forEach(
        (name, same) -> {
          if (json.length() <= mostChars) {
            JsonText.quote(name, json.append(endsWith(json, '{') ? "" : ","));
            write(tape, same, json.append(':'));
          }
        });
    json.append('}');
  }

  private static boolean endsWith(StringBuilder json, char last) {
    return json.charAt(json.length() - 1) == last;
  }

  private static List<Integer> children(BinaryTape tape, List<Integer> parts) {
    var children = new ArrayList<Integer>();
    for (int part : parts) {
      for (int child = part + 1; child < tape.after(part); child = tape.after(child)) {
        children.add(child);
      }
    }
    return children;
  }

  private void writeScalar(BinaryTape tape, int scalar, StringBuilder json) {
    text.clear();
    tape.putText(scalar, text);
    var spelt = new String(text.array(), 0, text.size(), StandardCharsets.UTF_8);
    Field field = tape.field(scalar);
    if (field.kind == Kind.NULL) {
      json.append("null");
    } else if (field.kind == Kind.BOOLEAN
        || (ScalarText.isNumber(field, tape.end(scalar) - tape.contentStart(scalar))
            && Character.isDigit(spelt.charAt(spelt.length() - 1)))) {
      json.append(spelt);
    } else {
      JsonText.quote(spelt, json);
    }
  }
}
