package io.shredlog.grantlease;

import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Role;
import io.shredlog.env.Env;
import io.shredlog.env.Method;
import io.shredlog.env.Nothing;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Shows that the nodes have not all been put back on images, which may lack revocations and would
 * agree with each other. It takes the keepers' word, or that of a log node which has run since it
 * had theirs. Thread-safe.
 */
final class Continuity {
  private static final Method<Nothing, Boolean> IS_SHOWN =
      Method.of("grants.continuous", Method.Lane.CONTROL, Nothing.class, Boolean.class);
  private static final int ASKED_AT_ONCE = 8;
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final Env env;
  private final Metadata metadata;
  private volatile boolean shown;
  private int turn;

  /** {@code lacksNone} says whether this node's image has all that the keepers told of. */
  Continuity(NodeContext node, BooleanSupplier lacksNone) {
    env = node.env();
    metadata = node.metadata();
    // Or every node that starts would connect to the same few.
    turn = env.self().value();
    env.rpc()
        .serve(
            IS_SHOWN,
            (_, _) -> CompletableFuture.completedFuture(shown && lacksNone.getAsBoolean()));
  }

  boolean isShown() {
    return shown;
  }

  boolean isSought() {
    return !shown;
  }

  void keepersAnswered() {
    shown = true;
  }

  /** Asks the next few log nodes. Calls come one at a time. */
  void askPeers() {
    if (isShown()) {
      return;
    }
    List<NodeInfo> nodes = NodeInfo.withRole(metadata.image(), Role.LOG);
    for (int asked = 0; asked < Math.min(ASKED_AT_ONCE, nodes.size()); asked++) {
      turn = (turn + 1) % nodes.size();
      env.rpc()
          .call(nodes.get(turn).id(), IS_SHOWN, Nothing.NOTHING, TIMEOUT)
          .thenAccept(
              theirs -> {
                if (theirs) {
                  shown = true;
                }
              });
    }
  }
}
