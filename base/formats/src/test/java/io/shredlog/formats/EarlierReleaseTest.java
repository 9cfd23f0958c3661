package io.shredlog.formats;

import static io.shredlog.formats.FramedStream.event;
import static io.shredlog.formats.FramedStream.framed;
import static io.shredlog.sealing.schema.Schema.Format.AVRO;
import static io.shredlog.sealing.schema.Schema.Format.PROTOBUF;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.blanks.ErasedBranches;
import io.shredlog.sealing.lending.Lending.Blank;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What release 0.2.0 sealed otherwise than this one does is mended, or is found. */
class EarlierReleaseTest {
  private static final String ORDERS =
      "version: 2\nentities:\n  Order: {people: [{id: $.user, owns: [$]}]}\n";
  private static final String UNION =
      """
      [{"type":"record","name":"Order","fields":[{"name":"user","type":"long"},{"name":"street","type":"string"}]},
       {"type":"record","name":"Ping","fields":[{"name":"at","type":"long"}]}]""";
  private static final Event ORDER = event(framed(1, HexFormat.of().parseHex("00020278")));

  private final FramedStream typed =
      new FramedStream(ORDERS + "  Ping: {clear: [$]}\ntype: schema").with(1, AVRO, UNION);

  /** A policy that takes no type from the schema still stores the shortest branch. */
  private static Event orderWithTheShortestBranch() {
    return new FramedStream(ORDERS).with(1, AVRO, UNION).seal(ORDER);
  }

  @Test
  void anErasedValueOfAUnionGetsItsBranchBack() {
    List<Event> due = typed.erase("1").mask(List.of(ORDER), Form.PRODUCED);
    var opened = EventBatch.of(List.of(typed.open(orderWithTheShortestBranch())));
    var mended = new EventBatch();

    assertThat(ErasedBranches.mend(typed.rules, opened, _ -> "Order", mended)).isTrue();

    assertThat(mended.events()).isEqualTo(due);
    assertThat(ErasedBranches.mend(typed.rules, mended, _ -> "Order", new EventBatch())).isFalse();
  }

  @Test
  void soItDoesForAReaderThatHasNoSchemaAndAsksTheCluster() {
    Event due = typed.erase("1").mask(List.of(ORDER), Form.PRODUCED).getFirst();
    var opened = EventBatch.of(List.of(ORDER, typed.open(orderWithTheShortestBranch())));

    Map<Integer, Blank> asked = ErasedBranches.blanksIn(opened, _ -> "Order");

    assertThat(asked).containsOnlyKeys(1);
    assertThat(ErasedBranches.mend(typed.rules, asked.get(1)).value())
        .isEqualTo(HexFormat.of().formatHex(due.value()))
        .isNotEqualTo(asked.get(1).value());
  }

  @Test
  void pathsThatShowWhichChoiceOfAOneofWasSetAreFound() {
    FramedStream stream =
        new FramedStream(
                "{version: 2, entities: {r: {clear: [$.id], people: [{id: $.id, owns: [$]}]}}}")
            .with(
                1,
                PROTOBUF,
                "syntax = \"proto3\"; message R { int32 id = 1; oneof o { int32 aa = 2; int32 bb = 3; } int32 cc = 4; }");
    Event sealed = stream.seal(event(framed(1, HexFormat.of().parseHex("00081120631001"))));
    assertThat(stream.isMisplaced(sealed)).isFalse();
    assertThat(stream.erase("17").isMisplaced(sealed)).isFalse();

    // With the key gone, nothing checks the header.
    byte[] header = sealed.headers().getLast().value();
    int first = new String(header, ISO_8859_1).indexOf("$.aa\b$.bb\b$.cc");
    System.arraycopy("$.bb\b$.cc\b$.aa".getBytes(ISO_8859_1), 0, header, first, 14);

    assertThat(stream.isMisplaced(sealed)).isTrue();
  }

  @Test
  void anEventThatMayHideSomeoneAndLacksTheQuarantineKeyIsFound() {
    String buyers =
        "version: 2\nunattributed: quarantine\nentities:\n  order:\n    clear: [$.total, $.buyer]\n    people:\n    - {id: $.buyer, owns: [$]}\n";
    String sellers =
        buyers.replace("[$]", "[$.name]") + "    - {id: $.seller.id, owns: [$.seller]}\n";
    Event damaged =
        Event.of(0, null, "{\"total\":1,\"total\":1,\"buyer\":17,\"seller\":{\"name\":\"Bea\"}}");
    var today = new FramedStream(sellers);

    assertThat(today.isMisplaced(new FramedStream(buyers).seal(damaged))).isTrue();
    assertThat(today.isMisplaced(today.seal(damaged))).isFalse();
  }

  @Test
  void soIsOneWhoseValuesWentToAnotherPersonAndWouldNowBeRefused() {
    String buyers =
        "version: 2\nentities:\n  order:\n    people:\n    - {id: $.buyer, owns: [$.name]}\n";
    Event order = Event.of(0, null, "{\"buyer\":17,\"seller\":{\"name\":\"Bea\"}}");
    var today = new FramedStream(buyers + "    - {id: $.seller.id, owns: [$.seller]}\n");

    assertThat(today.isMisplaced(new FramedStream(buyers).seal(order))).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"7,true", "42,true", "'\"\"',false", "[],false", "{},false", "null,false"})
  void soIsAValueInTheClearHoweverShortUnlessItIsEmpty(String age, boolean found) {
    String policy = "entities: {user: {clear: [$.id%s], people: [{id: $.id, owns: [$.name%s]}]}}";
    var earlier = new FramedStream(policy.formatted(", $.age", ""));
    var today = new FramedStream(policy.formatted("", ", $.age"));
    String user = "{\"id\":1,\"name\":\"Ada\",\"age\":%s}".formatted(age);
    Event sealed = earlier.seal(Event.of(0, null, user));

    assertThat(today.isMisplaced(sealed)).isEqualTo(found);
  }

  @Test
  void anEventThatCanNoLongerBeDecodedKeepsItsLivingPeoplesValues() {
    Event sealed = sale();
    FramedStream today = sales(true).erase("1");
    assertThat(today.flaw(today.open(sealed))).isNotNull();

    assertThat(today.openAndMask(sealed)).isEqualTo(today.open(sealed));
  }

  @ParameterizedTest
  @CsvSource({"key", "$.by"})
  void butOneThatMayHaveBeenReadAsItsNeighbourGoesWithWhomeverEitherNames(String id) {
    String policy =
        "{version: 2, entities: {order: {clear: [key, $.item, $.by], people: [{id: %s, owns: [$.name]}]}}}"
            .formatted(id);
    String nested =
        "message Placed { string name = 1; string item = 2; string by = 3; } message Paid { string item = 1; string name = 2; string by = 3; }";
    String text =
        "syntax = \"proto3\"; message Order { map<string, string> tags = 1; " + nested + " }";
    byte[] placed = HexFormat.of().parseHex("040002" + "0a03416461" + "120178" + "1a0131");
    Event sealed =
        new FramedStream("{message_indexes: skip-maps, " + policy.substring(1))
            .with(1, PROTOBUF, text)
            .seal(new Event(0, 0, new byte[] {'1'}, framed(1, placed), List.of()));
    FramedStream today = new FramedStream(policy).with(1, PROTOBUF, text);
    assertThat(today.openAndMask(sealed).valueText()).contains("Ada");

    assertThat(today.erase("1").openAndMask(sealed).value()).isNull();
  }

  @Test
  void andSoItDoesWhenItIsMigratedAgain() {
    List<Event> opened = List.of(sales(true).erase("1").open(sale()));
    assertThat(sales(true).scan(opened, Form.MASKED).sealable()).as("until it is said").isFalse();

    FramedStream today = sales(true, "message_indexes: skip-maps,").erase("1");

    assertThat(today.open(today.seal(opened, Form.MASKED))).isEqualTo(opened);
  }

  @Test
  void itNeedsNoMigrationOnceAnAmendmentSaysWhichMessageWasMeant() {
    FramedStream amended = sales(true, "message_indexes: skip-maps,");
    amended.rules.policy().checkAmends(sales(true).rules.policy());

    assertThat(sales(true).isMisplaced(sale())).isTrue();
    assertThat(amended.isMisplaced(sale())).isFalse();
    assertThatThrownBy(() -> sales(true).rules.policy().checkAmends(amended.rules.policy()))
        .hasMessageContaining("message_indexes");
  }

  private static FramedStream sales(boolean mapFirst) {
    return sales(mapFirst, "");
  }

  /** With the map first, a nested message's index may mean either of the two. */
  private static FramedStream sales(boolean mapFirst, String settings) {
    String policy =
        "{version: 2, %s unattributed: quarantine, entities: {order: {clear: [key, $.seller], people: [{id: key, owns: [$.a]}, {id: $.seller, owns: [$.b]}]}}}"
            .formatted(settings);
    String nested =
        "message Placed %1$s message Paid %1$s"
            .formatted("{ string a = 1; string seller = 2; string b = 3; }");
    String map = " map<string, string> tags = 1; ";
    String members = mapFirst ? map + nested : nested + map;
    return new FramedStream(policy)
        .with(1, PROTOBUF, "syntax = \"proto3\"; message Order { " + members + " }");
  }

  private static Event sale() {
    byte[] value = framed(1, HexFormat.of().parseHex("040002" + "0a0141" + "120132" + "1a0142"));
    return sales(false).seal(new Event(0, 0, new byte[] {'1'}, value, List.of()));
  }
}
