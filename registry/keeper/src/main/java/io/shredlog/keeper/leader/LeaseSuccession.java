package io.shredlog.keeper.leader;

import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Passes a leader's leases to the leader of the very next term, which then need not wait out leases
 * that it knows nothing of. Runs on the ledger's loop.
 *
 * <p>They are all the leases there can be: a table that is passed on grants no more, no leader came
 * between the two, and the table itself accounts for every leader before it.
 */
final class LeaseSuccession {
  static final Method<Long, Leases> ASK =
      Method.of("ledger.former-leases", Method.Lane.LIVE, Long.class, Leases.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** Each holder's position, as a term ended. */
  record Leases(long term, Map<String, Long> positions) {}

  private @Nullable Leases left;

  /** This node has stopped leading. */
  void ended(KeyDestruction leadership) {
    Term term = leadership.term;
    left = new Leases(term.number(), leadership.leases.positions(term.nanos()));
  }

  /** The leases of a term that this process led, and no longer does. */
  Leases of(long term) {
    if (left == null || left.term() != term) {
      throw Refusal.notFound("This keeper has no leases of that term.");
    }
    return left;
  }

  /** Asks whoever led before. If nobody answers, the new leader just waits. */
  void inherit(KeyDestruction leadership) {
    Term term = leadership.term;
    for (NodeId keeper : term.replica().status().membership().all()) {
      term.when(
          term.env().rpc().call(keeper, ASK, term.number() - 1, TIMEOUT),
          leases -> {
            leadership.leases.replaceUnknownLease(leases.positions(), term.nanos());
            term.changed();
          },
          _ -> {});
    }
  }
}
