package io.shredlog.sealing.blanks;

import io.shredlog.records.Bytes;
import io.shredlog.sealing.json.JsonTape;
import io.shredlog.sealing.json.JsonText;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Kafka Connect's JSON carries its schema in each record, and its converter fails on a null where
 * that requires a value. This puts the field's default there, or else its type's empty value.
 */
final class ConnectBlanks {
  private static final byte[] PAYLOAD = JsonText.bytesOf("\"payload\"");

  /** A long list of a wide type would take far more than its event's size. */
  private static final int MOST_WORK_A_BYTE = 64;

  private static final int FREE_WORK = 64 << 10;

  /** The strings that sinks parse, by the names of their types. No empty one would parse. */
  private static final Map<String, String> PARSED =
      Map.of(
          "io.debezium.time.ZonedTimestamp", "\"1970-01-01T00:00:00Z\"",
          "io.debezium.time.ZonedTime", "\"00:00:00Z\"",
          "io.debezium.time.IsoTimestamp", "\"1970-01-01T00:00:00Z\"",
          "io.debezium.time.IsoDate", "\"1970-01-01Z\"",
          "io.debezium.time.IsoTime", "\"00:00:00Z\"",
          "io.debezium.data.Uuid", "\"00000000-0000-0000-0000-000000000000\"",
          "io.debezium.data.Json", "\"null\"");

  private final JsonTape tape = new JsonTape();
  private final Bytes out = new Bytes();
  private byte[] bytes = {};
  private int copied;
  private long workLeft;

  /** The key or value, if it is Connect's JSON and lacks anything that its schema requires. */
  byte @Nullable [] mend(byte[] document, int start, int length) {
    if (!mentionsPayload(document, start, length)
        || tape.scan(document, start, length) != JsonTape.Result.VALID) {
      return null;
    }
    bytes = document;
    copied = start;
    out.clear();
    workLeft = FREE_WORK + (long) MOST_WORK_A_BYTE * length;
    int schema = member(0, "schema");
    int payload = member(0, "payload");
    if (payload < 0 || member(schema, "type") < 0) {
      return null;
    }
    mend(schema, payload);
    if (copied == start || workLeft < 0) {
      return null;
    }
    copyTo(start + length);
    return out.toArray();
  }

  private static boolean mentionsPayload(byte[] document, int start, int length) {
    for (int at = start; at + PAYLOAD.length <= start + length; at++) {
      if (document[at + 1] == 'p'
          && Arrays.equals(document, at, at + PAYLOAD.length, PAYLOAD, 0, PAYLOAD.length)) {
        return true;
      }
    }
    return false;
  }

  private void mend(int schema, int value) {
    if (schema < 0 || workLeft < 0) {
      return;
    }
    if (tape.isNull(value) && isRequired(schema)) {
      copyTo(tape.start(value));
      putBlank(schema);
      copied += tape.length(value);
    } else if (tape.isContainer(value)) {
      switch (text(schema, "type")) {
        case "struct" -> mendStruct(schema, value);
        case "array" -> mendEach(member(schema, "items"), value);
        case "map" -> mendMap(schema, value);
        default -> {}
      }
    }
  }

  private void mendEach(int schema, int container) {
    for (int child = container + 1; child < tape.after(container); child = tape.after(child)) {
      mend(schema, child);
    }
  }

  /** A map whose keys aren't strings is a list of pairs. */
  private void mendMap(int schema, int map) {
    if (tape.isObject(map)) {
      mendEach(member(schema, "values"), map);
      return;
    }
    for (int pair = map + 1; pair < tape.after(map); pair = tape.after(pair)) {
      if (tape.isNull(pair) && workLeft >= 0) {
        copyTo(tape.start(pair));
        put("[");
        putLeast(member(schema, "keys"));
        put(",");
        putLeast(member(schema, "values"));
        put("]");
        copied += tape.length(pair);
      }
      for (int part = pair + 1; part < tape.after(pair); part = tape.after(part)) {
        mend(member(schema, part == pair + 1 ? "keys" : "values"), part);
      }
    }
  }

  /** An undeclared field loses its name too, so it is added afresh. */
  private void mendStruct(int schema, int struct) {
    if (!tape.isObject(struct)) {
      return;
    }
    Map<String, Integer> missing = fieldsOf(schema);
    for (int child = struct + 1; child < tape.after(struct); child = tape.after(child)) {
      Integer field = missing.remove(tape.name(child));
      mend(field == null ? -1 : field, child);
    }
    if (missing.values().stream().anyMatch(this::isRequired)) {
      copyTo(tape.start(struct) + tape.length(struct) - 1);
      putRequired(missing, tape.isFilled(struct));
    }
  }

  private void putRequired(Map<String, Integer> fields, boolean afterOthers) {
    boolean follows = afterOthers;
    for (int field : fields.values()) {
      if (isRequired(field) && workLeft >= 0) {
        put(follows ? "," : "");
        put(member(field, "field"));
        put(":");
        putBlank(field);
        follows = true;
      }
    }
  }

  private void putLeast(int schema) {
    if (isRequired(schema)) {
      putBlank(schema);
    } else {
      put("null");
    }
  }

  private void putBlank(int schema) {
    int given = member(schema, "default");
    if (given >= 0 && !tape.isNull(given)) {
      put(given);
      return;
    }
    switch (text(schema, "type")) {
      case "struct" -> {
        put("{");
        putRequired(fieldsOf(schema), false);
        put("}");
      }
      case "string" -> put(PARSED.getOrDefault(text(schema, "name"), "\"\""));
      // One byte of zero, since a decimal of no bytes is no number.
      case "bytes" -> put("\"AA==\"");
      case "boolean" -> put("false");
      case "array" -> put("[]");
      case "map" -> put(text(member(schema, "keys"), "type").equals("string") ? "{}" : "[]");
      case "int8", "int16", "int32", "int64", "float", "double" -> put("0");
      default -> put("null");
    }
  }

  private Map<String, Integer> fieldsOf(int schema) {
    var byName = new LinkedHashMap<String, Integer>();
    int list = member(schema, "fields");
    for (int field = list + 1; list >= 0 && field < tape.after(list); field = tape.after(field)) {
      workLeft--;
      String name = text(field, "field");
      if (!name.isEmpty()) {
        byName.put(name, field);
      }
    }
    return byName;
  }

  private boolean isRequired(int schema) {
    int optional = member(schema, "optional");
    return optional < 0 || bytes[tape.start(optional)] != 't';
  }

  private String text(int object, String name) {
    int value = member(object, name);
    String text = value >= 0 && tape.isString(value) ? tape.text(value) : "";
    workLeft -= text.length();
    return text;
  }

  private int member(int object, String name) {
    if (object >= 0 && tape.isObject(object)) {
      for (int child = object + 1; child < tape.after(object); child = tape.after(child)) {
        workLeft--;
        if (tape.nameLength(child) == name.length() + 2 && tape.name(child).equals(name)) {
          return child;
        }
      }
    }
    return -1;
  }

  private void copyTo(int end) {
    out.put(bytes, copied, end - copied);
    copied = end;
  }

  private void put(int value) {
    workLeft -= tape.length(value);
    out.put(bytes, tape.start(value), tape.length(value));
  }

  private void put(String json) {
    workLeft -= json.length();
    out.put(JsonText.bytesOf(json));
  }
}
