package io.shredlog.erasureapi;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PurposeNames;
import io.shredlog.cluster.Releases;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Release;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.Command;
import io.shredlog.keeper.ledger.LedgerQueries;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** The controller's duty of erasing kept purposes once their dates have come. */
final class KeepWatcher {
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

  /** The ledger has the dates, and the metadata may have gone back to before any purpose. */
  private static final int LOOKS_WITH_NO_PURPOSES = 3600;

  private final NodeContext node;
  private final LedgerClient ledger;
  private final Notices notices;
  private CompletableFuture<?> running = Futures.done();
  private long looks;

  private KeepWatcher(NodeContext node, LedgerClient ledger, Notices notices) {
    this.node = node;
    this.ledger = ledger;
    this.notices = notices;
  }

  static void install(NodeContext node, LedgerClient ledger) {
    var watcher = new KeepWatcher(node, ledger, new Notices(node, ledger));
    Loop loop = node.env().threads().sharedLoop();
    node.metadata().whileLeading(loop, () -> loop.every(LOOK_EVERY, watcher::look));
  }

  private void look() {
    Image image = node.metadata().image();
    if (running.isDone()
        && Releases.allows(image, Release.V0_4)
        && (image.sizeOf(PurposeNames.TABLE) > 0 || ++looks % LOOKS_WITH_NO_PURPOSES == 0)) {
      running = endDue();
      node.alarms().watch("erase the purposes whose date has come", running);
    }
  }

  private CompletableFuture<?> endDue() {
    OptionalLong reached = node.time().reached();
    if (reached.isEmpty()) {
      return Futures.done();
    }
    // A drill leaves it to the cluster that owns the keepers.
    return ledger
        .identity()
        .thenCompose(
            identity ->
                identity.owner()
                    ? ledger.call(LedgerQueries.KEEPS_DUE, reached.getAsLong())
                    : CompletableFuture.completedFuture(false))
        .thenCompose(
            due ->
                !due
                    ? Futures.done()
                    : notices
                        .contextFor(List.of())
                        .thenCompose(
                            context ->
                                ledger.submit(new Command.EndKeeps(reached.getAsLong(), context)))
                        .thenAccept(_ -> {}));
  }
}
