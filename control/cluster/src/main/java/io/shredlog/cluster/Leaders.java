package io.shredlog.cluster;

import io.shredlog.cluster.keepers.KeeperDirectory;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.raft.GroupId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Finds the leaders of Raft groups by asking their replicas, not the controller. Thread-safe. */
public interface Leaders {
  /** A node that led a group in a term. */
  record Leader(NodeId node, long term) {}

  /**
   * Calls a group's leader, following {@code NOT_LEADER} hints and trying other replicas after any
   * retriable refusal, until the time limit. The request may so arrive more than once. One try
   * waits {@code perTry} at most, which bounds what a frozen leader costs.
   */
  <Q, R> CompletableFuture<R> call(
      GroupId group, Method<Q, R> method, Q request, Duration perTry, Duration limit);

  /** The same, with tries of 2 s for 10 s. */
  default <Q, R> CompletableFuture<R> call(GroupId group, Method<Q, R> method, Q request) {
    return call(group, method, request, Duration.ofSeconds(2), Duration.ofSeconds(10));
  }

  /**
   * The leaders of these groups, as known a moment ago; a group with none is left out. Terms never
   * fall between calls on one node. Never fails, and takes half a second at most.
   */
  CompletableFuture<Map<GroupId, Leader>> locate(List<GroupId> groups);

  /** Where the ledger's leader is looked for. */
  KeeperDirectory keepers();
}
