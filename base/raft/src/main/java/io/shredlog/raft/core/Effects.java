package io.shredlog.raft.core;

import io.shredlog.env.NodeId;
import io.shredlog.raft.Entry;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * What a core asks of the world. Callbacks are later steps of the core, never nested in this one.
 */
public interface Effects {
  void send(NodeId to, Message message);

  /** Makes the record durable. There is one save at a time. */
  void save(VoteRecord record, Runnable saved);

  /** Makes the changes durable. */
  void save(List<MembershipChange> changes, Runnable saved);

  /** Drops this entry and all after it from the log store. */
  void truncate(long index, Runnable done);

  /** Empties the log store, which then ends at this index and term. */
  void reset(long index, long term, Runnable done);

  /**
   * Whether the replica may start a campaign now. If not, it asks again at its next tick.
   *
   * @param waitedNanos how long ago the campaign was due
   * @param again whether its last campaign also ended with no leader
   */
  boolean mayCampaign(long waitedNanos, boolean again);

  /**
   * If this is a founder whose disk may have forgotten the whole group, how many recoveries a term
   * must count to be later than any that it has forgotten. Otherwise 0.
   */
  long recoveriesIfForgotten();

  /** Whether this tick is one at which the node's leaders beat. It is every second one. */
  boolean isBeatTick();

  /** Syncs the log store. There is one sync at a time. */
  void sync(Runnable synced);

  /** Reads entries for a peer from the log store. Gives nothing if that fails. */
  void load(long from, long to, int maxBytes, Consumer<List<Entry>> loaded);

  /** Fetches the node's snapshot and offers it to {@link RaftCore#install}, unless already busy. */
  void fetchSnapshot(NodeId from);

  /** Comes before any message that could help elect a successor. */
  void leadershipEnded();

  /**
   * An operator recovered the group from another replica, which lacks what this one has committed.
   */
  void superseded();

  /**
   * The nodes that the group is placed on, by a recent word from outside it. If there is none, this
   * asks for a later call.
   */
  default Optional<List<NodeId>> placedHosts() {
    return Optional.of(List.of());
  }

  /** Whether this replica's log may be elected by voters that could have forgotten a leader. */
  default boolean mayWinWithoutSoundMajority() {
    return true;
  }
}
