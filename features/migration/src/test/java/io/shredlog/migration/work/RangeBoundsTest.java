package io.shredlog.migration.work;

import static io.shredlog.cluster.LostOffsets.SKIP;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RangeBoundsTest {
  @Test
  void rangesAreEvenFromTheStartOn() {
    assertThat(RangeBounds.of(100, 499, List.of(50L, 120L, 499L), 4))
        .containsExactly(100L, 200L, 300L, 400L, 499L);
  }

  @Test
  void aHugeGapLeavesTheEventsAroundItCutUp() {
    assertThat(RangeBounds.of(0, SKIP + 200, List.of(200L, SKIP, SKIP + 200), 4))
        .containsExactly(0L, 100L, 200L, SKIP, SKIP + 100, SKIP + 200);
  }

  @Test
  void noRangeIsEmpty() {
    assertThat(RangeBounds.of(7, 7, List.of(7L), 3)).containsExactly(7L);
    assertThat(RangeBounds.of(0, 2, List.of(2L), 9)).containsExactly(0L, 1L, 2L);
    assertThat(RangeBounds.of(0, 2 * SKIP, List.of(SKIP, 2 * SKIP), 3))
        .containsExactly(0L, SKIP, 2 * SKIP);
  }
}
