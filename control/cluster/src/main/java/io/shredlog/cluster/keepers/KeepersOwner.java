package io.shredlog.cluster.keepers;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.Role;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Leaves the rescue of the keepers to the cluster that owns them, for as long as that runs. A
 * ledger that needs rescuing has no leader, so each keeper is asked.
 */
public final class KeepersOwner {
  private static final Duration IN_TOUCH = Duration.ofSeconds(3);
  private static final Method<Nothing, Boolean> RUNS =
      Method.of("keeper.owner-runs", Method.Lane.CONTROL, Nothing.class, Boolean.class);

  private KeepersOwner() {}

  /** Whether this cluster neither founded its keepers nor has taken them over. */
  public static boolean isAnother(NodeContext node) {
    Image image = node.metadata().image();
    return !node.settings().borrowedKeepers().isEmpty()
        && InheritedKeepers.find(image) == null
        && Placement.find(image, GroupKind.LEDGER.group(0)) == null;
  }

  /** Refuses while they are another cluster's, and any of them hears that cluster's controller. */
  public static CompletableFuture<Void> requireThisOrGone(NodeContext node) {
    if (!isAnother(node)) {
      return Futures.done();
    }
    return Futures.all(
            node.leaders().keepers().hosts().stream().map(one -> ask(node.env(), one)).toList())
        .thenAccept(
            answers -> {
              if (answers.contains(true)) {
                throw Refusal.conflict(
                    "The keepers belong to another cluster, which is running. Use its profile.");
              }
            });
  }

  private static CompletableFuture<Boolean> ask(Env env, NodeId keeper) {
    return env.rpc().call(keeper, RUNS, Nothing.NOTHING, IN_TOUCH).exceptionally(_ -> false);
  }

  /** Answers, on a keeper. */
  public static void answer(Env env, Heirs heirs, BooleanSupplier hearsOwnController) {
    env.rpc()
        .serve(
            RUNS,
            (_, _) -> {
              OptionalLong heard = heirs.ownerHeardAtNanos(Role.CONTROLLER);
              return CompletableFuture.completedFuture(
                  heard.isPresent()
                      ? env.clock().nanos() - heard.getAsLong() < IN_TOUCH.toNanos()
                      : hearsOwnController.getAsBoolean());
            });
  }
}
