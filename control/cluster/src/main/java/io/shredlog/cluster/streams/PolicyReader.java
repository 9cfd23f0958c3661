package io.shredlog.cluster.streams;

import io.shredlog.env.Release;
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

  /** The first release that can read it. */
  default Release firstRelease(String policy) {
    return Release.V0_2;
  }
}
