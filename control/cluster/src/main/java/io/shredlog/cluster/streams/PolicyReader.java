package io.shredlog.cluster.streams;

import io.shredlog.cluster.PurposeNames;
import io.shredlog.cluster.Rows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All that the controller needs to know of a policy's text. */
@FunctionalInterface
public interface PolicyReader {
  /** The entity types that its events may have. Refuses a wrong policy, naming the line. */
  List<String> entityTypes(String policy);

  /** The text to store for a new stream. Refuses a policy that one may not have. */
  default String acceptNew(String policy) {
    entityTypes(policy);
    return policy;
  }

  /** The purposes that it names. */
  default List<String> purposes(String policy) {
    return List.of();
  }

  /** As {@link #acceptNew(String)}, and refuses one that names an unknown purpose. */
  default @Nullable String acceptNew(Rows rows, @Nullable String given) {
    if (given == null) {
      return null;
    }
    String policy = acceptNew(given);

    PurposeNames.require(rows, purposes(policy));
    return policy;
  }

  /** Refuses a policy that a compacted stream may not have. */
  default void requireCompactable(String policy) {}
}
