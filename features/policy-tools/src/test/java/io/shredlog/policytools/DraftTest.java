package io.shredlog.policytools;

import static io.shredlog.policytools.Tools.check;
import static io.shredlog.policytools.Tools.event;
import static io.shredlog.policytools.Tools.many;
import static io.shredlog.policytools.Tools.masked;
import static io.shredlog.policytools.Tools.suggest;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.policytools.check.CheckReport;
import io.shredlog.policytools.check.CheckReport.FieldReport;
import io.shredlog.policytools.suggest.Drafter;
import io.shredlog.policytools.survey.Survey;
import io.shredlog.policytools.survey.Surveyor;
import io.shredlog.records.Event;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.schema.Schemas;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each personal value has {@code canary}, its person's number and an underscore in it. */
class DraftTest {
  /** The draft needs no editing, and erasing the id removes person 7's values and no others. */
  private static String assertErases(List<Event> events, String id) {
    String draft = suggest(events);
    assertThat(Policy.parse(draft).unsure()).as(draft).isEmpty();
    assertThat(check(draft, events).failure(true)).as(draft).isEmpty();
    assertErasesOnly(draft, events, id);
    return draft;
  }

  private static void assertErasesOnly(String draft, List<Event> events, String id) {
    String before = masked(draft, events, "nobody");
    String after = masked(draft, events, id);
    assertThat(before).contains("canary7_");
    assertThat(after.contains("canary7_")).as(draft).isFalse();
    Pattern others = Pattern.compile("canary(?!7_)");
    assertThat(others.matcher(after).results().count())
        .as(draft)
        .isEqualTo(others.matcher(before).results().count());
  }

  private static String assertUnsure(List<Event> events, String about) {
    String draft = suggest(events);
    assertThat(Policy.parse(draft).unsure()).as(draft).anyMatch(guess -> guess.contains(about));
    assertThat(check(draft, events).failure(true)).isPresent();
    assertThat(draft).doesNotContain("canary");
    return draft;
  }

  private static String settled(String draft) {
    return draft.replaceFirst("unsure:\n(  - .*\n)+", "");
  }

  @Test
  void numbersAndDatesOfEventsThatNameNobodyAreDoubted() {
    assertUnsure(
        many(200, i -> event(null, "{'type':'call','msisdn':%d}", 447700900000L + i)), "$.msisdn");
    assertUnsure(
        many(200, i -> event(null, "{'type':'kunde','geburtstag':'%d-03-10'}", 1900 + i % 99)),
        "$.geburtstag");
  }

  @Test
  void aCodeThatStaysWithAPersonIsTheirs() {
    List<Event> tests =
        many(
            300,
            i ->
                event(
                    null,
                    "{'type':'test','patient_id':%d,'hiv_status':'%s'}",
                    i % 100,
                    i % 2 == 0 ? "positive" : "negative"));

    assertThat(masked(suggest(tests), tests)).doesNotContain("positive");
  }

  @Test
  void anIdOfUnknownMeaningIsDoubtedWhenEachPersonHasOneEvent() {
    assertUnsure(
        many(
            200,
            i -> event(null, "{'type':'signup','user_id':%d,'government_id':'X%d'}", i, 7 * i)),
        "$.government_id");
  }

  @Test
  void aReferrersNameIsNotAPagesName() {
    assertUnsure(
        many(
            200,
            i ->
                event(
                    null,
                    "{'type':'order','buyer_id':%d,'seller_id':%d,'referrer_name':'Given%c Family%c'}",
                    i % 50,
                    500 + i % 7,
                    'a' + i % 26,
                    'a' + i % 23)),
        "$.referrer_name");
  }

  @Test
  void debeziumsKeyHeadersAndLongBinaryValuesAreUnreadable() {
    assertUnsure(
        many(
            200,
            i ->
                event(null, "{'user_id':%d}", i)
                    .withHeader("__debezium.oldkey", "{\"email\":\"u" + i + "@example.org\"}")),
        "header:__debezium.oldkey");
    assertUnsure(
        many(200, i -> event(null, "{'user_id':%d,'state':'0x1f8b08%040x'}", i, i)), "$.state");
  }

  @Test
  void oneCleanEventIsEnough() {
    assertErases(
        List.of(event(null, "{'type':'order','user_id':7,'name':'canary7_','total':9}")), "7");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'id':'ch_%d','customer':'c%d','receipt_email':'canary%<d_@example.org'}",
        "{'id':'ch_%d','customer':'c%d','receipt_email':'canary%<d_'}",
        "{'id':'ch_%d','kunde':'c%d','receipt_email':'canary%<d_@example.org'}",
        "{'type':'charge.succeeded','data':{'object':{'id':'ch_%d','customer':'c%d','billing_details':{'email':'canary%<d_@example.org','address':{'state':'canary%<d_'}}}}}",
        "{'type':'customer.subscription.created','data':{'id':'sub_%d','customer':'c%d','email':'canary%<d_@example.org'}}",
        "{'charge':{'id':'ch_%d','email':'canary%2$d_@example.org'},'customer_id':'c%2$d'}",
        "{'id':'ch_%d','merchant':'m1','customer':'c%d','receipt_email':'canary%<d_@example.org'}",
        "{'id':'ch_%d','customer':'c%d','loyalty_id':'canary%<d_'}"
      })
  void aPaymentsDetailsAreItsCustomers(String payment) {
    assertErases(many(100, i -> event(null, payment, i, i % 20)), "c7");
  }

  @Test
  void anAddressGoesToWhoeverItVariesWithWhereverItSits() {
    var random = new Random(1);
    assertErases(
        many(
            400,
            _ ->
                event(
                    null,
                    "{'buyer':{'id':%d,'pickup':'canary%2$d_'},'seller':{'id':%2$d},'ship_to':{'street':'canary%1$d_','country':'GB'}}",
                    random.nextInt(40),
                    random.nextInt(40))),
        "7");
  }

  @Test
  void anAddressThatIsNotTheOnlyPersonsIsAGuess() {
    assertUnsure(
        many(100, i -> event(null, "{'user_id':%d,'email':'canary%d_@example.org'}", i % 50, i)),
        "$.email");
    assertUnsure(
        many(100, i -> event(null, "{'user_id':%d,'email':'canary%d_@example.org'}", i, i % 20)),
        "$.email");
    assertUnsure(
        many(9, i -> event(null, "{'user_id':%d,'recipient_email':'canary%<d_@example.org'}", i)),
        "$.recipient_email");
    assertUnsure(
        many(
            50,
            i -> event("o" + i, "{'type':'order','id':'o%d','email':'canary%<d_@example.org'}", i)),
        "Nothing shows that this is the id");
  }

  @Test
  void aKeyThatLooksMadeUpIsSealedIfItIsAPersons() {
    assertErases(many(60, i -> event("canary" + i % 20 + "_", "{'user_id':%d}", i % 20)), "7");
    assertErases(List.of(event("canary7_", "{'user_id':7,'login':'canary7_'}")), "7");
    assertErases(List.of(event("canary7_.@example.org", "{'user_id':7}")), "7");
  }

  @Test
  void eventsThatNameAPersonInAnUnknownWordAreNotLeftClear() {
    var events = new ArrayList<>(many(9, i -> event(null, "{'type':'a','user_id':%d}", i)));
    events.addAll(many(40, i -> event(null, "{'type':'b','mieter':%d,'weight':7%<d}", i % 9)));
    assertUnsure(events, "$.mieter");
    assertUnsure(many(40, i -> event(null, "{'mieter_id':%d,'weight':7%<d}", i % 9)), "$.weight");
  }

  @Test
  void aDocumentFromMongoIsErasedByItsKey() {
    String change =
        "{'op':'c','source':{'collection':'customers'},'before':null,'after':'{\\'_id\\':{\\'$oid\\':\\'a%d\\'},\\'email\\':\\'canary%<d_@example.org\\'}'}";
    assertErases(
        many(9, i -> event("{\"id\":\"{\\\"$oid\\\":\\\"a" + i + "\\\"}\"}", change, i)), "a7");
  }

  @Test
  void anExpandedReferenceIsTheSamePerson() {
    assertErases(
        many(
            100,
            i ->
                i < 50
                    ? event(null, "{'customer':'c%d','note':'canary%<d_'}", i % 10)
                    : event(
                        null,
                        "{'customer':{'id':'c%d','email':'canary%<d_@example.org'}}",
                        i % 10)),
        "c7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "'id':%1$d,"})
  void changesKeyedByAnAddressAreErasedWithTheirKeys(String id) {
    var events = new ArrayList<Event>();
    for (int i = 5; i < 9; i++) {
      String key = "{\"email\":\"canary%d_@example.org\"}".formatted(i);
      String row =
          ("{" + id + "'email':'canary%1$d_@example.org','city':'canary%1$d_'}")
              .replace('\'', '"')
              .formatted(i);
      String change =
          "{'before':%s,'after':%s,'source':{'table':'users','name':'db','query':null},'op':'%s','ts_ms':1}";
      events.add(event(key, change, null, row, "c"));
      events.add(event(key, change, row, null, "d"));
      events.add(Event.of(0, key, null));
    }
    String draft = assertErases(events, "canary7_@example.org");
    assertThat(draft).contains("type: $.source.table", "$.source.**", "$.op");
    assertErasesOnly(
        suggest(
            events.stream()
                .filter(e -> e.valueText() != null && e.valueText().contains("\"c\""))
                .toList()),
        events,
        "canary7_@example.org");
  }

  @Test
  void aRowThatChangesHandsHasTwoOwners() {
    String change =
        "{'before':{'id':%d,'customer_id':%d,'ship_to':'canary%<d_'},'after':{'id':%1$d,'customer_id':%d,'ship_to':'canary%<d_'},'op':'u'}";
    assertErases(
        many(30, i -> event("{\"id\":" + (100 + i) + "}", change, 100 + i, i, i + 1)), "7");
  }

  @Test
  void jsonInAStringIsSealedInPlace() {
    List<Event> events =
        many(
            20,
            i ->
                event(
                    null,
                    "{'op':'c','after':'{\\'id\\':%d,\\'email\\':\\'canary%<d_@example.org\\'}'}",
                    i));
    String draft = assertErases(events, "7");
    assertThat(masked(draft, events, "7")).contains("\"{\\\"id\\\":7,\\\"email\\\":null}\"");
  }

  @Test
  void binaryKeysAreReadAsTheIdsThatTheyAre() {
    List<IntFunction<ByteBuffer>> keys =
        List.of(
            i -> ByteBuffer.allocate(4).putInt(i),
            i -> ByteBuffer.allocate(8).putLong(i),
            i -> ByteBuffer.allocate(16).putLong(1).putLong(i));
    for (IntFunction<ByteBuffer> key : keys) {
      List<Event> events =
          many(
              20,
              i -> {
                Event profile =
                    event(null, "{'type':'profile','email':'canary%d_@example.org'}", i);
                return new Event(0, 0, key.apply(i).array(), profile.value(), List.of());
              });
      assertErases(events, key.apply(0).capacity() == 16 ? new UUID(1, 7).toString() : "7");
    }
  }

  @Test
  void whatCannotBeSeenIntoIsAGuessAndItsKeyIsNobody() {
    byte[] avro = "\0\0\0\0\1\u000ecanary7_".getBytes(UTF_8);
    String draft =
        assertUnsure(
            many(50, i -> new Event(0, 0, ("o-" + i).getBytes(UTF_8), avro, List.of())),
            "can't see inside");
    assertThat(draft).doesNotContain("id: key");
    for (String secret :
        List.of(
            "{\"email\":\"canary7_@example.org\"}", "canary7_@example.org", "\0\1\2\3canary7_\7")) {
      String encoded = Base64.getEncoder().encodeToString(secret.getBytes(UTF_8));
      assertUnsure(many(9, i -> event(null, "{'user_id':%d,'blob':'%s'}", i, encoded)), "$.blob");
      assertUnsure(many(9, _ -> event(null, "{'status':'%s'}", encoded)), "$.status");
    }
    assertUnsure(
        List.of(event(null, "{'a':".repeat(14) + "'canary7_'" + "}".repeat(14))),
        "can't see inside");
  }

  private static List<Event> withPlaceholder(String placeholder, int events, int oneIn) {
    return many(
        events,
        i ->
            event(
                null,
                "{'user_id':'%s','email':'canary%d_@example.org'}",
                i % oneIn == 0 ? placeholder : "u" + i / 2,
                i % oneIn == 0 ? events + i : i / 2));
  }

  @ParameterizedTest
  @ValueSource(strings = {"undefined", "[object Object]"})
  void usualWordsForNobodyAreNotIds(String word) {
    List<Event> events = withPlaceholder(word, 90, 3);
    String draft = suggest(events);
    assertThat(draft).containsPattern("not_ids: .*" + Pattern.quote(word));
    assertThat(check(draft, events).unattributed()).isEqualTo(30);
    assertThat(check(draft.replaceFirst("not_ids.*", ""), events).failure(false)).isPresent();
  }

  @ParameterizedTest
  @ValueSource(strings = {"tbd", "0", "u999999"})
  void anyIdThatStandsForManyPeopleIsFoundAndNotShown(String word) {
    List<Event> events = withPlaceholder(word, 90, 3);
    String draft = settled(assertUnsure(events, "stand for many people"));
    assertThat(draft).doesNotContain("u999999");
    assertThat(check(draft, events).failure(false)).get().asString().contains("many people");
    String mended = draft.replace(": refuse", ": quarantine-history") + "not_ids: [" + word + "]\n";
    assertThat(check(mended, events).failure(false)).isEmpty();
  }

  @Test
  void aRareIdThatStandsForManyPeopleIsFoundInALongHistory() {
    List<Event> events = withPlaceholder("u999999", 200_000, 4000);
    var surveyor = new Surveyor(Tools.HASHER, null, List.of(), Schemas.NONE);
    surveyor.read(Tools.batch(events, 0, events.size()), Form.PRODUCED, 0);
    assertThat(Drafter.draft(surveyor.survey().finish(), List.of(), _ -> Survey.empty()))
        .contains("stand for many people");
  }

  @Test
  void twoSeriesOfIdsThatOverlapAreAGuess() {
    assertUnsure(
        many(
            50,
            i ->
                event(
                    null,
                    "{'rider':{'id':%d,'email':'r%<d@example.org'},'driver':{'id':%d,'email':'d%<d@example.org'}}",
                    i,
                    i % 7)),
        "`kind`");
  }

  @Test
  void numberedWorkersAmongNumberedCustomersAreAGuessThoughNoDetailsClash() {
    String delivery = "{'buyer':{'id':%s,'phone':'+4915%d'},'courier':{'id':%s,'location':'x %d'}}";
    assertUnsure(many(50, i -> event(null, delivery, i, 1000000 + i, i % 7, i % 7)), "`kind`");
    assertUnsure(
        many(
            50,
            i -> event(null, delivery, "\"" + i + "\"", 1000000 + i, "\"" + i % 7 + "\"", i % 7)),
        "`kind`");
  }

  @Test
  void aTombstoneKeyedByAddressAmongNumberedPeopleIsAGuess() {
    var events =
        new ArrayList<>(many(9, i -> event("canary" + i + "_@example.org", "{'user_id':%d}", i)));
    events.add(Event.of(0, "canary7_@example.org", null));
    assertUnsure(events, "named by email address here");
  }

  @Test
  void typeIsTriedInSeveralPlacesAndEventsWithNoneGetRules() {
    String draft =
        assertErases(
            many(
                100,
                i ->
                    event(
                        null,
                        "{%s'user_id':%d,'bio':'canary%<d_'}",
                        List.of("'type':'a',", "'type':'b',", "'event_type':'c',", "")
                            .get(i % 4)
                            .replace('\'', '"'),
                        i % 9)),
            "7");
    assertThat(draft).contains("type: [$.type, $.event_type]", "\"*\":");
  }

  @Test
  void manyTypesThatAreAlikeShareOneEntity() {
    String draft =
        assertErases(
            many(
                300,
                i -> event(null, "{'type':'t%d','user_id':%d,'bio':'canary%<d_'}", i % 60, i % 9)),
            "7");
    assertThat(draft).contains("\"*\":").hasSizeLessThan(1000);
  }

  @Test
  void checkNamesAFieldThatVariesWithAnotherId() {
    List<Event> payments =
        many(
            100,
            i ->
                event(
                    null,
                    "{'id':'ch_%d','customer':'c%d','email':'canary%<d_@example.org'}",
                    i,
                    i % 20));
    CheckReport report =
        check(
            "{entities: {e: {clear: [$.id, $.customer], people: [{id: $.id, owns: [$.email]}]}}}",
            payments);
    assertThat(report.entities().getFirst().fields())
        .extracting(FieldReport::goesWith)
        .contains("$.customer");
    assertThat(report.failure(true)).isPresent();
  }

  @Test
  void surveyStopsGrowingThoughEveryEventHasNewFields() {
    var random = new Random(2);
    IntFunction<String> name =
        _ -> "" + (char) ('a' + random.nextInt(15)) + (char) ('a' + random.nextInt(15));
    Survey all = Survey.empty();
    for (int page = 0; page < 12; page++) {
      List<Event> events =
          many(
              4000,
              i ->
                  event(
                      null,
                      "{'%s':{'%s':{'%s':{'%s':%d}}}}",
                      name.apply(i),
                      name.apply(i),
                      name.apply(i),
                      name.apply(i),
                      i));
      var surveyor = new Surveyor(Tools.HASHER, null, List.of(), Schemas.NONE);
      surveyor.read(Tools.batch(events, 0, events.size()), Form.PRODUCED, page);
      all.merge(surveyor.survey());
      assertThat(all.size()).isLessThan(60_000);
    }
  }

  @Test
  void anIdOrATimeThatStaysWithAPersonIsDoubted() {
    String order = "{'type':'order','customer_id':%d,'email':'u%d@example.com',%s}";
    Map<String, IntFunction<String>> fields =
        Map.of(
            "born_at", n -> "\"19" + (50 + n % 40) + "-03-10T00:00:00Z\"",
            "account_id", n -> "\"DE8937040044053200" + n + "\"",
            "religion_id", n -> "" + n % 5);
    fields.forEach(
        (name, value) ->
            assertUnsure(
                many(
                    600,
                    i ->
                        event(
                            null,
                            order,
                            i % 100,
                            i % 100,
                            '"' + name + "\":" + value.apply(i % 100))),
                "$." + name));
  }
}
