package io.shredlog.raft.host;

import io.shredlog.env.Futures;
import io.shredlog.env.NodeId;
import io.shredlog.raft.Entry;
import io.shredlog.raft.StateMachine;
import io.shredlog.raft.core.Leader;
import io.shredlog.raft.core.RaftCore;
import io.shredlog.raft.core.RaftLog;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tells the state machine, in order, what was committed and who leads. */
final class Applier<R> {
  /** Applied in one step, so that other groups on the loop get their turn. */
  private static final int STEP_BYTES = 512 << 10;

  /** Small entries cost far more than their bytes, above all while their code is cold. */
  private static final int STEP_ENTRIES = 256;

  /**
   * A machine that works on another thread is given no more while it is two such stretches behind.
   */
  private static final long STRETCH_BYTES = 32 << 20;

  /** Reads entries that have left memory. Gives none if that fails. */
  interface Loader {
    void load(long from, long to, int maxBytes, Consumer<List<Entry>> loaded);
  }

  private final StateMachine<R> machine;
  private final RaftCore core;
  private final RaftLog log;
  private final Loader loader;
  private final ReplicaExecutor executor;
  private final Runnable publish;
  private @Nullable TermWaiters<R> leadership;
  private @Nullable NodeId announcedLeader;
  private long announcedTerm;
  private long appliedIndex;
  private long appliedBytes;
  private long stretchEndBytes = STRETCH_BYTES;
  private CompletableFuture<Void> lastStretchDone = Futures.done();
  private boolean loading;
  private boolean restoring;

  private boolean awaitingMachine;

  /** The last task makes a change of role visible to other threads. */
  Applier(
      StateMachine<R> machine,
      RaftCore core,
      Loader loader,
      ReplicaExecutor executor,
      Runnable publish) {
    this.machine = machine;
    this.core = core;
    this.log = core.log();
    this.loader = loader;
    this.executor = executor;
    this.publish = publish;
  }

  long appliedIndex() {
    return appliedIndex;
  }

  /** The size of all that has been applied since the replica opened. */
  long appliedBytes() {
    return appliedBytes;
  }

  /** Present between {@code becameLeader} and {@code becameFollower}. */
  @Nullable TermWaiters<R> leadership() {
    return leadership;
  }

  /** Applies nothing until {@link #restored}. */
  void restoring() {
    restoring = true;
  }

  void restored(long index) {
    restoring = false;
    appliedIndex = index;
  }

  /** Catches up with the core. */
  void advance() {
    Leader leader = core.asLeader();
    if (leadership != null && !leadership.leader().equals(leader)) {
      stopLeading();
    }
    announceLeader();
    if (!restoring && !loading && !awaitingMachine && appliedIndex < log.commitIndex()) {
      applyNext();
    }
    if (leadership == null && leader != null && appliedIndex >= leader.startIndex()) {
      leadership = new TermWaiters<>(leader, log);
      machine.becameLeader(leader.term(), core.wasHandedOver());
      publish.run();
    }
    core.applied(appliedIndex);
  }

  void stopLeading() {
    TermWaiters<R> ended = leadership;
    if (ended != null) {
      leadership = null;
      publish.run();
      ended.end(core.knownLeader());
      machine.becameFollower();
    }
  }

  private void announceLeader() {
    NodeId known = core.knownLeader();
    if (!Objects.equals(known, announcedLeader)
        || (known != null && core.term() != announcedTerm)) {
      announcedLeader = known;
      announcedTerm = core.term();
      publish.run();
      machine.leaderChanged(known, announcedTerm);
    }
  }

  private void applyNext() {
    long last = Math.min(log.commitIndex(), appliedIndex + STEP_ENTRIES);
    List<Entry> recent = log.recent(appliedIndex + 1, last, STEP_BYTES);
    if (!recent.isEmpty()) {
      apply(recent);
      if (appliedIndex < log.commitIndex()) {
        executor.post(() -> {});
      }
      return;
    }
    loading = true;
    loader.load(
        appliedIndex + 1,
        last,
        STEP_BYTES,
        entries -> {
          loading = false;
          if (!restoring && !entries.isEmpty() && entries.getFirst().index() == appliedIndex + 1) {
            apply(entries);
          }
        });
  }

  private void apply(List<Entry> entries) {
    for (Entry entry : entries) {
      appliedIndex = entry.index();
      appliedBytes += entry.payload().length + Long.BYTES * 2;
      if (entry.kind() == Entry.Kind.COMMAND) {
        R result = machine.apply(entry);
        if (leadership != null) {
          leadership.applied(entry.index(), result);
        }
      }
    }
    if (appliedBytes >= stretchEndBytes) {
      endStretch();
    }
  }

  private void endStretch() {
    if (!lastStretchDone.isDone()) {
      awaitingMachine = true;
      lastStretchDone.thenRun(() -> executor.post(() -> awaitingMachine = false));
    }
    stretchEndBytes = appliedBytes + STRETCH_BYTES;
    lastStretchDone = machine.caughtUp();
  }
}
