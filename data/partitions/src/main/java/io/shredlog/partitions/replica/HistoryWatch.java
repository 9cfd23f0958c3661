package io.shredlog.partitions.replica;

import io.shredlog.env.NodeId;
import io.shredlog.partitions.PartitionState;
import io.shredlog.raft.ReplicaStatus;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a replica has its migrated history, whose files travel outside the log. Reports of
 * health are a second old, so a leader also waits for the word of each member that has been out of
 * sync: by its own last report, that member may not have known yet what it lacks.
 */
final class HistoryWatch {
  /** During a backfill a replica always lacks the very latest files. */
  private static final int TICKS_TO_FETCH = 4;

  private final LocalPartition partition;
  private final Function<NodeId, CompletableFuture<Boolean>> isComplete;
  private final Set<NodeId> confirmed = ConcurrentHashMap.newKeySet();
  private final Set<NodeId> asked = new HashSet<>();
  private @Nullable BooleanSupplier awaited;
  private int ticks;
  private volatile boolean hasFiles;

  HistoryWatch(LocalPartition partition, Function<NodeId, CompletableFuture<Boolean>> isComplete) {
    this.partition = partition;
    this.isComplete = isComplete;
  }

  /** Any thread may ask. */
  boolean isWhole() {
    return !hasHistory()
        || (hasFiles
            && partition.replica().status().peers().stream()
                .allMatch(peer -> confirmed.contains(peer.node())));
  }

  /** Called once a second, on the replica's loop. */
  void tick() {
    if (!hasHistory()) {
      return;
    }
    checkOwnFiles();
    ReplicaStatus status = partition.replica().status();
    var inSync =
        status.peers().stream()
            .filter(ReplicaStatus.Peer::inSync)
            .map(ReplicaStatus.Peer::node)
            .toList();
    confirmed.retainAll(inSync);
    inSync.stream().filter(peer -> !confirmed.contains(peer)).forEach(this::ask);
  }

  private boolean hasHistory() {
    PartitionState state = partition.state();
    return state.startOffset() < state.boundary(state.generation());
  }

  private void checkOwnFiles() {
    if (awaited == null && hasFiles && ++ticks < TICKS_TO_FETCH) {
      return;
    }
    if (awaited == null) {
      awaited = partition.history().completeness();
      ticks = 0;
    }
    if (awaited.getAsBoolean()) {
      hasFiles = true;
      awaited = null;
      ticks = 0;
    } else if (++ticks > TICKS_TO_FETCH) {
      // What it waits for may have expired or been redone.
      hasFiles = false;
      awaited = null;
    }
  }

  private void ask(NodeId peer) {
    if (asked.add(peer)) {
      isComplete
          .apply(peer)
          .thenAcceptAsync(
              complete -> {
                asked.remove(peer);
                if (complete) {
                  confirmed.add(peer);
                }
              },
              partition.replica().loop());
    }
  }
}
