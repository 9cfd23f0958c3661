package io.shredlog.kafka.wire;

import org.jspecify.annotations.Nullable;

/** Says which connections are closed early. */
public interface IdleRule {
  /**
   * Whether to close this one, which has never produced or consumed, and has been idle for a few
   * seconds.
   *
   * @param namedController the node that was last named to it as the controller, if any
   */
  boolean closes(Peer peer, @Nullable Integer namedController);

  /** Whether to close one between two requests, however busy it is. */
  default boolean closesBusy(Peer peer, int namedController) {
    return false;
  }
}
