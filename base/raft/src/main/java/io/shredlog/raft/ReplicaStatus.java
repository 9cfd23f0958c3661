package io.shredlog.raft;

import io.shredlog.env.NodeId;
import io.shredlog.raft.core.Terms;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A replica at a recent moment. Changes of role, leader and members show at once; the indexes may
 * be a tenth of a second old.
 *
 * @param leading whether this replica is between {@link StateMachine#becameLeader} and {@link
 *     StateMachine#becameFollower}; only {@link Replica#hasLeaderLease} shows that it still leads
 * @param membership the latest in the log, committed or not
 * @param lastTerm the term of the last entry; of two logs, the later term and then index is ahead
 * @param lastRecovery the number of the last recovery that went on from this log, or 0
 * @param peers on a leader, every other member; elsewhere empty
 */
public record ReplicaStatus(
    boolean leading,
    long term,
    @Nullable NodeId leader,
    Standing standing,
    Membership membership,
    long firstIndex,
    long lastIndex,
    long lastTerm,
    long commitIndex,
    long appliedIndex,
    Long lastRecovery,
    List<Peer> peers) {
  /** Release 0.6.0 doesn't say, and is taken at its term's word. */
  public ReplicaStatus {
    lastRecovery = Objects.requireNonNullElse(lastRecovery, Terms.recoveries(lastTerm));
  }

  /**
   * What a leader knows of another member.
   *
   * @param matchIndex the peer has synced the leader's log this far
   * @param inSync it is sound, has answered lately, and has all that was committed a moment ago
   */
  public record Peer(NodeId node, long matchIndex, boolean inSync) {}
}
