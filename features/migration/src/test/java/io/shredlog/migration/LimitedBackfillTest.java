package io.shredlog.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.migration.api.Step;
import io.shredlog.records.Event;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The console works out a limited backfill's time from its count and its limit. */
class LimitedBackfillTest {
  private static final int EVENTS = 60;
  private static final int RATE = 3;

  @Test
  void itTakesAboutTheTimeThatItsLimitImplies() {
    var quayside = new Quayside(1, 1);
    quayside.append(
        0, IntStream.range(0, EVENTS).mapToObj(n -> Event.of(n, null, "{\"id\":7}")).toList());
    quayside.readers("entities: {order: {people: [{id: $.id, owns: [$]}]}}").writers();

    long began = quayside.world.nanos();
    quayside.beginBackfill(RATE).await(Step.BACKFILL);

    assertThat(Duration.ofNanos(quayside.world.nanos() - began))
        .isBetween(Duration.ofSeconds(EVENTS / RATE), Duration.ofSeconds(EVENTS / RATE + 10));
  }
}
