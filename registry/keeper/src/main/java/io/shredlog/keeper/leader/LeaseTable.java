package io.shredlog.keeper.leader;

import io.shredlog.keeper.ledger.LedgerCalls;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The leases that one leader has granted, and the barrier that a holder must have reached to get a
 * whole one. Not thread-safe.
 *
 * <p>Invariant: no lease that may still be valid is behind a position that {@link #pass} returned.
 */
final class LeaseTable {
  private static final long GRACE_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long LONGEST_NANOS = LedgerCalls.LONGEST_LEASE.toNanos();
  private static final long LEAST_PACE_PER_SECOND = 5_000;
  private static final int MOST_LEASES = 100_000;
  private static final String UNKNOWN = "any that the last leader granted";

  private record Lease(String holder, long position, long expiresAtNanos, long askedAtNanos) {}

  /** The barrier left a position. */
  private record Move(long from, long atNanos) {}

  private record End(long position, long atNanos) {}

  private final Map<String, Lease> leases = new HashMap<>();
  private final TreeSet<Lease> byExpiry = new TreeSet<>(LeaseTable::compareExpiry);
  // How many leases are at each position.
  private final TreeMap<Long, Integer> positions = new TreeMap<>();
  private final ArrayDeque<End> recentEnds = new ArrayDeque<>();
  // Those of the last lease's length, oldest first.
  private final ArrayDeque<Move> moves = new ArrayDeque<>();
  private long endBeforeGrace;
  private long floor;
  private long barrier;
  private long tickedAtNanos;

  /** Starts from the position that the ledger records all leases as having passed. */
  LeaseTable(long passed, long nowNanos) {
    floor = passed;
    barrier = passed;
    tickedAtNanos = nowNanos;
  }

  /** Assumes that an earlier leader has just granted a lease at the oldest position allowed. */
  void assumeUnknownLease(long nowNanos) {
    grant(UNKNOWN, barrier, nowNanos);
  }

  /** Each lease that may still be valid, with its position. */
  Map<String, Long> positions(long nowNanos) {
    expire(nowNanos);
    var all = new TreeMap<String, Long>();
    leases.forEach((holder, lease) -> all.put(holder, lease.position));
    return all;
  }

  /** Learns all that earlier leaders may have granted, and takes it as granted just now. */
  void replaceUnknownLease(Map<String, Long> earlier, long nowNanos) {
    expire(nowNanos);
    Lease unknown = leases.get(UNKNOWN);
    if (unknown != null) {
      remove(unknown);
      earlier.forEach(
          (holder, position) -> {
            if (!leases.containsKey(holder)) {
              add(new Lease(holder, position, nowNanos + LONGEST_NANOS, nowNanos));
            }
          });
    }
  }

  /**
   * Records a lease, and says by how much it is short of a whole one. A holder that is behind the
   * barrier gets the lease that it could have had as the barrier passed it. So one that keeps pace
   * some seconds behind is never without, and delays no erasure more than one that has stopped.
   */
  OptionalLong grant(String holder, long position, long nowNanos) {
    Lease old = leases.get(holder);
    OptionalLong shortBy = sinceBarrierPassed(position, nowNanos);
    if (shortBy.isEmpty() || (leases.size() >= MOST_LEASES && old == null)) {
      return OptionalLong.empty();
    }
    long reached = position;
    long expiry = nowNanos - shortBy.getAsLong() + LONGEST_NANOS;
    if (old != null) {
      remove(old);
      reached = Math.max(reached, old.position);
      expiry += Math.max(0, old.expiresAtNanos - expiry);
    }
    add(new Lease(holder, reached, expiry, nowNanos));
    return shortBy;
  }

  private OptionalLong sinceBarrierPassed(long position, long nowNanos) {
    if (position >= barrier) {
      return OptionalLong.of(0);
    }
    if (position < floor) {
      return OptionalLong.empty();
    }
    return moves.reversed().stream()
        .filter(move -> move.from <= position)
        .mapToLong(move -> nowNanos - move.atNanos)
        .findFirst();
  }

  private void add(Lease lease) {
    leases.put(lease.holder, lease);
    byExpiry.add(lease);
    positions.merge(lease.position, 1, Integer::sum);
  }

  /** How far, up to a limit, every lease has got. No lease is granted behind that from now on. */
  long pass(long limit, long nowNanos) {
    expire(nowNanos);
    long passed = Math.min(limit, slowest());
    floor = Math.max(floor, passed);
    barrier = Math.max(barrier, passed);
    return passed;
  }

  /**
   * Moves the barrier. It follows the faster half of the holders, so a storm that slows them all
   * lapses nobody, while a lone straggler soon loses its lease and stops holding erasures up. It
   * also has a least pace, so that holders which are all stuck can't do so for ever.
   */
  void tick(long end, long nowNanos) {
    expire(nowNanos);
    recentEnds.add(new End(end, nowNanos));
    while (nowNanos - recentEnds.getFirst().atNanos >= GRACE_NANOS) {
      endBeforeGrace = recentEnds.removeFirst().position;
    }
    long paced = barrier + LEAST_PACE_PER_SECOND * (nowNanos - tickedAtNanos) / 1_000_000_000;
    long next = Math.min(endBeforeGrace, Math.max(median(), paced));
    if (next > barrier) {
      moves.add(new Move(barrier, nowNanos));
      barrier = next;
    }
    tickedAtNanos = nowNanos;
  }

  /** The holders that have yet to reach a position. */
  List<String> behind(long position) {
    return byExpiry.stream().filter(lease -> lease.position < position).map(Lease::holder).toList();
  }

  /** Whether any of those is still renewing its lease. */
  boolean anyRenewingBehind(long position, long nowNanos) {
    return slowest() < position
        && byExpiry.stream()
            .anyMatch(
                lease -> lease.position < position && nowNanos - lease.askedAtNanos < GRACE_NANOS);
  }

  /** The least position of any lease. */
  long slowest() {
    return positions.isEmpty() ? Long.MAX_VALUE : positions.firstKey();
  }

  int size() {
    return leases.size();
  }

  private void expire(long nowNanos) {
    while (!byExpiry.isEmpty() && nowNanos - byExpiry.first().expiresAtNanos >= 0) {
      remove(byExpiry.first());
    }
    while (!moves.isEmpty() && nowNanos - moves.getFirst().atNanos >= LedgerCalls.LEASE.toNanos()) {
      moves.removeFirst();
    }
  }

  private static int compareExpiry(Lease one, Lease other) {
    long difference = one.expiresAtNanos - other.expiresAtNanos;
    return difference != 0 ? Long.signum(difference) : one.holder.compareTo(other.holder);
  }

  private void remove(Lease lease) {
    leases.remove(lease.holder);
    byExpiry.remove(lease);
    positions.computeIfPresent(lease.position, (_, count) -> count == 1 ? null : count - 1);
  }

  private long median() {
    int seen = 0;
    for (var position : positions.entrySet()) {
      seen += position.getValue();
      if (seen > leases.size() / 2) {
        return position.getKey();
      }
    }
    return 0;
  }
}
