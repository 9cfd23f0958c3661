package io.shredlog.migration.work;

import static io.shredlog.cluster.marks.LostOffsets.SKIP;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.migration.work.RangeBounds.File;
import java.util.List;
import java.util.stream.LongStream;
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
  void aFileOfLargeEventsIsCutByItsBytes() {
    var files = List.of(new File(900, 100), new File(910, 1000), new File(1000, 10));

    assertThat(RangeBounds.cutHeavy(List.of(0L, 500L, 1000L), files, 200))
        .containsExactly(0L, 500L, 901L, 903L, 905L, 907L, 909L, 1000L);
  }

  @Test
  void smallFilesOfLargeEventsShareRanges() {
    var files = LongStream.rangeClosed(1, 10).mapToObj(end -> new File(end, 100)).toList();

    assertThat(RangeBounds.cutHeavy(List.of(0L, 10L), files, 200))
        .containsExactly(0L, 2L, 4L, 6L, 8L, 10L);
    assertThat(RangeBounds.cutHeavy(List.of(0L, 4L, 8L, 10L), files, 200))
        .containsExactly(0L, 4L, 8L, 10L);
  }

  @Test
  void noRangeIsEmpty() {
    assertThat(RangeBounds.of(7, 7, List.of(7L), 3)).containsExactly(7L);
    assertThat(RangeBounds.of(0, 2, List.of(2L), 9)).containsExactly(0L, 1L, 2L);
    assertThat(RangeBounds.of(0, 2 * SKIP, List.of(SKIP, 2 * SKIP), 3))
        .containsExactly(0L, SKIP, 2 * SKIP);
  }
}
