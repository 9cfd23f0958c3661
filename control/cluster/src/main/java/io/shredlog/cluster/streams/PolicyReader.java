package io.shredlog.cluster.streams;

import java.util.List;

/** All that the controller needs to know of a policy's text. */
@FunctionalInterface
public interface PolicyReader {
  /** The entity types that its events may have. Refuses a wrong policy, naming the line. */
  List<String> entityTypes(String policy);

  /** Refuses a policy that a new stream may not have. */
  default void checkNew(String policy) {
    entityTypes(policy);
  }
}
