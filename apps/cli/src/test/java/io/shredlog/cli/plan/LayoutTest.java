package io.shredlog.cli.plan;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LayoutTest {
  /** 300 million events, beside 150,000 appends a second and 300 consumers. */
  private static Layout standInWithin(long seconds) {
    return Layout.of(16_000, 100_000_000_000L, seconds, 150_000, 300);
  }

  @Test
  void storesAreAdvisedOnlyWhenOrdinaryNodesWouldBeManyMoreThanTheLiveLoadNeeds() {
    assertThat(standInWithin(3600).text()).endsWith("45 log nodes of 4 cores.");
    assertThat(standInWithin(60).text()).contains("42 log nodes", "267 cores in all");
  }

  @Test
  void theStandInsLoadGetsAtLeastTheCoresOnWhichItPassed() {
    assertThat(standInWithin(Long.MAX_VALUE).fronts()).isGreaterThanOrEqualTo(36);
  }

  @Test
  void aFasterMigrationNeedsMoreFrontsForItsBytes() {
    assertThat(standInWithin(25).fronts()).isEqualTo(81);
  }

  @Test
  void theLeastLoadStillNeedsThreeZones() {
    assertThat(Layout.of(0, 0, 1, 0, 0)).isEqualTo(new Layout(1, 0, 0, 3, 0));
  }
}
