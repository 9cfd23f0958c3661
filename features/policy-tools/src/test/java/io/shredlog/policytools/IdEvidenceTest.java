package io.shredlog.policytools;

import static io.shredlog.policytools.Tools.check;
import static io.shredlog.policytools.Tools.event;
import static io.shredlog.policytools.Tools.many;
import static io.shredlog.policytools.Tools.masked;
import static io.shredlog.policytools.Tools.suggest;
import static io.shredlog.policytools.check.IdWarning.Sign.FEW_VALUES;
import static io.shredlog.policytools.check.IdWarning.Sign.NOT_THEIR_KEY;
import static io.shredlog.policytools.check.IdWarning.Sign.SECOND_ID;
import static io.shredlog.policytools.check.IdWarning.Sign.TWO_IDS;
import static io.shredlog.policytools.check.IdWarning.Sign.TWO_SPELLINGS;
import static io.shredlog.policytools.check.IdWarning.Sign.WRAPPED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.policytools.check.CheckReport;
import io.shredlog.policytools.check.IdWarning;
import io.shredlog.policytools.check.IdWarning.Sign;
import io.shredlog.policytools.check.PolicyChecker;
import io.shredlog.records.Event;
import io.shredlog.sealing.Policy;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Streams in which erasing the id that a request names would miss something, and ordinary ones. */
class IdEvidenceTest {
  private final Random random = new Random(1);

  private static String uuid(int person) {
    return UUID.nameUUIDFromBytes(("" + person).getBytes(UTF_8)).toString();
  }

  private static String base64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }

  /** Draws the warning from the check, with or without its guesses settled, and from the draft. */
  private static void assertDraftShows(List<Event> events, Sign sign) {
    String draft = suggest(events);
    CheckReport report =
        assertCheckShows(
            draft.replaceAll("unsure:\n(  - .*\n)+| +also_known_as: \\[.*\n", ""), events, sign);
    assertThat(Policy.parse(draft).unsure())
        .containsAll(report.idWarnings().stream().map(IdWarning::message).toList());
    assertThat(draft).doesNotContain("example.org");
  }

  private static CheckReport assertCheckShows(String policy, List<Event> events, Sign sign) {
    CheckReport report = check(policy, events);
    assertThat(report.idWarnings()).as(policy).extracting(IdWarning::sign).contains(sign);
    assertThat(report.failure(true)).isPresent();
    return report;
  }

  private static void assertQuiet(List<Event> events) {
    String draft = suggest(events);
    assertThat(check(draft, events).idWarnings()).as(draft).isEmpty();
  }

  /** Orders and logins, which spell a person's id in their own ways, as JSON. */
  private static List<Event> twoTypes(
      int people, String detail, IntFunction<String> inOrders, IntFunction<String> inLogins) {
    return many(
        4 * people,
        i ->
            event(
                null,
                "{'type':'%s','user_id':%s," + detail + "}",
                i % 2 == 0 ? "order" : "login",
                (i % 2 == 0 ? inOrders : inLogins).apply(i % people),
                i % people));
  }

  private static String text(Object id) {
    return "\"" + id + "\"";
  }

  @ParameterizedTest
  @ValueSource(strings = {"'email':'u%d@example.org'", "'phone':'+49151%07d'"})
  void oneContactUnderTwoIdsIsFoundInAShortHistoryAndALongOne(String contact) {
    for (int people : List.of(9, 20_001)) {
      assertDraftShows(twoTypes(people, contact, p -> "" + p, p -> text(uuid(p))), TWO_IDS);
    }
    assertDraftShows(twoTypes(61, contact, p -> "" + p, p -> "" + (9000 - p)), TWO_IDS);
  }

  @Test
  void aFewPeopleWhoseIdChangedItsSortAreFound() {
    assertDraftShows(
        many(
            3000,
            i ->
                event(
                    null,
                    "{'user_id':%s,'email':'u%d@example.org'}",
                    i > 2950 ? text(uuid(i % 500)) : "" + i % 500,
                    i % 500)),
        TWO_IDS);
  }

  @Test
  void oneIdInTwoSpellingsIsFoundWithNoContact() {
    String bio = "'bio':'about %d'";
    List<IntFunction<String>> uuids =
        List.of(
            p -> uuid(p).replace("-", ""),
            p -> uuid(p).replace("-", "").toUpperCase(Locale.ROOT),
            p -> "{" + uuid(p) + "}",
            p -> "user_" + uuid(p));
    for (IntFunction<String> other : uuids) {
      assertDraftShows(
          twoTypes(61, bio, p -> text(uuid(p)), p -> text(other.apply(p))), TWO_SPELLINGS);
    }
    for (String form : List.of("gid://shop/Customer/%d", "U-%d", "%08d", "user:%d")) {
      assertDraftShows(twoTypes(61, bio, p -> "" + p, p -> text(form.formatted(p))), TWO_SPELLINGS);
    }
    assertDraftShows(twoTypes(20_001, bio, p -> "" + p, p -> text("U-" + p)), TWO_SPELLINGS);
  }

  @Test
  void aMadeUpIdIsFoundAfterAPrefixAndANumberBeforeASuffix() {
    String bio = "'bio':'about %d'";
    IntFunction<String> token = p -> uuid(p).replace("-", "").substring(8);
    for (String prefix : List.of("auth0|", "user:", "usr_")) {
      assertDraftShows(
          twoTypes(61, bio, p -> text(token.apply(p)), p -> text(prefix + token.apply(p))),
          TWO_SPELLINGS);
    }
    assertDraftShows(twoTypes(61, bio, p -> "" + p, p -> text(p + ":eu")), TWO_SPELLINGS);
  }

  @Test
  void idsOfOneNameAndTwoSortsAreFoundThoughNoEventConnectsThem() {
    assertDraftShows(
        twoTypes(61, "'bio':'about %d'", p -> "" + p, p -> text(uuid(p))), Sign.TWO_SORTS);
  }

  private static final String USERS =
      "entities: {e: {clear: [$.type, $.was, $.user_id], people: [{id: $.user_id, owns: [$.bio, $.email]}]}}\n";

  /** A counted id of 15 letters, as some systems write it without its checksum. */
  private static String counted(int person) {
    return "0035g0000" + Integer.toString(70_000_000 + person, 36);
  }

  @ParameterizedTest
  @ValueSource(ints = {61, 20_001})
  void anIdIsFoundWithAndWithoutItsChecksum(int people) {
    for (String ending : List.of("AAZ", "X", "-7c")) {
      assertCheckShows(
          USERS,
          twoTypes(
              people, "'bio':'about %d'", p -> text(counted(p)), p -> text(counted(p) + ending)),
          TWO_SPELLINGS);
    }
  }

  @Test
  void twoSpellingsAreFoundThoughNeitherIsThePlainOne() {
    String bio = "'bio':'about %d'";
    for (List<String> forms :
        List.of(
            List.of("Ada%d@example.org", "ada%d@Example.org"),
            List.of("+49 151 %07d", "+49-151-%07d"))) {
      assertCheckShows(
          USERS,
          twoTypes(
              61, bio, p -> text(forms.get(0).formatted(p)), p -> text(forms.get(1).formatted(p))),
          TWO_SPELLINGS);
    }
    assertDraftShows(twoTypes(61, bio, p -> text("U-" + p), p -> text("user:" + p)), TWO_SPELLINGS);
    IntFunction<String> address = p -> text("u" + p + "@example.org");
    assertCheckShows(
        USERS,
        twoTypes(61, bio, address, p -> p == 7 ? text("U7@example.org") : address.apply(p)),
        TWO_SPELLINGS);
  }

  private static List<Event> users(int people, IntFunction<Object> id, String email) {
    return many(
        2 * people,
        i ->
            event(
                null,
                "{'user_id':'%s','email':'" + email + "'}",
                id.apply(i % people),
                i % people));
  }

  private static List<IdWarning> beside(String theirPolicy, List<Event> theirs, List<Event> ours) {
    Policy other = Policy.parse(theirPolicy);
    Policy policy = Policy.parse(USERS);
    return PolicyChecker.check(
            policy,
            Tools.survey(ours, policy, List.of()),
            List.of(PolicyChecker.peopleOf("crm", other, Tools.survey(theirs, other, List.of()))))
        .idWarnings();
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 20_001})
  void anotherStreamsIdsAreCompared(int people) {
    String email = "u%d@example.org";
    List<Event> numbered = users(people, p -> p, email);

    assertThat(beside(USERS, numbered, users(people, p -> 900_000 - p, "U%d@Example.org")))
        .extracting(IdWarning::name)
        .containsExactly("two-ids:$.user_id@crm");
    assertThat(beside(USERS, users(people, p -> "U-" + p, "none"), numbered))
        .extracting(IdWarning::name)
        .containsExactly("two-spellings:$.user_id@crm");
    assertThat(beside(USERS, numbered, users(people, p -> uuid(p), "none")))
        .extracting(IdWarning::name)
        .containsExactly("two-sorts:$.user_id@crm");
  }

  @Test
  void anotherStreamDrawsNoWarningIfOneErasureReachesBothOrItsFaultIsItsOwn() {
    String email = "u%d@example.org";
    List<Event> ours = users(61, p -> "C" + p, email);

    assertThat(beside(USERS, ours, ours)).isEmpty();
    assertThat(beside(USERS + "ids: ignore-case", ours, ours)).isEmpty();
    assertThat(beside(USERS.replace("owns", "kind: lead, owns"), users(61, p -> p, email), ours))
        .isEmpty();
    assertThat(beside(USERS, users(61, p -> (p < 30 ? "x" : "X") + (100 + p % 30), "none"), ours))
        .isEmpty();
  }

  /** Halfway through, the first ten of 200 people get an event that ties them to a number + 100. */
  private List<Event> accounts(boolean merged, String link, String detail) {
    return many(
        3000,
        i -> {
          int person = random.nextInt(200);
          if (i >= 1500 && i < 1510) {
            return event(null, link, i - 1500, i - 1400);
          }
          boolean moved = person < 10 && (merged ? i > 1500 : random.nextBoolean());
          return event(
              null, detail, moved ? person + (link.equals("{}") ? 1000 : 100) : person, person);
        });
  }

  @Test
  void mergedAccountsAreFoundByTheOldIdsSilence() {
    String bio = "{'user_id':%d,'bio':'about %d'}";
    for (List<String> events :
        List.of(
            List.of("{'was':%d,'user_id':%d}", bio),
            List.of("{'user_id':%d,'was':%d}", bio),
            List.of("{}", "{'user_id':%d,'email':'u%d@example.org'}"))) {
      assertCheckShows(USERS, accounts(true, events.get(0), events.get(1)), Sign.SUCCEEDED);
      assertThat(check(USERS, accounts(false, events.get(0), events.get(1))).idWarnings())
          .isEmpty();
    }
  }

  @Test
  void anAcceptedWarningPassesAStrictCheckAndHidesNoOther() {
    String policy =
        "{version: 2, entities: {e: {clear: [$.type, $.user_id], people: [{id: $.user_id, owns: [$.bio]}]}}}";
    IntFunction<String> path = p -> text("users/" + p);
    List<String> accepted = List.of("wrapped:$.user_id");
    CheckReport report =
        assertCheckShows(policy, twoTypes(61, "'bio':'about %d'", path, path), WRAPPED);

    assertThat(report.accepting(accepted).failure(true)).isEmpty();
    assertThat(report.accepting(List.of("wrapped:$.other")).failure(true)).isPresent();
    CheckReport mixed = check(policy, twoTypes(61, "'bio':'about %d'", path, p -> "" + p));
    assertThat(mixed.accepting(accepted).idWarnings())
        .extracting(IdWarning::sign)
        .containsExactly(TWO_SPELLINGS);
  }

  @Test
  void anIdThatNobodyWouldTypeIsFoundByItself() {
    List<IntFunction<String>> forms =
        List.of(
            p -> "Struct{id=" + p + "}",
            p -> "Some(" + p + ")",
            p -> "mailto:u" + p + "@example.org",
            p -> "u" + p + "%40example.org",
            p -> "users/" + p,
            p -> "auth0%7C" + p,
            p -> base64(BigInteger.valueOf(4700 + p).toByteArray()),
            p -> base64(BigInteger.valueOf(100_000 + p).toByteArray()),
            p -> base64(("User:" + (1000 + p)).getBytes(UTF_8)));
    for (IntFunction<String> form : forms) {
      assertDraftShows(
          many(200, i -> event(null, "{'customer_id':'%s','bio':'a b'}", form.apply(i % 50))),
          WRAPPED);
    }
  }

  @Test
  void aKeyThatHoldsTheRowsAddressGivesWayToTheAddress() {
    List<Event> events =
        many(
            200,
            i ->
                event(
                    "Struct{email=u%d@example.org}".formatted(i % 50),
                    "{'op':'u','source':{'table':'members'},'before':null,'after':{'email':'u%d@example.org','city':'c%<d_'}}",
                    i % 50));

    String draft = suggest(events);
    assertThat(masked(draft, events, "u7@example.org")).as(draft).doesNotContain("c7_", "=u7@");
    assertCheckShows("entities: {e: {people: [{id: key, owns: [$]}]}}", events, WRAPPED);
  }

  private List<Event> logins(int clients, boolean usersKeepTheirs) {
    return many(
        400,
        i ->
            event(
                null,
                "{'type':'login','clientId':'app%d','userId':'%s','ipAddress':'203.0.113.%d'}",
                usersKeepTheirs ? i % 100 % clients : random.nextInt(clients),
                uuid(i % 100),
                1 + random.nextInt(250)));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 12})
  void anIdWithFewValuesIsNotGivenPeoplesAddresses(int clients) {
    for (boolean kept : List.of(true, false)) {
      List<Event> events = logins(clients, kept);
      assertThat(Policy.parse(suggest(events)).unsure()).anyMatch(g -> g.contains("$.ipAddress"));
      assertCheckShows(
          "entities: {e: {people: [{id: $.clientId, owns: [$.ipAddress]}, {id: $.userId}]}}",
          events,
          FEW_VALUES);
    }
  }

  @Test
  void anIdWithFewValuesIsFoundThoughNoOtherIsKnown() {
    assertDraftShows(
        many(200, i -> event(null, "{'client_id':'web','ip':'203.0.113.%d'}", i % 90)), FEW_VALUES);
  }

  @Test
  void fortyTenantsAreNotGivenTheirVisitorsAddresses() {
    assertDraftShows(
        many(
            3000,
            i -> event(null, "{'client_id':'t%d','ip':'10.0.%d.%d'}", i % 40, i / 250, i % 250)),
        FEW_VALUES);
  }

  /** Each session has two clicks before its login, and two after. */
  private static List<Event> clicks(int sessions, String session, boolean twoTypes) {
    return many(
        4 * sessions,
        i ->
            event(
                null,
                "{'type':'%s',%s'%s':'s%dx','ip':'10.0.%d.%d'}",
                twoTypes && i % 4 < 2 ? "browse" : "click",
                i % 4 < 2 ? "" : "\"user_id\":" + i / 12 + ",",
                session,
                i / 4,
                i / 4 / 250,
                i / 4 % 250));
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 20_000})
  void anAddressFromBeforeALoginIsFound(int sessions) {
    assertCheckShows(
        "entities: {e: {clear: [$.type], people: [{id: [$.user_id, $.sid], owns: [$.ip]}]}}",
        clicks(sessions, "sid", false),
        SECOND_ID);
    assertCheckShows(
        "{type: $.type, entities: {browse: {people: [{id: $.sid, owns: [$.ip]}]}, click: {people: [{id: $.user_id, owns: [$.ip, $.sid]}]}}}",
        clicks(sessions, "sid", true),
        SECOND_ID);
    assertDraftShows(clicks(sessions, "visitor_id", true), SECOND_ID);
    assertDraftShows(clicks(sessions, "visitor_id", false), SECOND_ID);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itsLinkIsDraftedAsAGuessAndAnswersTheWarning(boolean twoTypes) {
    List<Event> events = clicks(300, "visitor_id", twoTypes);
    String draft = suggest(events);

    assertThat(draft).contains("also_known_as: [{id: $.visitor_id}]");
    assertThat(Policy.parse(draft).unsure()).anyMatch(guess -> guess.contains("also_known_as"));
    assertThat(check(draft, events).idWarnings()).as(draft).isEmpty();
  }

  @Test
  void anAddressInOneTombstonesKeyIsFound() {
    var events =
        new ArrayList<>(many(90, i -> event("u" + i + "@example.org", "{'user_id':%d}", i)));
    events.add(Event.of(0, "u7@example.org", null));

    assertDraftShows(events, NOT_THEIR_KEY);
  }

  /** Row N belongs to customer N plus the gap, and one row in five is deleted. */
  private static List<Event> table(String name, String idColumn, int gap) {
    var events = new ArrayList<Event>();
    for (int row = 1; row <= 200; row++) {
      String key = "{\"id\":" + row + "}";
      events.add(
          event(
              key,
              "{'op':'c','source':{'table':'%s'},'before':null,'after':{%s'%s':%d,'street':'%<d Dock Road'}}",
              name,
              gap == 0 ? "" : "\"id\":" + row + ",",
              idColumn,
              row + gap));
      if (row % 5 == 0) {
        events.add(Event.of(0, key, null));
      }
    }
    return events;
  }

  @Test
  void aChildRowsTombstoneNamesNobody() {
    List<Event> events = table("addresses", "customer_id", 50);
    String draft = suggest(events);

    assertThat(draft.substring(draft.indexOf("no_value:"))).doesNotContain("people:");
    assertThat(check(draft, events).failure(true)).as(draft).isEmpty();
    assertCheckShows(
        draft.replaceFirst("no_value:\n", "no_value:\n    people: [{id: \"key:\\$.id\"}]\n"),
        events,
        NOT_THEIR_KEY);
    assertQuiet(table("customers", "id", 0));
  }

  @Test
  void ordinaryIdsDrawNoWarning() {
    String letters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789";
    var forms = new ArrayList<IntFunction<String>>();
    for (String form :
        List.of(
            "%d",
            "C%03d",
            "Cust%04d",
            "cus_%d",
            "auth0|%024x",
            "%024x",
            "0x%040x",
            "+49151%07d",
            "o'neil+%d@example.org",
            "acme:%d")) {
      forms.add(form::formatted);
    }
    for (int length : List.of(8, 12, 20, 28)) {
      forms.add(
          p ->
              new Random(p * 7919L)
                  .ints(length, 0, letters.length())
                  .mapToObj(at -> letters.substring(at, at + 1))
                  .collect(Collectors.joining()));
    }
    forms.add(p -> List.of("Adam", "Bram", "Cleo", "Edda", "Finn").get(p % 5) + (p < 5 ? "" : p));
    for (IntFunction<String> form : forms) {
      IntFunction<String> id = p -> text(form.apply(p));
      assertQuiet(twoTypes(61, "'email':'u%d@example.org'", id, id));
    }
  }

  @Test
  void spellingsThatNameOnePersonDrawNoWarning() {
    String email = "'email':'u%d@example.org'";
    assertQuiet(twoTypes(61, email, p -> p + ".0", p -> text(p)));
    assertQuiet(
        twoTypes(61, email, p -> text(uuid(p)), p -> text(uuid(p).toUpperCase(Locale.ROOT))));
    List<Event> cased = twoTypes(61, email, p -> text("ada" + p), p -> text("Ada" + p));
    String policy = "entities: {e: {people: [{id: $.user_id, owns: [$.email]}]}}\n";
    assertCheckShows(policy, cased, TWO_IDS);
    assertThat(check(policy + "ids: ignore-case", cased).idWarnings()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"%d", "\"u-%d\""})
  void householdsFriendsSellersAndOrdersNumbersDrawNoWarning(String form) {
    for (int people : List.of(40, 3000, 100_000)) {
      IntFunction<Event> mixed =
          i -> {
            int person = random.nextInt(people);
            String id = form.formatted(person);
            String other = form.formatted(random.nextInt(people));
            String seller = form.formatted(people + random.nextInt(people));
            int household = person % 20 == 1 ? person - 1 : person;
            return switch (i % 5) {
              case 0 ->
                  event(
                      "" + person,
                      "{'type':'signup','user_id':%s,'email':'h%d@example.org','invited_via':%s}",
                      id,
                      household,
                      other);
              case 1 ->
                  event(
                      "" + i,
                      "{'type':'order','id':%d,'buyer_id':%s,'buyer_email':'h%d@example.org','seller_id':%s,'quantity':%d}",
                      i,
                      id,
                      household,
                      seller,
                      1 + i % 9);
              case 2 -> event(null, "{'type':'shop','seller_id':%s,'bio':'b %d'}", seller, i);
              case 3 ->
                  event(
                      null,
                      "{'type':'ticket','agent_id':%s,'agent_note':'n %d','customer_id':%s}",
                      form.formatted(3 * people + i % 4),
                      i,
                      id);
              default ->
                  event(
                      null,
                      "{'type':'view','user_id':%s,'session_id':'s%d','ip':'10.0.0.%d'}",
                      id,
                      i / 10,
                      i % 251);
            };
          };
      assertQuiet(many(5000, mixed));
    }
  }

  @Test
  void aDraftQuarantinesOnlyWhatHistoryHasAndSaysSo() {
    var events = new ArrayList<>(many(50, i -> event(null, "{'user_id':%d,'bio':'a b'}", i)));
    assertThat(Policy.parse(suggest(events)).quarantines()).isFalse();

    events.add(event(null, "{'user_id':1,'bio':'torn"));
    events.add(event(null, "{'user_id':1,'user_id':2,'bio':'a b'}"));
    events.add(event(null, "{'bio':'a b'}"));
    Policy draft = Policy.parse(suggest(events));
    assertThat(draft.quarantines()).isTrue();
    assertThat(draft.unsure())
        .satisfiesExactly(
            guess -> assertThat(guess).contains("damaged", "2 events"),
            guess -> assertThat(guess).contains("no id owns", "1 event, such as 0:52"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'messageType':['urn:message:Shop:T%d','urn:message:Shop:IEvent']",
        "'headers':{'EnclosedMessageTypes':['Shop.T%d, Shop, Version=1']}",
        "'@type':['T%d']",
        "'eventName':['T%d']",
        "'event_types':['T%d']"
      })
  void aListOfTypesOutlivesAnErasure(String types) {
    List<Event> events =
        many(
            200,
            i ->
                event(
                    null,
                    "{" + types + ",'message':{'userId':%d,'email':'u%<d@example.org'}}",
                    i % 2,
                    i % 61));

    assertThat(masked(suggest(events), events)).contains("T0", "T1").doesNotContain("example.org");
  }
}
