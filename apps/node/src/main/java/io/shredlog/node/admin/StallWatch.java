package io.shredlog.node.admin;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Ends an answer whose caller has stopped taking it, once another wants its room. The JDK's server
 * has no time limit for one write, but closes the connection of a thread that is interrupted.
 */
final class StallWatch implements AutoCloseable {
  private static final int LOOKS_IN_A_LIMIT = 10;

  private final Thread writer = Thread.currentThread();
  private final Duration limit;
  private final BooleanSupplier roomIsWanted;
  private int stillLooks;
  private boolean closed;

  /** For the calling thread, which must also close it. */
  StallWatch(Duration limit, BooleanSupplier roomIsWanted) {
    this.limit = limit;
    this.roomIsWanted = roomIsWanted;
  }

  void begin() {
    long nanos = limit.dividedBy(LOOKS_IN_A_LIMIT).toNanos();
    CompletableFuture.delayedExecutor(nanos, TimeUnit.NANOSECONDS, Runnable::run)
        .execute(this::look);
  }

  synchronized void moved() {
    stillLooks = 0;
  }

  /**
   * Looks are counted, and not time, so that this node's own pause is not held against a caller.
   */
  private synchronized void look() {
    if (closed) {
      return;
    }
    if (++stillLooks > LOOKS_IN_A_LIMIT && roomIsWanted.getAsBoolean()) {
      writer.interrupt();
    } else {
      begin();
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    var _ = Thread.interrupted();
  }
}
