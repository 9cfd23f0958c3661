package io.shredlog.partitions.replica;

import io.shredlog.env.Clock;
import io.shredlog.partitions.PartitionCommands;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.PartitionState.AttachedPolicy;
import org.jspecify.annotations.Nullable;

/**
 * The policy by which a partition's next events may be read, though it will not have sealed them.
 * Thread-safe.
 */
public final class ComingPolicy {
  private record Expected(String text, long untilNanos) {}

  private final Clock clock;
  private final LocalPartition partition;
  private volatile @Nullable Expected expected;

  ComingPolicy(Clock clock, LocalPartition partition) {
    this.clock = clock;
    this.partition = partition;
  }

  void expect(String text) {
    expected = new Expected(text, clock.nanos() + PartitionCommands.EXPECTED_FOR.toNanos());
  }

  /** The text of one that is about to be ordered, or has just been. */
  public @Nullable String expected() {
    Expected one = expected;
    return one == null || clock.nanos() - one.untilNanos >= 0 ? null : one.text;
  }

  /** Whether one has been ordered that the log has yet to attach. */
  public boolean isUnattached() {
    return partition.orders().policyIsLackedBy(partition.state());
  }

  /** One whose migration has not reached {@code writers} here. */
  public @Nullable AttachedPolicy attached() {
    PartitionState state = partition.state();
    AttachedPolicy newest = state.policy();
    return newest != null && newest.generation() > state.generation() ? newest : null;
  }
}
