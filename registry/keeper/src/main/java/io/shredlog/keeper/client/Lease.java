package io.shredlog.keeper.client;

import io.shredlog.cluster.time.LeaseGate;
import io.shredlog.env.Clock;
import io.shredlog.env.Env;
import io.shredlog.env.Loop;
import io.shredlog.env.Threads;
import io.shredlog.keeper.ErasureEntries;
import io.shredlog.keeper.LeaseHolder;
import io.shredlog.keeper.ledger.LedgerCalls;
import java.time.Duration;

/**
 * Follows the ledger and renews a lease. The two use separate calls and lanes, so that no storm of
 * erasure entries delays a renewal.
 */
final class Lease implements LeaseHolder {
  private static final Duration RENEW_EVERY = Duration.ofMillis(400);
  private static final Duration RETRY_AFTER = Duration.ofMillis(100);
  private static final long OVERDUE_AFTER_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long WIPE_AFTER_NANOS = Duration.ofSeconds(10).toNanos();

  /** However fast erasures come, the leader hears of progress 2,500 times a second at most. */
  private static final Duration REST_PER_HOLDER = Duration.ofNanos(400_000);

  private static final int ERASURE_ENTRIES_PER_TURN = 2048;

  /**
   * Each publication in a storm spoils every opened page, so consumers get events only in between.
   */
  private static final long PUBLISH_EVERY_NANOS = Duration.ofMillis(500).toNanos();

  /** Of patient renewals, and of the others. */
  private static final int MOST_IN_FLIGHT = 3;

  private final Clock clock;
  private final Threads threads;
  private final Loop loop;
  private final Loop sinkLoop;
  private final LedgerClient ledger;
  private final Relay relay;
  private final Sink sink;
  private final LeaseGate gate;
  private final String holder;

  // Invariant: this is when a granted renewal was asked for or earlier, never when it was answered,
  // so that a reply delayed past an erasure starts no fresh lease.
  private volatile long renewedAtNanos;
  private volatile long position;
  private volatile boolean closed;
  private boolean wiped = true;
  private int renewalsInFlight;
  private int patientInFlight;
  private long reportedPosition;
  private long lastAskedAtNanos;
  private int holders;
  private boolean resting;

  private Lease(Env env, LedgerClient ledger, Relay relay, Sink sink, LeaseGate gate) {
    this.gate = gate;
    this.relay = relay;
    this.clock = env.clock();
    this.threads = env.threads();
    this.loop = env.threads().controlLoop();
    this.sinkLoop = env.threads().sharedLoop();
    this.ledger = ledger;
    this.sink = sink;
    this.holder = "node " + env.self() + " (" + env.entropy().hex(8) + ")";
    this.renewedAtNanos = clock.nanos() - WIPE_AFTER_NANOS;
  }

  static Lease start(Env env, LedgerClient ledger, Relay relay, Sink sink, LeaseGate gate) {
    var lease = new Lease(env, ledger, relay, sink, gate);
    lease.loop.execute(
        () -> {
          lease.follow();
          lease.tick();
        });
    return lease;
  }

  @Override
  public boolean valid() {
    return !closed && gate.holds(renewedAtNanos, LedgerCalls.LEASE);
  }

  @Override
  public boolean overdue() {
    return clock.nanos() - renewedAtNanos >= OVERDUE_AFTER_NANOS;
  }

  @Override
  public long position() {
    return position;
  }

  @Override
  public void close() {
    closed = true;
  }

  private void tick() {
    if (!closed) {
      wipeIfDue();
      boolean justAsked = valid() && clock.nanos() - lastAskedAtNanos < RENEW_EVERY.toNanos() / 2;
      if (!justAsked && renewalsInFlight < 2 * MOST_IN_FLIGHT) {
        renew();
      }
      loop.after(valid() ? RENEW_EVERY : RENEW_EVERY.dividedBy(2), this::tick);
    }
  }

  private void wipeIfDue() {
    if (!wiped && clock.nanos() - renewedAtNanos >= WIPE_AFTER_NANOS) {
      wiped = true;
      sinkLoop.execute(sink::wipe);
    }
  }

  /** Nothing tells a slow keeper from a silent one, so half of the open renewals assume each. */
  private void renew() {
    long askedAtNanos = clock.nanos();
    lastAskedAtNanos = askedAtNanos;
    reportedPosition = position;
    boolean patient = 2 * patientInFlight < renewalsInFlight;
    countInFlight(patient, 1);
    loop.when(
        ledger.renew(holder, reportedPosition, patient),
        reply -> {
          countInFlight(patient, -1);
          sink.heardOfEpoch(reply.epoch());

          if (reply.granted()) {
            countFrom(askedAtNanos);
          } else if (reply.shortByNanos() != null) {
            countFrom(askedAtNanos - reply.shortByNanos());
          }
          holders = reply.holders();
          relay.heardOfEnd(reply.end());

          reportProgress();
        },
        _ -> countInFlight(patient, -1));
  }

  private void countFrom(long nanos) {
    if (nanos - renewedAtNanos > 0) {
      renewedAtNanos = nanos;
      wiped = false;
    }
  }

  private void countInFlight(boolean patient, int change) {
    renewalsInFlight += change;
    patientInFlight += patient ? change : 0;
  }

  private void reportProgress() {
    if (renewalsInFlight == 0 && position > reportedPosition && !closed && !resting) {
      renew();
      resting = true;
      loop.after(
          REST_PER_HOLDER.multipliedBy(Math.min(holders, 1000)),
          () -> {
            resting = false;
            reportProgress();
          });
    }
  }

  private void follow() {
    if (!closed) {
      sinkLoop.when(
          relay.after(position),
          all -> applyFrom(0, all, clock.nanos()),
          _ -> loop.after(RETRY_AFTER, this::follow));
    }
  }

  /** A storm is applied in parts, so that the loop's other work gets its turn. */
  private void applyFrom(int first, ErasureEntries all, long sinceNanos) {
    if (first == all.size() || closed) {
      follow();
      return;
    }
    int end = Math.min(all.size(), first + ERASURE_ENTRIES_PER_TURN);
    ErasureEntries part = all.slice(first, end);
    if (part.size() == ERASURE_ENTRIES_PER_TURN) {
      threads.noteLongList();
    }
    sink.apply(part);
    long now = clock.nanos();
    boolean due = end == all.size() || now - sinceNanos >= PUBLISH_EVERY_NANOS;
    if (due) {
      sink.publish();
      position = part.through();
      loop.execute(this::reportProgress);
    }
    sinkLoop.execute(() -> applyFrom(end, all, due ? now : sinceNanos));
  }
}
