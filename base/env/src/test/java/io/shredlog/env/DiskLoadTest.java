package io.shredlog.env;

import static io.shredlog.env.DiskLoad.BUSY;
import static io.shredlog.env.DiskLoad.FULL;
import static io.shredlog.env.DiskLoad.OVERRUN;
import static io.shredlog.env.DiskLoad.QUICK;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DiskLoadTest {
  private static final long MILLI = 1_000_000;

  private long now;
  private final RecentTimes syncs =
      new RecentTimes(
          new Clock() {
            @Override
            public long nanos() {
              return now;
            }

            @Override
            public long epochMillis() {
              return now / MILLI;
            }
          });

  private DiskLoad after(int millis, int millisASync) {
    for (int n = 0; n < millis / millisASync; n++) {
      long began = syncs.begin();
      now += millisASync * MILLI;
      syncs.end(began);
    }
    return DiskLoad.of(syncs);
  }

  @Test
  void steadySyncsReachTheirStep() {
    assertThat(DiskLoad.of(syncs)).isEqualTo(QUICK);
    assertThat(after(3000, 12)).isEqualTo(QUICK);
    assertThat(after(3000, 13)).isEqualTo(BUSY);
    assertThat(after(3000, 26)).isEqualTo(FULL);
    assertThat(after(3000, 101)).isEqualTo(OVERRUN);
  }

  @Test
  void aMigrationGivesWayBeforeTheJournalDoes() {
    after(3000, 3);
    assertThat(after(600, 150)).isEqualTo(FULL);
    assertThat(after(600, 150)).isEqualTo(OVERRUN);
  }

  @Test
  void slowSyncsCountAtOnceAndQuickOnesOnlyAfterSome() {
    after(3000, 3);
    assertThat(after(264, 24)).isEqualTo(BUSY);
    after(3000, 24);
    assertThat(after(250, 10)).isEqualTo(BUSY);
    assertThat(after(1000, 3)).isEqualTo(QUICK);
  }

  @Test
  void aSyncThatIsStuckCounts() {
    after(3000, 3);
    syncs.begin();
    now += 50 * MILLI;
    assertThat(DiskLoad.of(syncs)).isEqualTo(FULL);
  }
}
