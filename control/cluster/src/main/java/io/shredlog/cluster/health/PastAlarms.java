package io.shredlog.cluster.health;

import io.shredlog.cluster.Alarm;
import io.shredlog.env.Codec;
import io.shredlog.env.DiskFullException;
import io.shredlog.env.Env;
import io.shredlog.env.StoredFormat;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Keeps alarms about past events on the node's disk, so that a restart ends none. Thread-safe. */
final class PastAlarms {
  private static final String PATH = "alarms";
  private static final StoredFormat<Saved> FORMAT =
      new StoredFormat<>("SLAL", 1, Codec.cbor(Saved.class));

  private record Past(Alarm alarm, long raisedAtMillis, long lastsMillis) {
    /** A clock that was put back makes it last no longer than it first would have. */
    long millisLeft(long nowMillis) {
      return lastsMillis - Math.max(0, nowMillis - raisedAtMillis);
    }
  }

  private record Saved(List<Past> alarms) {}

  private final Env env;
  private final Map<String, Past> kept = new ConcurrentSkipListMap<>();
  private List<Past> written = List.of();
  // An earlier run's, until the cluster's time says what they have left.
  private List<Past> undated = List.of();
  private volatile Supplier<OptionalLong> agreedTime = OptionalLong::empty;

  PastAlarms(Env env) {
    this.env = env;
  }

  /** Gives each alarm that an earlier run left, with the time that it has left. Blocks. */
  synchronized void load(BiConsumer<Alarm, Duration> raise) {
    try {
      FORMAT.read(env.disk(), PATH).ifPresent(saved -> written = saved.alarms());
    } catch (StoredFormat.DamagedException _) {
      // The node's log still has them.
    }
    undated = written;
    giveUndated(env.clock().epochMillis(), raise);
  }

  void dateBy(Supplier<OptionalLong> time) {
    agreedTime = time;
  }

  /** Gives them once more when the cluster's time is known, since this clock may be wrong. */
  synchronized void date(BiConsumer<Alarm, Duration> remember) {
    OptionalLong now = agreedTime.get();
    if (now.isPresent()) {
      giveUndated(now.getAsLong(), remember);
      undated = List.of();
    }
  }

  private void giveUndated(long now, BiConsumer<Alarm, Duration> raise) {
    for (Past past : undated) {
      if (past.millisLeft(now) > 0 && !has(past.alarm().identity())) {
        raise.accept(past.alarm(), Duration.ofMillis(past.millisLeft(now)));
      }
    }
  }

  void add(Alarm alarm, Duration lasts) {
    long now = agreedTime.get().orElseGet(env.clock()::epochMillis);
    kept.put(alarm.identity(), new Past(alarm, now, lasts.toMillis()));
  }

  boolean has(String identity) {
    return kept.containsKey(identity);
  }

  /** Saves those that are still shown, if they have changed. Blocks. */
  synchronized void save(Map<String, ?> shown) {
    kept.keySet().removeIf(identity -> !shown.containsKey(identity));
    List<Past> now = Stream.concat(kept.values().stream(), undated.stream()).toList();
    try {
      if (!now.equals(written)) {
        FORMAT.write(env.disk(), PATH, new Saved(now));
        written = now;
      }
    } catch (DiskFullException _) {
      // The next call tries again.
    }
  }
}
