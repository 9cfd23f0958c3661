package io.shredlog.partitions.producers;

import io.shredlog.partitions.replica.Origin;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Where the last batches of a producer's earlier epoch lie.
 *
 * @param latestTimestamp none of their events has a later one
 */
public record LastBatches(List<Origin.Stretch> stretches, long latestTimestamp) {
  public static final LastBatches NONE = new LastBatches(List.of(), -1);

  /** The same, less those that begin at these offsets. */
  public LastBatches without(LongPredicate offsets) {
    return new LastBatches(
        stretches.stream().filter(one -> !offsets.test(one.fromOffset())).toList(),
        latestTimestamp);
  }
}
