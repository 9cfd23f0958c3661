package io.shredlog.cluster;

/** What a cluster that is filled from a backup must hold back. Thread-safe, and cheap. */
public interface RestoreGuard {
  /** For a node that restores nothing. */
  RestoreGuard NONE = new RestoreGuard() {};

  /**
   * Whether readers and groups must wait: a stream may lack events, its groups' offsets, or the
   * policy that masks it.
   */
  default boolean hidesStreams() {
    return false;
  }

  /** Refuses to alter or delete what a takeover would take for the backup. */
  default void requireChangeable(Rows rows) {}
}
