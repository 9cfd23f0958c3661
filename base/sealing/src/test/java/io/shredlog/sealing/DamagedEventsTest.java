package io.shredlog.sealing;

import static io.shredlog.sealing.IdsAndOwnersTest.json;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.records.Event;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whom a damaged event belongs to, and whether it must hold erasures up. */
class DamagedEventsTest {
  private static final String POLICY =
      """
      version: 2
      unattributed: quarantine
      type: $.type
      entities:
        visit:
          clear: [$.buyer_id, $.total, $.item.**]
          people: [{id: $.buyer_id, owns: [$.name]}]
        order:
          clear: [$.buyer.id, $.seller_id, $.total, $.item.**, "$.bids[*].by", "$.row{}.id"]
          people:
            - {id: $.buyer.id, owns: [$.buyer]}
            - {id: $.seller_id, owns: [$.shop]}
            - {id: "$.bids[*].by", owns: ["$.bids[*].phone"]}
            - {id: "$.row{}.id", owns: ["$.row{}.email"]}
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'type':'visit','buyer_id':3272,'name':'A','total':2.5E | 3272 | false
          {'buyer_id':3272,'name':'A','total':2.5E | 3272 | false
          {'type':'visit','buyer_id':3272,'name':'A | 3272 | false
          {'type':'visit','name':'A','buyer_id':'3272' | 3272 | false
          {'type':'visit','name':'A','buyer_id':327 | | true
          {'type':'visit','name':'A','buyer_id':'327 | | true
          {'type':'visit','name':'A','buyer_id':327@@,'total':1} | | true
          {'type':'visit','total':NaN,'name':'A','buyer_id':7} | 7 | false
          {'type':'visit','name':'A 'B' C','buyer_id':7} | 7 | false
          {'type':'visit','name':'A,'buyer_id':7} | 7 | false
          {'type':'visit' 'name':'A' 'buyer_id':7,} | 7 | false
          me':'A','buyer_id':7,'type':'visit'} | 7 | false
          n':1,'buyer_id':9},'name':'A','buyer_id':7,'type':'visit'} | 7 | false
          {'type':'visit','item':{'n':@,'buyer_id':9},'buyer_id':7} | 7 | false
          INFO {'type':'visit','buyer_id':7,'name':'A'} | 7 | false
          {'type':'visit','buyer_id':7}{'type':'visit','buyer_id':8} | 7 8 | false
          {'type':'visit','name':'A','buyer_id':32{'type':'visit','buyer_id':8} | 8 | true
          {'type':'visit','buyer_id':7,'name':'A@@':'visit','name':'B'} | 7 | true
          {'type':'order','buyer':{'id':1,'name':'A'},'total':2. | 1 | false
          {'type':'order','buyer':{'id':1,'name':'A'},'seller_id':2 | 1 | false
          {'type':'order','buyer':{'id':1},'shop':'S','seller_id':2 | 1 | true
          {'type':'order','buyer':{'id':1},'note':'x','sel | 1 | true
          {'type':'order','buyer':{'id':1},'sh@@@@S','total':1} | 1 | true
          {'type':'order','bids':[{'by':1,'phone':'x'},{'by':2,'phone':'y | 1 2 | false
          {'type':'order','bids':[{'by':1,'phone':'x'},{'phone':'y','by':2 | 1 | true
          {'type':'order','row':'{\\'id\\':5,\\'email\\':\\'a | 5 | false
          {'type':'order','row':'{\\'id\\':5,\\'email\\':\\'a'} | 5 | false
          {'type':'order','seller_id':2,'row':'{\\'email\\':\\'a\\',\\'id\\':5'} | 2 | true
          {'type':'other','buyer_id':7,'name':'A | | true
          {'buyer_id':7,'name':'A','type':'vis | 7 | false
          junk | | true
          {'type':'order','total':1,'total':1,'buyer':{'id':1}} | 1 | false
          {'type':'order','total':1,'total':1,'buyer':{'id':1},'shop':'S'} | 1 | true
          {'type':'order','total':1,'total':1,'buyer':{'id':1},'seller_id':{'id':2}} | 1 | true
          {'type':'order','total':1,'total':1,'buyer':{'id':1},'note':'x'} | 1 | true
          {'type':'order','buyer':{'id':1},'row':'{\\'email\\':1,\\'email\\':2}'} | 1 | true
          {'type':'visit','buyer_id':7,'type':'visit','name':'B'} | 7 | true
          {'type':'visit','buyer_id':7,'name':{'type':'visit','name':'B | 7 | true
          {'type':'visit','buyer_id':7,'name':{'name':'B','buyer_id':8} | 7 | true
          {'type':'visit','buyer_id':7,'total':1:'x','name':'B'} | 7 | true
          """)
  void wholeIdsAreRecoveredAndDoubtHoldsErasuresUp(String value, String ids, boolean doubt) {
    Event event = Event.of(0, null, json(value));
    List<String> people = ids == null ? List.of() : List.of(ids.split(" "));
    var bench = new Workbench(POLICY);
    SealPlan plan = bench.scan(event);
    assertThat(plan.named(0).stream().filter(id -> !id.equals(Workbench.QUARANTINE)))
        .containsExactlyInAnyOrderElementsOf(people.stream().map(Workbench::id).toList());
    assertThat(plan.usesQuarantineKey()).isEqualTo(doubt);
    assertThat(plan.nameless(0)).isEqualTo(people.isEmpty());
    assertThat(plan.mayHideSomeone(0)).isEqualTo(doubt && !people.isEmpty());
    for (String person : people) {
      assertThat(IdsAndOwnersTest.erased(POLICY, event, person).value()).isNull();
    }
  }

  @Test
  void idInTheKeyAHeaderOrSingleQuotesCounts() {
    String policy =
        """
        unattributed: quarantine
        type: $.t
        entities: {e: {people: [{id: [key:$.id, header:by, $.by], owns: [$.name]}]}}
        """;
    for (Event event :
        List.of(
            Event.of(0, json("{'id':7}"), json("{'name':'A")),
            Event.of(0, json("{'id':7,"), json("{'t':'e','name':'A'}")),
            Event.of(0, null, "junk").withHeader("by", "7"),
            Event.of(0, null, "{'by': 7, 'name': 'A'}"))) {
      assertThat(new Workbench(policy).scan(event).usesQuarantineKey()).isFalse();
      Event left = IdsAndOwnersTest.erased(policy, event, "7");
      assertThat(left.key()).isNull();
      assertThat(left.value()).isNull();
    }
  }

  @Test
  void hugeOrDeepJunkIsReadInLinearTime() {
    for (String unit : List.of("[", "{\"a\":", "\\\"", "\"a", "{}", "\"a\":\"", "'a", "\"a\":'")) {
      Event event = Event.of(0, null, json("{'type':'visit','buyer_id':7,") + unit.repeat(1 << 20));
      assertThat(new Workbench(POLICY).scan(event).names(0, Workbench.id("7"))).isTrue();
    }
  }

  /** A stretch is cut from the start or the end, or is overwritten in the middle. */
  @Property(tries = 5000, seed = "1", shrinking = ShrinkingMode.OFF)
  void everyoneWhoseValueSurvivesIsNamedOrTheEventHoldsErasuresUp(@ForAll long seed) {
    var random = new Random(seed);
    var members =
        new ArrayList<>(
            List.of(
                "'type':'order'",
                "'buyer':" + shuffled(random, "'id':1111", "'name':'Ada'"),
                "'seller_id':'2222'",
                "'shop':'Ben'",
                "'total':12.5",
                "'item':{'id':9999,'seller_id':9999}",
                "'bids':[" + shuffled(random, "'by':3333", "'phone':'Cat'") + "]"));
    String whole = json(shuffled(random, members.toArray(String[]::new)));
    int from = random.nextInt(3) == 0 ? 0 : random.nextInt(whole.length());
    int to =
        from > 0 && random.nextBoolean()
            ? whole.length()
            : random.nextInt(from, whole.length()) + 1;
    String damaged =
        whole.substring(0, from)
            + (from > 0 && to < whole.length() ? "\0" : "").repeat(to - from)
            + whole.substring(to);
    SealPlan plan = new Workbench(POLICY).scan(Event.of(0, null, damaged));
    if (plan.findings().stream().noneMatch(finding -> finding.reason().isDamage())) {
      return;
    }
    for (String[] person : new String[][] {{"1111", "Ada"}, {"2222", "Ben"}, {"3333", "Cat"}}) {
      if (damaged.contains(person[1]) && !plan.usesQuarantineKey()) {
        assertThat(plan.names(0, Workbench.id(person[0]))).as(damaged).isTrue();
      }
    }
    if (to == whole.length()) {
      assertThat(plan.named(0))
          .as(damaged)
          .isSubsetOf(
              Stream.concat(
                      Stream.of("1111", "2222", "3333").map(Workbench::id),
                      Stream.of(Workbench.QUARANTINE))
                  .toList());
    }
  }

  @Property(tries = 5000, seed = "2", shrinking = ShrinkingMode.OFF)
  void anyJumbleOfSyntaxSealsAndOpens(@ForAll long seed) {
    var random = new Random(seed);
    String[] pieces =
        "{ } [ ] , : \" ' \\ \\\" 1 t é \"row\": \"type\":\"order\" \"buyer\": \"id\": \"{"
            .split(" ", -1);
    var text = new StringBuilder();
    random.ints(1 + random.nextInt(20), 0, pieces.length).forEach(n -> text.append(pieces[n]));
    byte[] bytes = text.toString().getBytes(UTF_8);
    var event =
        new Event(0, 0, null, Arrays.copyOf(bytes, bytes.length - random.nextInt(2)), List.of());
    var bench = new Workbench(POLICY.replace("version: 2", "version: 1"));
    assertThat(bench.open(bench.seal(event))).as(text.toString()).isEqualTo(event);
  }

  private static String shuffled(Random random, String... members) {
    List<String> order = Arrays.asList(members);
    Collections.shuffle(order, random);
    return "{" + String.join(",", order) + "}";
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {"{'type':'visit','buyer_id':7,'name':'A','name':'B'}", "{'buyer_id':7,'name':'A"})
  void whatALaterPolicyMakesPersonalGoesWithAValueThatWasErasedWhole(String value) {
    String first = POLICY.replace("clear: [", "clear: [key, ");
    Event left = IdsAndOwnersTest.erased(first, Event.of(0, "ada@example.com", json(value)), "7");
    assertThat(left.key()).isNotNull();

    var later = new Workbench(POLICY.replace("owns: [$.name]", "owns: [$.name, key]")).erase("7");
    assertThat(later.mask(left, Form.MASKED).key()).isNull();
    assertThat(later.open(later.seal(left, Form.MASKED)).key()).isNull();
    assertThat(later.plan.findings()).isEmpty();
  }
}
