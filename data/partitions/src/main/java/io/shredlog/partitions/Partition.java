package io.shredlog.partitions;

import io.shredlog.keyshards.Keys;
import io.shredlog.raft.Replica;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.PersonHasher;
import io.shredlog.sealing.policy.Amendment;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * This node's replica of a partition. Reads work on any replica, and see only committed events.
 * Thread-safe.
 */
public interface Partition extends PartitionEvents {
  PartitionId id();

  /** The stream's id, which unlike its name is never reused. */
  String streamId();

  /** The Raft replica, for its loop, its leader and its members. */
  Replica replica();

  /** The partition's folder on this disk. It is deleted with the replica. */
  String folder();

  /** The size of its log, without its {@link #history}. */
  long logBytes();

  /** Whether it leads under a lease, and no recovery or restore has given its log up. */
  boolean speaksForLog();

  /**
   * Whether it leads, and its log has passed the offsets that deleted streams of its name used.
   * Until then it would call their consumers out of range, and give others a start that is to move.
   * One that is being restored in place has not begun until it has all of its backup, and the log
   * that this replaced never has.
   */
  boolean hasBegun();

  /** What has been applied so far. */
  PartitionState state();

  /** What planning under a policy needs. Refuses as unavailable until the keepers have answered. */
  StreamRules rules(PartitionState.AttachedPolicy policy);

  /**
   * What the amendments of a generation's policy mean for the events that a page from an offset may
   * have. It parses policies, so keep it off a loop.
   */
  Amendment.Effect amendedAt(int generation, long offset);

  /** The cluster's hasher of ids. Refuses until the keepers or another node have given it. */
  PersonHasher hasher();

  /** The node's keys, for work that opens some stored events by itself. */
  Keys keys();

  /** The plug-in that was made for this replica. */
  PartitionHistory history();

  /** The partition as it is now, with its open transactions. */
  CompletableFuture<LogCut> cut();

  /**
   * Reads that end at a cut, in place of the stable end. It holds for events that are {@linkplain
   * PartitionState#inPlaceFrom in place}.
   */
  PartitionEvents asOf(LogCut cut);

  /**
   * As {@link #readStored}, for another node to work on. It does not wait behind this node's
   * background work, and a large event fails it.
   */
  CompletableFuture<StoredPage> readToLend(int generation, long offset, int maxBytes);

  /** The node's room for decoding large events. */
  LargeEvents largeEvents();

  /** The people to whom the event at an offset was assigned, in any generation; usually none. */
  List<KeyId> assignedTo(long offset);

  /** Whether it has events that a trim deleted before a recovery. It then serves nobody. */
  boolean lacksTrim();

  /** What is known of the offsets below the start. */
  Deletions deletions();

  /** The offsets of the events that were assigned, in order. */
  List<Long> assignedOffsets();

  /**
   * An event that was assigned.
   *
   * @param event a batch with it alone, sealed under its owners' keys; empty if it is stored so
   */
  record Assignment(int generation, long offset, List<KeyId> owners, byte[] event) {}

  /** In order. */
  List<Assignment> assignments();

  /**
   * Rises whenever this replica may have taken an assignment. What was worked out of its events
   * under a lower number may give one of them to the wrong people.
   */
  long assignmentChanges();

  /** Its changes, other than appends. */
  PartitionCommands commands();

  /** Its log's files on this disk. */
  PartitionFiles files();

  /**
   * One file of the log. Replicas cut their files at different places, but always at a boundary.
   *
   * @param firstIndex the Raft index that names it
   * @param stamp how far it is scrubbed
   * @param fileId drawn afresh whenever it is rewritten
   */
  record Segment(
      long firstIndex,
      long baseOffset,
      long endOffset,
      long bytes,
      ScrubStamp stamp,
      long fileId) {}
}
