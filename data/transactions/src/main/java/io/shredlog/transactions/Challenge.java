package io.shredlog.transactions;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Takes a producer's requests in the order in which it sent them. A request names no transaction,
 * so a delayed one would count for the next.
 *
 * <p>A client that gives up waiting closes its connection. So it has one current connection, and a
 * request counts if it comes there, or on one opened since. Any other is refused, retriably, until
 * the same request comes again there: one that was given up never does. It belongs to one loop.
 */
public final class Challenge {
  private static final int MOST_REFUSALS = 16;

  private record Refused(long connection, int requestHash) {}

  private final SequencedSet<Refused> refused = new LinkedHashSet<>();
  private long current = -1;

  /** Connections with higher numbers were opened after the current one became so. */
  private long since;

  /** One that knows of no current connection, and doubts all those up to a number. */
  public Challenge(long since) {
    this.since = since;
  }

  /** Whether the request counts. If not, its sender must be told to ask again. */
  public boolean admits(Caller caller, Object request) {
    if (caller.connection() == current) {
      return true;
    }
    // A refusal makes the vetting abort the transaction, which is the worst that a late add does.
    boolean trusted =
        (caller.greeted() && caller.connection() > since) || (caller.vetted() && current < 0);
    if (!trusted && refused.add(new Refused(caller.connection(), request.hashCode()))) {
      if (refused.size() > MOST_REFUSALS) {
        refused.removeFirst();
      }
      return false;
    }
    current = caller.connection();
    since = Caller.nextConnection();
    refused.clear();
    return true;
  }
}
