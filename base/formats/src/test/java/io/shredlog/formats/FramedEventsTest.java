package io.shredlog.formats;

import static io.shredlog.formats.FramedStream.event;
import static io.shredlog.formats.FramedStream.framed;
import static io.shredlog.sealing.schema.Schema.Format.AVRO;
import static io.shredlog.sealing.schema.Schema.Format.JSON;
import static io.shredlog.sealing.schema.Schema.Format.PROTOBUF;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import io.shredlog.env.Release;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Finding;
import io.shredlog.sealing.Finding.Reason;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Opening;
import io.shredlog.sealing.SealCheck.Flaw;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.UnopenableException;
import io.shredlog.sealing.blanks.EmptiedHeaders;
import io.shredlog.sealing.block.BlockWriter;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.schema.SchemaId;
import io.shredlog.sealing.schema.Schemas;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import org.apache.avro.Conversions;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.DecoderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FramedEventsTest {
  private static final String POLICY =
      """
      version: 2
      type: schema
      entities:
        shop.Order:
          clear: [$.buyer.id, $.seller.id, $.total]
          people:
            - {id: $.buyer.id, owns: [$.buyer]}
            - {id: $.seller.id, owns: [$.seller]}
      """;
  private static final String ORDER =
      """
      {"type":"record","name":"shop.Order","fields":[
        {"name":"buyer","type":{"type":"record","name":"Person","fields":[
          {"name":"id","type":"long"},{"name":"name","type":["long","string"]}]}},
        {"name":"seller","type":["null","Person"]},
        {"name":"total","type":"int"}%s]}""";
  private static final String PROTO =
      """
      syntax = "proto3";
      package shop;
      message Order { Person buyer = 1; Person seller = 2; int32 total = 3; }
      message Person {
        int64 id = 1; string name = 2; bool ill = 3;
        oneof contact { string email = 4; string phone = 5; }
      }
      """;

  // Buyer 1 is Ada, seller 2 is Bo, and the total is 9.
  private static final String ADA = "020206416461";
  private static final String AVRO_ORDER = ADA + "02040204426f12";
  private static final String PROTO_ORDER = "000a0708011203416461" + "120608021202426f" + "1809";

  private final FramedStream orders = stream(POLICY);
  private final FramedStream buyers = stream(POLICY.replaceFirst(".*owns: .\\$.seller.*\n", ""));

  private static FramedStream stream(String policy) {
    return new FramedStream(policy)
        .with(1, AVRO, ORDER.formatted(""))
        .with(2, PROTOBUF, PROTO)
        .with(3, AVRO, ORDER.formatted(",{\"name\":\"note\",\"type\":[\"null\",\"string\"]}"))
        .with(4, AVRO, "\"string\"")
        .with(5, JSON, "{\"title\":\"shop.Order\"}");
  }

  private static byte[] hex(int id, String payload) {
    return framed(id, HexFormat.of().parseHex(payload));
  }

  private static byte[] utf8(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  private static Event keyed(byte[] key, byte[] value) {
    return new Event(0, 0, key, value, List.of());
  }

  private static byte[] envelopes(Event sealed) {
    return Objects.requireNonNull(sealed.headers().getLast().value());
  }

  @Test
  void erasingOnePersonLeavesTheOtherAndTheTotalInEveryFormat() {
    String json =
        "{\"buyer\":{\"id\":1,\"name\":%s},\"seller\":{\"id\":2,\"name\":\"Bo\"},\"total\":9}";
    List<Event> sealed =
        orders.seal(
            FramedStream.numbered(
                List.of(
                    event(hex(1, AVRO_ORDER)),
                    event(hex(2, PROTO_ORDER)),
                    event(framed(5, utf8(json.formatted("\"Ada\"")))))),
            Form.PRODUCED);
    List<Event> opened = orders.erase("1").open(sealed);
    assertThat(opened)
        .extracting(Event::value)
        .containsExactly(
            hex(1, "02000002040204426f12"),
            hex(2, "000a020801120608021202426f1809"),
            framed(5, utf8(json.formatted("null"))));
    assertThat(opened)
        .extracting(event -> event.headerText("shredlog-erased"))
        .containsExactly(
            "[\"$.buyer.name\"]",
            "[\"$.buyer.email\",\"$.buyer.ill\",\"$.buyer.name\",\"$.buyer.phone\"]",
            "[\"$.buyer.name\"]");
  }

  @Test
  void anErasedEventShowsNoLengthBranchOrFlag() {
    String longName = "0a8701" + "0801" + "127f" + "61".repeat(127) + "1801" + "2a00";
    assertErasedAlike(hex(1, ADA + "0012"), hex(1, "02" + "0054" + "0012"));
    assertErasedAlike(hex(2, "000a080801120141220142"), hex(2, "00" + longName));
  }

  private static void assertErasedAlike(byte[] one, byte[] other) {
    FramedStream stream = stream(POLICY);
    List<Event> sealed = List.of(stream.seal(event(one)), stream.seal(event(other)));
    assertThat(sealed.getFirst().value()).isEqualTo(sealed.getLast().value());
    assertThat(stream.erase("1").open(sealed.getFirst())).isEqualTo(stream.open(sealed.getLast()));
  }

  @Test
  void aFieldThatANewVersionAddsIsUndeclared() {
    assertThat(orders.flaw(event(hex(3, AVRO_ORDER + "00")))).isNull();
    assertThat(orders.flaw(event(hex(3, AVRO_ORDER + "020241"))))
        .isEqualTo(Reason.UNDECLARED_FIELD);

    Event sealed = buyers.seal(event(hex(3, ADA + "0012" + "020241")));
    assertThat(buyers.plan.drifted(0)).isTrue();
    assertThat(sealed.value()).isEqualTo(hex(3, "020000" + "0012" + "00"));
  }

  @Test
  void anUnknownProtobufFieldIsUndeclaredOrItsOwners() {
    assertThat(orders.flaw(event(hex(2, PROTO_ORDER + "4a0141"))))
        .isEqualTo(Reason.UNDECLARED_FIELD);

    // A string in the buyer, then a group, then the total with the wrong wire type.
    Event event = event(hex(2, "000a0508014a0141" + "5b08075c" + "1a0141"));
    Event sealed = buyers.seal(event);
    assertThat(sealed.value()).isEqualTo(hex(2, "000a020801"));
    assertThat(buyers.open(sealed)).isEqualTo(event);
    assertThat(buyers.erase("1").open(sealed).headerText("shredlog-erased"))
        .contains("$.buyer['#9']", "$['#11']", "$['#3']");
  }

  @Test
  void anUnknownSchemaIsNeverQuarantinedAndIsReadOnceItComes() {
    FramedStream stream = stream(POLICY + "unattributed: quarantine");
    Event event = event(hex(77, AVRO_ORDER));
    SealPlan plan = stream.scan(List.of(event), Form.PRODUCED);
    assertThat(plan.sealable()).isFalse();
    assertThat(plan.unknownSchemas()).containsExactly(SchemaId.of(77));
    assertThat(plan.findings()).extracting(Finding::path).containsExactly("schema 77");
    assertThat(stream.with(77, AVRO, ORDER.formatted("")).flaw(event)).isNull();
  }

  @Test
  void aPolicyOfTheFirstReleaseSeesNoFraming() {
    FramedStream whole = stream("entities: {order: {people: [{id: key, owns: [value]}]}}");
    Event sealed = whole.seal(keyed(hex(4, "0231"), hex(77, AVRO_ORDER)));
    assertThat(whole.plan.named(0)).containsExactly(FramedStream.id("0x00000000040231"));
    assertThat(sealed.value()).isNull();
    assertThat(envelopes(sealed)[0]).isOne();

    FramedStream json = stream("entities: {order: {clear: [$]}}\nunattributed: quarantine");
    assertThat(json.flaw(event(hex(1, AVRO_ORDER)))).isEqualTo(Reason.MALFORMED_JSON);
    assertThat(json.plan.sealable()).isTrue();
  }

  @Test
  void aKeyIsAnIdByItsSchemaWithOrWithoutAValue() {
    FramedStream stream =
        stream(
            """
            type: schema
            entities:
              shop.Order: &rules {people: [{id: key, owns: [$]}]}
              no_value: *rules
            """);
    byte[] key = hex(4, "043137");
    for (Event event :
        List.of(keyed(key, hex(1, AVRO_ORDER)), new Event(0, 0, key, null, List.of()))) {
      Event sealed = stream.seal(event);
      assertThat(stream.plan.named(0)).containsExactly(FramedStream.id("17"));
      assertThat(sealed.key()).isNull();
      assertThat(stream.open(sealed)).isEqualTo(event);
    }
    assertThat(stream.flaw(keyed(hex(77, "00"), hex(1, AVRO_ORDER))))
        .isEqualTo(Reason.UNKNOWN_SCHEMA);
  }

  @Test
  void aKeyIsSealedByFieldWithItsSchemasGuidInAHeader() {
    FramedStream stream =
        stream(
            """
            version: 2
            entities:
              order:
                clear: [$, key:$.total]
                people: [{id: key:$.buyer.id, owns: [key:$.buyer.name]}]
            """);
    stream.schemas.put(SchemaId.of(new UUID(7, 8)), stream.schemas.get(SchemaId.of(2)));
    var header =
        new Event.Header(
            "__key_schema_id", HexFormat.of().parseHex("01%016x%016x00".formatted(7, 8)));
    byte[] key = HexFormat.of().parseHex("0a07080112034164611809");
    var event = new Event(0, 0, key, utf8("{}"), List.of(header));
    Event sealed = stream.seal(event);
    assertThat(sealed.key()).isEqualTo(HexFormat.of().parseHex("0a001809"));
    assertThat(sealed.headers().getFirst()).isEqualTo(header);
    assertThat(stream.open(sealed)).isEqualTo(event);

    // Kafka doesn't show the key to a value's deserializer.
    var keyless = new Event(0, 0, null, sealed.value(), sealed.headers());
    assertThat(stream.open(keyless)).isEqualTo(new Event(0, 0, null, utf8("{}"), List.of(header)));

    Event erased = stream.erase("1").open(sealed);
    assertThat(erased.headerText("shredlog-erased"))
        .isEqualTo("[\"key:$.buyer.id\",\"key:$.buyer.name\"]");
    assertThat(stream.mask(List.of(event), Form.PRODUCED)).containsExactly(erased);
    assertThat(stream.mask(List.of(erased), Form.MASKED)).containsExactly(erased);
  }

  @Test
  void aSchemasHeaderThatHoldsMoreThanAnIdIsSealed() {
    var header = new Event.Header("__key_schema_id", hex(1, "416461"));
    Event sealed = buyers.seal(new Event(0, 0, null, hex(1, ADA + "0012"), List.of(header)));
    assertThat(sealed.headers().getFirst().value()).isNull();
  }

  @Test
  void jsonInsideAStringIsSealedByField() {
    FramedStream stream =
        stream(
            """
            type: schema
            entities:
              shop.Order:
                clear: [$.buyer.id, $.seller, $.total, "$.buyer.name{}.n"]
                people: [{id: $.buyer.id, owns: ["$.buyer.name{}.email"]}]
            """);
    String before = "{\"n\":1,\"email\":\"" + "a".repeat(70) + "\",\"x\":2}";
    String after = "{\"n\":1,\"email\":null,\"shredlog_2\":null}";
    Event event = event(withName(before));
    Event sealed = stream.seal(event);
    assertThat(stream.open(sealed)).isEqualTo(event);
    Event erased = stream.erase("1").open(sealed);
    assertThat(erased.value()).isEqualTo(withName(after));
    assertThat(erased.headerText("shredlog-erased")).contains("$.buyer.name{}.email");
    assertThat(stream.mask(List.of(erased), Form.MASKED)).containsExactly(erased);
  }

  private static byte[] withName(String name) {
    var avro = new Encoded().zigzag(1, 0).zigzag(1, 0).zigzag(name.length(), 0).bytes(utf8(name));
    return framed(1, avro.zigzag(0, 0).zigzag(9, 0).toByteArray());
  }

  @Test
  void logicalTypesNameAPersonAndStillConvertOnceErased() throws IOException {
    String schema =
        """
        {"type":"record","name":"R","fields":[
          {"name":"id","type":{"type":"bytes","logicalType":"decimal","precision":9,"scale":2}},
          {"name":"device","type":{"type":"string","logicalType":"uuid"}},
          {"name":"pay","type":{"type":"bytes","logicalType":"big-decimal"}},
          {"name":"mood","type":{"type":"enum","name":"M","symbols":["SAD","UNKNOWN"],"default":"UNKNOWN"}}]}""";
    var stream =
        new FramedStream("version: 2\nentities: {r: {people: [{id: $.id, owns: [$]}]}}")
            .with(1, AVRO, schema);
    String device = HexFormat.of().formatHex(utf8(new UUID(1, 2).toString()));
    Event sealed = stream.seal(event(hex(1, "0406a4" + "48" + device + "06020500" + "00")));
    assertThat(stream.plan.named(0)).containsExactly(FramedStream.id("17"));

    var data = new GenericData();
    data.addLogicalTypeConversion(new Conversions.DecimalConversion());
    data.addLogicalTypeConversion(new Conversions.BigDecimalConversion());
    data.addLogicalTypeConversion(new Conversions.UUIDConversion());
    Schema avro = new Schema.Parser().parse(schema);
    byte[] value = Objects.requireNonNull(stream.erase("17").open(sealed).value());
    GenericRecord erased =
        new GenericDatumReader<GenericRecord>(avro, avro, data)
            .read(null, DecoderFactory.get().binaryDecoder(value, 5, value.length - 5, null));
    assertThat(
            List.of(
                erased.get("id"),
                erased.get("device"),
                erased.get("pay"),
                erased.get("mood").toString()))
        .containsExactly(new BigDecimal("0.00"), new UUID(0, 0), BigDecimal.ZERO, "UNKNOWN");
  }

  @Test
  void aBlockGivesBackValuesWithMoreScalarsOrPiecesThanItCuts() {
    var stream =
        new FramedStream("version: 2\nentities: {any: {clear: [$]}}")
            .with(1, AVRO, "{\"type\":\"array\",\"items\":\"long\"}")
            .with(2, AVRO, "{\"type\":\"map\",\"values\":\"long\"}");
    var random = new Random(1);
    var list = new Encoded().zigzag(70_000, 0);
    random.longs(70_000).forEach(number -> list.zigzag(number >> random.nextInt(64), 0));
    var map = new Encoded().zigzag(5_000, 0);
    random
        .longs(5_000)
        .forEach(number -> map.zigzag(8, 0).bytes(Encoded.random(random, 8)).zigzag(number, 0));
    Event many = event(framed(1, list.zigzag(0, 0).toByteArray()));
    Event varied = event(framed(2, map.zigzag(0, 0).toByteArray()));
    List<Event> events = FramedStream.numbered(List.of(many, many, varied, varied, many));
    assertThat(stream.open(stream.seal(events, Form.PRODUCED))).isEqualTo(events);
  }

  @Test
  void aBlockStoresNoKeyIdThatAClearFieldGives() {
    for (byte[] value : List.of(hex(1, AVRO_ORDER), hex(2, PROTO_ORDER))) {
      var sealed = EventBatch.of(List.of(orders.seal(event(value))));
      var writer = new BlockWriter().begin(orders.rules);
      writer.add(sealed, 0);
      ByteBuffer block = writer.finish();
      var keyId = ByteBuffer.allocate(KeyId.SIZE);
      FramedStream.id("2").write(keyId);
      String id = HexFormat.of().formatHex(keyId.array());
      assertThat(HexFormat.of().formatHex(sealed.bytes())).contains(id);
      assertThat(HexFormat.of().formatHex(block.array(), 0, block.limit())).doesNotContain(id);
    }
  }

  @Test
  void aLostIdDoesNotNameThePersonZero() {
    FramedStream stream = stream(POLICY.replace("$.buyer.id, $.seller.id,", "$.seller.id,"));
    var opening = new Opening();
    var keys = new KeyBatch();
    opening.collect(EventBatch.of(List.of(stream.seal(event(hex(1, ADA + "0012"))))), keys);
    keys.setKeysWereLost(true);
    keys.setLive(0, new byte[KeyBatch.KEY_SIZE], 0);
    var opened = new EventBatch();
    opening.open(true, opened);
    assertThat(opened.event(0).headerText("shredlog-lost")).isEqualTo("[\"$.buyer\"]");
    assertThat(stream.scan(opened.events(), Form.MASKED).named(0)).isEmpty();
  }

  @Test
  void theAuditCatchesWhatAnotherPolicySealed() {
    String swapped =
        POLICY
            .replace("owns: [$.buyer]", "owns: [$.x]")
            .replace("[$.seller]", "[$.seller, $.buyer]");
    for (Event event : List.of(event(hex(1, AVRO_ORDER)), event(hex(2, PROTO_ORDER)))) {
      assertAudit(event, POLICY.replace("$.total", "$.total, $.seller.name"), Flaw.IN_THE_CLEAR);
      assertAudit(event, POLICY.replace("$.total", "$.total, $.buyer.name"), Flaw.IN_THE_CLEAR);
      assertAudit(event, swapped, Flaw.WRONG_KEY);
      assertAudit(
          event,
          POLICY.replace(", $.total", "").replace("[$.seller]", "[$.seller, $.total]"),
          Flaw.WRONG_KEY);
      assertAudit(event, "type: schema\nentities: {shop.Order: {clear: [$]}}", Flaw.IN_THE_CLEAR);
    }
  }

  private void assertAudit(Event event, String sealedUnder, Flaw flaw) {
    List<Event> sealed = List.of(stream(sealedUnder).seal(event));
    assertThat(orders.audit(List.of(event), Form.PRODUCED, sealed)).containsExactly(flaw);
  }

  @Test
  void aRecordStoredInFormatThreeStillOpens() {
    byte[] stored =
        HexFormat.of()
            .parseHex(
                "031473686f702e4f72646572041202be31fcb50c8bf7ec8a1089462d82c2fa10022f77e27ff5"
                    + "9cd1529df1bd8fc7c20eb673d51abbd89cb8196f0efb6814140e100610001000100014022806"
                    + "280028002800800200020002000200020000020002000200020018242e62757965722e6e616d"
                    + "6516242e62757965722e696c6c1a242e62757965722e656d61696c1a242e62757965722e7068"
                    + "6f6e651a242e73656c6c65722e6e616d6518242e73656c6c65722e696c6c1c242e73656c6c65"
                    + "722e656d61696c1c242e73656c6c65722e70686f6e65ce295fc37784975c35bf7eba75c391d9"
                    + "d8ad3a6ac9a25f97d187973e0ad9510d8864340cf109080257bf4bc242904a594f");
    var sealed =
        new Event(
            0,
            0,
            null,
            hex(2, "000a020801120208021809"),
            List.of(new Event.Header("shredlog-sealed", stored)));
    assertThat(new FramedStream(POLICY).open(sealed)).isEqualTo(event(hex(2, PROTO_ORDER)));
  }

  @Test
  void aDamagedStoredRecordIsRefusedOrShowsNothingPersonal() {
    Event event = event(hex(2, PROTO_ORDER));
    Event sealed = orders.seal(event);
    byte[] stored = envelopes(sealed);
    for (FramedStream reader : List.of(orders, stream(POLICY).erase("1", "2"))) {
      for (int change = 0; change < 256 * stored.length; change++) {
        byte[] damaged = Arrays.copyOf(stored, stored.length);
        damaged[change / 256] = (byte) change;
        var headers = List.of(new Event.Header("shredlog-sealed", damaged));
        try {
          Event opened = reader.open(new Event(0, 0, null, sealed.value(), headers));
          assertThat(opened.value()).isIn(event.value(), sealed.value());
        } catch (UnopenableException e) {
          assertThat(e).hasMessageNotContaining("Ada");
        }
      }
    }
  }

  @Test
  void anErasedValueOfAUnionOfTypesKeepsItsType() {
    String policy =
        """
        version: 2
        type: schema
        entities:
          Order: {people: [{id: $.user, owns: [$]}]}
          Ping: {clear: [$]}
        """;
    String union =
        """
        [{"type":"record","name":"Order","fields":[{"name":"user","type":"long"},{"name":"street","type":"string"}]},
         {"type":"record","name":"Ping","fields":[{"name":"at","type":"long"}]}, "null"]""";
    FramedStream stream = new FramedStream(policy).with(1, AVRO, union);
    Event order = event(hex(1, "00020278"));
    Event sealed = stream.seal(order);
    assertThat(sealed.value()).isEqualTo(hex(1, "000000"));

    Event opened = stream.erase("1").open(sealed);
    assertThat(stream.mask(List.of(order), Form.PRODUCED)).containsExactly(opened);
    assertThat(stream.open(stream.seal(List.of(opened), Form.MASKED))).containsExactly(opened);
    assertThat(stream.plan.type(0)).isEqualTo("Order");
    assertThat(stream.plan.named(0)).doesNotContain(FramedStream.id("0"));
  }

  @Test
  void aMessageWithTwoIdsForOnePersonMayHideAnother() {
    FramedStream stream = stream(POLICY + "unattributed: quarantine").with(9, PROTOBUF, PROTO);
    // The buyer is 1 and 2, and the seller has a name and no id.
    stream.scan(List.of(event(hex(9, "000a0408010802" + "12041202426f"))), Form.PRODUCED);
    assertThat(stream.plan.mayHideSomeone(0)).isTrue();
  }

  @Test
  void aKeyThatIsReadAsBytesIsNeverTakenForAFramedOne() {
    FramedStream stream =
        stream(
            "{version: 2, type: schema, entities: {shop.Order: {people: [{id: key, as: bytes, owns: $}]}}}");
    for (byte[] key : List.of(hex(4, "0231"), hex(4, "ffff"), hex(77, "00"))) {
      stream.seal(keyed(key, hex(1, AVRO_ORDER)));
      assertThat(stream.plan.named(0))
          .containsExactly(FramedStream.id("0x" + HexFormat.of().formatHex(key)));
    }
  }

  @Test
  void anIndexThatSerializersCountDifferentlyNamesNoMessage() {
    String text = "syntax = \"proto3\"; message E { %s message A {} message B {} %s }";
    String map = "map<string, string> labels = 1;";
    FramedStream stream =
        new FramedStream(
                "{version: 2, type: schema, entities: {E.A: {clear: [$]}, E.B: {clear: [$]}}}")
            .with(1, PROTOBUF, text.formatted(map, ""))
            .with(2, PROTOBUF, text.formatted("", map));

    assertThat(stream.flaw(event(hex(1, "040002")))).isEqualTo(Reason.MALFORMED_BINARY);
    List<Event> sure =
        FramedStream.numbered(
            List.of(event(hex(1, "040000")), event(hex(1, "040004")), event(hex(2, "040002"))));
    SealPlan plan = stream.scan(sure, Form.PRODUCED);
    assertThat(List.of(plan.type(0), plan.type(1), plan.type(2)))
        .containsExactly("E.A", "E.B", "E.B");
  }

  /** Confluent's JavaScript serializer registers a descriptor, and skips its map entries. */
  @ParameterizedTest
  @CsvSource({"count-maps, E.A", "skip-maps, E.B"})
  void norDoesADescriptorSettleThat(String counting, String meant) {
    var file = FileDescriptorProto.newBuilder().setSyntax("proto3");
    var outer = file.addMessageTypeBuilder().setName("E");
    outer.addNestedTypeBuilder().setName("MEntry").getOptionsBuilder().setMapEntry(true);
    outer.addNestedTypeBuilder().setName("A");
    outer.addNestedTypeBuilder().setName("B");
    String descriptor = Base64.getEncoder().encodeToString(file.build().toByteArray());
    String text =
        "message E { message MEntry { option map_entry = true; } message A {} message B {} }";
    String policy =
        "{version: 2, %s type: schema, entities: {E.A: {clear: [$]}, E.B: {clear: [$]}}}";
    Event second = event(hex(1, "040002"));

    for (String schema : List.of(descriptor, text)) {
      var unsaid = new FramedStream(policy.formatted("")).with(1, PROTOBUF, schema);
      var said = new FramedStream(policy.formatted("message_indexes: " + counting + ","));

      assertThat(unsaid.flaw(second)).isEqualTo(Reason.MALFORMED_BINARY);
      assertThat(said.with(1, PROTOBUF, schema).scan(List.of(second), Form.PRODUCED).type(0))
          .isEqualTo(meant);
    }
  }

  @ParameterizedTest
  @CsvSource({"count-maps, E.A", "skip-maps, E.B"})
  void unlessThePolicySaysHowItsProducersCount(String counting, String meant) {
    String policy =
        "{version: 2, message_indexes: %s, type: schema, entities: {E.A: {clear: [$]}, E.B: {clear: [$]}}}"
            .formatted(counting);
    String text =
        "syntax = \"proto3\"; message E { map<string, string> m = 1; message A {} message B {} }";
    FramedStream stream = new FramedStream(policy).with(1, PROTOBUF, text);
    List<Event> events =
        FramedStream.numbered(
            List.of(event(hex(1, "040000")), event(hex(1, "040002")), event(hex(1, "040004"))));

    SealPlan plan = stream.scan(events, Form.PRODUCED);

    assertThat(List.of(plan.type(0), plan.type(1), plan.type(2)))
        .containsExactly("E.A", meant, "E.B");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | "properties":{"buyer":{},"vendor":{}}
          true  | "$ref":"#/$defs/o","$defs":{"o":{"oneOf":[{"$ref":"#/$defs/o"},{"properties":{"buyer":{}}}]}}
          true  | "properties":{"buyer":{},"seller":{"properties":{"vendor":{}}}}
          false | "properties":{"buyer":{},"seller":{"$ref":"person.json"}}
          false | "allOf":[{"properties":{"buyer":{}}},{"properties":{"seller":{}}}]
          true  | "properties":{"buyer":{}},"additionalProperties":{"type":"object"}
          true  | "type":"object"
          """)
  void inFramedJsonAPersonWithNoPlaceInTheSchemaIsNotAnothersDrift(boolean refused, String rules) {
    String schema = "{\"title\":\"shop.Order\"," + rules + "}";
    FramedStream stream = new FramedStream(POLICY, Release.V0_5).with(1, JSON, schema);
    String order = "{\"buyer\":{\"id\":1},\"vendor\":{\"id\":2,\"name\":\"Bea\"}}";
    Event event = event(framed(1, order.getBytes(StandardCharsets.UTF_8)));

    for (int time = 0; time < 40; time++) {
      assertThat(stream.flaw(event)).isEqualTo(refused ? Reason.UNDECLARED_FIELD : null);
    }
    assertThat(new FramedStream(POLICY).with(1, JSON, schema).flaw(event))
        .isEqualTo(Reason.UNDECLARED_FIELD);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ",\"additionalProperties\":true"})
  void anIdThatItsJsonSchemaDoesNotListStillNamesSomeone(String more) {
    FramedStream stream =
        new FramedStream("{version: 2, entities: {o: {clear: [$.at], people: [{id: $.user}]}}}")
            .with(1, JSON, "{\"properties\":{\"at\":{}}" + more + "}");
    String login = "{\"at\":5,\"user\":1,\"ip\":\"10.0.0.1\"}";
    Event event = event(framed(1, login.getBytes(StandardCharsets.UTF_8)));

    assertThat(stream.flaw(event)).isNull();
    Event sealed = stream.seal(event);
    assertThat(stream.open(sealed)).isEqualTo(event);
    assertThat(stream.erase("1").open(sealed).valueText()).doesNotContain("10.0.0.1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPersonWhomAVersionHasRenamedIsNotAnothersDrift(boolean hasSwitched) {
    FramedStream stream =
        new FramedStream(POLICY, hasSwitched ? Release.V0_6 : Release.V0_5)
            .with(1, PROTOBUF, PROTO.replace("seller", "vendor"))
            .with(2, AVRO, ORDER.formatted("").replace("seller", "vendor"))
            .with(3, PROTOBUF, PROTO.replace("int32 total", "int32 sum"));

    assertThat(stream.flaw(event(hex(1, PROTO_ORDER)))).isEqualTo(Reason.UNDECLARED_FIELD);
    assertThat(stream.flaw(event(hex(2, AVRO_ORDER)))).isEqualTo(Reason.UNDECLARED_FIELD);
    assertThat(stream.flaw(event(hex(3, "000a0708011203416461" + "1809"))))
        .isEqualTo(hasSwitched ? Reason.UNDECLARED_FIELD : null);
  }

  @Test
  void aCopyOfAnErasedEventIsStoredThoughItHadUndeclaredParts() {
    String schema =
        """
        {"type":"record","name":"O","fields":[{"name":"id","type":"string"},{"name":"extra","type":"long"}]}""";
    FramedStream stream =
        new FramedStream("{version: 2, entities: {o: {people: [{id: $.id}]}}}")
            .with(1, AVRO, schema);
    Event sealed = stream.seal(event(hex(1, "02310a")).withHeader("traceparent", "x"));
    EventBatch served = EmptiedHeaders.mend(EventBatch.of(List.of(stream.erase("1").open(sealed))));

    assertThat(stream.flaw(served.event(0))).isNull();
  }

  @Test
  void aSchemaIsMissedOnlyIfItsEventIsToBeRead() {
    var missed = new ArrayList<SchemaId>();
    var lacking =
        new Schemas() {
          @Override
          public io.shredlog.sealing.schema.Schema find(SchemaId id) {
            missed.add(id);
            return null;
          }

          @Override
          public io.shredlog.sealing.schema.Schema peek(SchemaId id) {
            return null;
          }
        };
    EventBatch events = EventBatch.of(List.of(keyed(new byte[] {'1'}, hex(77, "00"))));
    String whole = "{version: 2, entities: {e: {people: [{id: key, owns: [value]}]}}}";

    new SealPlan()
        .scan(new FramedStream(whole).rules.with(lacking), events, Form.PRODUCED, new KeyBatch());
    assertThat(missed).isEmpty();
    new SealPlan()
        .scan(new FramedStream(POLICY).rules.with(lacking), events, Form.PRODUCED, new KeyBatch());
    assertThat(missed).containsExactly(SchemaId.of(77));
  }

  @Test
  void anUndeclaredValueThatOnlyLooksErasedIsRefused() {
    FramedStream stream =
        new FramedStream(
                "{version: 2, entities: {o: {clear: [$.a, $.b], people: [{id: $.a}, {id: $.b}]}}}")
            .with(
                1,
                AVRO,
                """
                {"type":"record","name":"O","fields":[{"name":"a","type":"string"},
                 {"name":"b","type":"string"},{"name":"ill","type":"boolean"}]}""")
            .with(
                2,
                PROTOBUF,
                "syntax = \"proto3\"; message O { string a = 1; string b = 2; message Yes {} oneof faith { Yes x = 3; Yes y = 4; } }");
    String listed = "[\"$.ill\",\"$.x\"]";

    for (Event event :
        List.of(
            event(hex(1, "0231023200")),
            event(hex(1, "000000")),
            event(hex(1, "000001")).withHeader("shredlog-erased", listed),
            event(hex(1, "000000")).withHeader("shredlog-erased", "[\"$.a\"]"),
            event(hex(2, "000a01311201321a00")),
            event(hex(2, "001a00")).withHeader("shredlog-erased", listed))) {
      assertThat(stream.flaw(event)).as("%s", event).isEqualTo(Reason.UNDECLARED_FIELD);
    }
    Event copy = event(hex(1, "000000")).withHeader("shredlog-erased", listed);
    assertThat(stream.scan(List.of(stream.open(stream.seal(copy))), Form.MASKED).findings())
        .isEmpty();
  }

  private static FramedStream keyedByBytes() {
    return stream(
            "{version: 2, type: schema, entities: {shop.Order: {clear: [key], people: [{id: key, as: schema, owns: $}]}}}")
        .with(9, AVRO, "\"bytes\"");
  }

  @Test
  void aKeyOfAvroBytesNamesItsPersonWithALengthOrWithout() {
    // As Confluent's serializers write u-17, and as others do; and one of theirs that reads as
    // both.
    Map.of("752d3137", "u-17", "08752d3137", "u-17", "04fffe", "0x04fffe")
        .forEach(
            (key, person) -> {
              FramedStream stream = keyedByBytes();
              Event event = keyed(hex(9, key), hex(1, AVRO_ORDER));
              Event sealed = stream.seal(event);
              assertThat(stream.open(sealed)).isEqualTo(event);

              Event erased = stream.erase(person).open(sealed);
              assertThat(erased.value()).isEqualTo(sealed.value()).isNotEqualTo(event.value());
              assertThat(stream.mask(List.of(event), Form.PRODUCED)).containsExactly(erased);
            });
  }

  @Test
  void aValueOfAvroBytesWithNoLengthIsSealedWholeOrByTheJsonInIt() {
    byte[] json = "{\"id\":7,\"name\":\"Ada\"}".getBytes(UTF_8);
    Map.of(
            "{id: key, owns: $}",
            "",
            "{id: '${}.id', owns: ['${}.name']}",
            "{\"id\":null,\"name\":null}")
        .forEach(
            (person, blank) -> {
              FramedStream stream =
                  new FramedStream(
                          "{version: 2, entities: {e: {clear: [key], people: [%s]}}}"
                              .formatted(person))
                      .with(9, AVRO, "\"bytes\"");
              Event event = keyed("7".getBytes(UTF_8), framed(9, json));
              Event sealed = stream.seal(event);

              assertThat(stream.open(sealed)).isEqualTo(event);
              Event erased = stream.erase("7").open(sealed);
              assertThat(erased.value()).isEqualTo(framed(9, blank.getBytes(UTF_8)));
              assertThat(stream.mask(List.of(erased), Form.MASKED)).containsExactly(erased);
            });
  }
}
