package io.shredlog.raft;

import io.shredlog.env.Futures;
import io.shredlog.env.NodeId;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What a group replicates. Calls come on the replica's loop, unless they say otherwise, and an
 * exception from one stops the node.
 *
 * <p>A machine starts empty. After a restart it is given its last snapshot, and then the entries
 * after it again as it learns that they are committed, so for a while it is behind where it was.
 *
 * @param <R> what applying a command gives the proposer
 */
public interface StateMachine<R> {
  /** The state at one moment. */
  @FunctionalInterface
  interface Snapshot {
    /** Called at most once, off the loop, while later entries are being applied. */
    void writeTo(OutputStream out) throws IOException;
  }

  /** The first call. */
  default void attach(Replica<R> replica) {}

  /**
   * Applies a committed command, which this node's log store holds, perhaps not yet synced. Indexes
   * rise, with gaps where Raft has entries of its own. Every replica must reach the same state.
   */
  R apply(Entry command);

  /**
   * For a machine that leaves its work to another thread: completes once all that it has been given
   * so far is done. No snapshot is written or read before that, and it is never given much more
   * than 64 MiB ahead. Confirmations of leadership don't wait for it, so its followers must tell
   * nobody of their state.
   */
  default CompletableFuture<Void> caughtUp() {
    return Futures.done();
  }

  /** Captures the state after the last entry applied. Must be quick: the writing comes later. */
  Snapshot snapshot();

  /**
   * Reads a snapshot, this node's or a leader's, whose checksum has been verified. Runs off the
   * loop while nothing is applied, and returns the task that then, on the loop, replaces the state.
   *
   * <p>A machine that {@linkplain #keepFrom keeps entries} may be given a snapshot that is ahead of
   * its log. The entries between then arrive in the log store, and are not applied.
   */
  Runnable restore(long index, InputStream in) throws IOException;

  /** This replica leads, and has applied everything that earlier leaders committed. */
  default void becameLeader(long term) {}

  /** The same, told whether the leader of the term before handed over, with all of its log. */
  default void becameLeader(long term, boolean handedOver) {
    becameLeader(term);
  }

  /** Follows each {@link #becameLeader}, once the proposals still open have failed. */
  default void becameFollower() {}

  /** The leader that this replica knows of has changed. */
  default void leaderChanged(@Nullable NodeId leader, long term) {}

  /** The first index that the log must keep, whatever snapshots cover. It never falls. */
  default long keepFrom() {
    return Long.MAX_VALUE;
  }

  /**
   * How many bytes of entries are applied between snapshots, or as many as the last snapshot took
   * if that is more.
   */
  default long snapshotEveryBytes() {
    return 16 << 20;
  }

  /** Whether so many bytes of entries call for a snapshot, after one of that size. */
  default boolean isSnapshotDue(long grownBytes, long lastBytes) {
    return grownBytes >= Math.max(lastBytes, snapshotEveryBytes());
  }

  /**
   * If the group is known to have had a log, how many recoveries a term must count to be later than
   * all of it. Empty replicas begin another only in such a term, so the two never pass for one.
   */
  default long recoveriesToBeginAgain() {
    return 0;
  }

  /** Whether a candidate without a sound majority asks for {@link #successions} too. */
  default boolean leavesSuccessions() {
    return false;
  }

  /**
   * What the group's leaders have left outside it, by which a recovered or restored replica drops
   * the entries that they replaced. With none, it keeps them all. Called on any thread.
   */
  default CompletableFuture<List<Succession>> successions() {
    return CompletableFuture.completedFuture(List.of());
  }

  /**
   * What a recovery from this log can't vouch for, in sentences for the operator. It may block.
   *
   * @param committed how far the log is known to be committed
   * @param kept the last entry that the recovery keeps
   */
  default List<String> doubts(LogStore log, long committed, long kept) {
    return List.of();
  }
}
