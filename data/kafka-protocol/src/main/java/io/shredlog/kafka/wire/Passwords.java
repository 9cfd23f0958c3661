package io.shredlog.kafka.wire;

import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;

/** What a user's password is checked against. */
@FunctionalInterface
public interface Passwords {
  /** Answers from memory, on a connection's thread. */
  Optional<ScramCredential> find(String user, ScramMechanism mechanism);

  /** Those of replaced passwords that still hold. They have the present one's salt. */
  default List<ScramCredential> former(String user, ScramMechanism mechanism) {
    return List.of();
  }

  /** Whose word logs a client in without a password. */
  default Issuers issuers() {
    return new Issuers() {};
  }

  /** False if a user or a password may be newer than those known here. */
  default boolean isCurrent() {
    return true;
  }

  /** False if this node hears from nobody, so that a client had better log in at another. */
  default boolean isInTouch() {
    return true;
  }
}
