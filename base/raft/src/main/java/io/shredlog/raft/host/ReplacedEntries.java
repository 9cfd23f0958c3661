package io.shredlog.raft.host;

import io.shredlog.env.Clock;
import io.shredlog.raft.StateMachine;
import io.shredlog.raft.core.RaftCore;
import java.time.Duration;

/**
 * Voters that were restored from images may have forgotten a leader, and would then elect a log
 * that ends in entries which it replaced. So where leaders leave successions, a candidate without a
 * sound majority drops those first. It belongs to the loop.
 */
final class ReplacedEntries {
  /** Long enough for the next try at an election. */
  private static final long GOOD_FOR_NANOS = Duration.ofSeconds(5).toNanos();

  private final Clock clock;
  private final StateMachine<?> machine;
  private final RaftCore core;
  private final ReplicaExecutor executor;
  private boolean asking;
  private long goneUntilNanos;

  ReplacedEntries(Clock clock, StateMachine<?> machine, RaftCore core, ReplicaExecutor executor) {
    this.clock = clock;
    this.machine = machine;
    this.core = core;
    this.executor = executor;
    goneUntilNanos = clock.nanos();
  }

  /** Whether the log is known to have none. If not, this sees to it for a later call. */
  boolean areGone() {
    if (!machine.leavesSuccessions()
        || !core.hasUncommittedEntries()
        || clock.nanos() - goneUntilNanos < 0) {
      return true;
    }
    if (!asking) {
      asking = true;
      executor.when(
          machine.successions(),
          successions -> core.dropReplaced(successions, this::dropped),
          _ -> asking = false);
    }
    return false;
  }

  private void dropped() {
    asking = false;
    goneUntilNanos = clock.nanos() + GOOD_FOR_NANOS;
  }
}
