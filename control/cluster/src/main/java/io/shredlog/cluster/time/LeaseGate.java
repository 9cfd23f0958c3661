package io.shredlog.cluster.time;

import io.shredlog.env.Clock;
import io.shredlog.env.Env;
import io.shredlog.env.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;

/**
 * Says whether one of this node's leases holds. Thread-safe.
 *
 * <p>Invariant: a lease holds only if it was asked for after the first of an unbroken series of
 * readings of other nodes' clocks. So {@link ClockPauseDetector} can see any pause since.
 */
public final class LeaseGate {
  /** Readings that come this soon after the first of a series count as first ones too. */
  static final Duration GATHER_FOR = Duration.ofMillis(50);

  private final Clock clock;
  private final Loop loop;
  private final BooleanSupplier isSoleController;
  private final List<Series> series = new CopyOnWriteArrayList<>();
  private final List<Series> ofKeepers = new CopyOnWriteArrayList<>();
  private final List<Runnable> renewals = new CopyOnWriteArrayList<>();

  public LeaseGate(Env env, BooleanSupplier isSoleController) {
    clock = env.clock();
    loop = env.threads().controlLoop();
    this.isSoleController = isSoleController;
  }

  /** For a lease that the keepers gave, which was asked for at that time. */
  public boolean holds(long askedNanos, Duration length) {
    long now = clock.nanos();
    return now - askedNanos < length.toNanos()
        && isWatched(series, askedNanos, now)
        && isWatched(ofKeepers, askedNanos, now);
  }

  /**
   * For a lease on metadata. The controller's only voter gives that to itself, and may have nobody
   * to ask the time. No metadata changes while it is paused.
   */
  public boolean holdsOnMetadata(long askedNanos, Duration length) {
    long now = clock.nanos();
    return now - askedNanos < length.toNanos()
        && (isWatched(series, askedNanos, now) || isSoleController.getAsBoolean());
  }

  /** Runs that on the control loop whenever a series has begun, and so a new lease would hold. */
  public void onOpening(Runnable renew) {
    renewals.add(renew);
  }

  /** From now on, leases also need this series, which a silence of that length breaks. */
  Series require(Duration silence) {
    var required = new Series(silence.toNanos());
    series.add(required);
    return required;
  }

  /** The same, for only the leases that the keepers alone can give. */
  Series requireOfKeepers(Duration silence) {
    var required = new Series(silence.toNanos());
    ofKeepers.add(required);
    return required;
  }

  private static boolean isWatched(List<Series> required, long askedNanos, long now) {
    for (Series one : required) {
      if (!one.covers(askedNanos, now)) {
        return false;
      }
    }
    return true;
  }

  /** When other nodes' clocks have been read. Its owner makes one change at a time. */
  final class Series {
    private final long silenceNanos;
    private volatile long beganNanos;
    private volatile long heardNanos;
    private volatile long excusedNanos;

    private Series(long silenceNanos) {
      this.silenceNanos = silenceNanos;
      heardNanos = clock.nanos() - silenceNanos;
      excusedNanos = heardNanos;
    }

    boolean isBroken(long now) {
      return silentNanos(now) >= silenceNanos;
    }

    long silentNanos(long now) {
      return now - heardNanos;
    }

    /** First readings are believed, so no lease from before them may hold. */
    void begin(long now) {
      beganNanos = isExcused(now) ? now - silenceNanos : now + GATHER_FOR.toNanos();
      loop.after(GATHER_FOR.plusMillis(1), () -> renewals.forEach(Runnable::run));
    }

    void heard(long now) {
      heardNanos = now;
    }

    /** A node that its metadata doesn't list yet has nobody to ask the time. */
    void excuse() {
      excusedNanos = clock.nanos();
    }

    private boolean isExcused(long now) {
      return now - excusedNanos < silenceNanos;
    }

    private boolean covers(long askedNanos, long now) {
      return isBroken(now) ? isExcused(now) : askedNanos - beganNanos >= 0;
    }
  }
}
