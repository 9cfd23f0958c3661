package io.shredlog.migration.upgrade;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.readers.Recipients;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.migration.model.MisplacedValues;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * The controller's duty at the switch to 0.4.0: it has {@link EarlierActions} read for recipients,
 * whatever streams are left. Receipts wait for that. Runs on the loop.
 */
public final class EarlierRecipients {
  private static final Duration TICK = Duration.ofMillis(500);

  private final NodeContext node;
  private CompletableFuture<Void> reading = Futures.done();

  private EarlierRecipients(NodeContext node) {
    this.node = node;
  }

  public static void start(NodeContext node, Loop loop) {
    var duty = new EarlierRecipients(node);
    node.metadata().whileLeading(loop, () -> loop.every(TICK, duty::tick));
  }

  private void tick() {
    Image image = node.metadata().image();
    // If erasures wait for the trail, the check that made them wait reads it.
    if (reading.isDone()
        && Recipients.awaitsTrail(image)
        && MisplacedValues.knowsInheritance(image)
        && image.get(PlaintextCopy.TABLE, PlaintextCopy.UNREAD_TRAIL.id()) == null) {
      reading = node.alarms().watch("read the audit trail for receipts", EarlierActions.note(node));
    }
  }
}
