package io.shredlog.consensus.core;

import io.shredlog.consensus.Entry;
import io.shredlog.runtime.NodeId;
import java.util.List;
import java.util.function.Consumer;

/**
 * What a core asks of the world. Callbacks are later steps of the core, never nested in this one.
 */
public interface Effects {
  void send(NodeId to, Message message);

  /** Makes the record durable. There is one save at a time. */
  void save(VoteRecord record, Runnable saved);

  /** Makes the changes durable before returning. */
  void saveNow(List<MembershipChange> changes);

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
}
