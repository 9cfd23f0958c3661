package io.shredlog.partitions.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.partitions.fetch.UnwantedStretches.Stretch;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnwantedStretchesTest {
  private static final List<String> REFUNDS = List.of("refund");

  private final UnwantedStretches stretches = new UnwantedStretches();

  @Test
  void readersOfTheTailLeaveAReplaysSearchAlone() {
    stretches.passed(0, new Stretch(REFUNDS, 1, 0, 500));
    for (long tail = 10_000; tail < 20_000; tail += 10) {
      stretches.passed(tail, new Stretch(REFUNDS, 1, tail + 5, tail + 10));
    }

    assertThat(stretches.skipFrom(0, REFUNDS, 1)).isEqualTo(500);
  }

  @Test
  void aStretchNeverCoversAnEventThatWasSentOrAnotherFilter() {
    stretches.passed(0, new Stretch(REFUNDS, 1, 0, 500));
    stretches.passed(0, new Stretch(REFUNDS, 1, 501, 900));

    assertThat(stretches.skipFrom(500, REFUNDS, 1)).isEqualTo(500);
    assertThat(stretches.skipFrom(501, REFUNDS, 1)).isEqualTo(900);
    assertThat(stretches.skipFrom(501, REFUNDS, 2)).isEqualTo(501);
    assertThat(stretches.skipFrom(501, List.of("order"), 1)).isEqualTo(501);
  }
}
