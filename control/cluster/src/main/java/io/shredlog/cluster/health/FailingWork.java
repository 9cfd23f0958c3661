package io.shredlog.cluster.health;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Alarms;
import io.shredlog.env.Clock;
import io.shredlog.env.DiskFullException;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's background work whose tries fail or hang. See {@link Alarms#watch}. Thread-safe. */
final class FailingWork {
  private static final Logger LOG = LoggerFactory.getLogger(FailingWork.class);
  private static final long PATIENCE_NANOS = Duration.ofMinutes(1).toNanos();

  /** Work that is not tried again within this time is no longer wanted. */
  private static final Duration GIVEN_UP_AFTER = Duration.ofSeconds(45);

  private static final long LONGEST_TRY_NANOS = Duration.ofHours(6).toNanos();

  private static final long HUNG_NANOS = Duration.ofHours(1).toNanos();
  private static final Duration HANG_SHOWN_FOR = Duration.ofSeconds(3);

  /** A try that is under way, and since when it has stood at that many steps. */
  private record Try(String work, LongSupplier steps, long stepsSeen, long sinceNanos) {
    Try asOf(long nowNanos) {
      long taken = steps.getAsLong();
      return taken == stepsSeen ? this : new Try(work, steps, taken, nowNanos);
    }
  }

  private record Streak(long firstNanos, long lastNanos) {}

  private final Clock clock;
  private final Alarms alarms;
  private final Supplier<String> node;
  private final Map<String, Streak> streaks = new HashMap<>();

  /** Oldest first. */
  private final Map<Long, Try> running = new LinkedHashMap<>();

  private long tries;
  private long sweptAtNanos;

  FailingWork(Clock clock, Alarms alarms, Supplier<String> node) {
    this.clock = clock;
    this.alarms = alarms;
    this.node = node;
    sweptAtNanos = clock.nanos();
  }

  void watch(String work, CompletableFuture<?> attempt, LongSupplier steps) {
    long began = clock.nanos();
    long number = note(new Try(work, steps, 0, began));
    attempt.whenComplete((_, error) -> tried(number, work, began, error));
  }

  private synchronized long note(Try begun) {
    running.put(++tries, begun);
    return tries;
  }

  /** Must be called every second or so. */
  synchronized void lookForHangs() {
    long now = clock.nanos();
    running.replaceAll((_, one) -> one.asOf(now));
    running.values().stream()
        .filter(one -> now - one.sinceNanos() >= HUNG_NANOS)
        .map(
            one ->
                alarm(
                    one.work(),
                    "One try has shown no progress for over an hour. Restart the node if it makes none."))
        .forEach(alarm -> alarms.raise(alarm, HANG_SHOWN_FOR));
  }

  private synchronized void tried(
      long number, String work, long beganNanos, @Nullable Throwable error) {
    running.remove(number);
    if (error == null) {
      if (streaks.remove(work) != null) {
        alarms.clear(alarm(work, ""));
      }
      return;
    }
    long now = clock.nanos();
    if (now - sweptAtNanos > LONGEST_TRY_NANOS) {
      sweptAtNanos = now;
      streaks.values().removeIf(streak -> isOver(streak, now - LONGEST_TRY_NANOS));
    }
    Streak last = streaks.get(work);
    var streak =
        new Streak(last == null || isOver(last, beganNanos) ? now : last.firstNanos(), now);
    streaks.put(work, streak);
    if (now - streak.firstNanos() >= PATIENCE_NANOS) {
      alarms.raise(alarm(work, causeOf(error)), GIVEN_UP_AFTER);
    }
    if (streak.firstNanos() == now && Refusal.of(error).kind() == Refusal.Kind.INTERNAL) {
      LOG.warn("This node can't {}.", work, error);
    }
  }

  private static String causeOf(Throwable error) {
    return Futures.cause(error) instanceof DiskFullException
        ? "Its disk is full. Free some space."
        : Refusal.of(error).getMessage();
  }

  private static boolean isOver(Streak streak, long nowNanos) {
    return nowNanos - streak.lastNanos() > GIVEN_UP_AFTER.toNanos();
  }

  private Alarm alarm(String work, String cause) {
    String who = node.get();
    String message = "%s can't %s, and keeps trying. %s".formatted(who, work, cause);
    return Alarm.of("work-failing", message).about(who + ": " + work);
  }
}
