package io.shredlog.cluster.health;

import io.shredlog.cluster.Alarms;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.placement.Founding;
import io.shredlog.env.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The controller's duty of switching the cluster to this build's release.
 *
 * <p>What a node recorded at its start is not enough. It may since have been put back to an older
 * release, on a copy of its folder. So every node must also be saying that it runs this one.
 * Borrowed keepers are no members, and are asked apart.
 */
public final class ReleaseSwitch {
  private static final Duration PERIOD = Duration.ofMillis(200);

  /** Two of a node's reports. */
  private static final Duration RECENT = Duration.ofSeconds(2);

  private final Loop loop;
  private final Metadata metadata;
  private final HealthBoard board;
  private final Alarms alarms;
  private final Supplier<CompletableFuture<Void>> borrowedKeepers;
  private boolean busy;

  private ReleaseSwitch(
      Loop loop,
      Metadata metadata,
      HealthBoard board,
      Alarms alarms,
      Supplier<CompletableFuture<Void>> borrowedKeepers) {
    this.borrowedKeepers = borrowedKeepers;
    this.loop = loop;
    this.metadata = metadata;
    this.board = board;
    this.alarms = alarms;
  }

  /**
   * Runs on the board's loop.
   *
   * @param borrowedKeepers refuses while they are not known to have the release
   */
  public static void start(
      Loop loop,
      Metadata metadata,
      HealthBoard board,
      Alarms alarms,
      Supplier<CompletableFuture<Void>> borrowedKeepers) {
    var duty = new ReleaseSwitch(loop, metadata, board, alarms, borrowedKeepers);
    metadata.whileLeading(loop, () -> loop.every(PERIOD, duty::tick));
  }

  private void tick() {
    if (!busy && isDue(metadata.image())) {
      busy = true;
      loop.when(
          alarms.watch(
              "switch the cluster to its release",
              borrowedKeepers.get().thenCompose(_ -> metadata.update(this::switchIfDue))),
          _ -> busy = false,
          _ -> busy = false);
    }
  }

  private void switchIfDue(MetadataEdit tx) {
    if (isDue(tx)) {
      Releases.switchIfDue(tx);
    }
  }

  private boolean isDue(Rows rows) {
    return Releases.switchIsDue(rows)
        && Founding.isOver(rows)
        && rows.all(NodeInfo.TABLE).stream()
            .allMatch(node -> node.disk() == null || board.isUpgraded(node.id(), RECENT));
  }
}
