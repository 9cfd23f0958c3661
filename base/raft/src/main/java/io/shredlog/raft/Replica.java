package io.shredlog.raft;

import io.shredlog.env.Loop;
import io.shredlog.env.NodeId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * This node's member of one Raft group. Any thread may call it. Futures complete on {@link #loop},
 * and fail only with a {@link io.shredlog.env.Refusal}: {@code NOT_LEADER} and {@code UNAVAILABLE}
 * mean that nothing was done, and {@code TIMED_OUT} that it may yet be.
 *
 * @param <R> what applying a command gives
 */
public interface Replica<R> {
  /** The largest command. */
  int MAX_COMMAND_BYTES = 64 << 20;

  GroupId id();

  /** The loop that the state machine runs on. */
  Loop loop();

  ReplicaStatus status();

  /**
   * Appends a command, and gives its result once a majority has synced it and it is applied here,
   * before the next is applied. Commands enter the log in call order, without waiting for each
   * other. A leader that loses its majority fails them within three seconds.
   */
  CompletableFuture<R> propose(byte[] command);

  /**
   * Proposes only if this replica leads in that term, for a command decided on its state. No
   * command is skipped: if one fails, so does every later one of that term, and {@link
   * StateMachine#becameFollower} follows. So a leader whose disk is full, or that is given hundreds
   * of megabytes more than it can commit, steps down.
   */
  CompletableFuture<R> propose(long term, byte[] command);

  /**
   * Succeeds once a majority has confirmed, after this call, that this replica leads, and all that
   * was committed before the call is applied here. Gives the applied index. It relies on no clock,
   * writes nothing, and calls made together share one round trip.
   */
  CompletableFuture<Long> confirmLeadership();

  /**
   * Whether this replica is leading and no other can have been elected, if clocks run within 10% of
   * each other's rate. It reads the clock, so it is false at once on a leader that was frozen.
   */
  boolean hasLeaderLease();

  /**
   * When this leader won its election, which may be long before its machine has heard. Call it on
   * the loop, from {@link StateMachine#becameLeader}.
   */
  long electedAtNanos();

  /**
   * Starts sending the log to a node. Like the other changes of membership, it is for the leader,
   * succeeds when committed or already so, and is {@code UNAVAILABLE} during another change.
   */
  CompletableFuture<Void> addLearner(NodeId node);

  /** Makes a learner a voter. It is {@code UNAVAILABLE} until the learner is in sync. */
  CompletableFuture<Void> promote(NodeId node);

  /**
   * The same, where another voter is to be removed next. A group of three then outlives the loss of
   * both, which often share a zone.
   */
  CompletableFuture<Void> promote(NodeId node, NodeId replaced);

  /**
   * Removes a member. A leader asked to remove itself hands over, and refuses {@code NOT_LEADER}.
   */
  CompletableFuture<Void> remove(NodeId node);

  /** Hands over to a voter that is in sync. Succeeds when that voter has been told to take over. */
  CompletableFuture<Void> transferLeadership(NodeId to);

  /**
   * Durably snapshots all that is applied, and then drops the log as far as the snapshot and {@link
   * StateMachine#keepFrom} allow.
   */
  CompletableFuture<Void> snapshotNow();

  /** Asks the other members in turn for committed entries, to repair damage. Gives at least one. */
  CompletableFuture<List<Entry>> readFromPeer(long from, long to);

  /**
   * The operator's way out when a majority is lost for good: makes this replica the only voter, and
   * the other members learners. Whatever it lacks is lost. It is a {@code CONFLICT} while the
   * replica knows of a leader, unless its log has been given up. Gives its machine's {@linkplain
   * StateMachine#doubts doubts}.
   *
   * @param inForce a log whose last recovery has a lower number has been given up
   * @param numbering given how many recoveries this replica would count, gives at least as many
   */
  CompletableFuture<List<String>> recoverAlone(
      long inForce, LongFunction<CompletableFuture<Long>> numbering);

  /** The same, for a group whose recoveries nobody else counts. */
  default CompletableFuture<List<String>> recoverAlone() {
    return recoverAlone(0, CompletableFuture::completedFuture);
  }

  /**
   * The same for a group of which every replica is empty. It is a {@code CONFLICT} on any other.
   */
  CompletableFuture<Void> recoverEmpty(LongFunction<CompletableFuture<Long>> numbering);

  /** Stops the replica and closes its log store. Its files stay. */
  CompletableFuture<Void> close();

  /** Closes the replica and durably deletes {@link GroupId#folder}. */
  CompletableFuture<Void> delete();

  /** The state of a replica's log on its disk. */
  enum Damage {
    NONE,
    MENDING,
    /** The last try failed. */
    STUCK
  }

  /** What has been found wrong with this replica's log. Any thread may ask. */
  Damage damage();
}
