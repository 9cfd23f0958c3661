package io.shredlog.raft.host;

import io.shredlog.env.NodeId;
import io.shredlog.raft.Entry;
import io.shredlog.raft.StateMachine;
import io.shredlog.raft.core.Leader;
import io.shredlog.raft.core.RaftCore;
import io.shredlog.raft.core.RaftLog;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tells the state machine, in order, what was committed and who leads. */
final class Applier<R> {
  /** Applied in one step, so that other groups on the loop get their turn. */
  private static final int STEP_BYTES = 512 << 10;

  /** Small entries cost far more than their bytes, above all while their code is cold. */
  private static final int STEP_ENTRIES = 256;

  private static final Duration REST = Duration.ofNanos(100_000);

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
  private @Nullable Entry preparing;
  private long announcedTerm;
  private long appliedIndex;
  private long appliedBytes;
  private long offeredIndex;
  private boolean loading;
  private boolean restoring;

  /** Between two slices of a command, while all that had queued on the loop has its turn. */
  private boolean resting;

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
    preparing = null;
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
    if (!restoring && !loading && !resting && appliedIndex < log.commitIndex()) {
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
    List<Entry> recent =
        preparing != null ? List.of(preparing) : log.recent(appliedIndex + 1, last, STEP_BYTES);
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

  private void offerToOvertake(long slowIndex) {
    TermWaiters<R> waiters = leadership;
    if (waiters == null) {
      return;
    }
    offeredIndex = Math.max(offeredIndex, slowIndex);
    for (Entry later : log.recent(offeredIndex + 1, log.commitIndex(), STEP_BYTES)) {
      offeredIndex = later.index();
      if (later.kind() == Entry.Kind.COMMAND) {
        machine.overtake(later).ifPresent(result -> waiters.overtook(later.index(), result));
      }
    }
  }

  private void apply(List<Entry> entries) {
    for (Entry entry : entries) {
      preparing = entry.kind() == Entry.Kind.COMMAND && !machine.prepare(entry) ? entry : null;
      if (leadership != null) {
        leadership.setPreparing(preparing != null);
      }
      if (preparing != null) {
        offerToOvertake(entry.index());
        resting = true;
        // A timer, unlike a task, lets the loop read its sockets first.
        executor.after(REST, () -> resting = false);
        return;
      }
      appliedIndex = entry.index();
      appliedBytes += entry.payload().length + Long.BYTES * 2;
      if (entry.kind() == Entry.Kind.COMMAND) {
        R result = machine.apply(entry);
        if (leadership != null) {
          leadership.applied(entry.index(), result);
        }
      }
    }
  }
}
