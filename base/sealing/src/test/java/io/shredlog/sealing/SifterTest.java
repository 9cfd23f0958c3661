package io.shredlog.sealing;

import static io.shredlog.sealing.SealingPropertiesTest.PEOPLE;
import static io.shredlog.sealing.SealingPropertiesTest.show;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.ids.KeyId;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class SifterTest {
  private static final String ORDERS =
      """
      version: 2
      entities:
        order:
          clear: [$.seller]
          people:
            - {id: $.buyer, owns: [$.address]}
            - {id: $.seller, owns: [$.shop]}
      """;

  @Property(tries = 4000, seed = "64", shrinking = ShrinkingMode.OFF)
  void itPicksWhomeverOpeningEverythingWouldFind(@ForAll long seed) {
    var random = new Random(seed);
    boolean wide = random.nextBoolean();
    String policy =
        wide ? SealingPropertiesTest.widePolicy(random) : SealingPropertiesTest.policy(random);
    for (int i = 0; i < 10; i++) {
      var bench = new Workbench(policy);
      Event event =
          wide ? SealingPropertiesTest.wideEvent(random) : SealingPropertiesTest.event(random);
      if (random.nextInt(3) == 0) {
        bench.erase(PEOPLE[random.nextInt(PEOPLE.length)]);
      }
      String context = policy + show(event);
      assertPicks(bench, event, Form.PRODUCED, bench.mask(event, Form.PRODUCED), context);
      if (bench.scan(event).sealable()) {
        Event sealed = bench.seal(event);
        if (random.nextInt(3) == 0) {
          bench.erase(PEOPLE[random.nextInt(PEOPLE.length)]);
        }
        assertPicks(bench, sealed, Form.SEALED, bench.open(sealed), context);
      }
    }
  }

  private static void assertPicks(
      Workbench bench, Event stored, Form form, Event opened, String context) {
    for (KeyId person : bench.scan(opened, Form.MASKED).named(0)) {
      if (!SealPlan.isGone(person) && bench.plan.names(0, person)) {
        var sifter = new Sifter(bench.rules, person::equals);
        assertThat(sifter.pick(EventBatch.of(List.of(stored)), form).get(0)).as(context).isTrue();
      }
    }
  }

  @Test
  void itPassesOverStrangersAndFindsSomeoneWhoOwnsNothing() {
    var bench = new Workbench(ORDERS);
    List<String> shapes =
        List.of(
            "{\"buyer\":\"ada\",\"address\":1,\"seller\":\"bob\",\"shop\":2}",
            "{\"buyer\":\"bob\",\"address\":1,\"seller\":\"ada\"}",
            "{\"buyer\":\"bob\",\"address\":1,\"seller\":\"eve\",\"shop\":2}",
            "{\"buyer\":\"bob\",\"address\":1,\"seller\":\"eve\"}");
    // Enough for several scans.
    List<Event> events =
        IntStream.range(0, 20_000).mapToObj(n -> Event.of(n, null, shapes.get(n % 4))).toList();
    List<Integer> hers = IntStream.range(0, 20_000).filter(n -> n % 4 < 2).boxed().toList();
    var sifter = new Sifter(bench.rules, Workbench.id("ada")::equals);
    var sealed = new EventBatch();
    events.forEach(event -> sealed.add(bench.seal(event)));

    assertThat(sifter.pick(EventBatch.of(events), Form.PRODUCED).stream()).isEqualTo(hers);
    assertThat(sifter.pick(sealed, Form.SEALED).stream()).isEqualTo(hers);
  }
}
