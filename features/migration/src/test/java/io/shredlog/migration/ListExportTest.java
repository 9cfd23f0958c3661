package io.shredlog.migration;

import static io.shredlog.keeper.ErasureState.ERASED;
import static io.shredlog.migration.api.ExportRoutes.EXPORT;
import static io.shredlog.migration.api.ExportRoutes.RECHECK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.migration.api.ExportRoutes.Found;
import io.shredlog.migration.api.ExportRoutes.Place;
import io.shredlog.migration.api.ExportRoutes.Recheck;
import io.shredlog.migration.api.ExportRoutes.Search;
import io.shredlog.migration.api.FindRoutes;
import io.shredlog.records.Event;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One pass over the log, for a list of people. */
class ListExportTest {
  private static final Place START = new Place("orders", 0, 0, null);

  @Test
  void eachGetsAllTheirEventsAndNobodyElsesValuesAtEveryStage() {
    var quayside = new Quayside(64, 2);
    var events = new ArrayList<>(quayside.append(0, Orders.history(0, 600, 20)));
    quayside.readers(Orders.POLICY).writers();
    events.addAll(quayside.append(1, Orders.history(600, 200, 20)));
    // Some of these trade with each other, and the last is never seen.
    List<Integer> people = List.of(0, 3, 4, 11, 17, 99);
    List<String> ids = people.stream().map(String::valueOf).toList();
    List<List<String>> shares = people.stream().map(person -> shareOf(events, person)).toList();

    assertThat(export(quayside, ids, null)).isEqualTo(shares);
    quayside.backfill().cutover().retire();
    assertThat(export(quayside, ids, null)).isEqualTo(shares);
    assertThat(export(quayside, ids, 37L)).isEqualTo(shares);
  }

  @Test
  void aPolicyThatFindsHerInAnothersEnvelopeIsHeeded() {
    var quayside = new Quayside(65, 1);
    String buyers =
        """
        version: 2
        entities:
          order:
            clear: [key, $.buyer]
            people: [{id: $.buyer, owns: [$.note]}]
        """;
    quayside.append(0, List.of(Orders.event(0, "{\"buyer\":1,\"note\":\"his\",\"to\":2}")));
    quayside.readers(buyers).writers().backfill().cutover().retire();
    assertThat(export(quayside, List.of("2", "3"), null)).containsExactly(List.of(), List.of());
    List<String> ids = List.of("2", "3");
    Found before = begin(quayside, ids);
    var recheck = new Recheck(ids, before.pass(), Long.MAX_VALUE);
    assertThat(quayside.call(RECHECK, recheck).streams()).isEqualTo(before.streams());

    quayside.readers(buyers.replace("[$.note]}", "[$.note]}, {id: $.to}"));

    // What a pass found under the earlier policy is void.
    assertThat(quayside.call(RECHECK, recheck).streams())
        .isNotEqualTo(before.streams())
        .isEqualTo(begin(quayside, ids).streams());

    assertThat(export(quayside, List.of("2", "3"), null))
        .containsExactly(List.of("{\"buyer\":1,\"note\":null,\"to\":2}"), List.of());
  }

  @Test
  void someoneWhoIsSealedUnderTwoIdsGetsHerValues() {
    var quayside = new Quayside(72, 1);
    String policy =
        """
        version: 2
        ids: ignore-case
        entities:
          order:
            clear: [key, $.a, $.b]
            people: [{id: $.a, owns: [$.x]}, {id: $.b, owns: [$.y]}]
        """;
    String json = "{\"a\":\"Weiß\",\"x\":%s,\"b\":\"Groß\",\"y\":%s}";
    quayside.append(0, List.of(Orders.event(0, json.formatted(1, 2))));
    quayside.readers(policy).writers().backfill().cutover().retire();

    assertThat(export(quayside, List.of("weiß", "GROSS"), null))
        .containsExactly(List.of(json.formatted(1, null)), List.of(json.formatted(null, 2)));
  }

  @Test
  void anEventOfManyListedPeopleIsSpreadOverAnswers() {
    var quayside = new Quayside(66, 1);
    String policy =
        """
        version: 2
        entities:
          party:
            clear: [key, $.poster, '$.guests[*].id']
            people: [{id: '$.guests[*].id', owns: ['$.guests[*].name']}]
        """;
    var events = new ArrayList<Event>();
    for (int posterBytes : List.of(900_000, 5 << 20, 1)) {
      List<String> guests =
          IntStream.range(0, 12)
              .mapToObj(n -> "{\"id\":%d,\"name\":\"%s\"}".formatted(n, Orders.secretOf(n)))
              .toList();
      String json = "{\"poster\":\"%s\",\"guests\":%s}".formatted("p".repeat(posterBytes), guests);
      events.add(Orders.event(events.size(), json));
    }
    quayside.append(0, events, 1);
    quayside.readers(policy).writers();
    List<String> ids = IntStream.range(0, 7).mapToObj(String::valueOf).toList();

    Found first = quayside.call(EXPORT, new Search(null, ids, null, null, START, null));

    assertThat(first.next()).containsExactly(new Place("orders", 0, 0, 3L, 5));
    List<List<String>> shares = export(quayside, ids, null);
    for (int person = 0; person < ids.size(); person++) {
      assertThat(shares.get(person).equals(shareOf(events, person))).isTrue();
    }
  }

  @Test
  void aLongListHasItsOtherFormsNamed() {
    var quayside = sealed(71);
    var ids = new ArrayList<>(IntStream.range(100, 20_100).mapToObj(String::valueOf).toList());
    ids.add("007");

    Found first = begin(quayside, ids);

    assertThat(first.otherForms()).containsExactly("7");
    assertThat(first.formsUnknown()).isNull();
  }

  @Test
  void aLeaderAsksForTheListOnceAndLaterForgetsIt() {
    var quayside = sealed(67);
    List<String> ids = List.of("1", "2");
    String pass = begin(quayside, ids).pass();
    var bare = new Search(null, null, null, pass, START, null);

    assertThat(quayside.call(EXPORT, bare).needsIds()).isTrue();
    Found found = quayside.call(EXPORT, new Search(null, ids, null, pass, START, null));
    assertThat(quayside.call(EXPORT, bare).events()).isNotEmpty().isEqualTo(found.events());
    quayside.world.runFor(Duration.ofMinutes(5));
    assertThat(quayside.call(EXPORT, bare).next()).containsExactly(START);
  }

  @Test
  void aPassServesOnlyItsOwnListAndUser() {
    var quayside = sealed(68);
    List<String> ids = List.of("1", "2");
    String pass = begin(quayside, ids).pass();
    String others = begin(quayside, List.of("3", "4")).pass();
    String spliced = others.substring(0, 64) + pass.substring(64);

    assertThat(quayside.refusal(EXPORT, new Search("3", null, null, pass, START, null)))
        .contains("other ids");
    for (String wrong : List.of("", "a.1.b", spliced, pass.replaceFirst("\\.\\d", ".9"))) {
      assertThat(quayside.refusal(EXPORT, new Search(null, null, null, wrong, START, null)))
          .contains("not yours");
    }
    var search = new Search(null, ids, null, pass, START, null);
    assertThatThrownBy(
            () -> quayside.world.await(quayside.anyNode().admin().call("other", EXPORT, search)))
        .hasMessageContaining("not yours");
    assertThat(quayside.refusal(EXPORT, new Search(null, ids, null, pass, null, null)))
        .contains("Begin with");
  }

  @Test
  void aSearchForLinksGivesNoPassForAnExport() {
    var quayside = sealed(70);
    List<String> ids = List.of("1", "2");
    String pass =
        quayside.call(FindRoutes.FIND, new Search(null, ids, null, null, null, null)).pass();
    var search = new Search(null, ids, null, pass, START, null);

    assertThat(quayside.refusal(EXPORT, search)).contains("not yours");
    Found found = quayside.call(FindRoutes.FIND, search);
    assertThat(found.events()).isEmpty();
    assertThat(found.traces().seen()).map(FindRoutes.Seen::person).containsOnly(0, 1);
  }

  @Test
  void theRecheckNamesThoseErasedSinceTheirEventsWereRead() {
    var quayside = sealed(69);
    quayside.erase(ERASED, "1");
    List<String> ids = List.of("1", "2", "3");
    String pass = begin(quayside, ids).pass();
    Found found = quayside.call(EXPORT, new Search(null, ids, null, pass, START, null));
    var recheck = new Recheck(ids, pass, found.position());
    assertThat(quayside.call(RECHECK, recheck).people()).isEmpty();

    quayside.erase(ERASED, "3", "4");

    assertThat(quayside.call(RECHECK, recheck).people()).containsExactly(2);
    assertThat(export(quayside, ids, null).get(2).toString()).doesNotContain(Orders.SECRET);
  }

  private static Quayside sealed(long seed) {
    var quayside = new Quayside(seed, 1);
    quayside.readers(Orders.POLICY).writers().backfill().cutover().retire();
    quayside.append(0, Orders.history(0, 50, 10));
    return quayside;
  }

  private static List<String> shareOf(List<Event> events, int person) {
    return events.stream()
        .map(Event::valueText)
        .filter(value -> value.contains(Orders.secretOf(person)))
        .map(value -> value.replaceAll("\"secret-(?!" + person + "-)\\d+-\"", "null"))
        .sorted()
        .toList();
  }

  private static Found begin(Quayside quayside, List<String> ids) {
    return quayside.call(EXPORT, new Search(null, ids, null, null, null, null));
  }

  private static List<List<String>> export(Quayside quayside, List<String> ids, Long mostEvents) {
    List<ArrayList<String>> values = ids.stream().map(_ -> new ArrayList<String>()).toList();
    Found first = begin(quayside, ids);
    for (var left = new ArrayDeque<>(first.next()); !left.isEmpty(); ) {
      Found found =
          quayside.call(EXPORT, new Search(null, ids, null, first.pass(), left.pop(), mostEvents));
      assertThat(found.read()).isLessThanOrEqualTo(mostEvents == null ? 1000 : mostEvents);
      for (int nth = 0; nth < found.events().size(); nth++) {
        values.get(found.people().get(nth)).add(found.events().get(nth).value());
      }
      left.addAll(found.next());
    }
    return values.stream().map(some -> some.stream().sorted().toList()).toList();
  }
}
