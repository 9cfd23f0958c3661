package io.shredlog.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.env.Refusal;
import io.shredlog.records.Event;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.schema.Schema;
import io.shredlog.sealing.schema.Schema.Format;
import io.shredlog.sealing.schema.SchemaId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Random policies and events of one recursive type, in which people are often maps' keys. A
 * Protobuf field or map entry is often given twice.
 */
record TangledEvents(Format format, Random random) {
  static final List<String> PEOPLE = List.of("1", "2", "3");

  private static final int ID = 7;
  private static final String PROTOBUF =
      """
      syntax = "proto3";
      message N {
        string a = 1;
        int32 b = 2;
        map<string, string> t = 3;
        map<string, N> m = 4;
        map<int32, N> n = 5;
        repeated N l = 6;
        N o = 7;
      }
      """;
  private static final String AVRO =
      """
      {"type": "record", "name": "N", "fields": [
        {"name": "a", "type": "string"},
        {"name": "b", "type": "int"},
        {"name": "t", "type": {"type": "map", "values": "string"}},
        {"name": "m", "type": {"type": "map", "values": "N"}},
        {"name": "n", "type": {"type": "map", "values": "N"}},
        {"name": "l", "type": {"type": "array", "items": "N"}},
        {"name": "o", "type": ["null", "N"]}]}
      """;

  private static final Map<Format, Schema> SCHEMAS =
      Map.of(
          Format.JSON, SchemaCompiler.compile(Format.JSON, "{}", List.of()),
          Format.AVRO, SchemaCompiler.compile(Format.AVRO, AVRO, List.of()),
          Format.PROTOBUF, SchemaCompiler.compile(Format.PROTOBUF, PROTOBUF, List.of()));

  FramedStream stream(String policy) {
    var stream = new FramedStream(policy);
    stream.schemas.put(SchemaId.of(ID), SCHEMAS.get(format));
    return stream;
  }

  /**
   * With {@code linking}, one role's sealed key may be all that links another's id to its values.
   */
  String policy(boolean linking) {
    while (true) {
      var text = new StringBuilder("version: 2\nunattributed: quarantine\nnot_ids: [guest]\n");
      text.append("entities:\n  e:\n    clear: [$")
          .append(random.nextBoolean() ? "" : ", '" + path(true) + "'")
          .append("]\n    people:\n");
      List<String> roles = Stream.generate(this::role).limit(1L + random.nextInt(2)).toList();
      if (linking != (roles.size() > 1 && roles.stream().anyMatch(role -> role.contains("~")))) {
        continue;
      }
      roles.forEach(role -> text.append("      - ").append(role).append('\n'));
      try {
        return Policy.parse(text.toString()).text();
      } catch (Refusal _) {
        // It contradicts itself.
      }
    }
  }

  private String role() {
    String ids = paths(true);
    String sealedIds = random.nextInt(4) == 0 ? "" : ids + ", ";
    return "{id: [%s], owns: [%s%s]}".formatted(ids, sealedIds, paths(false));
  }

  private String paths(boolean ofIds) {
    return IntStream.rangeClosed(0, random.nextInt(2))
        .mapToObj(_ -> "'" + path(ofIds) + "'")
        .collect(Collectors.joining(", "));
  }

  private String path(boolean isScalar) {
    String above = pick("$", "$", "$.m.*", "$.m.*", "$.n.*", "$.l[*]", "$.o", "$.o", "$.o.m.*");
    return above
        + (isScalar || above.equals("$") || random.nextInt(4) > 0
            ? pick(".a", ".a", ".b", ".t.*", ".t.*~", ".m.*~", ".n.*~")
            : "");
  }

  Event event() {
    byte[] payload =
        switch (format) {
          case JSON -> json(2).getBytes(UTF_8);
          case AVRO -> avro(2, new Encoded()).toByteArray();
          case PROTOBUF -> new Encoded().varint(0, 0).bytes(protobuf(2)).toByteArray();
        };
    return FramedStream.event(FramedStream.framed(ID, payload));
  }

  private String json(int depth) {
    var members = new ArrayList<String>();
    members.add("\"a\":\"" + text() + '"');
    members.add("\"b\":" + random.nextInt(4));
    members.add(jsonMap("t", 1, () -> '"' + text() + '"'));
    members.add(jsonMap("m", depth, () -> json(depth - 1)));
    members.add(jsonMap("n", depth, () -> json(depth - 1)));
    if (depth > 0) {
      members.add(
          "\"l\":["
              + String.join(",", keys(depth).stream().map(_ -> json(depth - 1)).toList())
              + "]");
      members.add("\"o\":" + json(0));
    }
    members.removeIf(member -> member.endsWith(":{}") || member.endsWith(":[]"));
    return "{" + String.join(",", members) + "}";
  }

  private String jsonMap(String name, int depth, Supplier<String> values) {
    return keys(depth).stream()
        .distinct()
        .map(key -> '"' + key + "\":" + values.get())
        .collect(Collectors.joining(",", '"' + name + "\":{", "}"));
  }

  private Encoded avro(int depth, Encoded out) {
    putAvro(text(), out).zigzag(random.nextInt(4), 0);
    putBlock(keys(1), key -> putAvro(text(), putAvro(key, out)), out);
    putBlock(keys(depth), key -> avro(depth - 1, putAvro(key, out)), out);
    putBlock(keys(depth), key -> avro(depth - 1, putAvro(key, out)), out);
    putBlock(keys(depth), _ -> avro(depth - 1, out), out);
    return depth > 0 && random.nextBoolean() ? avro(0, out.zigzag(1, 0)) : out.zigzag(0, 0);
  }

  private static void putBlock(List<String> keys, Consumer<String> item, Encoded out) {
    if (!keys.isEmpty()) {
      out.zigzag(keys.size(), 0);
      keys.forEach(item);
    }
    out.zigzag(0, 0);
  }

  private static Encoded putAvro(String text, Encoded out) {
    return out.zigzag(text.length(), 0).bytes(text.getBytes(UTF_8));
  }

  private byte[] protobuf(int depth) {
    var fields = new ArrayList<byte[]>();
    for (int times = times(); times > 0; times--) {
      fields.add(field(1, text().getBytes(UTF_8)));
    }
    for (int times = times(); times > 0; times--) {
      fields.add(number(2, random.nextInt(4)));
    }
    for (String key : keys(1)) {
      fields.add(field(3, field(1, key.getBytes(UTF_8)), field(2, text().getBytes(UTF_8))));
    }
    for (String key : keys(depth)) {
      fields.add(field(4, field(1, key.getBytes(UTF_8)), field(2, protobuf(depth - 1))));
    }
    for (String key : keys(depth)) {
      fields.add(field(5, number(1, Integer.parseInt(key)), field(2, protobuf(depth - 1))));
    }
    keys(depth).forEach(_ -> fields.add(field(6, protobuf(depth - 1))));
    for (int times = depth > 0 ? times() : 0; times > 0; times--) {
      fields.add(field(7, protobuf(depth - 1)));
    }
    if (random.nextInt(4) == 0) {
      Collections.shuffle(fields, random);
    }
    var out = new Encoded();
    fields.forEach(out::bytes);
    return out.toByteArray();
  }

  private static byte[] number(int field, int value) {
    return new Encoded().varint((long) field << 3, 0).varint(value, 0).toByteArray();
  }

  private static byte[] field(int field, byte[]... parts) {
    var content = new Encoded();
    List.of(parts).forEach(content::bytes);
    var out = new Encoded().varint((long) field << 3 | 2, 0).varint(content.size(), 0);
    return out.bytes(content.toByteArray()).toByteArray();
  }

  private int times() {
    return random.nextInt(5) == 0 ? 2 * random.nextInt(2) : 1;
  }

  private List<String> keys(int depth) {
    return IntStream.range(0, depth == 0 ? 0 : random.nextInt(3))
        .mapToObj(_ -> PEOPLE.get(random.nextInt(PEOPLE.size())))
        .toList();
  }

  private String text() {
    return pick("1", "2", "3", "1", "2", "3", "", "guest");
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
