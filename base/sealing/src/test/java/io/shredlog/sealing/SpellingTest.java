package io.shredlog.sealing;

import static io.shredlog.sealing.Workbench.HASHER;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.ids.PersonId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which spellings are one person, and what becomes of the ids that release 0.1.0 gave them. */
class SpellingTest {
  private static final String EXACT =
      "entities: {e: {clear: [$.id, $.to], people: [{id: $.id, owns: $.name}, {id: $.to, owns: $.for}]}}\n";
  private static final String BLIND = EXACT + "ids: ignore-case";

  private static Event about(String id) {
    return Event.of(0, null, "{\"id\":\"" + id + "\",\"name\":\"N\",\"to\":2,\"for\":\"F\"}");
  }

  private static Workbench eraseAsIn010(Workbench bench, String typed) {
    bench.erased.add(HASHER.hashInLowerCase(new PersonId(typed)));
    return bench.erase(typed);
  }

  private static Workbench erase(Workbench bench, String typed) {
    bench.erased.addAll(HASHER.furtherIds(new PersonId(typed)));
    return eraseAsIn010(bench, typed);
  }

  @ParameterizedTest
  @CsvSource({
    "STRASSE@example.org, straße@example.org",
    "STRA\u1e9eE, strasse",
    "chloe\u0301@example.org, CHLO\u00c9@example.org",
    "ΟΔΟΣ, οδοσ",
    "\ufb01ona, Fiona",
    "\u212aim, kim",
    "\u1112\u1161\u11ab, \ud55c"
  })
  void erasingEitherSpellingReachesTheOtherAndNobodyElse(String one, String other) {
    for (List<String> pair : List.of(List.of(one, other), List.of(other, one))) {
      var bench = new Workbench(BLIND);
      Event event = about(pair.getFirst());
      Event sealed = bench.seal(event);
      assertThat(bench.open(sealed)).isEqualTo(event);
      Event opened = erase(bench, pair.getLast()).open(sealed);
      assertThat(opened.valueText()).isEqualTo(event.valueText().replace("\"N\"", "null"));
      assertThat(bench.mask(event, Form.PRODUCED)).isEqualTo(opened);
    }
  }

  @ParameterizedTest
  @CsvSource({"k\u0131r, kir", "chloé, chloe", "x\\ud83d, x?", "x\\ud83d, x\ud83e", "\uff21, a"})
  void differentLettersAreDifferentPeople(String stored, String erased) {
    for (String policy : List.of(EXACT, BLIND)) {
      Workbench bench = erase(new Workbench(policy), erased);
      assertThat(bench.open(bench.seal(about(stored)))).isEqualTo(about(stored));
    }
  }

  @ParameterizedTest
  @CsvSource({"Straße, STRASSE", "Maße.Groß, masse.gross", "chloe\u0301, CHLO\u00c9", "ΟΔΟΣ, οδοσ"})
  void erasureCoversTheIdThatAnotherSpellingHadIn010(String stored, String typed) {
    assertThat(erase(new Workbench(BLIND), typed).erased)
        .contains(HASHER.hashInLowerCase(new PersonId(stored)));
  }

  @ParameterizedTest
  @CsvSource({"Straße, straße", "chloe\u0301, chloe\u0301", "x\\ud83d, x?"})
  void personErasedIn010GetsNoFreshKey(String stored, String typed) {
    Workbench bench = eraseAsIn010(new Workbench(BLIND), typed);
    var keys = new KeyBatch();
    new SealPlan().scan(bench.rules, EventBatch.of(List.of(about(stored))), Form.PRODUCED, keys);
    bench.resolve(keys);
    assertThat(keys.count(KeyBatch.Outcome.LIVE)).as("only the other person").isOne();
    assertThat(bench.open(bench.seal(about(stored))).valueText()).doesNotContain("\"N\"");
  }

  private static final String BY_KEY = "entities: {e: {people: [{id: key, owns: $}]}}";
  private static final String BY_NUMBER = BY_KEY.replace("key,", "key, as: int32,");
  private static final Event SEVENTEEN =
      new Event(0, 0, new byte[] {0, 0, 0, 17}, new byte[] {'1'}, List.of());

  private static Workbench onceHexadecimal() {
    return new Workbench(Policy.succeeding(List.of(Policy.parse(BY_KEY)), BY_NUMBER));
  }

  @Test
  void personErasedByHexadecimalGetsNoFreshKeyAsAnInteger() {
    Workbench bench = onceHexadecimal().erase("0x00000011");
    assertThat(bench.open(bench.seal(SEVENTEEN)).valueText()).isEqualTo("null");
  }

  @Test
  void aHexadecimalIdOfAnotherStreamOrOfALaterTimeIsSomeoneElse() {
    for (Workbench bench :
        List.of(
            new Workbench(BY_NUMBER).erase("0x00000011"), erase(onceHexadecimal(), "0x00000011"))) {
      assertThat(bench.open(bench.seal(SEVENTEEN))).isEqualTo(SEVENTEEN);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"u-17", "\"u\\u002d17\""})
  void aKeyOrHeaderThatIsAJsonStringNamesItsTextAndAnEarlierErasureStands(String erased) {
    String quoted = "\"u\\u002d17\"";
    String policy = BY_KEY.replace("id: key", "id: [key, 'header:by']");
    for (Event event :
        List.of(Event.of(0, quoted, "1"), Event.of(0, null, "1").withHeader("by", quoted))) {
      var bench = new Workbench(policy);
      assertThat(bench.scan(event).named(0)).as("for holds").contains(Workbench.id(erased));
      assertThat(bench.erase(erased).open(bench.seal(event)).valueText()).isEqualTo("null");
    }
  }

  @Test
  void inTheEarlierReadingAKeyKeepsItsQuotes() {
    StreamRules rules = new Workbench(BY_KEY).rules;
    var plan = new SealPlan();
    plan.scan(
        EarlierReading.of(rules),
        EventBatch.of(List.of(Event.of(0, "\"u\"", "1"))),
        Form.PRODUCED,
        new KeyBatch());
    assertThat(plan.named(0)).containsExactly(Workbench.id("\"u\""));
  }

  @ParameterizedTest
  @ValueSource(strings = {"Straße", "chloe\u0301"})
  void holdFrom010StillCoversNewEvents(String stored) {
    var opening = new Opening();
    opening.collect(
        EventBatch.of(List.of(new Workbench(BLIND).seal(about(stored)))), new KeyBatch());
    assertThat(opening.owners(0)).contains(HASHER.hashInLowerCase(new PersonId(stored)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"Ada@example.org", "17", "ZO\u00cb", "courier:X1", "山田"})
  void mostIdsAreWhatTheyWere(String id) {
    var person = new PersonId(id);
    assertThat(HASHER.hashIgnoringCase(person)).isEqualTo(HASHER.hashInLowerCase(person));
  }
}
