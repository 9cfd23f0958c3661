package io.shredlog.keeper.leader;

import io.shredlog.cluster.NodeInfo;
import io.shredlog.env.Env;
import io.shredlog.env.Loop;
import io.shredlog.env.Refusal;
import io.shredlog.env.Timer;
import io.shredlog.keeper.ledger.Command;
import io.shredlog.keeper.ledger.LedgerCalls.Outcome;
import io.shredlog.keeper.ledger.LedgerState;
import io.shredlog.raft.Replica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * One spell of leading the ledger. All that a leader knows beyond the ledger hangs on it, lives on
 * the ledger's loop, and ends with it: no callback given here runs afterwards.
 */
final class Term {
  private record Waiter(BooleanSupplier ready, long untilNanos, CompletableFuture<Boolean> woken) {}

  private final KeeperSetup setup;
  private final Replica<CompletableFuture<Outcome>> replica;
  private final long number;
  private final LedgerState state;
  private final Runnable onChange;
  private final List<Timer> timers = new ArrayList<>();
  private List<Waiter> waiters = new ArrayList<>();
  private boolean changeQueued;
  private boolean ended;

  Term(
      KeeperSetup setup,
      Replica<CompletableFuture<Outcome>> replica,
      long number,
      LedgerState state,
      Runnable onChange) {
    this.setup = setup;
    this.replica = replica;
    this.number = number;
    this.state = state;
    this.onChange = onChange;
  }

  long number() {
    return number;
  }

  KeeperSetup setup() {
    return setup;
  }

  Env env() {
    return setup.env();
  }

  LedgerState state() {
    return state;
  }

  Replica<?> replica() {
    return replica;
  }

  Loop loop() {
    return setup.loop();
  }

  boolean ended() {
    return ended;
  }

  long nanos() {
    return env().clock().nanos();
  }

  /** The nodes that should be the keepers. */
  List<NodeInfo> keepers() {
    return setup.intended().get();
  }

  CompletableFuture<Outcome> propose(Command command) {
    return replica.propose(number, Command.FORMAT.encode(command)).thenCompose(applied -> applied);
  }

  <T> void when(CompletableFuture<T> future, Consumer<T> success, Consumer<Throwable> failure) {
    loop()
        .when(
            future,
            value -> unlessEnded(() -> success.accept(value)),
            error -> unlessEnded(() -> failure.accept(error)));
  }

  void every(Duration period, Runnable task) {
    timers.add(loop().every(period, task));
  }

  /** Completes with whether the condition held, once it does or the time is up. */
  CompletableFuture<Boolean> await(BooleanSupplier condition, Duration limit) {
    if (condition.getAsBoolean()) {
      return CompletableFuture.completedFuture(true);
    }
    if (ended) {
      return CompletableFuture.failedFuture(Refusal.notLeader(null));
    }
    var waiter = new Waiter(condition, nanos() + limit.toNanos(), new CompletableFuture<>());
    waiters.add(waiter);
    return waiter.woken;
  }

  /** Has the leader look at everything again, once for any number of changes. */
  void changed() {
    if (!changeQueued) {
      changeQueued = true;
      loop().execute(() -> unlessEnded(this::review));
    }
  }

  void end() {
    ended = true;
    timers.forEach(Timer::cancel);
    waiters.forEach(waiter -> waiter.woken.completeExceptionally(Refusal.notLeader(null)));
    waiters.clear();
  }

  private void review() {
    changeQueued = false;
    onChange.run();
    List<Waiter> waiting = waiters;
    waiters = new ArrayList<>();
    long now = nanos();
    for (Waiter waiter : waiting) {
      boolean ready = waiter.ready.getAsBoolean();
      if (ready || now - waiter.untilNanos >= 0) {
        waiter.woken.complete(ready);
      } else {
        waiters.add(waiter);
      }
    }
  }

  private void unlessEnded(Runnable task) {
    if (!ended) {
      task.run();
    }
  }
}
