package io.shredlog.cluster;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * The cluster's alarms. They are soft state, held by the node that sees the cause: raise one again
 * for as long as its cause lasts, and keep a cause that must survive a crash in durable state.
 * Thread-safe and cheap.
 */
public interface Alarms {
  /** Shows the alarm for this long, unless it is raised again or cleared. */
  void raise(Alarm alarm, Duration lasts);

  /** Shows the alarm for 30 s. */
  default void raise(Alarm alarm) {
    raise(alarm, Duration.ofSeconds(30));
  }

  /** Shows an alarm about a past event for this long, even if the node restarts meanwhile. */
  void remember(Alarm alarm, Duration lasts);

  /** Ends the same alarm, if this node raised it. */
  void clear(Alarm alarm);

  /**
   * Watches one try of some background work that is repeated until it succeeds, and gives the try
   * back. Work whose tries have all failed for a minute, or one of whose tries has stood still for
   * an hour, raises {@code work-failing}.
   *
   * @param work the same for each try, and fit to follow "can't", such as "move audit records"
   */
  default <T> CompletableFuture<T> watch(String work, CompletableFuture<T> attempt) {
    return watch(work, attempt, () -> 0);
  }

  /**
   * The same, for work that may rightly take longer. The hour begins again with each step.
   *
   * @param steps how many the try has finished; called from any thread
   */
  <T> CompletableFuture<T> watch(String work, CompletableFuture<T> attempt, LongSupplier steps);

  /** While this node has only just begun to lead the controller, lists wait for that check. */
  void expect(CompletableFuture<?> firstCheck);

  /** Every node's alarms, as of about a second ago. */
  CompletableFuture<List<Alarm>> list();
}
