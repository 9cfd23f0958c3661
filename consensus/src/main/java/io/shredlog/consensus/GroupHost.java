package io.shredlog.consensus;

import io.shredlog.consensus.host.Host;
import io.shredlog.runtime.DiskId;
import io.shredlog.runtime.Env;
import io.shredlog.runtime.NodeId;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs all of a node's Raft replicas, and knows whether its disk can be trusted. Thread-safe. */
public interface GroupHost {
  /**
   * Reads or draws the disk's id, and starts serving. Blocks on the disk.
   *
   * @param witnesses the nodes that remember how new this disk is: the controllers, or for a keeper
   *     the keepers. The list may include this node. Every host can be a witness. It is asked for
   *     every second, on the control loop.
   */
  static GroupHost start(Env env, LogStore.Factory logs, Supplier<List<NodeId>> witnesses) {
    return new Host(env, logs, witnesses);
  }

  /** The same, with witnesses that never change. */
  static GroupHost start(Env env, LogStore.Factory logs, List<NodeId> witnesses) {
    return start(env, logs, () -> witnesses);
  }

  DiskId diskId();

  /** What opens a log for a replica that brings none. */
  LogStore.Factory logs();

  /**
   * Completes once enough witnesses have answered: true if this data folder was ever found to be an
   * old copy of itself, so that anything it once confirmed, a deletion for instance, may have been
   * undone. It stays true, because the process that found out may have died before it could act.
   */
  CompletableFuture<Boolean> diskWasRolledBack();

  /**
   * Opens a replica. Blocks on the disk, so on a running node call it from a worker. The state
   * machine is restored and caught up afterwards.
   */
  <R> Replica<R> open(GroupSpec<R> spec);

  /** The open replica of a group. */
  Optional<Replica<?>> find(GroupId id);

  /** Every open replica, by name. */
  List<Replica<?>> replicas();

  /** The groups that have a folder on this disk, open or not. Blocks on the disk. */
  List<GroupId> stored();

  /** Durably deletes the folder of a group that is not open. */
  CompletableFuture<Void> delete(GroupId id);

  /** Says how well placed this node is to lead, from now on. It starts out fit. */
  void declare(Fitness fitness);

  /** Whether a node that shares a group with this one is fit to lead, as far as it has said. */
  boolean isFit(NodeId node);

  /** Whether this node is unfit, unless so is every node that shares a group with it. */
  boolean isUnfitAlone();

  /** Hands over what this node leads, closes every replica, and reports to the witnesses. */
  CompletableFuture<Void> close();
}
