package io.shredlog.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.migration.api.Step;
import io.shredlog.records.Event;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Anonymous events that expire while their stream is being migrated. */
class AnonymousHistoryTest {
  private static final String POLICY =
      "entities: {e: {anonymous: {expire: 1d}, clear: [$.id], people: [{id: $.id, owns: [$.ip]}]}}";
  private static final List<Event> CLICKS =
      List.of(
          Event.of(0, null, "{\"id\":null,\"ip\":\"nobody's\"}"),
          Event.of(1, null, "{\"id\":7,\"ip\":\"Ada's\"}"));

  @Test
  void theyGoForAConsumerThatHasYetToMoveToo() {
    var site = new Quayside(1, 1).declare("app", ConsumerInfo.Reads.OPEN);
    site.append(0, CLICKS);
    site.readers(POLICY).writers();
    pass(site, 5);
    site.backfill();
    pass(site, 1);
    assertThat(served(site)).contains("nobody's");

    pass(site, 1);

    assertThat(served(site)).contains("Ada's").doesNotContain("nobody's");
  }

  @Test
  void anAuditAfterTheOldKeyHasGoneFindsNoMismatch() {
    var site = RemainsTest.sealed(2, POLICY).declare("app", ConsumerInfo.Reads.OPEN);
    site.append(0, CLICKS);
    site.readers(POLICY + "\n# again").writers();
    pass(site, 1);
    List.of(1, 2, 3).forEach(site::slowBackfill);
    site.beginBackfill(0);
    site.world.runUntil(
        "the range is sealed",
        () -> Stream.of(1, 2, 3).filter(node -> !site.rangeFiles(node).isEmpty()).count() > 1);
    site.world.runFor(Duration.ofSeconds(1));
    site.keysAreAway = true;
    pass(site, 1);
    assertThat(site.status().eventsSealed()).isEqualTo(2);
    assertThat(site.status().eventsVerified()).isZero();

    site.keysAreAway = false;

    site.await(Step.BACKFILL);
    assertThat(site.hasAlarm("mismatch")).isFalse();
    assertThat(served(site.cutover("app"))).contains("nobody's");
  }

  private static String served(Quayside site) {
    return site.read("app", 0, 0).stream().map(Event::valueText).toList().toString();
  }

  private static void pass(Quayside site, int days) {
    site.world.machines().forEach(machine -> machine.jumpWallClock(Duration.ofDays(days)));
    site.world.runFor(Duration.ofSeconds(45));
  }
}
