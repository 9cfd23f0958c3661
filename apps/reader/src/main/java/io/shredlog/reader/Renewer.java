package io.shredlog.reader;

import io.shredlog.env.Clock;
import io.shredlog.sealing.lending.Lending;
import io.shredlog.sealing.lending.Lending.Renewal;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Keeps a lease alive on a thread of its own. A node holds each renewal until it has news. */
final class Renewer implements AutoCloseable {
  private static final Duration AFTER_FAILURE = Duration.ofMillis(100);
  private static final Duration BETWEEN_RENEWALS = Duration.ofMillis(20);

  private final Lender lender;
  private final LeasedKeys keys;
  private final Clock clock;
  private String holder = "";
  private volatile @Nullable ReaderException lastFailure;
  private volatile boolean closed;

  Renewer(Lender lender, LeasedKeys keys, Clock clock) {
    this.lender = lender;
    this.keys = keys;
    this.clock = clock;
  }

  void start() {
    Thread.ofPlatform().daemon().name("shredlog-reader-lease").start(this::run);
  }

  private void run() {
    while (!closed) {
      renew();
      LockSupport.parkNanos((lastFailure == null ? BETWEEN_RENEWALS : AFTER_FAILURE).toNanos());
    }
    keys.close();
  }

  void renew() {
    keys.wipeIfDue();
    if (keys.position() == Lending.NO_POSITION) {
      // An unanswered try may have begun a lease at a later position, which the ledger would keep.
      holder = UUID.randomUUID().toString();
    }
    long askedAtNanos = clock.nanos();
    try {
      keys.apply(lender.renew(new Renewal(holder, keys.position())), askedAtNanos);
      lastFailure = null;
    } catch (ReaderException e) {
      lastFailure = e;
    }
  }

  /** Why there is no lease. */
  ReaderException failure() {
    ReaderException cause = lastFailure;
    return cause != null
        ? cause
        : new ReaderException("The cluster has granted no lease.", true, null);
  }

  boolean isClosed() {
    return closed;
  }

  @Override
  public void close() {
    closed = true;
    keys.close();
  }
}
