package io.shredlog.kafka.wire;

import org.jspecify.annotations.Nullable;

/** Says which connections may not fall silent, of those that have never produced or consumed. */
public interface IdleRule {
  /**
   * Whether to close this one, which has been idle for a few seconds.
   *
   * @param namedController the node that was last named to it as the controller, if any
   */
  boolean closes(Peer peer, @Nullable Integer namedController);
}
