package io.shredlog.migration.upgrade;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PurposeNames;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.migration.model.PolicyMoves;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The controller's duty of working out the values that release 0.4.0 moved between purposes. */
public final class EarlierMoves {
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

  private final NodeContext node;
  private CompletableFuture<?> running = Futures.done();

  private EarlierMoves(NodeContext node) {
    this.node = node;
  }

  public static void start(NodeContext node, Loop loop) {
    var moves = new EarlierMoves(node);
    node.metadata().whileLeading(loop, () -> loop.every(LOOK_EVERY, moves::look));
  }

  private void look() {
    Image image = node.metadata().image();
    if (running.isDone()
        && image.sizeOf(PurposeNames.TABLE) > 0
        && image.all(StreamInfo.TABLE).stream()
            .anyMatch(stream -> PolicyMoves.areUnknown(image, stream))) {
      running =
          node.metadata()
              .update(
                  tx ->
                      tx.all(StreamInfo.TABLE)
                          .forEach(stream -> PolicyMoves.noteUnknown(tx, stream)));
      node.alarms().watch("work out which values have changed their purpose", running);
    }
  }
}
