package io.shredlog.acceptance.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.shredlog.records.Bytes;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Small events whose sealed, masked or decoded form is hundreds of times their size. */
final class SwellingEvents {
  static final String POLICY =
      """
      version: 2
      type: header:t
      unattributed: quarantine-history
      entities:
        json-leaves: {clear: [key], people: [{id: key, owns: ["$.*.*[*]"]}]}
        json-names: {clear: [key], people: [{id: key, owns: ["$.*.*[*]"]}]}
        json-deep: {clear: [key], people: [{id: key, owns: ["$.*.*.*.*.*.*.*.*.*.*.*.*[*]"]}]}
        avro-paths: {clear: [key], people: [{id: key, owns: ["$.rows[*].*"]}]}
        avro-nulls: {clear: [key, $.rows.**], people: [{id: key, owns: [$.name]}]}
        protobuf-unset: {clear: [key], people: [{id: key, owns: ["$.rows[*].*", $.name]}]}
        protobuf-values: {clear: [key, $.rows.**], people: [{id: key, owns: [$.name]}]}
      """;

  /** In every value, and someone's. */
  static final String SECRET = "Ada";

  private static final int NULLS = 14;
  private static final int BOOLEANS = 400;

  /** A schema, whose id is its place in {@link #SCHEMAS}, from 1. */
  record Schema(String type, String text) {}

  static final List<Schema> SCHEMAS =
      List.of(
          new Schema("avro", avro("{'name':'%s','type':'boolean'}".formatted("p".repeat(200)))),
          new Schema(
              "avro",
              avro(
                  IntStream.range(0, NULLS)
                          .mapToObj(
                              n -> "{'name':'%s%d','type':'null'},".formatted("n".repeat(2000), n))
                          .collect(joining())
                      + "{'name':'on','type':'boolean'}")),
          new Schema(
              "protobuf",
              "syntax = \"proto3\"; message Sheet { string name = 1; repeated Row rows = 2; } message Row { %s }"
                  .formatted(
                      IntStream.rangeClosed(1, BOOLEANS)
                          .mapToObj(n -> "bool %s%d = %d;".formatted("b".repeat(40), n, n))
                          .collect(joining()))));

  /**
   * One event.
   *
   * @param allowed whether it is within the manual's limits
   */
  record Sample(String type, String person, byte[] value, boolean allowed) {}

  private SwellingEvents() {}

  private static String avro(String fields) {
    return "{'type':'record','name':'Sheet','fields':[{'name':'name','type':'string'},{'name':'rows','type':{'type':'array','items':{'type':'record','name':'Row','fields':[%s]}}}]}"
        .formatted(fields)
        .replace('\'', '"');
  }

  /** For each person, each kind near its limit, many smaller ones, and one past a limit. */
  static List<Sample> of(Random random, List<String> people) {
    var samples = new ArrayList<Sample>();
    for (String person : people) {
      for (int copy = 0; copy < 12; copy++) {
        int part = copy == 0 ? 1 : 8 + random.nextInt(8);
        samples.add(new Sample("json-leaves", person, json(2, 60, 120_000 / part), true));
        samples.add(new Sample("json-names", person, json(2, 20_000 / part, 20_000 / part), true));
        samples.add(new Sample("avro-paths", person, avro(1, 30_000 / part), true));
        samples.add(new Sample("avro-nulls", person, avro(2, 100_000 / part), true));
        samples.add(tiny(person));
        samples.add(new Sample("protobuf-values", person, protobuf(4900 / part), true));
      }
      samples.add(new Sample("json-deep", person, json(12, 68, 240_000), true));
      samples.add(new Sample("json-leaves", person, json(2, 1, 260_000), false));
      samples.add(new Sample("avro-paths", person, avro(1, 200_000), false));
      samples.add(new Sample("protobuf-unset", person, protobuf(4000), false));
      samples.add(new Sample("protobuf-values", person, protobuf(100_000), false));
    }
    Collections.shuffle(samples, random);
    return samples;
  }

  /** Seventeen bytes, which seal to 70 KB. */
  static Sample tiny(String person) {
    return new Sample("protobuf-unset", person, protobuf(3), true);
  }

  private static byte[] json(int depth, int nameLength, int leaves) {
    String step = "{\"%s\":".formatted("k".repeat(nameLength));
    return "%s[%s\"%s\"]%s"
        .formatted(step.repeat(depth), "1,".repeat(leaves), SECRET, "}".repeat(depth))
        .getBytes(UTF_8);
  }

  private static byte[] avro(int schema, int rows) {
    var value = new Bytes();
    value.put(new byte[] {0, 0, 0, 0, (byte) schema});
    value.putField(SECRET.getBytes(UTF_8), 0, SECRET.length());
    value.putVarint(rows);
    IntStream.range(0, rows).forEach(_ -> value.put(1));
    value.put(0);
    return value.toArray();
  }

  private static byte[] protobuf(int emptyRows) {
    var value = new ByteArrayOutputStream();
    value.writeBytes(new byte[] {0, 0, 0, 0, 3, 0, 0x0a, (byte) SECRET.length()});
    value.writeBytes(SECRET.getBytes(UTF_8));
    IntStream.range(0, emptyRows).forEach(_ -> value.writeBytes(new byte[] {0x12, 0}));
    return value.toByteArray();
  }
}
