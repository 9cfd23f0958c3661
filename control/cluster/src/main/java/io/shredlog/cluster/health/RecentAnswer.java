package io.shredlog.cluster.health;

import io.shredlog.cluster.Leaders;
import io.shredlog.cluster.metadata.ControllerCalls;
import io.shredlog.env.Clock;
import io.shredlog.env.Method;
import io.shredlog.env.Nothing;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A list that the controller gives, asked for once a second at most. Thread-safe. */
final class RecentAnswer<T> {
  private static final Duration WAIT = Duration.ofMillis(200);
  private static final long FRESH_NANOS = Duration.ofSeconds(1).toNanos();

  private final Clock clock;
  private final Leaders leaders;
  private final Method<Nothing, T[]> method;
  private @Nullable CompletableFuture<Set<T>> latest;
  private long askedAtNanos;

  RecentAnswer(Clock clock, Leaders leaders, Method<Nothing, T[]> method) {
    this.clock = clock;
    this.leaders = leaders;
    this.method = method;
  }

  /** Empty if the controller doesn't say at once. It never fails. */
  synchronized CompletableFuture<Set<T>> get() {
    if (latest == null || clock.nanos() - askedAtNanos > FRESH_NANOS) {
      askedAtNanos = clock.nanos();
      latest =
          leaders
              .call(ControllerCalls.GROUP, method, Nothing.NOTHING, WAIT, WAIT)
              .handle((items, error) -> error == null ? Set.of(items) : Set.of());
    }
    return latest;
  }
}
