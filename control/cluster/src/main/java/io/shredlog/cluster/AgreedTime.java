package io.shredlog.cluster;

import io.shredlog.env.Env;
import io.shredlog.env.Loop;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.env.Release;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;

/**
 * The time by which things expire: one that most of this node and a few others have reached, so
 * that no one wrong clock destroys anything. Thread-safe.
 */
public final class AgreedTime {
  private static final Method<Nothing, Long> NOW =
      Method.of("clock.now", Method.Lane.CONTROL, Nothing.class, Long.class);
  private static final int WITNESSES = 4;
  private static final Duration ASK_EVERY = Duration.ofSeconds(5);
  private static final Duration FIRST_ASKED_AFTER = Duration.ofSeconds(1);
  private static final long TRUSTED_NANOS = Duration.ofSeconds(30).toNanos();
  private static final Duration MOST_SKEW = Duration.ofMinutes(5);

  /** Another node's clock, and this one's steady time when that was heard. */
  private record Reading(long epochMillis, long atNanos) {}

  private final Env env;
  private final Metadata metadata;
  private final Alarms alarms;
  private final Map<NodeId, Reading> readings = new ConcurrentHashMap<>();
  private int turn;

  AgreedTime(Env env, Metadata metadata, Alarms alarms) {
    this.env = env;
    this.metadata = metadata;
    this.alarms = alarms;
    env.rpc().serve(NOW, (_, _) -> CompletableFuture.completedFuture(env.clock().epochMillis()));
    Loop loop = env.threads().controlLoop();
    loop.after(FIRST_ASKED_AFTER, this::ask);
    loop.every(ASK_EVERY, this::ask);
  }

  /**
   * In milliseconds since the epoch, or nothing while no other node is heard. Until every node has
   * release 0.3.0, or if there is no other, this node's clock may be all that there is to go by.
   */
  public OptionalLong reached() {
    long now = env.clock().nanos();
    long[] times =
        LongStream.concat(
                LongStream.of(env.clock().epochMillis()),
                readings.values().stream()
                    .filter(reading -> now - reading.atNanos < TRUSTED_NANOS)
                    .mapToLong(r -> r.epochMillis + Duration.ofNanos(now - r.atNanos).toMillis()))
            .sorted()
            .toArray();
    Image image = metadata.image();
    return times.length == 1
            && image.sizeOf(NodeInfo.TABLE) > 1
            && Releases.allows(image, Release.V0_3)
        ? OptionalLong.empty()
        : OptionalLong.of(times[(times.length - 1) / 2]);
  }

  /** For dating something: the agreed time, or else this node's own. */
  public long bestGuess() {
    return reached().orElseGet(env.clock()::epochMillis);
  }

  /** Asks those who answered last time and, in place of the silent, the next nodes in turn. */
  private void ask() {
    long now = env.clock().nanos();
    readings.values().removeIf(reading -> now - reading.atNanos >= TRUSTED_NANOS);
    checkOwnClock();
    List<NodeId> known = readings.keySet().stream().sorted().toList();
    known.forEach(this::ask);
    if (known.size() < WITNESSES) {
      List<NodeId> others =
          metadata.image().all(NodeInfo.TABLE).stream()
              .map(NodeInfo::id)
              .filter(id -> !id.equals(env.self()) && !known.contains(id))
              .sorted(
                  Comparator.comparing((NodeId id) -> id.compareTo(env.self()) < 0)
                      .thenComparing(id -> id))
              .toList();
      for (int more = Math.min(WITNESSES - known.size(), others.size()); more > 0; more--) {
        ask(others.get(Math.floorMod(turn++, others.size())));
      }
    }
  }

  private void ask(NodeId other) {
    env.rpc()
        .call(other, NOW, Nothing.NOTHING, ASK_EVERY)
        .thenAccept(millis -> readings.put(other, new Reading(millis, env.clock().nanos())));
  }

  private void checkOwnClock() {
    Duration skew = Duration.ofMillis(env.clock().epochMillis() - bestGuess());
    if (skew.abs().compareTo(MOST_SKEW) > 0) {
      String name = NodeInfo.nameOf(metadata.image(), env.self());
      String message =
          "The clock of %s is %,d minutes %s the other nodes'. Set it."
              .formatted(name, skew.abs().toMinutes(), skew.isNegative() ? "behind" : "ahead of");
      alarms.raise(Alarm.of("clock-skew", message).about(name), ASK_EVERY.multipliedBy(2));
    }
  }
}
