package io.shredlog.sealing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Finding.Reason;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.PersonId;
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
import org.junit.jupiter.params.provider.ValueSource;

class SealingTest {
  static final String POLICY =
      """
      type: $.type
      entities:
        order:
          clear: [key, $.type, $.at, $.total, $.buyer.id, $.buyer_id, $.seller.id, "$.bids[*].by", "$.bids[*].amount"]
          people:
            - id: [$.buyer.id, $.buyer_id]
              owns: [$.buyer, $.buyer_name, $.ship_to, "header:ip"]
            - id: $.seller.id
              owns: [$.seller]
            - id: "$.bids[*].by"
              owns: ["$.bids[*].phone"]
            - id: $.courier.id
              kind: courier
              owns: [$.courier]
        poll:
          clear: [key, $.votes.total]
          people:
            - id: $.votes.*~
              owns: [$.votes.*]
        price_index:
          clear: [key, $]
      not_ids: ["", guest]
      """;

  private static final String OPAQUE =
      """
      type: header:type
      entities:
        photo: &whole
          people: [{id: key, owns: [value, "header:ip"]}]
        no_value: *whole
      """;

  private final Workbench bench = new Workbench(POLICY);
  private final Workbench quarantining = new Workbench(POLICY + "unattributed: quarantine");

  /** An event whose JSON is written with single quotes. */
  private static Event event(String json) {
    return Event.of(7, "k", json(json));
  }

  private static Event order(String members) {
    return event("{'type':'order'," + members + "}");
  }

  private static String json(String singleQuoted) {
    return singleQuoted.replace('\'', '"');
  }

  private static String everyByte(Event event) {
    EventBatch batch = EventBatch.of(List.of(event));
    return new String(batch.bytes(), 0, batch.sizeBytes(), ISO_8859_1);
  }

  /** Under one key and nonce, equal plaintexts would give equal ciphertexts. */
  @Test
  void noNonceIsUsedTwiceInABatchOrAcrossBatchesOrSealers() {
    var same = Collections.nCopies(300, order("'buyer_id':1,'buyer_name':'Ada King, of Lovelace'"));
    var entropy = new Random(1);
    int tagBytes = 16;

    List<String> ciphertexts =
        Stream.of(bench, bench, new Workbench(POLICY))
            .flatMap(sealer -> sealer.seal(same, Form.PRODUCED, entropy).stream())
            .map(SealingTest::everyByte)
            .map(
                bytes -> bytes.substring(bytes.length() - tagBytes - 16, bytes.length() - tagBytes))
            .toList();

    assertThat(ciphertexts).hasSize(900).doesNotHaveDuplicates();
  }

  @Test
  void storedFormIsTheRedactedFormAndOpensToTheExactBytes() {
    Event event =
        order(" 'buyer' : {'id':1,'name':'Zo\\u00eb'},\n'ship_to':{'city':'Köln'},'total':1.50")
            .withHeader("ip", "10.1.2.3");
    Event sealed = bench.seal(event);
    assertThat(sealed.valueText())
        .isEqualTo(
            order(" 'buyer' : {'id':1,'name':null},\n'ship_to':null,'total':1.50").valueText());
    assertThat(everyByte(sealed)).doesNotContain("Zo\\u", "city", "10.1.2.3");
    assertThat(bench.open(sealed)).isEqualTo(event);
    assertThat(new Opening().typeOf(EventBatch.of(List.of(sealed)), 0)).isEqualTo("order");
  }

  @Test
  void erasingOneBidderKeepsTheOtherAndTheShapeOfTheList() {
    String bids = "'bids':[{'by':'a','phone':%s},{'phone':'222','by':'b'},{'by':'a','phone':%s}]";
    Event sealed = bench.seal(order(bids.formatted("[['x'],[]]", "'111'")));
    Event opened = bench.erase("a").open(sealed);
    assertThat(opened.valueText()).isEqualTo(order(bids.formatted("null", "null")).valueText());
    assertThat(opened.headerText("shredlog-erased"))
        .isEqualTo(json("['$.bids[0].phone','$.bids[2].phone']"));
  }

  @Test
  void erasingTheBuyerLeavesTheSellerUnlessTheyAreOnePerson() {
    String both = "'buyer':{'id':'a','name':%s},'seller':{'id':'%s','name':%s}";
    Event two = bench.seal(order(both.formatted("'Ada'", "b", "'Ben'")));
    Event one = bench.seal(order(both.formatted("'Ada'", "a", "'Ada'")));
    bench.erase("a");
    assertThat(bench.open(two).valueText())
        .isEqualTo(order(both.formatted("null", "b", "'Ben'")).valueText());
    assertThat(bench.open(one).valueText())
        .isEqualTo(order(both.formatted("null", "a", "null")).valueText());
  }

  @Test
  void erasedDiffersFromNull() {
    Event named = bench.seal(order("'buyer':{'id':'a','name':'Ada'}"));
    Event nameless = bench.seal(order("'buyer':{'id':'b','name':null}"));
    bench.erase("a", "b");
    assertThat(bench.open(named).headerText("shredlog-erased")).isEqualTo(json("['$.buyer.name']"));
    assertThat(bench.open(nameless).headers()).isEmpty();
  }

  @Test
  void newEventAboutAnErasedPersonIsStoredWithoutTheirValuesMarkedAndCounted() {
    var out = new EventBatch();
    assertThat(
            bench
                .erase("a")
                .scan(order("'buyer_id':'a','buyer_name':'Ada'"))
                .seal(new Random(1), out))
        .isOne();
    assertThat(out.event(0).headerText("shredlog-erased")).isEqualTo(json("['$.buyer_name']"));
    var keys = new KeyBatch();
    new Opening().collect(out, keys);
    assertThat(keys.size()).isZero();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          17 | 17
          17.0 | 17
          1.70e1 | 17
          '17' | 17
          '\\u00317' | 17
          -0.0 | 0
          123456789012345678901234567891.00 | 123456789012345678901234567891
          'Zoë' | Zoë
          '0E1F2A3B-AAAA-4BBB-8CCC-0123456789AB' | 0e1f2a3b-aaaa-4bbb-8ccc-0123456789ab
          '0e1f2a3b-aaaa-4bbb-8ccc-0123456789ab' | 0E1F2A3B-AAAA-4BBB-8CCC-0123456789AB
          """)
  void idsCompareAsDecodedText(String written, String typed) {
    SealPlan plan =
        bench.scan(order("'buyer_id':" + written + ",'courier':{'id':" + written + "}"));
    assertThat(plan.names(0, Workbench.id(typed))).isTrue();
    assertThat(plan.names(0, Workbench.id("courier:" + typed))).isTrue();
    assertThat(plan.names(0, Workbench.id(typed + "0"))).isFalse();
  }

  @Test
  void letterCaseCountsUnlessThePolicyIgnoresIt() {
    Event event = order("'buyer_id':'Ada'");
    assertThat(bench.scan(event).names(0, Workbench.id("ada"))).isFalse();
    var blind = new Workbench(POLICY + "ids: ignore-case");
    KeyId anySpelling = Workbench.HASHER.hashIgnoringCase(new PersonId("ADA"));
    assertThat(blind.scan(event).names(0, anySpelling)).isTrue();
    assertThat(bench.scan(order("'buyer_id':'ada'")).names(0, anySpelling)).isFalse();
    assertThat(blind.scan(order("'buyer_id':17")).names(0, Workbench.id("17"))).isTrue();
  }

  @Test
  void firstIdPresentWinsAndPlaceholdersArePassedOver() {
    assertThat(bench.scan(order("'buyer_id':2,'buyer':{'id':1}")).names(0, Workbench.id("2")))
        .isFalse();
    assertThat(bench.scan(order("'buyer_id':2,'buyer':{'id':'guest'}")).names(0, Workbench.id("2")))
        .isTrue();
  }

  @Test
  void idThatIsNotClearIsSealedInItsOwnIdSpace() {
    Event event = order("'courier':{'id':17,'name':'Cy'}");
    Event sealed = bench.seal(event);
    assertThat(sealed.valueText()).isEqualTo(order("'courier':null").valueText());
    assertThat(bench.erase("17").open(sealed)).isEqualTo(event);
    assertThat(bench.erase("courier:17").open(sealed).valueText()).isEqualTo(sealed.valueText());
  }

  @Test
  void mapKeyedByPersonHidesItsNames() {
    Event sealed = bench.seal(event("{'type':'poll','votes':{'ada':'yes','total':2,'ben':'no'}}"));
    assertThat(everyByte(sealed)).doesNotContain("\"ada", "\"ben");
    Event opened = bench.erase("ada").open(sealed);
    assertThat(opened.valueText())
        .isEqualTo(json("{'type':'poll','votes':{'shredlog_0':null,'total':2,'ben':'no'}}"));
    assertThat(opened.headerText("shredlog-erased"))
        .isEqualTo(json("['$.votes.shredlog_0','$.votes.shredlog_0~']"));
  }

  @Test
  void undeclaredFieldOfOnePersonIsSealedAsTheirsNameAndValue() {
    var bench = new Workbench("entities: {order: {clear: [$.type], people: [{id: $.buyer_id}]}}");
    Event event =
        order("'buyer_id':1,'canary_name':'canary'").withHeader("canary-header", "canary");
    Event sealed = bench.seal(event);
    assertThat(bench.plan.drifted(0)).isTrue();
    assertThat(everyByte(sealed)).doesNotContain("canary");
    assertThat(bench.open(sealed)).isEqualTo(event);
    assertThat(everyByte(bench.erase("1").open(sealed))).doesNotContain("canary");
  }

  @Test
  void structureNeedsNoRuleEvenWhenEmptyOrNull() {
    Event event = order("'buyer':{},'seller':null,'bids':[{},null],'ship_to':{}");
    assertThat(bench.seal(event).valueText()).isEqualTo(event.valueText());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'type':'order','canary': | MALFORMED_JSON
          {'type':'canary'} | UNKNOWN_TYPE
          ['canary'] | UNKNOWN_TYPE
          {'type':'order','buyer_id':1,'buyer_name':'canary','buyer_\\u006eame':2} | REPEATED_MEMBER
          {'type':'order','buyer_name':'canary'} | NO_ID
          {'type':'order','buyer':{'id':'guest','name':'canary'}} | NO_ID
          {'type':'order','buyer_id':1,'seller':{'id':2},'canary':'canary'} | UNDECLARED_FIELD
          {'type':'order','canary':null} | UNDECLARED_FIELD
          """)
  void whatCannotBeAttributedIsRefusedOrQuarantinedAndNeverQuoted(String value, Reason reason) {
    Event event = event(value);
    SealPlan plan = bench.scan(event);
    assertThat(plan.sealable()).isFalse();
    Finding finding = plan.findings().getFirst();
    assertThat(finding.reason()).isEqualTo(reason);
    assertThat(finding + finding.message()).doesNotContain("canary");
    assertThatThrownBy(() -> bench.seal(event)).isInstanceOf(IllegalStateException.class);

    Event sealed = quarantining.seal(event);
    assertThat(everyByte(sealed)).doesNotContain("canary");
    assertThat(quarantining.open(sealed)).isEqualTo(event);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'buyer_id':1,'seller':{'id':2,'name':'Ben'},'note':'kept'",
        "'buyer_id':1,'buyer_name':'Ben','seller':{'name':'kept'}",
        "'note':'kept','buyer_id':1,'buyer_name':'Ben','seller':{'name':'kept'}"
      })
  void whatIsNobodysGoesOnlyWithTheQuarantineKeyAndDeclaredFieldsStayTheirOwners(String fields) {
    Event event = order(fields);
    Event sealed = quarantining.seal(event);
    assertThat(quarantining.open(sealed, false).valueText()).contains("Ben").doesNotContain("kept");

    Event opened = quarantining.erase("1", "2").open(sealed);
    assertThat(opened.valueText()).isEqualTo(event.valueText().replace("\"Ben\"", "null"));
    assertThat(quarantining.mask(event, Form.PRODUCED)).isEqualTo(opened);

    quarantining.erased.add(Workbench.QUARANTINE);
    assertThat(everyByte(quarantining.open(sealed))).doesNotContain("kept");
  }

  @Test
  void norDoesItGoOnceTheIdsOfAllItsEventsPeopleAreErased() {
    var bench =
        new Workbench(
                "{unattributed: quarantine, entities: {e: {people: [{id: $.a, owns: [$.a]}, {id: $.b, owns: [$.b]}]}}}")
            .erase("1", "2");
    Event scrubbed = bench.mask(event("{'a':1,'b':2,'note':'kept'}"), Form.PRODUCED);

    assertThat(bench.open(bench.seal(scrubbed, Form.MASKED)).valueText()).contains("kept");
  }

  @Test
  void repeatedIdGoesWithEitherPerson() {
    Event sealed = quarantining.seal(order("'buyer_id':1,'buyer_id':2,'buyer_name':'x'"));
    assertThat(quarantining.erase("2").open(sealed).value()).isNull();
  }

  @Test
  void eventThatNamesNobodyNeedsTheQuarantineGrant() {
    Event sealed = quarantining.seal(event("{broken").withHeader("ip", "canary"));
    Event withheld = quarantining.open(sealed, false);
    assertThat(withheld.value()).isNull();
    assertThat(withheld.headerText("ip")).isNull();
    assertThat(withheld.headerText("shredlog-quarantined")).isNotNull();
    quarantining.erased.add(Workbench.QUARANTINE);
    assertThat(quarantining.open(sealed).headerText("shredlog-erased"))
        .isEqualTo(json("['header:ip','value']"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
  $.by | $.name | $.city | {'by':'ada','name':'A','city':'Hull'}
  key | $.name | $.city | {'name':'A','city':'Hull'}
  header:by | $.name | $.city | {'name':'A','city':'Hull'}
  $.by.id | $.by | $.city | {'by':{'id':'ada'},'city':'Hull'}
  $.all.*.by | $.all.*.name | $.all.*.city | {'all':[{'by':'ben','city':'York'},{'by':'ada','city':'Hull'}]}
  $.all.*~ | $.all.*.name | $.all.*.city | {'all':{'ben':{'city':'York'},'ada':{'city':'Hull'}}}
  """)
  void laterPolicyDropsWhatItGivesToSomeoneWhoseIdWasErased(
      String id, String owned, String city, String value) {
    String policy = "entities: {e: {clear: [%s], people: [{id: '%s', owns: [%s]}]}}";
    Event event = Event.of(0, id.equals("key") ? "ada" : null, json(value));
    event = id.equals("header:by") ? event.withHeader("by", "ada") : event;
    Event masked =
        new Workbench(policy.formatted(city, id, owned)).erase("ada").mask(event, Form.PRODUCED);
    assertThat(masked.valueText()).contains("Hull").doesNotContain("ada");

    var later = new Workbench(policy.formatted("", id, owned + ", " + city));
    Event opened = later.open(later.seal(masked, Form.MASKED));
    assertThat(opened.valueText()).isEqualTo(masked.valueText().replace("\"Hull\"", "null"));
    assertThat(later.mask(masked, Form.MASKED)).isEqualTo(opened);
  }

  @Test
  void idThatWasAlwaysNullDoesNotPassForAnErasedOne() {
    Event masked =
        order("'buyer_id':null,'buyer_name':'x','courier':null")
            .withHeader("shredlog-erased", json("['$.courier']"));
    assertThat(bench.scan(masked, Form.MASKED).findings())
        .extracting(Finding::reason)
        .containsExactly(Reason.NO_ID);
  }

  @Test
  void scrubKeepsAFindingForItsAmendmentWhileReadsMaskIt() {
    Event event = order("'buyer_id':1,'seller':{'id':2},'note':'canary'");
    assertThat(everyByte(bench.erase("1").mask(event, Form.PRODUCED))).doesNotContain("canary");
    var scrubbed = new EventBatch();
    assertThat(bench.scan(event).scrub(scrubbed)).isZero();
    assertThat(scrubbed.event(0)).isEqualTo(event);
  }

  @ParameterizedTest
  @CsvSource({",photo", "'',photo", "not json,photo"})
  void valueThatIsNotJsonIsSealedWholeAndAnAbsentOneStays(String value, String type) {
    var opaque = new Workbench(OPAQUE);
    Event event =
        Event.of(0, "canary", value).withHeader("type", "photo").withHeader("ip", "canary");
    Event sealed = opaque.seal(event);
    assertThat(opaque.plan.type(0)).isEqualTo(type);
    assertThat(everyByte(sealed)).doesNotContain("canary", "not json");
    assertThat(sealed.valueText()).isEqualTo("not json".equals(value) ? null : value);
    assertThat(opaque.open(sealed)).isEqualTo(event);
    Event masked = opaque.erase("canary").open(sealed);
    assertThat(masked.key()).isNull();
    assertThat(opaque.scan(masked, Form.MASKED).type(0)).isEqualTo(type);
  }

  @Test
  void binaryKeyIsErasedByItsHexadecimal() {
    Event event = new Event(0, 0, new byte[] {0, 17}, null, List.of());
    assertThat(new Workbench(OPAQUE).scan(event).names(0, Workbench.id("0x0011"))).isTrue();
  }

  @Test
  void unlistedNoValueIsClearOnlyWhereEveryEntityIs() {
    assertThat(bench.seal(Event.of(0, "k", null)).keyText()).isEqualTo("k");
    assertThat(bench.scan(Event.of(0, "k", null).withHeader("ip", "x")).sealable()).isFalse();
  }

  @Test
  void recordThatImitatesOurHeadersIsStoredAndNobodyLooksErased() {
    Event first = bench.seal(order("'buyer':{'id':1,'name':'Ada'},'seller':{'id':2,'name':'Ben'}"));
    Event copy = first.withHeader("shredlog-erased", "[\"key\"]");
    Event opened = bench.open(bench.seal(copy));
    assertThat(opened.headers())
        .extracting(Event.Header::name)
        .containsExactly("copied-shredlog-sealed", "copied-shredlog-erased");
    assertThat(opened.headers().getFirst().value()).isEqualTo(first.headers().getFirst().value());
    assertThat(bench.mask(copy, Form.PRODUCED)).isEqualTo(opened);
  }

  @Test
  void aForwardedRowMarkNeedsNoDeclaring() {
    Event sale =
        order("'buyer':{'id':1,'name':'Ada'},'seller':{'id':2,'name':'Ben'}")
            .withHeader("shredlog-row", "true");
    assertThat(bench.scan(sale).sealable()).isTrue();
    assertThat(bench.open(bench.seal(sale)).headerText("copied-shredlog-row")).isEqualTo("true");
  }

  @Test
  void eventOfMegabytesWithThousandsOfPeopleSealsAndOpens() {
    String bids =
        IntStream.range(0, 5000)
            .mapToObj(person -> "{'by':" + person + ",'phone':'" + "5".repeat(800) + "'}")
            .collect(Collectors.joining(",", "'bids':[", "]"));
    Event event = order(bids);
    Event sealed = bench.seal(event);
    assertThat(bench.open(sealed)).isEqualTo(event);
    assertThat(bench.erase("4321").open(sealed).headerText("shredlog-erased"))
        .isEqualTo(json("['$.bids[4321].phone']"));
  }

  @Test
  void batchOfEventsThatAreNearlyAllHolesSealsAndOneWithTooManyIsAFinding() {
    var dense = new Workbench("entities: {trace: {people: [{id: key, owns: '$.*'}]}}");
    List<Event> events =
        IntStream.range(0, 40)
            .mapToObj(i -> Event.of(i, "p" + i, "[" + "1,".repeat(i % 2 * 500) + i + "]"))
            .toList();
    assertThat(dense.open(dense.seal(events, Form.PRODUCED), true)).isEqualTo(events);
    assertThat(dense.scan(Event.of(0, "p", "[" + "1,".repeat(249_999) + "1]")).sealable()).isTrue();
    assertThat(dense.scan(Event.of(0, "p", "[" + "1,".repeat(250_000) + "1]")).findings())
        .extracting(Finding::reason)
        .containsExactly(Reason.TOO_COMPLEX);
  }

  @Test
  void changingAnyBitOfTheValueOrEnvelopesIsNoticed() {
    Event sealed =
        bench.seal(order("'buyer':{'id':1,'name':'Ada'},'seller':{'id':2,'name':'Ben'}"));
    for (byte[] part : List.of(sealed.value(), sealed.headers().getLast().value())) {
      for (int bit = 0; bit < 8 * part.length; bit++) {
        part[bit / 8] ^= (byte) (1 << (bit % 8));
        assertThatThrownBy(() -> bench.open(sealed), "bit %d", bit)
            .isInstanceOf(UnopenableException.class);
        part[bit / 8] ^= (byte) (1 << (bit % 8));
      }
    }
  }

  @Test
  void recordStoredInFormatOneStillOpensAndALaterFormatIsRefused() {
    byte[] envelopes =
        HexFormat.of()
            .parseHex(
"""
010a6f72646572061e02be31fcb50c8bf7ec8a1089462d82c2fb1202530aa6cb77ef6a31096213d175c157f3
1204be31fcb50c8bf7ec8a1089462d82c2fb530aa6cb77ef6a31096213d175c157f373d51abbd89cb8196f0e
fb680a044e10201e0a1c1a0a0005abb4a77fb134aa9f596f9691d75334399f3fdb8b142e70d0e7aec129380d
b3a5b1297888fc9ffe4b7ffbcb0f1f5d5fe8645dc11e527dfcb1a023d821be1031e91a0657644b8e7e6ea4c1
df173cb6b71d"""
                    .replace("\n", ""));
    byte[] value = order("'buyer':{'id':1,'name':null},'courier':null,'shredlog_3':null").value();
    var stored =
        new Event(
            7,
            0,
            null,
            value,
            List.of(new Event.Header("ip", null), new Event.Header("shredlog-sealed", envelopes)));
    Event opened = bench.open(stored);
    assertThat(opened.valueText())
        .isEqualTo(order("'buyer':{'id':1,'name':'Ada'},'courier':{'id':2},'note':3").valueText());
    assertThat(opened.headerText("ip")).isEqualTo("10.0.0.1");
    envelopes[0] = 4;
    assertThatThrownBy(() -> bench.open(stored)).hasMessageContaining("newer than this build");
  }

  @Test
  void unknownOrMissingKeyNeverPassesForAnErasure() {
    Event event = order("'buyer':{'id':1,'name':'Ada'}");
    var opening = new Opening();
    var keys = new KeyBatch();
    opening.collect(EventBatch.of(List.of(bench.seal(event))), keys);
    assertThatThrownBy(() -> opening.open(true, new EventBatch()))
        .isInstanceOf(IllegalStateException.class);
    keys.setUnknown(0);
    assertThatThrownBy(() -> opening.open(true, new EventBatch()))
        .isInstanceOf(UnopenableException.class);
  }
}
