package io.shredlog.env;

/** Hears of nodes that are too old to talk to. It is called often, on the network's threads. */
public interface OlderPeers {
  /** A caller of this release has been refused. */
  default void turnedAway(NodeId node, Release release) {}

  /**
   * A node has closed several connections in a row at this one's greeting. One of a release that is
   * too old does so without a word, as does one of another cluster.
   */
  default void hangsUp(NodeId node) {}
}
