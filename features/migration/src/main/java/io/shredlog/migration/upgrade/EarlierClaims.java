package io.shredlog.migration.upgrade;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Release;
import io.shredlog.migration.history.Histories;
import io.shredlog.migration.model.Migration;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Takes back what nodes of 0.6.0 and earlier claimed of a plaintext stream's disks while it was
 * empty. Nothing stops its next event, so only a scrub can call such a disk clean.
 */
public final class EarlierClaims {
  private static final Duration TICK = Duration.ofMillis(250);

  private final NodeContext node;
  private final Histories histories;
  private CompletableFuture<?> taking = Futures.done();

  public EarlierClaims(NodeContext node, Histories histories) {
    this.node = node;
    this.histories = histories;
  }

  public void start(Loop loop) {
    loop.every(TICK, this::tick);
  }

  private void tick() {
    Image image = node.metadata().image();
    List<String> due =
        image.all(StreamInfo.TABLE).stream()
            .filter(stream -> !claimsOf(image, stream).isEmpty())
            // Until the switch, an older node would claim an empty disk again at once.
            .filter(stream -> Releases.allows(image, Release.V0_7) || hasEvents(stream))
            .map(StreamInfo::id)
            .toList();
    if (!due.isEmpty() && taking.isDone()) {
      taking =
          node.alarms()
              .watch(
                  "list the disks of streams that were empty",
                  node.metadata().update(tx -> due.forEach(id -> takeBack(tx, id))));
    }
  }

  private boolean hasEvents(StreamInfo stream) {
    return histories.byStream().apply(stream.id()).stream()
        .anyMatch(replica -> !replica.partition().files().holdsNoEvents());
  }

  private static void takeBack(MetadataEdit tx, String streamId) {
    StreamInfo stream = StreamInfo.withId(tx, streamId);
    if (stream != null) {
      claimsOf(tx, stream).forEach(row -> row.cleanedThrough(0).saveIn(tx));
    }
  }

  private static List<PlaintextCopy> claimsOf(Rows rows, StreamInfo stream) {
    if (stream.contents() != StreamInfo.Contents.PLAINTEXT) {
      return List.of();
    }
    Migration migration = Migration.find(rows, stream.id());
    return migration != null && migration.auditable()
        ? List.of()
        : rows.withPrefix(PlaintextCopy.TABLE, PlaintextCopy.prefixOf(stream.id())).stream()
            .filter(row -> row.kind().equals(PlaintextCopy.DISK) && row.cleanThrough() > 0)
            .toList();
  }
}
