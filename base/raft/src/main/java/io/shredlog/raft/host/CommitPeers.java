package io.shredlog.raft.host;

import io.shredlog.env.NodeId;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The nodes with which a node can have committed something.
 *
 * @param peers those that share a group with it
 * @param heard those whose replicas it has heard in the last few seconds
 * @param harmless so many of them and the node are short of a majority in each of its groups,
 *     however those shrink
 * @param circles the other voters of each of its groups, by number, with no set twice
 */
record CommitPeers(
    List<NodeId> peers, List<NodeId> heard, int harmless, List<List<Integer>> circles) {
  static final CommitPeers NONE =
      new CommitPeers(List.of(), List.of(), Integer.MAX_VALUE, List.of());

  /** Earlier releases stored no circles. */
  CommitPeers {
    circles = Objects.requireNonNullElse(circles, List.of());
  }

  CommitPeers and(CommitPeers other) {
    return new CommitPeers(
        union(peers, other.peers),
        union(heard, other.heard),
        Math.min(harmless, other.harmless),
        Stream.concat(circles.stream(), other.circles.stream()).distinct().toList());
  }

  CommitPeers withNoneHeard() {
    return new CommitPeers(peers, List.of(), harmless, circles);
  }

  List<NodeId> all() {
    return union(peers, heard);
  }

  static List<NodeId> union(List<NodeId> some, List<NodeId> others) {
    return Stream.concat(some.stream(), others.stream()).distinct().sorted().toList();
  }
}
