package io.shredlog.env;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The work that a node does for one request, which must change nothing once its sender may have
 * given up. It follows that work through tasks, timers and calls, and is asked before each {@link
 * Method#changes change} leaves the node. Thread-safe.
 *
 * <p>A future that several requests share completes in at most one of their request scopes, so each
 * of the others waits for it through {@link #rejoin}.
 */
public final class RequestScope {
  private static final ThreadLocal<@Nullable RequestScope> CURRENT = new ThreadLocal<>();

  /** The right of a request's sender, which may end while the work goes on. */
  @FunctionalInterface
  public interface Right {
    /** Refuses if it has ended. Otherwise gives a time in which no revocation of it can return. */
    Duration require();
  }

  /** Longer than any call's time limit. */
  public static final Duration UNLIMITED = Duration.ofDays(1);

  /** Null once the work is over: whatever it has left running is the node's own. */
  private volatile @Nullable Runnable requireWanted;

  private volatile Right right = () -> UNLIMITED;
  private volatile boolean changeSent;
  private volatile Function<List<?>, CompletableFuture<Void>> mayEmpty = _ -> Futures.done();

  private RequestScope(Runnable requireWanted) {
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
    var requestScope = new RequestScope(requireWanted);
    return within(requestScope, work).whenComplete((_, _) -> requestScope.requireWanted = null);
  }

  /** The refusal, given what has happened, such as "The request's connection has closed". */
  public static Refusal tooLate(String cause) {
    return Refusal.because(Refusal.Kind.UNAVAILABLE, cause, RefusalReason.TOO_LATE);
  }

  /** Whether the calling task works for a request. */
  public static boolean isUnderWay() {
    return current() != null;
  }

  /** Refuses if the calling task works for a request whose sender may have given up. */
  public static void requireWanted() {
    RequestScope requestScope = CURRENT.get();
    Runnable check = requestScope == null ? null : requestScope.requireWanted;
    if (requestScope != null && check != null) {
      try {
        check.run();
      } catch (Refusal late) {
        throw requestScope.changeSent ? late.inDoubt() : late;
      }
    }
  }

  /**
   * The same just before a change is sent, and also refuses if the sender has lost their right.
   * Gives the time within which the change must arrive.
   */
  static Duration beforeChange() {
    requireWanted();
    RequestScope requestScope = current();
    if (requestScope == null) {
      return UNLIMITED;
    }
    try {
      Duration left = requestScope.right.require();
      requestScope.changeSent = true;
      return left;
    } catch (Refusal refusal) {
      if (!requestScope.changeSent) {
        throw refusal;
      }
      throw refusal.retriable()
          ? refusal.inDoubt()
          : Refusal.because(
              Refusal.Kind.TIMED_OUT, refusal.getMessage(), RefusalReason.STOPPED_PART_WAY);
    }
  }

  /** Has each further change of the calling task's request depend on a right. */
  public static void dependOn(Right right) {
    Objects.requireNonNull(current()).right = right;
  }

  /** Gives the calling task's request a check for {@link #confirmEmptying}. */
  public static void guardEmptying(Function<List<?>, CompletableFuture<Void>> check) {
    Objects.requireNonNull(current()).mayEmpty = check;
  }

  /**
   * Fails if the request may not delete the events of some partitions after all. Call it once no
   * further event can be among those.
   */
  public static CompletableFuture<Void> confirmEmptying(List<?> partitions) {
    RequestScope requestScope = current();
    return requestScope == null ? Futures.done() : requestScope.mayEmpty.apply(partitions);
  }

  /** Starts a step that is to be finished whether or not anyone waits for it. */
  public static <T> T regardless(Supplier<T> step) {
    return within(null, step);
  }

  /** Runs work that is the node's own, whichever request has set it off. */
  public static void apart(Runnable work) {
    runWithin(null, work);
  }

  /** The task, as part of the caller's request scope if it has one. */
  public static Runnable carry(Runnable task) {
    RequestScope requestScope = current();
    return requestScope == null ? task : () -> runWithin(requestScope, task);
  }

  /** The same outcome, delivered in the caller's request scope whoever completes the future. */
  public static <T> CompletableFuture<T> rejoin(CompletableFuture<T> future) {
    RequestScope requestScope = current();
    if (requestScope == null) {
      return future;
    }
    var rejoined = new CompletableFuture<T>();
    future.whenComplete((_, _) -> runWithin(requestScope, () -> Futures.forward(future, rejoined)));
    return rejoined;
  }

  static @Nullable RequestScope current() {
    RequestScope requestScope = CURRENT.get();
    return requestScope == null || requestScope.requireWanted == null ? null : requestScope;
  }

  static void runWithin(@Nullable RequestScope requestScope, Runnable work) {
    within(
        requestScope,
        () -> {
          work.run();
          return true;
        });
  }

  private static <T> T within(@Nullable RequestScope requestScope, Supplier<T> work) {
    RequestScope outer = CURRENT.get();
    CURRENT.set(requestScope);
    try {
      return work.get();
    } finally {
      CURRENT.set(outer);
    }
  }
}
