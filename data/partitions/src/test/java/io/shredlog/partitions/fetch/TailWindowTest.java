package io.shredlog.partitions.fetch;

import static io.shredlog.partitions.fetch.Distance.HISTORY;
import static io.shredlog.partitions.fetch.Distance.LATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.partitions.PartitionState;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Readers of whom nothing is known, on a partition that takes 600,000 events in ten minutes. */
class TailWindowTest {
  private static final long END = 10_000_000;

  private static List<Distance> distances(int sweeps, long boundary, long expired, long... at) {
    List<PartitionState> states =
        IntStream.rangeClosed(-sweeps, 0)
            .mapToObj(
                n ->
                    new PartitionState(
                        expired, END + 500L * n, List.of(), List.of(boundary), 1, 0, 0, null))
            .toList();
    var window = new TailWindow(states.getFirst());
    states.stream().skip(1).forEach(window::sweep);
    return Arrays.stream(at)
        .mapToObj(offset -> window.distanceOf(offset, Long.MAX_VALUE, false))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 100})
  void areLateWithinTenMinutesOfTheEnd(int sweeps) {
    assertThat(distances(sweeps, 0, 0, 0, END - 600_001, END - 600_000))
        .containsExactly(HISTORY, HISTORY, LATE);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void andOfWhatRetentionHasDeleted(int sweeps) {
    assertThat(distances(sweeps, 0, 1000, 1000, 600_999, 601_000))
        .containsExactly(LATE, LATE, HISTORY);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void butNotInMigratedHistory(int sweeps) {
    assertThat(distances(sweeps, END - 100_000, 1000, 1000, END - 100_001, END - 100_000))
        .containsExactly(HISTORY, HISTORY, LATE);
  }
}
