package io.shredlog.migration.upgrade;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.marks.UsedOffsets;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * The controller's duty at the switch to 0.5.0: it gives {@link UsedOffsets} the names of the
 * streams whose deletion only the audit trail has. Runs on the loop.
 */
public final class EarlierDeletions {
  private static final Duration TICK = Duration.ofMillis(500);

  private final NodeContext node;
  private CompletableFuture<Void> reading = Futures.done();

  private EarlierDeletions(NodeContext node) {
    this.node = node;
  }

  public static void start(NodeContext node, Loop loop) {
    var duty = new EarlierDeletions(node);
    node.metadata().whileLeading(loop, () -> loop.every(TICK, duty::tick));
  }

  private void tick() {
    if (reading.isDone() && UsedOffsets.awaitsTrail(node.metadata().image())) {
      reading =
          node.alarms()
              .watch(
                  "read the audit trail for deleted streams",
                  EarlierActions.deletedNames(node)
                      .thenCompose(
                          names ->
                              node.metadata().update(tx -> UsedOffsets.addEarlier(tx, names))));
    }
  }
}
