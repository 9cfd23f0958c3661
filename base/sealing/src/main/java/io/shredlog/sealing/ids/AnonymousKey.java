package io.shredlog.sealing.ids;

import io.shredlog.records.EventBatch;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Opening;
import java.time.Duration;
import java.util.Optional;

/**
 * The key of the anonymous events that were sealed on one day (UTC), and expire so long after its
 * end. Its id spells both out, so whoever has a sealed event can tell them.
 */
public record AnonymousKey(long epochDay, long expireSeconds) {
  /** Time to seal and audit the day's last events, however soon they expire. */
  private static final Duration LEAST_LIFE = Duration.ofMinutes(10);

  public static long dayOf(long epochMillis) {
    return Duration.ofMillis(epochMillis).toDays();
  }

  /** The key with that id, if it is one. A person's id passes for one once in 2^64. */
  public static Optional<AnonymousKey> of(KeyId id) {
    return id.hi() == spread(id.lo())
        ? Optional.of(new AnonymousKey(id.lo() >>> 40, id.lo() << 24 >>> 25))
        : Optional.empty();
  }

  /** The one that a sealed event is under, if any. */
  public static Optional<AnonymousKey> of(EventBatch sealed, int event) {
    var one = new EventBatch();
    one.add(sealed, event);
    var opening = new Opening();
    opening.collect(one, new KeyBatch());
    return opening.owners(0).stream().flatMap(id -> of(id).stream()).findFirst();
  }

  public static boolean is(KeyId id) {
    return of(id).isPresent();
  }

  public KeyId id() {
    long lo = epochDay << 40 | expireSeconds << 1;
    return new KeyId(spread(lo), lo);
  }

  /** When it is to be destroyed. */
  public long dueMillis() {
    return Duration.ofDays(epochDay + 1)
        .plusSeconds(Math.max(expireSeconds, LEAST_LIFE.toSeconds()))
        .toMillis();
  }

  private static long spread(long lo) {
    long mixed = ~lo * 0x9E3779B97F4A7C15L;
    return (mixed ^ (mixed >>> 32)) * 0x9E3779B97F4A7C15L;
  }
}
