package io.shredlog.raft;

import io.shredlog.env.DiskId;
import io.shredlog.env.Env;
import io.shredlog.env.NodeId;
import io.shredlog.env.NodeMemory;
import io.shredlog.env.RecentTimes;
import io.shredlog.raft.host.ReplicaHost;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/** Runs all of a node's Raft replicas, and knows whether its disk can be trusted. Thread-safe. */
public interface GroupHost {
  /**
   * Reads or draws the disk's id, and starts serving. Blocks on the disk.
   *
   * @param cluster the id of the node's cluster
   * @param witnesses the nodes that remember how new this disk is. The list may include this node.
   *     Every host can be a witness. It is asked for every second, on the control loop.
   * @param outsiders the nodes that can share no group with this one. If only they know that the
   *     disk is old, its partitions are behind. Otherwise it stays in doubt, and nobody can vouch
   *     for it.
   * @param switched whether no node can go back to release 0.6.0, whose disks take no generations
   */
  static GroupHost start(
      Env env,
      String cluster,
      NodeMemory memory,
      LogStore.Factory logs,
      Supplier<List<NodeId>> witnesses,
      Predicate<NodeId> outsiders,
      BooleanSupplier switched) {
    return new ReplicaHost(env, cluster, memory, logs, witnesses, outsiders, switched);
  }

  /** The same, with the usual memory, and witnesses that never change. */
  static GroupHost start(Env env, LogStore.Factory logs, List<NodeId> witnesses) {
    return start(env, "", NodeMemory.usual(), logs, () -> witnesses, _ -> false, () -> true);
  }

  DiskId diskId();

  /** What opens a log for a replica that brings none. */
  LogStore.Factory logs();

  /**
   * Completes if this data folder is, or ever was, found to be an old copy of itself, so that
   * anything it once confirmed, a deletion for instance, may have been undone. It does so at every
   * later start too, because the process that found out may have died before it could act.
   */
  CompletableFuture<Void> whenDiskFoundOld();

  /**
   * Completes if this very start is shown that its folder is an old copy. Each call keeps memory
   * until then, so poll {@link #rollback} instead.
   */
  CompletableFuture<Rollback> whenRolledBack();

  /** The same, if that has been shown by now. */
  Optional<Rollback> rollback();

  /**
   * The era of this disk's partitions, once it is known. It is 0 until the disk is first found to
   * be old, and is drawn afresh each time that it is.
   */
  CompletableFuture<Long> partitionEra();

  /** The era of its other groups, as far as is known now. */
  long presumedEra();

  /**
   * Whether the disk is neither trusted nor known to be old. Meanwhile a replica is {@link
   * Standing#UNPROVEN} until it has caught up from a leader, or a unanimous election.
   */
  boolean diskIsInDoubt();

  /** Whether the keepers have had their say on whether the disk is an old copy. */
  boolean diskIsScreened();

  /** The most old disks that any witness has met. It doesn't go back when a disk does. */
  long rollbacksMet();

  /**
   * Durably ends the doubt. Call it once every replica that belongs here is past being unproven.
   */
  CompletableFuture<Void> trustDisk();

  /**
   * Takes an operator's word that the disk has forgotten nothing, so that unproven replicas count
   * again. Those that are known to be behind stay so, and nothing is deleted. Gives false, and does
   * nothing, if an outsider has shown the disk to be old, or anyone has since it was trusted.
   */
  CompletableFuture<Boolean> vouchForDisk();

  /**
   * Opens a replica. Blocks on the disk, so on a running node call it from a worker. The state
   * machine is restored and caught up afterwards.
   */
  <R> Replica<R> open(GroupSpec<R> spec);

  /**
   * Names who is told, on the Raft loop, that a replica has met a leader whose recovery overrules
   * its log. If that gives true, it must close the replica and open it again, which empties it.
   * Otherwise the node stops.
   */
  void reopenWith(Predicate<GroupId> reopener);

  /**
   * Names who says which nodes a group is placed on. It is asked on the Raft loop. A candidate
   * without a sound majority needs the consent of them all, and waits for the answer.
   */
  void findHostsWith(Function<GroupId, CompletableFuture<List<NodeId>>> finder);

  /**
   * Names who ranks the nodes that this one may hand over to when it stops or gives way. The lowest
   * comes first. It is asked on the Raft loop.
   */
  void rankLeadersWith(ToIntFunction<NodeId> rank);

  /** Names who says to which nodes this one may give way just now. It is asked on the Raft loop. */
  void giveWayTo(Predicate<NodeId> worthIt);

  /** The open replica of a group. */
  Optional<Replica<?>> find(GroupId id);

  /** Every open replica, by name. */
  List<Replica<?>> replicas();

  default boolean leadsAny() {
    return replicas().stream().anyMatch(replica -> replica.status().leading());
  }

  /** The groups that have a folder on this disk, open or not. Blocks on the disk. */
  List<GroupId> stored();

  /** Durably deletes the folder of a group that is not open. */
  CompletableFuture<Void> delete(GroupId id);

  /** The other nodes that share a group with this one. */
  Set<NodeId> peers();

  /** How long the replicas have lately waited for their logs to be synced. */
  RecentTimes syncTimes();

  /** How long the disk lately took to sync, even with idle logs. Ask on the control loop. */
  long idleSyncNanos();

  /**
   * Whether the replicas' loop has not turned for seconds, as when the disk blocks writes. Their
   * statuses are then out of date.
   */
  boolean isStuck();

  /** Says how well placed this node is to lead, from now on. It starts out fit. */
  void declare(Fitness fitness);

  /** Whether a node that shares a group with this one is fit to lead, as far as it has said. */
  boolean isFit(NodeId node);

  /** Whether this node is slow or unfit, unless so is every node that shares a group with it. */
  boolean isUnfitAlone();

  /** Hands over what this node leads, closes every replica, and reports to the witnesses. */
  CompletableFuture<Void> close();
}
