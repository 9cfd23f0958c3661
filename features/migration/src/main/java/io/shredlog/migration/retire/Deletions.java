package io.shredlog.migration.retire;

import io.shredlog.cluster.GatheredEdits;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.marks.SavedEvent;
import io.shredlog.cluster.placement.Placements;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.migration.history.Histories;
import io.shredlog.migration.history.History;
import io.shredlog.migration.model.Migration;
import io.shredlog.migration.model.Stage;
import io.shredlog.migration.scrub.PeopleFilter;
import io.shredlog.partitions.Partition;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Strikes this disk from the list of copies once a retired stream is durably gone from it, and
 * lists it again if that comes back.
 */
public final class Deletions {
  private static final Duration TICK = Duration.ofMillis(50);

  private static final Duration RETURN_PERIOD = Duration.ofMillis(500);

  private final NodeContext node;
  private final Loop loop;
  private final Histories histories;
  private final GatheredEdits edits;
  private final Set<String> busy = new HashSet<>();

  public Deletions(NodeContext node, Loop loop, Histories histories) {
    this.node = node;
    this.loop = loop;
    this.histories = histories;
    this.edits = new GatheredEdits(node.metadata(), loop);
  }

  public void start() {
    loop.every(TICK, this::tick);
    loop.every(RETURN_PERIOD, this::listReturned);
  }

  /** A disk that is restored from an image can have a retired stream again. */
  private void listReturned() {
    Image image = node.metadata().image();
    for (History history :
        image.sizeOf(Migration.TABLE) == 0 ? List.<History>of() : histories.all()) {
      Partition partition = history.partition();
      String id = history.streamId();
      StreamInfo stream = image.get(StreamInfo.TABLE, partition.id().stream());
      if (stream != null
          && stream.id().equals(id)
          && partition.state().oldestGeneration() < stream.oldestGeneration()
          && image.get(PlaintextCopy.TABLE, PlaintextCopy.idOf(id, node.diskId())) == null
          && !partition.files().holdsNoEvents()
          && busy.add(id)) {
        node.alarms()
            .watch(
                "list its copy of stream " + stream.name(),
                node.metadata()
                    .update(tx -> Placements.listRetired(tx, stream, node.self(), node.diskId())))
            .whenCompleteAsync((_, _) -> busy.remove(id), loop);
      }
    }
  }

  private void tick() {
    Image image = node.metadata().image();
    if (image.sizeOf(Migration.TABLE) == 0) {
      return;
    }
    var replicas = histories.byStream();
    for (StreamInfo stream : image.all(StreamInfo.TABLE)) {
      String id = stream.id();
      Migration migration = Migration.find(image, id);
      if (migration == null
          || migration.stage().isBefore(Stage.DELETING)
          || image.get(PlaintextCopy.TABLE, PlaintextCopy.idOf(id, node.diskId())) == null
          || hasSavedEventsBefore(image, migration)) {
        continue;
      }
      if (busy.add(id)) {
        var copy = new LocalCopy(node, stream, replicas.apply(id));
        node.alarms()
            .watch(
                "confirm that it has deleted the old stream of " + stream.name(),
                node.env().threads().disk().compose(() -> confirm(copy, migration.generation())))
            .whenCompleteAsync((_, _) -> busy.remove(id), loop);
      }
    }
  }

  /** Nothing else has erasures wait for the old stream's events in the metadata. */
  private static boolean hasSavedEventsBefore(Image image, Migration migration) {
    return SavedEvent.of(image, migration.streamId()).stream()
        .anyMatch(saved -> saved.generation() < migration.generation());
  }

  private CompletableFuture<Void> confirm(LocalCopy copy, int generation) {
    if (!copy.replicas().stream().allMatch(r -> r.partition().files().hasDeletedBefore(generation))
        || !copy.coversDisk()) {
      return Futures.done();
    }
    for (History replica : copy.replicas()) {
      // The copy stands for wrongly sealed files of the new stream too.
      replica.sweepDurably();
      replica.rangeFiles().deleteBefore(generation);
      PeopleFilter.deleteAll(node.env().disk(), replica.group());
    }
    return edits.update(
        tx -> {
          PlaintextCopy row = copy.row(tx);
          Migration migration = Migration.find(tx, copy.stream().id());
          boolean same = migration != null && migration.generation() == generation;
          if (row != null && same && copy.coversPlacements(tx)) {
            PlaintextCopy.remove(tx, row.id());
          }
        });
  }
}
