package io.shredlog.transactions;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Tells requests that were sent after it was made from those that were only delayed until then. A
 * request names no transaction, so a delayed one would count for its producer's next.
 *
 * <p>A client that gives up waiting closes its connection. So a request is recent if it comes on
 * the connection that the client was using, or on one opened since. Any other is refused once,
 * retriably: a client asks again, and a request that was given up never does. Thread-safe.
 */
public final class Challenge {
  private static final int MOST_CONNECTIONS = 16;

  private final long madeAt = Caller.nextConnection();
  private final SequencedSet<Long> live = new LinkedHashSet<>();

  /** One that is made while a request is being answered on a connection. */
  public static Challenge answering(Caller caller) {
    var challenge = new Challenge();
    challenge.live.add(caller.connection());
    return challenge;
  }

  /** Whether the request counts. If not, its sender must be told to ask again. */
  public synchronized boolean admits(Caller caller) {
    if ((caller.greeted() && caller.connection() > madeAt) || !live.add(caller.connection())) {
      return true;
    }
    if (live.size() > MOST_CONNECTIONS) {
      live.removeFirst();
    }
    return false;
  }
}
