package io.shredlog.transactions;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The connection on which a request came.
 *
 * @param greeted whether its client waited for an answer there before it sent this, as most do for
 *     the versions of the API. Otherwise the connection may have been held up together with the
 *     request.
 */
public record Caller(long connection, boolean greeted) {
  private static final AtomicLong CONNECTIONS = new AtomicLong();

  /** A number that is higher than that of every connection so far. */
  public static long nextConnection() {
    return CONNECTIONS.incrementAndGet();
  }
}
