package io.shredlog.partitions.replica;

import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.marks.ExpectedPolicy;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.PartitionState.AttachedPolicy;
import org.jspecify.annotations.Nullable;

/**
 * The policies by which a partition's next events may be read, though none will have sealed them.
 */
public record ComingPolicy(Orders orders, PartitionState state) {
  /** The text of its stream's {@link ExpectedPolicy}. */
  public @Nullable String expected() {
    return orders.expectedPolicy();
  }

  /** Whether another has been ordered, which the log has yet to attach. */
  public boolean isUnattached() {
    StreamInfo stream = orders.stream();
    String expected = expected();
    return orders.policyIsLackedBy(state)
        && (expected == null || stream == null || !expected.equals(stream.policy()));
  }

  /** Another whose migration has not reached {@code writers} here. */
  public @Nullable AttachedPolicy attached() {
    AttachedPolicy newest = state.policy();
    return newest != null
            && newest.generation() > state.generation()
            && !newest.text().equals(expected())
        ? newest
        : null;
  }
}
