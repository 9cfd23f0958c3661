package io.shredlog.env;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The work that a node does for one request, which must change nothing once its sender may have
 * given up. It follows that work through tasks, timers and calls, and is asked before each {@link
 * Method#changes change} leaves the node. Thread-safe.
 *
 * <p>A future that several requests share completes in at most one of their errands, so each of the
 * others waits for it through {@link #rejoin}.
 */
public final class Errand {
  private static final String TOO_LATE = "so its sender may have given up. Send it again.";

  private static final ThreadLocal<@Nullable Errand> CURRENT = new ThreadLocal<>();

  /** Null once the work is over: whatever it has left running is the node's own. */
  private volatile @Nullable Runnable requireWanted;

  private volatile boolean changeSent;

  private Errand(Runnable requireWanted) {
    this.requireWanted = requireWanted;
  }

  /**
   * Does a request's work.
   *
   * @param requireWanted throws {@link #tooLate} once the sender may have given up
   */
  public static <T> CompletableFuture<T> run(
      Runnable requireWanted, Supplier<CompletableFuture<T>> work) {
    requireWanted.run();
    var errand = new Errand(requireWanted);
    return within(errand, work).whenComplete((_, _) -> errand.requireWanted = null);
  }

  /** The refusal, given what has happened, such as "The request's connection has closed". */
  public static Refusal tooLate(String cause) {
    return Refusal.unavailable(cause + ", " + TOO_LATE);
  }

  /** Whether a request was {@link #tooLate}. It is {@code TIMED_OUT} if a change had been sent. */
  public static boolean isTooLate(Refusal refusal) {
    return refusal.getMessage().endsWith(TOO_LATE);
  }

  /** Whether the calling task works for a request. */
  public static boolean isUnderWay() {
    return current() != null;
  }

  /** Refuses if the calling task works for a request whose sender may have given up. */
  public static void requireWanted() {
    Errand errand = CURRENT.get();
    Runnable check = errand == null ? null : errand.requireWanted;
    if (errand != null && check != null) {
      try {
        check.run();
      } catch (Refusal late) {
        throw errand.changeSent ? Refusal.timedOut(late.getMessage()) : late;
      }
    }
  }

  /** The same, just before a change is sent. */
  static void beforeChange() {
    requireWanted();
    Errand errand = current();
    if (errand != null) {
      errand.changeSent = true;
    }
  }

  /** Starts a step that is to be finished whether or not anyone waits for it. */
  public static <T> T regardless(Supplier<T> step) {
    return within(null, step);
  }

  /** Runs work that is the node's own, whichever request has set it off. */
  public static void apart(Runnable work) {
    runWithin(null, work);
  }

  /** The task, as part of the caller's errand if it has one. */
  public static Runnable carry(Runnable task) {
    Errand errand = current();
    return errand == null ? task : () -> runWithin(errand, task);
  }

  /** The same outcome, delivered in the caller's errand whoever completes the future. */
  public static <T> CompletableFuture<T> rejoin(CompletableFuture<T> future) {
    Errand errand = current();
    if (errand == null) {
      return future;
    }
    var rejoined = new CompletableFuture<T>();
    future.whenComplete((_, _) -> runWithin(errand, () -> Futures.forward(future, rejoined)));
    return rejoined;
  }

  static @Nullable Errand current() {
    Errand errand = CURRENT.get();
    return errand == null || errand.requireWanted == null ? null : errand;
  }

  static void runWithin(@Nullable Errand errand, Runnable work) {
    within(
        errand,
        () -> {
          work.run();
          return true;
        });
  }

  private static <T> T within(@Nullable Errand errand, Supplier<T> work) {
    Errand outer = CURRENT.get();
    CURRENT.set(errand);
    try {
      return work.get();
    } finally {
      CURRENT.set(outer);
    }
  }
}
