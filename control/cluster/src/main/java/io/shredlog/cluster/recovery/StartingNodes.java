package io.shredlog.cluster.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.shredlog.cluster.Placement;
import io.shredlog.cluster.Role;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.RefusalReason;
import io.shredlog.env.Rpc;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Tells a node that is starting from one that is lost. Neither shows its replica, but the first may
 * have the best, which a recovery without it would overrule.
 */
public final class StartingNodes {
  private static final Method<Nothing, Boolean> AWAITS_CONTROLLER =
      Method.of("recovery.awaits-controller", Method.Lane.CONTROL, Nothing.class, Boolean.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private StartingNodes() {}

  /** Has a node say, before it has joined, whether it needs the controller to do so. */
  public static void answer(Rpc rpc, BooleanSupplier awaitsController) {
    rpc.serve(AWAITS_CONTROLLER, (_, _) -> completedFuture(awaitsController.getAsBoolean()));
  }

  /**
   * Whether a node that failed so to show its replica will show it later. One on a new disk can't
   * start until the controller is recovered, so that recovery must not wait for it.
   */
  static CompletableFuture<Boolean> includes(
      Rpc rpc, NodeId node, Placement placement, Throwable failure) {
    boolean joining = RefusalReason.UNSERVED.explains(failure);
    if (joining && placement.kind().role() == Role.CONTROLLER) {
      return rpc.call(node, AWAITS_CONTROLLER, Nothing.NOTHING, TIMEOUT)
          .handle((awaits, error) -> error != null || !awaits);
    }
    return completedFuture(joining || RefusalReason.UNOPENED.explains(failure));
  }

  /** Refuses to recover without the nodes of those names, if there are any. */
  public static void requireNone(List<String> starting) {
    if (!starting.isEmpty()) {
      throw Refusal.conflict(
          "%s may have the best replica, and is running but has not opened it yet. Try again once it has started, or stop it to give its replicas up."
              .formatted(starting.getFirst()));
    }
  }
}
