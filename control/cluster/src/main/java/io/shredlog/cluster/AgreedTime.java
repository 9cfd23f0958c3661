package io.shredlog.cluster;

import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The time by which things expire: one that most of this node and a few others have reached, so
 * that no one wrong clock destroys anything. Thread-safe.
 */
public final class AgreedTime {
  /** Why a request must be sent again while no time is {@link #known}. */
  public static final String UNKNOWN =
      "This node has yet to hear another's clock that agrees with its own. Try again.";

  private static final Method<Nothing, Long> NOW =
      Method.of("clock.now", Method.Lane.CONTROL, Nothing.class, Long.class);
  private static final int WITNESSES = 4;
  private static final Duration ASK_EVERY = Duration.ofSeconds(5);
  private static final Duration FIRST_ASKED_AFTER = Duration.ofSeconds(1);
  private static final Duration URGENTLY_ASK_EVERY = Duration.ofMillis(100);
  private static final int URGENT_TRIES = 20;
  private static final long TRUSTED_NANOS = Duration.ofSeconds(30).toNanos();
  private static final Duration MOST_SKEW = Duration.ofMinutes(5);

  /** Another node's clock, and this one's steady time when that was heard. */
  private record Reading(long epochMillis, long atNanos) {
    long at(long nanos) {
      return epochMillis + Duration.ofNanos(nanos - atNanos).toMillis();
    }
  }

  private final Env env;
  private final Metadata metadata;
  private final KeeperDirectory keepers;
  private final Alarms alarms;
  private final Map<NodeId, Reading> readings = new ConcurrentHashMap<>();
  private volatile @Nullable Reading lastSound;
  private int turn;

  AgreedTime(Env env, Metadata metadata, KeeperDirectory keepers, Alarms alarms) {
    this.keepers = keepers;
    this.env = env;
    this.metadata = metadata;
    this.alarms = alarms;
    env.rpc().serve(NOW, (_, _) -> CompletableFuture.completedFuture(env.clock().epochMillis()));
    Loop loop = env.threads().controlLoop();
    loop.after(FIRST_ASKED_AFTER, this::ask);
    loop.every(ASK_EVERY, this::ask);
  }

  /**
   * In milliseconds since the epoch, or nothing while no other node is heard. If there is no other,
   * this node's clock is all that there is to go by.
   */
  public OptionalLong reached() {
    long[] times = times();
    Image image = metadata.image();
    return times.length == 1 && image.sizeOf(NodeInfo.TABLE) > 1
        ? OptionalLong.empty()
        : OptionalLong.of(median(times));
  }

  /**
   * For dating what will expire. While too few clocks are heard to outvote a wrong one, it runs on
   * from the last time that enough were. Before that there is none.
   */
  public OptionalLong known() {
    long[] times = times();
    Reading last = lastSound;
    if (isSound(times)) {
      return OptionalLong.of(median(times));
    } else if (last != null) {
      return OptionalLong.of(last.at(env.clock().nanos()));
    }
    return OptionalLong.empty();
  }

  /**
   * The {@link #known} time. If there is none, or this node's clock is far from it, the others may
   * have been set too, so those who answer again count first.
   */
  public CompletableFuture<Long> awaitKnown() {
    OptionalLong known = known();
    return known.isPresent() && !isSkewed(known.getAsLong())
        ? CompletableFuture.completedFuture(known.getAsLong())
        : awaitHeardSince(env.clock().nanos(), URGENT_TRIES);
  }

  private CompletableFuture<Long> awaitHeardSince(long sinceNanos, int tries) {
    long[] times = timesSince(sinceNanos);
    if (isSound(times)) {
      return CompletableFuture.completedFuture(median(times));
    } else if (tries == 0) {
      return Futures.done().thenApply(_ -> known().orElseThrow(() -> Refusal.unavailable(UNKNOWN)));
    }
    Loop loop = env.threads().controlLoop();
    loop.execute(() -> ask(tries < URGENT_TRIES ? 1 : 0));
    return loop.sleep(URGENTLY_ASK_EVERY).thenCompose(_ -> awaitHeardSince(sinceNanos, tries - 1));
  }

  /** Where a wrong time does no harm: the {@link #known} time, or else this node's own. */
  public long bestGuess() {
    return known().orElseGet(env.clock()::epochMillis);
  }

  /** This node's clock and those lately heard, in order. */
  private long[] times() {
    return timesSince(env.clock().nanos() - TRUSTED_NANOS);
  }

  private long[] timesSince(long sinceNanos) {
    long now = env.clock().nanos();
    return LongStream.concat(
            LongStream.of(env.clock().epochMillis()),
            readings.values().stream()
                .filter(reading -> reading.atNanos - sinceNanos > 0)
                .mapToLong(reading -> reading.at(now)))
        .sorted()
        .toArray();
  }

  private static long median(long[] times) {
    return times[(times.length - 1) / 2];
  }

  /** Whether their median is right even if one of them is wrong. */
  private static boolean isSound(long[] times) {
    return times.length > 2 || (times.length == 2 && times[1] - times[0] <= MOST_SKEW.toMillis());
  }

  private void ask() {
    ask(0);
  }

  /** Asks those who answered last time and, in place of the silent, the next nodes in turn. */
  private void ask(int leastOthers) {
    long now = env.clock().nanos();
    readings.values().removeIf(reading -> now - reading.atNanos >= TRUSTED_NANOS);
    checkOwnClock();
    List<NodeId> known = readings.keySet().stream().sorted().toList();
    known.forEach(this::ask);
    int wanted = Math.max(leastOthers, WITNESSES - known.size());
    if (wanted > 0) {
      List<NodeId> others =
          Stream.concat(metadata.image().all(NodeInfo.TABLE).stream(), keepers.all().stream())
              .map(NodeInfo::id)
              .distinct()
              .filter(id -> !id.equals(env.self()) && !known.contains(id))
              .sorted(
                  Comparator.comparing((NodeId id) -> id.compareTo(env.self()) < 0)
                      .thenComparing(id -> id))
              .toList();
      for (int more = Math.min(wanted, others.size()); more > 0; more--) {
        ask(others.get(Math.floorMod(turn++, others.size())));
      }
    }
  }

  private void ask(NodeId other) {
    env.rpc()
        .call(other, NOW, Nothing.NOTHING, ASK_EVERY)
        .thenAccept(millis -> heard(other, new Reading(millis, env.clock().nanos())));
  }

  private void heard(NodeId other, Reading reading) {
    readings.put(other, reading);
    long[] times = times();
    if (isSound(times)) {
      lastSound = new Reading(median(times), env.clock().nanos());
    }
  }

  private boolean isSkewed(long agreed) {
    return Math.abs(env.clock().epochMillis() - agreed) > MOST_SKEW.toMillis();
  }

  private void checkOwnClock() {
    long agreed = median(times());
    if (isSkewed(agreed)) {
      Duration skew = Duration.ofMillis(env.clock().epochMillis() - agreed);
      String name = NodeInfo.nameOf(metadata.image(), env.self());
      String message =
          "The clock of %s is %,d minutes %s the other nodes'. Set it."
              .formatted(name, skew.abs().toMinutes(), skew.isNegative() ? "behind" : "ahead of");
      alarms.raise(Alarm.of("clock-skew", message).about(name), ASK_EVERY.multipliedBy(2));
    }
  }
}
