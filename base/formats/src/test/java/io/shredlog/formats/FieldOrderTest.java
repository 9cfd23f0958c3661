package io.shredlog.formats;

import static io.shredlog.formats.FramedStream.event;
import static io.shredlog.formats.FramedStream.framed;
import static io.shredlog.sealing.schema.Schema.Format.PROTOBUF;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.records.Cursor;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Finding;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.SealChecksums;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The stored form doesn't show which fields were set, wherever a serializer put them. */
class FieldOrderTest {
  private static final String POLICY =
      "{version: 2, entities: {result: {clear: [$.id, $.at], people: [{id: $.id, owns: [$]}]}}}";

  /** What follows them must be only the checksum of the rest. */
  private static int endOfTags(Event sealed) {
    assertThat(SealChecksums.of(EventBatch.of(List.of(sealed)), 0))
        .isEqualTo(SealChecksums.Verdict.ITS_OWN);
    return sealed.headers().getLast().value().length - Integer.BYTES;
  }

  /** All that can be read of the record without its key. */
  private static String readable(Event sealed, int ciphertextBytes) {
    byte[] header = sealed.headers().getLast().value();
    return HexFormat.of().formatHex(sealed.value())
        + HexFormat.of().formatHex(Arrays.copyOf(header, endOfTags(sealed) - ciphertextBytes));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          oneof o { int32 a = 2; int32 b = 3; } int32 at = 4;                           | 2063 1001, 2063 1801 | 20
          oneof o { int32 a = 2; int32 b = 4; } int32 at = 3;                           | 1863 1001, 1863 2001, 1001 1863 | 20
          oneof o { int32 a = 2; int32 b = 4; int32 c = 6; } int32 at = 3; bool ill = 5; | 1863 1001, 1863 2001, 1863 3001 | 22
          oneof o { int32 a = 2; int32 b = 6; } oneof p { int32 c = 3; int32 d = 4; }   | 1001 1801, 3001 1801, 3001 2001, 1001 2001 | 24
          """)
  void everyChoiceIsStoredAlike(String fields, String messages, int ciphertextBytes) {
    FramedStream stream =
        new FramedStream(POLICY)
            .with(
                1,
                PROTOBUF,
                "syntax = \"proto3\"; message Result { int32 id = 1; " + fields + " }");
    List<Event> events =
        Arrays.stream(messages.replace(" ", "").split(","))
            .map(message -> event(framed(1, HexFormat.of().parseHex("000811" + message))))
            .toList();
    List<Event> sealed = events.stream().map(stream::seal).toList();

    assertThat(sealed.stream().map(one -> readable(one, ciphertextBytes)).distinct()).hasSize(1);
    assertThat(sealed.stream().map(stream::open)).containsExactlyElementsOf(events);
    stream.erase("17");
    assertThat(sealed.stream().map(stream::open).distinct())
        .containsExactlyElementsOf(stream.mask(events, Form.PRODUCED).stream().distinct().toList())
        .hasSize(1);
  }

  @Test
  void aBooleanThatIsWrittenOutOfTurnIsStoredAsAnUnsetOneIs() {
    FramedStream stream =
        new FramedStream(POLICY)
            .with(
                1,
                PROTOBUF,
                "syntax = \"proto3\"; message Result { int32 id = 1; bool ill = 2; int32 at = 3; string note = 4; }");
    // The notes make up for the boolean's two bytes, and the six that say where both lay.
    Event set = event(framed(1, HexFormat.of().parseHex("0008111863" + "1001" + "220178")));
    Event unset = event(framed(1, HexFormat.of().parseHex("0008111863" + "2209" + "78".repeat(9))));

    assertThat(readable(stream.seal(set), 29)).isEqualTo(readable(stream.seal(unset), 29));
    assertThat(stream.open(stream.seal(set))).isEqualTo(set);
  }

  /** Two people's booleans among clear numbers, in a message and again in its field 9. */
  private static FramedStream twoPeople() {
    return new FramedStream(
            """
            version: 2
            entities:
              visit:
                clear: [$.a, $.b, $.at, $.n, $.in.at, $.in.n]
                people:
                  - {id: $.a, owns: [$.p, $.r, $.t, $.in.p, $.in.r, $.in.t]}
                  - {id: $.b, owns: [$.q, $.s, $.in.q, $.in.s]}
            """)
        .with(
            1,
            PROTOBUF,
            """
            syntax = "proto3";
            message Visit {
              int32 a = 1; bool p = 2; int32 at = 3; bool q = 4; bool r = 5; int32 n = 6;
              bool s = 7; int32 b = 8; Visit in = 9; bool t = 10;
            }
            """);
  }

  /** The fields in that order, with each boolean set or not at random. */
  private static String visit(List<Integer> order, Random random, boolean outer) {
    var message = new StringBuilder();
    for (int number : order) {
      if (number == 9 && outer) {
        String inner = visit(order, random, false);
        message.append("4a%02x%s".formatted(inner.length() / 2, inner));
      } else if (number == 3 || number == 6 || (outer && (number == 1 || number == 8))) {
        message.append("%02x%02x".formatted(number << 3, number));
      } else if (List.of(2, 4, 5, 7, 10).contains(number) && random.nextBoolean()) {
        message.append("%02x01".formatted(number << 3));
      }
    }
    return message.toString();
  }

  private static List<Event> visits(Random random) {
    var order = new ArrayList<>(IntStream.rangeClosed(1, 10).boxed().toList());
    Collections.shuffle(order, random);
    return IntStream.range(0, 24)
        .mapToObj(_ -> event(framed(1, HexFormat.of().parseHex("00" + visit(order, random, true)))))
        .toList();
  }

  /** All that can be read of the record without its keys, but for the size of each envelope. */
  private static String readableButSizes(Event sealed) {
    byte[] header = sealed.headers().getLast().value();
    var cursor = new Cursor();
    cursor.reset(header, 1, header.length);
    cursor.skip((int) cursor.varlong());
    var readable = new StringBuilder(HexFormat.of().formatHex(sealed.value()));
    int end = endOfTags(sealed);
    for (long envelopes = cursor.varlong(); envelopes > 0; envelopes--) {
      end -= (int) cursor.varlong() + 16;
      int keys = cursor.skip(16 * (int) cursor.varlong());
      readable.append(HexFormat.of().formatHex(header, keys, cursor.position()));
    }
    return readable + HexFormat.of().formatHex(header, cursor.position(), end);
  }

  @Test
  void inAnyOrderOfFieldsTheBooleansAreStoredAlikeAndOpenWhereTheyLay() {
    var random = new Random(12);
    for (int serializer = 0; serializer < 150; serializer++) {
      FramedStream stream = twoPeople();
      List<Event> events = visits(random);
      List<Event> sealed = events.stream().map(stream::seal).toList();

      assertThat(sealed.stream().map(FieldOrderTest::readableButSizes).collect(Collectors.toSet()))
          .hasSize(1);
      assertThat(stream.open(sealed)).isEqualTo(events);
      stream.erase(random.nextBoolean() ? "1" : "8");
      assertThat(stream.open(sealed)).isEqualTo(stream.mask(events, Form.PRODUCED));
      assertThat(events.stream().map(stream::seal).map(FieldOrderTest::readableButSizes).distinct())
          .hasSize(1);
    }
  }

  @Test
  void aFieldThatTheSchemaLacksKeepsItsPlaceAmongThoseOutOfTurn() {
    FramedStream stream =
        new FramedStream(POLICY)
            .with(
                1,
                PROTOBUF,
                "syntax = \"proto3\"; message Result { int32 id = 1; bool a = 2; bool b = 3; int32 at = 4; }");
    Event event =
        event(framed(1, HexFormat.of().parseHex("0008112063" + "1801" + "7805" + "1001")));

    assertThat(stream.open(stream.seal(event))).isEqualTo(event);
  }

  @Test
  void andSoDoesOneInAnotherMessageOfTheEvent() {
    var random = new Random(13);
    FramedStream stream =
        new FramedStream(POLICY.replace("$.at]", "$.at, $.in.at]"))
            .with(
                1,
                PROTOBUF,
                "syntax = \"proto3\"; message R { int32 id = 1; bool a = 2; int32 at = 3; bool b = 4; R in = 5; }");
    for (int round = 0; round < 1000; round++) {
      String inner = someFields(random);
      String outer = someFields(random, "0811", "2a%02x%s".formatted(inner.length() / 2, inner));
      Event event = event(framed(1, HexFormat.of().parseHex("00" + outer)));

      assertThat(stream.open(stream.seal(event))).as(outer).isEqualTo(event);
    }
  }

  /** In numbered order or in none, with fields that the schema lacks anywhere among them. */
  private static String someFields(Random random, String... more) {
    var fields = new ArrayList<>(List.of(more));
    Stream.of("1001", "1863", "2001").filter(_ -> random.nextInt(4) > 0).forEach(fields::add);
    Collections.sort(fields);
    if (random.nextBoolean()) {
      Collections.shuffle(fields, random);
    }
    Stream.of("7005", "7806")
        .filter(_ -> random.nextBoolean())
        .forEach(unknown -> fields.add(random.nextInt(fields.size() + 1), unknown));
    return String.join("", fields);
  }

  @ParameterizedTest
  @CsvSource({
    "1801 2001, true",
    "2001 1801, true",
    "3001 2001, true",
    "2001 3001, false",
    "2801 2001, false",
    "2001 2001, false"
  })
  void twoChoicesOfAOneofAreDamageIfLeavingTheLastOutWouldBringBackAnother(
      String choices, boolean damaged) {
    FramedStream stream =
        new FramedStream(
                "{version: 2, entities: {o: {clear: [$.a, $.b, $.n], people: [{id: $.a, owns: [$.q, $.r]}, {id: $.b, owns: [$.p]}]}}}")
            .with(
                1,
                PROTOBUF,
                "syntax = \"proto3\"; message O { int32 a = 1; int32 b = 2; oneof o { bool p = 3; bool q = 4; bool r = 5; bool n = 6; } }");
    Event event =
        event(framed(1, HexFormat.of().parseHex("0008011002" + choices.replace(" ", ""))));

    assertThat(stream.flaw(event)).isEqualTo(damaged ? Finding.Reason.REPEATED_MEMBER : null);
  }

  @ParameterizedTest
  @CsvSource({
    "1a021801 1a022001, true",
    "1a021801 1a00 1a022001, true",
    "1a043a021801 1a043a022001, true",
    "1a021801 1a043a022001, false",
    "1a022001 1a022001, false",
    "1a022801 1a022001, false",
    "22021801 22022001, false"
  })
  void soTheyAreInTwoPartsOfOneMessage(String parts, boolean damaged) {
    FramedStream stream =
        new FramedStream(
                "{version: 2, entities: {o: {clear: [$.a, $.b], people: [{id: $.a, owns: [$.m.q, $.m.r, $.m.m.q, '$.l[*].q']}, {id: $.b, owns: [$.m.p, $.m.m.p, $.m.m.r, '$.l[*].p', '$.l[*].r']}]}}}")
            .with(
                1,
                PROTOBUF,
                """
                syntax = "proto3";
                message O { int32 a = 1; int32 b = 2; M m = 3; repeated N l = 4; }
                message M { oneof o { bool p = 3; bool q = 4; bool r = 5; } N m = 7; }
                message N { oneof o { bool p = 3; bool q = 4; bool r = 5; } }
                """);
    Event event = event(framed(1, HexFormat.of().parseHex("0008011002" + parts.replace(" ", ""))));

    assertThat(stream.flaw(event)).isEqualTo(damaged ? Finding.Reason.REPEATED_MEMBER : null);
  }

  @Test
  void aRecordOfRelease020OpensThoughItListsFieldsWhereTheyLay() {
    FramedStream stream =
        new FramedStream(POLICY)
            .with(
                1,
                PROTOBUF,
                "syntax = \"proto3\"; message Result { int32 id = 1; bool ill = 2; int32 at = 3; string note = 4; }");
    Event event = event(framed(1, HexFormat.of().parseHex("0008111863" + "1001" + "220178")));
    byte[] header =
        HexFormat.of()
            .parseHex(
                "030c726573756c74020e0212254a3b6c109fcffc99d5c7586f0da873d51abbd89cb8196f0efb6804"
                    + "1014100022000000000a242e696c6c0c242e6e6f7465"
                    + "b939ba53ad0a37a37f437ef19b687801f180f81fa3d413");
    var sealed =
        new Event(
            0,
            0,
            null,
            framed(1, HexFormat.of().parseHex("0008111863")),
            List.of(new Event.Header("shredlog-sealed", header)));

    assertThat(stream.open(sealed)).isEqualTo(event);
    stream.assertPassesAudit(List.of(event), Form.PRODUCED, List.of(sealed));
  }
}
