package io.shredlog.partitions;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.records.Event;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes batches in which most events have a familiar shape and odd scalars, so that they become
 * blocks, and the rest are as odd as may be.
 */
final class OddEvents {
  private static final int PEOPLE = 12;
  private static final int TYPES = 300;

  private static final List<String> SCALARS =
      List.of(
          """
          "" "\\"" "\\\\" "a\\\\\\"b" "\\u0000" "\\ud800" "é😀" "null" ":" "{\\"a\\":1}" "p1"
          0 -0 -0.0 1e5 1E+400 -1.5e-7 17 1700000000000 1700000000001 1700000900000
          123456789012345 1234567890123456 12345678901234567 123456789012345678901234567890123
          123456789012345678901234567890124 true false null"""
              .split("\\s"));

  /** Spellings that are not hashed as they stand, and ids that name nobody. */
  private static final List<String> ODD_IDS =
      List.of(
          """
          "\\u00701" "P1" 17 17.0 1.7e1 "17" -4 "courier:p1" "Straße" "\\ud800" "guest" "" null true
          "0E984725-C51C-4BF4-9960-E1C80E27ABA0" "0e984725-c51c-4bf4-9960-e1c80e27aba0" {} [1]"""
              .split("\\s"));

  /** In these, @ is an id and # any scalar. */
  private static final List<String> SHAPES =
      List.of(
          "{'type':'order','buyer':@,'a':#,'name':#,'b':#}",
          " { 'name' : {'x':[#,#]} ,\n'buyer' : @ , 'type':'order' , 'meta':{'k':[#,[#],{}]} } ",
          "{'type':'order','a':#,'buyer':@,'surprise':#}",
          "{'type':'trip','buyer':@,'name':#,'courier':@,'phone':#,'a':#}",
          "{'type':'auction','bids':[{'by':@,'phone':#},{'by':@,'phone':#},{'by':@}]}",
          "{'type':'keyed','a':#,'name':#}",
          "{'type':'price','a':#,'b':[#,#,#]}",
          "{'type':'click','buyer':@,'name':#,'a':#}");

  private static final List<String> RARE_SHAPES =
      List.of(
          "{'type':'invoice','buyer':@,'name':#,'sum':#}",
          "{'type':'click','buyer':null,'name':#,'a':#}",
          "{'type':'order','buyer':@,'buyer':@,'name':#,'name':#}",
          "{'type':'order','buyer':@,'votes':{'p1':#,'p2':#}}",
          "{'type':'order','buyer':@,'inner':'{\\'mail\\':\\'x\\',\\'n\\':1}'}",
          "{'type':'order','buyer':@,'name':#} #",
          "{'type':#,'buyer':@}",
          "[#,#]",
          "#",
          "");

  private static final long[] TIMES = {-1, 0, -2, Long.MAX_VALUE, Long.MIN_VALUE, 1L << 62};

  private static final String ENTITIES =
      """
      type: $.type
      not_ids: [guest]
      unattributed: quarantine
      entities:
        order:
          clear: [key, $.buyer, $.a, $.b, $.meta.**, "$.inner{}.n", "header:trace"]
          people: [{id: $.buyer, owns: [$.name, "$.votes.*~", "$.inner{}.mail", "header:ip"]}]
        trip:
          clear: [$.courier, $.a, "header:*"]
          people:
            - {id: $.buyer, owns: [key, $.name, "header:ip"]}
            - {id: $.courier, kind: courier, owns: [$.phone]}
        auction:
          clear: [key, "$.bids[*].by", "header:*"]
          people: [{id: "$.bids[*].by", owns: ["$.bids[*].phone"]}]
        keyed:
          clear: [key, $.a]
          people: [{id: key, kind: device, owns: [$.name]}]
        price:
          clear: [key, $, "header:*"]
        click:
          anonymous: {expire: 30d}
          clear: [key, $.a, $.buyer, "header:*"]
          people: [{id: $.buyer, owns: [$.name]}]
        invoice:
          clear: [key, $.buyer]
          people:
            - {id: $.buyer, owns: [$.name]}
            - {id: $.buyer, purpose: tax, owns: [$.sum]}
      """
          + IntStream.range(0, TYPES)
              .mapToObj("  t%d: {clear: [key, $.buyer], people: [{id: $.buyer}]}\n"::formatted)
              .collect(Collectors.joining());

  /** They differ in their kinds of id, in which ids are clear, and in how those are compared. */
  static final List<String> POLICIES =
      List.of(
          ENTITIES,
          ENTITIES.replace("kind: courier, ", "").replace("kind: device", "kind: phone"),
          ENTITIES.replace("key, $.buyer, $.a", "$.a").replace("[$.courier, ", "[$.buyer, "),
          ENTITIES + "ids: ignore-case\n");

  private final Random random;
  private final long nowMillis;

  OddEvents(long seed, long nowMillis) {
    this.nowMillis = nowMillis;
    random = new Random(seed);
  }

  List<Event> batch() {
    boolean manyTypes = random.nextInt(30) == 0;
    int count = manyTypes ? 3 * TYPES : 12 + random.nextInt(60);
    List<String> familiar = List.of(oneOf(SHAPES), oneOf(SHAPES), SHAPES.get(6));
    var events = new ArrayList<Event>();
    while (events.size() < count) {
      int n = events.size();
      byte[] value =
          manyTypes && n % 3 == 0
              ? filled("{'type':'t" + n / 3 + "','buyer':@,'name':#}")
              : random.nextInt(7) == 0 ? oddValue() : filled(oneOf(familiar));
      long time = random.nextInt(15) == 0 ? TIMES[random.nextInt(TIMES.length)] : anyTime();
      events.add(new Event(n, time, key(), value, headers()));
    }
    return events;
  }

  private long anyTime() {
    return nowMillis + random.nextInt(-50_000, 100_000);
  }

  private byte @Nullable [] oddValue() {
    byte[] sound = filled(oneOf(SHAPES));
    return switch (random.nextInt(12)) {
      case 0 -> null;
      case 1 -> noise(random.nextInt(60));
      case 2 -> Arrays.copyOf(sound, random.nextInt(sound.length + 3));
      case 3, 4 -> {
        sound[random.nextInt(sound.length)] = (byte) random.nextInt();
        yield sound;
      }
      case 5 -> {
        int depth = random.nextInt(1200);
        yield withMeta("[".repeat(depth) + "#" + "]".repeat(depth));
      }
      case 6 -> withMeta("[" + "#,".repeat(random.nextInt(1 << random.nextInt(13))) + "#]");
      case 7 ->
          withMeta(
              IntStream.range(0, random.nextInt(8) == 0 ? 5000 : 5)
                  .mapToObj("'m%d':#"::formatted)
                  .collect(Collectors.joining(",", "{", "}")));
      default -> filled(oneOf(RARE_SHAPES));
    };
  }

  private byte[] withMeta(String meta) {
    return filled("{'type':'order','buyer':@,'meta':" + meta + ",'name':#}");
  }

  private byte[] filled(String shape) {
    var text = new StringBuilder();
    for (int at = 0; at < shape.length(); at++) {
      char next = shape.charAt(at);
      switch (next) {
        case '\'' -> text.append('"');
        case '@' -> text.append(random.nextInt(14) == 0 ? oneOf(ODD_IDS) : '"' + person() + '"');
        case '#' -> text.append(random.nextInt(60) == 0 ? longScalar() : oneOf(SCALARS));
        default -> text.append(next);
      }
    }
    return text.toString().getBytes(UTF_8);
  }

  /** Its length takes one, two or three bytes. */
  private String longScalar() {
    String digits = "7".repeat(1 + random.nextInt(random.nextInt(100) == 0 ? 300_000 : 200));
    return random.nextBoolean() ? digits : '"' + digits + '"';
  }

  private String person() {
    return random.nextInt(100) == 0 ? "p".repeat(300) : "p" + random.nextInt(PEOPLE);
  }

  private byte @Nullable [] key() {
    return switch (random.nextInt(40)) {
      case 0 -> null;
      case 1 -> noise(random.nextInt(3) * 40);
      case 2 -> oneOf(ODD_IDS).getBytes(UTF_8);
      default -> person().getBytes(UTF_8);
    };
  }

  private List<Event.Header> headers() {
    int count = random.nextInt(200) == 0 ? 200 : random.nextInt(4);
    return switch (random.nextInt(24)) {
      case 0, 1, 2, 3 -> List.of(header("trace"), header("ip"));
      case 4 ->
          IntStream.range(0, count)
              .mapToObj(
                  _ ->
                      header(
                          oneOf(
                              List.of(
                                  "",
                                  "ip",
                                  "é".repeat(70),
                                  "shredlog-sealed",
                                  "shredlog-erased",
                                  "shredlog-life"))))
              .toList();
      default -> List.of();
    };
  }

  private Event.Header header(String name) {
    return new Event.Header(name, random.nextInt(20) == 0 ? null : noise(random.nextInt(90)));
  }

  private byte[] noise(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private String oneOf(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
