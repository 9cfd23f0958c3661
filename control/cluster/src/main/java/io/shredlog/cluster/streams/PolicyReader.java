package io.shredlog.cluster.streams;

import io.shredlog.env.Release;
import java.util.List;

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

  /** The first release that can read it. */
  default Release firstRelease(String policy) {
    return Release.PREVIOUS;
  }
}
