package io.shredlog.transactions;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The connection on which a request came.
 *
 * @param greeted whether its client waited for an answer there before it sent this, as most do for
 *     the versions of the API. Otherwise the connection may have been held up together with the
 *     request.
 * @param vetted whether it names participants, and its commit will need the partitions among them
 *     to {@linkplain Participant#vouchesFor vouch for it}
 */
public record Caller(long connection, boolean greeted, boolean vetted) {
  private static final AtomicLong CONNECTIONS = new AtomicLong();

  public Caller(long connection, boolean greeted) {
    this(connection, greeted, false);
  }

  /** A number that is higher than that of every connection so far. */
  public static long nextConnection() {
    return CONNECTIONS.incrementAndGet();
  }
}
