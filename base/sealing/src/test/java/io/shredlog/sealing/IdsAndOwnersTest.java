package io.shredlog.sealing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Finding.Reason;
import io.shredlog.sealing.ids.PersonId;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Ids in the places and forms where people really keep them. */
public class IdsAndOwnersTest {
  private static final String CHARGE =
      """
      entities:
        charge:
          clear: [key, $.customer, $.seller, $.tags, $.meta.**]
          people: [{id: $.customer, owns: [$.email]}, {id: $.seller}]
      """;
  private static final String CUSTOMER = CHARGE.replace(", {id: $.seller}", "");
  private static final String CHANGES =
      """
      version: 2
      entities:
        row:
          clear: [key:$.tenant, $.op, "$.after{}.id"]
          people: [{id: [key:$.email, "$.after{}.id"], owns: ["$.after{}.email"]}]
        no_value:
          clear: [key:$.tenant]
          people: [{id: key:$.email}]
      """;

  /** JSON that is written with single quotes. */
  public static String json(String singleQuoted) {
    return singleQuoted == null ? null : singleQuoted.replace('\'', '"');
  }

  private static Event event(String key, String value) {
    return Event.of(0, json(key), json(value));
  }

  /** Checks that sealing and masking agree, and gives the event after the erasure. */
  static Event erased(String policy, Event event, String person) {
    var bench = new Workbench(policy);
    Event sealed = bench.seal(event);
    assertThat(bench.open(sealed)).isEqualTo(event);
    bench.erased.addAll(Workbench.HASHER.furtherIds(new PersonId(person)));
    Event opened = bench.erase(person).open(sealed);
    assertThat(bench.mask(event, Form.PRODUCED)).isEqualTo(opened);
    assertThat(bench.open(bench.seal(opened, Form.MASKED))).isEqualTo(opened);
    return opened;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'customer':{'id':'c1','email':'x'}}",
        "{'customer':[{'id':'c1','email':'x'}]}",
        "{'seller':'s1','customer':{'id':'c1','email':'x'}}"
      })
  void objectWhereAClearIdShouldBeIsRefusedInEitherVersion(String value) {
    for (String version : List.of("", "version: 2\n")) {
      assertThat(new Workbench(version + CHARGE).scan(event("k", value)).findings())
          .extracting(Finding::reason, Finding::path)
          .containsExactly(tuple(Reason.UNDECLARED_FIELD, "$.customer"));
    }
  }

  @Test
  void expandedIdGoesWithItsPersonWhenThePolicyLooksInside() {
    String policy =
        "entities: {e: {clear: [key, $.customer], people: [{id: [$.customer, $.customer.id]}]}}";
    assertThat(erased(policy, event("k", "{'customer':{'id':'c1','email':'x'}}"), "c1").valueText())
        .isEqualTo(json("{'customer':{'id':null,'shredlog_1':null}}"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          2 | 'tags':['a',1,null] | 'tags':['a',1,null]
          2 | 'tags':{} | 'tags':{}
          2 | 'tags':{'email':'x'} | 'tags':null
          2 | 'tags':['a',{'email':'x'}] | 'tags':['a',null]
          2 | 'meta':{'a':[{'b':1}]} | 'meta':{'a':[{'b':1}]}
          1 | 'tags':{'email':'x'} | 'tags':{'email':'x'}
          """)
  void clearCoversOnlyScalarsFromVersionTwo(int version, String sent, String left) {
    Event event = event("k", "{'customer':1," + sent + "}");
    assertThat(erased("version: " + version + "\n" + CUSTOMER, event, "1").valueText())
        .isEqualTo(json("{'customer':1," + left + "}"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'customer':1,'seller':2,'note':'x'}", "{'seller':2,'email':'x'}"})
  void versionTwoNeverSealsASoundEventUnderSomeoneElse(String value) {
    String policy = CHARGE + "unattributed: quarantine\n";
    assertThat(new Workbench(policy).scan(event("k", value)).sealable()).isTrue();
    var bench = new Workbench(policy + "version: 2");
    bench.plan.scanLive(bench.rules, EventBatch.of(List.of(event("k", value))), new KeyBatch());
    assertThat(bench.plan.sealable()).isFalse();
    if (bench.scan(event("k", value)).sealable()) {
      // In history, what has no id is the quarantine key's alone.
      assertThat(erased(policy + "version: 2", event("k", value), "2").valueText())
          .contains("\"x\"");
      assertThat(value).doesNotContain("note");
    }
    assertThat(bench.scan(event("k", "{'email':'x'}")).nameless(0)).isTrue();
    assertThat(bench.plan.sealable()).isTrue();
  }

  @Test
  void quarantineHistoryRefusesOnlyLiveJunk() {
    var bench = new Workbench(CHARGE + "unattributed: quarantine-history");
    assertThat(bench.scan(event("k", "junk")).sealable()).isTrue();
    bench.plan.scanLive(bench.rules, EventBatch.of(List.of(event("k", "junk"))), new KeyBatch());
    assertThat(bench.plan.sealable()).isFalse();
    assertThat(bench.plan.usesQuarantineKey()).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      value = {"{'op':'d'}", "''", "NULL"},
      nullValues = "NULL",
      quoteCharacter = '`')
  void idInAJsonKeyIsErasedThereAndInATombstone(String value) {
    Event event = event("{'tenant':'t', 'email':'a@example.org'}", "''".equals(value) ? "" : value);
    Event left = erased(CHANGES, event, "a@example.org");
    assertThat(left.keyText()).isEqualTo(json("{'tenant':'t', 'email':null}"));
    assertThat(left.headerText("shredlog-erased")).isEqualTo(json("['key:$.email']"));
  }

  @Test
  void keyThatIsOwnedWholeTurnsNull() {
    String policy = "entities: {e: {people: [{id: key:$.email, owns: [key, $]}]}}";
    assertThat(erased(policy, event("{'email':'a','n':1}", "{'x':1}"), "a").key()).isNull();
  }

  @Test
  void valueOpensWithoutItsKeyAsInADeserializer() {
    var bench = new Workbench(CHANGES);
    Event event = event("{'email':'a'}", "{'after':'{\\'email\\':\\'x\\'}'}");
    Event sealed = bench.seal(event);
    var keyless = new Event(0, 0, null, sealed.value(), sealed.headers());
    assertThat(bench.open(keyless).valueText()).isEqualTo(event.valueText());
    assertThat(bench.erase("a").open(keyless).valueText()).isEqualTo(sealed.valueText());
  }

  @ParameterizedTest
  @ValueSource(strings = {"\\'", "\\u0022"})
  void stringThatHoldsJsonIsStillJsonAfterAnErasure(String quote) {
    String value = "{'after':'{#id#: 7,#email#:#\\u00e9\\ud83d\\ude00\\\\n#,#new#:[1]}'}";
    Event left = erased(CHANGES, event(null, value.replace("#", quote)), "7");
    assertThat(left.valueText())
        .isEqualTo(
            json("{'after':'{#id#: 7,#email#:null,\\'shredlog_2\\':null}'}".replace("#", quote)));
    assertThat(left.headerText("shredlog-erased"))
        .isEqualTo(json("['$.after{}.email','$.after{}.shredlog_2','$.after{}.shredlog_2~']"));
  }

  @Test
  void onlyEventsWithNestedHolesLeaveFormatOne() {
    var bench = new Workbench(CHANGES);
    assertThat(bench.seal(event("{'email':'a'}", null)).headers().getLast().value()[0])
        .isEqualTo((byte) 2);
    assertThat(bench.seal(event(null, "{'op':'d'}")).headers().getLast().value()[0]).isOne();
  }

  @ParameterizedTest
  @CsvSource({
    "int32, 00001267, 4711",
    "int32, 41424344, 1094861636",
    "int32, ffffffff, -1",
    "int64, 0000000000001267, 4711",
    "uuid, 0e1f2a3baaaa4bbb8ccc0123456789ab, 0E1F2A3B-AAAA-4BBB-8CCC-0123456789AB"
  })
  void binaryIdIsErasedByItsUsualName(String as, String hex, String name) {
    String policy = "entities: {e: {people: [{id: key, as: %s, owns: [$]}]}}".formatted(as);
    var event = new Event(0, 0, HexFormat.of().parseHex(hex), "1".getBytes(UTF_8), List.of());
    assertThat(erased(policy, event, name).key()).isNull();
    assertThat(new Workbench(policy).scan(event("short", "1")).findings())
        .extracting(Finding::reason)
        .containsExactly(Reason.NO_ID);
  }

  @Test
  void typeIsTheFirstPresentAndAnUnlistedOneGoesToTheCatchAll() {
    String policy =
        """
        version: 2
        type: [header:ce_type, $.type, $.name, "$.body{}.kind"]
        entities:
          user: {people: [{id: key, owns: [$.name]}]}
          "*": {people: [{id: key}]}
        """;
    var bench = new Workbench(policy);
    assertThat(bench.scan(event("1", "{'type':'x'}").withHeader("ce_type", "user")).type(0))
        .isEqualTo("user");
    assertThat(bench.scan(event("1", "{'body':'{\\'kind\\':\\'user\\'}'}")).type(0))
        .isEqualTo("user");
    assertThat(bench.scan(event("1", "{}")).type(0)).isEqualTo("*");
    assertThat(erased(policy, event("1", "{'type':'user','name':'Ada'}"), "1").valueText())
        .isEqualTo(json("{'type':'user','name':null}"));
    assertThat(erased(policy, event("1", "{'type':'new','name':'Ada'}"), "1").valueText())
        .isEqualTo(json("{'type':'new','name':null}"));
    assertThat(
            erased(policy, event("1", "{}").withHeader("ce_type", "new"), "1")
                .headerText("ce_type"))
        .isEqualTo("new");
  }

  @Test
  void recordWithNoValueHasTheTypeThatItsHeaderGives() {
    String policy = "type: header:ce_type\nentities: {user.deleted: {people: [{id: key}]}}";
    Event event = event("ada", null).withHeader("ce_type", "user.deleted");
    assertThat(new Workbench(policy).scan(event).type(0)).isEqualTo("user.deleted");
    assertThat(erased(policy, event, "ada").key()).isNull();
  }

  @Test
  void halfASurrogatePairIsAnIdAndANameOfItsOwn() {
    Event event = event("k", "{'customer':'x\\ud83d','email':'a','\\ud83d':1,'?':2,'\\ud83e':3}");
    assertThat(erased(CUSTOMER, event, "x?")).isEqualTo(event);
    assertThat(erased(CUSTOMER, event, "x\ud83d").valueText()).contains(json("'email':null"));
  }

  @Test
  void draftWithGuessesParsesButIsNotSettled() {
    Policy draft = Policy.parse(CHARGE + "unsure:\n  - $.email: whose?\n  - the type");
    assertThat(draft.unsure()).containsExactly("$.email: whose?", "the type");
    assertThatThrownBy(draft::requireSettled).hasMessageContaining("'unsure'");
    assertThatThrownBy(Policy.parse(CHARGE + "unsure: []")::requireSettled)
        .hasMessageContaining("'unsure'");
  }

  @Test
  void maskingTwiceTakesNoMoreThanMaskingOnce() {
    String policy =
        """
        unattributed: quarantine
        entities:
          order:
            clear: [$.buyer, $.buyer_id, $.seller]
            people: [{id: [$.buyer, $.buyer_id], owns: [$.name]}, {id: $.seller}]
        """;
    Event event =
        event(null, "{'buyer':{'tier':'gold'},'buyer_id':'ada','name':'Ada','seller':'bob'}");
    assertThat(erased(policy, event, "bob").valueText()).contains("Ada");
  }

  @Test
  void anOutrankedIdLeavesNoTraceInTheKeys() {
    var bench = new Workbench("{ids: ignore-case, entities: {e: {people: [{id: [$.a, $.b]}]}}}");
    assertThat(bench.scan(event(null, "{'b':'straße','a':'ada'}")).named(0)).hasSize(1);
  }
}
