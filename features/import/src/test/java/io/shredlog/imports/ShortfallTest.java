package io.shredlog.imports;

import static io.shredlog.cluster.marks.LostOffsets.SKIP;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.partitions.watch.LogRoutes.PartitionStats;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShortfallTest {
  private static final Import PROMOTED_AT_200 =
      new Import(
          "orders",
          "ab",
          0,
          new Import.Address("127.0.0.1:1", "orders", null),
          "topic-id",
          List.of(0L),
          null,
          false,
          List.of(200L),
          Import.Groups.UNTOLD,
          null,
          null);

  @Test
  void aLogThatEndsBeforeThePromotionHasLostEvents() {
    assertThat(recovered(log(0, 199))).isEqualTo(Shortfall.CERTAIN);
    assertThat(recovered(log(0, 200))).isEqualTo(Shortfall.NONE);
    assertThat(recovered(log(0, 300))).isEqualTo(Shortfall.NONE);
  }

  @Test
  void laterAppendsDoNotHideTheLoss() {
    assertThat(recovered(log(0, SKIP + 900, SKIP + 199))).isEqualTo(Shortfall.CERTAIN);
    assertThat(recovered(log(0, SKIP + 900, SKIP + 800))).isEqualTo(Shortfall.POSSIBLE);
    assertThat(recovered(log(0, SKIP + 900))).isEqualTo(Shortfall.POSSIBLE);
  }

  @Test
  void aTakeoversGapAfterThePromotionIsNoLoss() {
    var logs = List.of(log(0, SKIP + 900, SKIP + 200));

    assertThat(Shortfall.of(PROMOTED_AT_200, logs, _ -> false)).isEqualTo(Shortfall.NONE);
  }

  @Test
  void trimmedEventsAreNotMissed() {
    assertThat(recovered(log(SKIP + 100, SKIP + 150))).isEqualTo(Shortfall.NONE);
  }

  @Test
  void aSilentPartitionIsNotTakenForWhole() {
    assertThat(Shortfall.of(PROMOTED_AT_200, List.of(), _ -> false)).isEqualTo(Shortfall.UNHEARD);
  }

  private static Shortfall recovered(PartitionStats log) {
    return Shortfall.of(PROMOTED_AT_200, List.of(log), _ -> true);
  }

  private static PartitionStats log(long start, long end, Long... resumedAt) {
    return new PartitionStats(0, "node-1", start, end, null, 0, 0, 0, 0, null, List.of(resumedAt));
  }
}
