package io.shredlog.formats;

import static io.shredlog.formats.FramedStream.event;
import static io.shredlog.formats.FramedStream.framed;
import static io.shredlog.sealing.schema.Schema.Format.PROTOBUF;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Finding;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.SealCheck;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.blanks.DecodableBlanks;
import io.shredlog.sealing.schema.FramedJson;
import io.shredlog.sealing.schema.Schema.Format;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What is left in a scrubbed event belongs to whom it did, so a migration can seal it. */
class MaskedEventsTest {
  private static final String GUARDIANS =
      """
      version: %d
      unattributed: quarantine
      entities:
        e:
          clear: [$]
          people:
            - {id: "$.pupils.*~", owns: ["$.pupils.*~", "$.phones.*~"]}
            - {id: "$.pupils.*.guardian", owns: ["$.phones.*"]}
      """;
  private static final Event TWO_PUPILS =
      Event.of(
          0,
          null,
          """
          {"pupils":{"1":{"guardian":7},"2":{"guardian":8}},"phones":{"2":"of 8","1":"of 7"}}""");

  private static final String PAYERS =
      """
      version: 2
      unattributed: %s
      entities:
        e:
          clear: [$]
          people:
            - {id: "$.pupils.*~", owns: [%s]}
            - {id: ["$.pupils.*.guardian", "$.phones.*.payer"], owns: ["$.phones.*.number"]}
      """;
  private static final String BOTH_KEYS = "'$.pupils.*~', '$.phones.*~'";
  private static final Event PAID =
      Event.of(
          0,
          null,
          """
          {"pupils":{"1":{"guardian":7},"2":{"guardian":8}},\
          "phones":{"2":{"payer":9,"number":"of 8"},"1":{"payer":9,"number":"of 7"}}}""");

  @Property(tries = 400, seed = "94000000", shrinking = ShrinkingMode.OFF)
  void scrubbingOnePersonAfterAnotherChangesNobodyElse(@ForAll Format format, @ForAll long seed) {
    var random = new Random(seed);
    var tangled = new TangledEvents(format, random);
    String policy = tangled.policy(false);
    for (int n = 0; n < 8; n++) {
      FramedStream stream = tangled.stream(policy);
      List<Event> scrubbed = List.of(tangled.event());
      boolean sound = stream.flaw(scrubbed.getFirst()) == null;
      List<Event> sealed = stream.seal(scrubbed, Form.PRODUCED);
      List<Event> sealedLater = sealed;
      var people = new ArrayList<>(TangledEvents.PEOPLE);
      Collections.shuffle(people, random);
      for (String person : people) {
        List<Event> expected = stream.erase(person).open(sealed);
        scrubbed = stream.mask(scrubbed, Form.MASKED);
        assertThat(scrubbed).as(policy).isEqualTo(expected);
        assertThat(stream.open(sealedLater)).as(policy).isEqualTo(expected);
        stream.assertPassesAudit(scrubbed, Form.MASKED, sealed);
        sealedLater = stream.seal(scrubbed, Form.MASKED);
        assertThat(sound && !stream.plan.findings().isEmpty()).as(policy).isFalse();
      }
    }
  }

  /** One role's sealed key may be all that links another's id to its values. */
  @Property(tries = 400, seed = "95000000", shrinking = ShrinkingMode.OFF)
  void anErasedLinkGivesNobodysValueToAnother(@ForAll Format format, @ForAll long seed) {
    var random = new Random(seed);
    var tangled = new TangledEvents(format, random);
    String policy = tangled.policy(true);
    for (int n = 0; n < 4; n++) {
      FramedStream stream = tangled.stream(policy);
      List<Event> scrubbed = List.of(tangled.event());
      List<Event> sealed = stream.seal(scrubbed, Form.PRODUCED);
      var people = new ArrayList<>(TangledEvents.PEOPLE);
      Collections.shuffle(people, random);
      for (String person : people) {
        scrubbed = stream.mask(stream.erase(person).mask(scrubbed, Form.MASKED), Form.MASKED);
        List<Event> expected = stream.open(sealed);
        assertThat(erasedPaths(expected)).as(policy).containsAll(erasedPaths(scrubbed));
        // What only a key could take is quarantined, so the erasure waits.
        assertThat(
                scrubbed.equals(expected) || stream.scan(scrubbed, Form.MASKED).usesQuarantineKey())
            .as(policy)
            .isTrue();
      }
    }
  }

  /** Erasures may come before the sealing, between it and the scrub, and after both. */
  @Property(tries = 400, seed = "96000000", shrinking = ShrinkingMode.OFF)
  void wheneverALinkIsErasedTheAuditPasses(@ForAll Format format, @ForAll long seed) {
    var random = new Random(seed);
    var tangled = new TangledEvents(format, random);
    String policy = tangled.policy(true);
    for (int n = 0; n < 4; n++) {
      FramedStream stream = tangled.stream(policy);
      var olds = new ArrayList<>(List.of(List.of(tangled.event())));
      var sealings = new ArrayList<List<Event>>();
      var people = new ArrayList<>(TangledEvents.PEOPLE);
      Collections.shuffle(people, random);
      for (String person : people) {
        if (stream.scan(olds.getLast(), Form.MASKED).sealable()) {
          sealings.add(stream.seal(olds.getLast(), Form.MASKED));
        }
        olds.add(stream.erase(person).mask(olds.getLast(), Form.MASKED));
        for (List<Event> old : olds) {
          sealings.forEach(copy -> stream.assertPassesAudit(old, Form.MASKED, copy));
        }
      }
    }
  }

  private static List<String> erasedPaths(List<Event> one) {
    String list = Objects.requireNonNullElse(one.getFirst().headerText("shredlog-erased"), "");
    return Pattern.compile("\\$[^\"]*").matcher(list).results().map(MatchResult::group).toList();
  }

  @Test
  void erasedKeysOfTwoMapsAreNotOneForHavingOnePosition() {
    var stream = new FramedStream(GUARDIANS.formatted(2)).erase("1", "2");
    List<Event> scrubbed = stream.mask(List.of(TWO_PUPILS), Form.PRODUCED);

    Event sealed = stream.seal(scrubbed, Form.MASKED).getFirst();

    assertThat(stream.erase("7").open(sealed).valueText()).contains("of 8");
    assertThat(stream.plan.usesQuarantineKey()).isTrue();
  }

  @Test
  void underVersion1AValueWhoseLinkIsErasedDoesNotGoWithTheErased() {
    var stream = new FramedStream(GUARDIANS.formatted(1)).erase("1");
    List<Event> scrubbed = stream.mask(List.of(TWO_PUPILS), Form.PRODUCED);

    assertThat(stream.open(stream.seal(scrubbed, Form.MASKED))).isEqualTo(scrubbed);
    assertThat(stream.plan.isPartlyQuarantined(0)).isTrue();
    assertThat(scrubbed.getFirst().valueText()).contains("of 7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'$.pupils.*~', '$.phones.*~'", "'$.pupils.*~'"})
  void aLesserIdDoesNotTakeAValueWhoseLinkIsErased(String pupilOwns) {
    var stream = new FramedStream(PAYERS.formatted("quarantine", pupilOwns)).erase("1");
    List<Event> scrubbed = stream.mask(List.of(PAID), Form.PRODUCED);

    Event sealed = stream.seal(scrubbed, Form.MASKED).getFirst();

    assertThat(stream.plan.findings()).map(Finding::reason).containsExactly(Finding.Reason.NO_ID);
    assertThat(stream.erase("9").open(sealed).valueText()).contains("of 7", "of 8");
    assertThat(stream.erase("8").open(sealed).valueText()).doesNotContain("of 8");
  }

  @Test
  void aLesserIdUnderALivingKeyKeepsItsValue() {
    var stream = new FramedStream(PAYERS.formatted("refuse", BOTH_KEYS)).erase("1");
    String value =
        PAID.valueText()
            .replace("\"1\":{\"payer", "\"3\":{\"payer")
            .replace("8}},", "8},\"3\":{}},");
    List<Event> scrubbed = stream.mask(List.of(Event.of(0, null, value)), Form.PRODUCED);

    Event sealed = stream.seal(scrubbed, Form.MASKED).getFirst();

    assertThat(stream.erase("9").open(sealed).valueText()).contains("of 8").doesNotContain("of 7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"quarantine", "refuse"})
  void whatWasSealedBeforeItsLinkWasErasedPassesTheAudit(String unattributed) {
    var stream = new FramedStream(PAYERS.formatted(unattributed, BOTH_KEYS));
    List<Event> sealed = stream.seal(List.of(PAID), Form.PRODUCED);
    List<Event> scrubbed = stream.erase("1").mask(List.of(PAID), Form.PRODUCED);

    stream.assertPassesAudit(scrubbed, Form.MASKED, sealed);
    stream.erase("7").assertPassesAudit(scrubbed, Form.MASKED, sealed);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"\"", "{}", "[]"})
  void soItDoesIfTheLinkedValueIsEmpty(String empty) {
    var stream = new FramedStream(PAYERS.formatted("quarantine", BOTH_KEYS));
    var sent = List.of(Event.of(0, null, PAID.valueText().replace("\"of 7\"", empty)));
    List<Event> sealed = stream.seal(sent, Form.PRODUCED);
    List<Event> scrubbed = stream.erase("1").mask(sent, Form.PRODUCED);

    stream.assertPassesAudit(scrubbed, Form.MASKED, sealed);
    stream.erase("7").assertPassesAudit(scrubbed, Form.MASKED, sealed);
  }

  @Test
  void butAnotherValueOfThatEventUnderTheWrongKeyDoesNot() {
    String policy = PAYERS.formatted("quarantine", BOTH_KEYS);
    var careless = new FramedStream(policy.replace("\"$.pupils.*.guardian\", ", ""));
    var stream = new FramedStream(policy).erase("1");
    List<Event> scrubbed = stream.mask(List.of(PAID), Form.PRODUCED);

    assertThat(stream.audit(scrubbed, Form.MASKED, careless.seal(List.of(PAID), Form.PRODUCED)))
        .containsExactly(SealCheck.Flaw.WRONG_KEY);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          of 7      | of 6
          of 8      | of 6
          "of 8"    | null
          "payer":9 | "payer":6
          """)
  void norDoesAnyValueThatWasChangedOrThatALivingOwnerLost(String sent, String stored) {
    var stream = new FramedStream(PAYERS.formatted("quarantine", BOTH_KEYS));
    var other = List.of(Event.of(0, null, PAID.valueText().replace(sent, stored)));
    List<Event> sealed = stream.seal(other, Form.PRODUCED);
    List<Event> scrubbed = stream.erase("1").mask(List.of(PAID), Form.PRODUCED);

    assertThat(stream.audit(scrubbed, Form.MASKED, sealed)).containsExactly(SealCheck.Flaw.CHANGED);
  }

  /** Person 1 has the first entry, and 2 the second. The key false may be left out. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          0a050800120131 0a050801120132 | 2   | {"m":{"false":"1","true":"2"}}
          0a03120131     0a050801120132 | 2   | {"m":{"false":"1","true":"2"}}
          0a050801120131 0a050800120132 | 1   | {"m":{"true":"1","false":"2"}}
          0a050801120131 0a050800120132 | 2   | {"m":{"true":"1","false":"2"}}
          0a050801120131 0a050800120132 | 1 2 | {"m":{"false":"1","true":"2"}}
          0a050801120131                | 1   | {"m":{"false":"1"}}
          """)
  void anErasedBooleanKeyHidesNoOtherEntryFromADecoder(String entries, String erased, String read) {
    FramedStream stream =
        new FramedStream(
                "{version: 2, entities: {e: {clear: [$], people: [{id: '$.m.*', owns: ['$.m.*~']}]}}}")
            .with(1, PROTOBUF, "syntax = 'proto3'; message E { map<bool, string> m = 1; }");
    var sent = List.of(event(framed(1, HexFormat.of().parseHex("00" + entries.replace(" ", "")))));
    List<Event> sealed = stream.seal(sent, Form.PRODUCED);
    List<Event> masked = stream.erase(erased.split(" ")).mask(sent, Form.PRODUCED);

    for (List<Event> left : List.of(masked, stream.open(sealed))) {
      EventBatch opened = EventBatch.of(left);
      var mended = new EventBatch();
      EventBatch served =
          DecodableBlanks.mend(opened, () -> stream.rules, mended) ? mended : opened;

      assertThat(new FramedJson(stream.rules.schemas()).value(served, 0).json())
          .asString()
          .isEqualTo(read);
    }
  }

  @Test
  void whatALaterPolicyGivesToTheOwnerOfAnErasedKeyGoes() {
    String policy =
        "{version: 2, entities: {e: {clear: [$], people: [{id: '$.votes.*~', owns: ['$.votes.*~', %s]}]}}}";
    Event votes =
        Event.of(0, null, "{\"votes\":{\"1\":1,\"2\":0},\"notes\":{\"2\":\"Bea\",\"1\":\"Ada\"}}");
    var first = new FramedStream(policy.formatted("'$.notes.*~'")).erase("1");
    var second = new FramedStream(policy.formatted("'$.notes.*~', '$.notes.*'")).erase("1");

    List<Event> scrubbed = first.mask(List.of(votes), Form.PRODUCED);

    assertThat(second.open(second.seal(scrubbed, Form.MASKED)))
        .isEqualTo(second.mask(List.of(votes), Form.PRODUCED));
  }

  @Test
  void anIdGivenTwiceIsErasedThoughTheOneThatNamesNobodyStays() {
    String policy = "{version: 2, entities: {e: {clear: [$], people: [{id: $.id, owns: [%s]}]}}}";
    String schema = "syntax = 'proto3'; message E { string id = 1; string city = 2; }";
    var first = new FramedStream(policy.formatted("$.id")).with(1, PROTOBUF, schema);
    var second = new FramedStream(policy.formatted("$.id, $.city")).with(1, PROTOBUF, schema);
    List<Event> both = List.of(event(framed(1, HexFormat.of().parseHex("000a000a0131120141"))));

    List<Event> scrubbed = first.erase("1").mask(both, Form.PRODUCED);

    assertThat(second.erase("1").open(second.seal(scrubbed, Form.MASKED)))
        .isEqualTo(second.mask(both, Form.PRODUCED));
  }

  /** A message, an optional field, a field out of turn, and a map with numbers as keys. */
  @ParameterizedTest
  @CsvSource({
    "$.to, 12020805 2807",
    "$.voucher, 1805 2807",
    "$.count, 2807 2005",
    "$.votes.*~, 2807 320408051001"
  })
  void aFieldThatALaterPolicyFreesMayBeErasedFromTheOldStreamAlone(String path, String fields) {
    String policy = "{version: 2, entities: {e: {clear: [$], people: [{id: $.id, owns: [%s]}]}}}";
    String schema =
        """
        syntax = "proto3";
        message E {
          int32 id = 1; E to = 2; optional int32 voucher = 3; int32 count = 4; int32 total = 5;
          map<int32, int32> votes = 6;
        }
        """;
    var first = new FramedStream(policy.formatted("'" + path + "'")).with(1, PROTOBUF, schema);
    var second = new FramedStream(policy.formatted("key")).with(1, PROTOBUF, schema);
    Function<String, Event> order =
        hex -> event(framed(1, HexFormat.of().parseHex("000801" + hex.replace(" ", ""))));
    Event old = first.erase("1").mask(List.of(order.apply(fields)), Form.PRODUCED).getFirst();

    assertThat(second.differsOnlyByErasure(old, second.seal(order.apply(fields)))).isTrue();
    for (String wrong : List.of(fields.replace("2807", "2808"), fields + "3801")) {
      assertThat(second.differsOnlyByErasure(old, second.seal(order.apply(wrong)))).isFalse();
    }
  }

  /** The buyer 1 comes first, then the lesser id twice, and then the seller 2 and their phone. */
  @ParameterizedTest
  @CsvSource({"$.buyer_id, 2801", "$.buyer.id, 22020801"})
  void twoIdsThatAnErasedOneOutrankedAreNoDamage(String id, String buyer) {
    var stream =
        new FramedStream(
                """
                version: 2
                unattributed: quarantine
                entities:
                  e:
                    clear: [$.payer]
                    people:
                      - {id: [%s, $.payer], owns: [$.buyer]}
                      - {id: $.seller, owns: [$.phone]}
                """
                    .formatted(id))
            .with(
                1,
                PROTOBUF,
                """
                syntax = "proto3";
                message E {
                  int32 payer = 1; int32 seller = 2; string phone = 3; B buyer = 4; int32 buyer_id = 5;
                }
                message B { int32 id = 1; }
                """);
    byte[] payload = HexFormat.of().parseHex("00" + buyer + "08030804" + "10021a0141");
    List<Event> scrubbed =
        stream.erase("1").mask(List.of(event(framed(1, payload))), Form.PRODUCED);

    SealPlan plan = stream.scan(scrubbed, Form.MASKED);

    assertThat(plan.findings()).isEmpty();
    assertThat(stream.open(stream.seal(scrubbed, Form.MASKED))).isEqualTo(scrubbed);
    assertThat(scrubbed.getFirst().value()).endsWith(0x1a, 1, 'A');
  }
}
