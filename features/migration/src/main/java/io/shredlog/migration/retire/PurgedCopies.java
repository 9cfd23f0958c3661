package io.shredlog.migration.retire;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.marks.Purge;
import io.shredlog.cluster.streams.StreamCatalog;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Workers;
import io.shredlog.migration.history.Histories;
import io.shredlog.migration.history.History;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.Purges;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Strikes this disk from the list of copies once it has nothing left of a {@link Purge}. */
public final class PurgedCopies {
  private static final Duration TICK = Duration.ofMillis(500);

  private final NodeContext node;
  private final Loop loop;
  private final Histories histories;
  private final Set<String> busy = new HashSet<>();

  public PurgedCopies(NodeContext node, Loop loop, Histories histories) {
    this.node = node;
    this.loop = loop;
    this.histories = histories;
  }

  public void start() {
    loop.every(TICK, this::tick);
  }

  private void tick() {
    Image image = node.metadata().image();
    if (image.sizeOf(Purge.TABLE) == 0) {
      return;
    }
    var replicas = histories.byStream();
    for (StreamInfo stream : image.all(StreamInfo.TABLE)) {
      Purge purge = Purge.find(image, stream.id());
      if (purge != null && busy.add(stream.id())) {
        node.alarms()
            .watch(
                "look for deleted events of stream " + stream.name(),
                review(new LocalCopy(node, stream, replicas.apply(stream.id())), purge))
            .whenCompleteAsync((_, _) -> busy.remove(stream.id()), loop);
      }
    }
  }

  private CompletableFuture<Void> review(LocalCopy copy, Purge purge) {
    List<Partition> partitions = copy.replicas().stream().map(History::partition).toList();
    for (Partition partition : partitions) {
      Purge.Extent due = Purges.dueFrom(partition, purge);
      if (partition.replica().status().leading() && !Purges.doneBy(partition).covers(due)) {
        return Purges.confirmedBy(partition)
            .thenCompose(
                now ->
                    now.covers(due)
                        ? Futures.done()
                        : Purges.excuseIfEmpty(node, partition)
                            .thenCompose(
                                _ ->
                                    node.metadata()
                                        .update(tx -> takeWordBack(tx, copy.stream(), purge))));
      }
    }
    PlaintextCopy row = copy.row(node.metadata().image());
    if (row == null || row.writtenOff() != null || partitions.isEmpty()) {
      return Futures.done();
    }
    Workers bulk = node.env().threads().bulk();
    return partitions
        .getFirst()
        .largeEvents()
        .run(
            bulk, limit -> bulk.submit(() -> areRid(partitions, purge, limit) && copy.coversDisk()))
        .thenCompose(
            rid -> rid ? node.metadata().update(tx -> strikeOff(tx, copy, purge)) : Futures.done());
  }

  private static boolean areRid(List<Partition> partitions, Purge purge, int largestEventBytes) {
    return partitions.stream()
        .allMatch(one -> one.files().isRidOf(Purges.dueFrom(one, purge), largestEventBytes));
  }

  private static void strikeOff(MetadataEdit tx, LocalCopy copy, Purge purge) {
    PlaintextCopy row = copy.row(tx);
    if (row != null
        && purge.equals(Purge.find(tx, copy.stream().id()))
        && copy.coversPlacements(tx)) {
      PlaintextCopy.remove(tx, row.id());
    }
  }

  /** A recovery has undone the deletions, so the stream has events that nobody has vouched for. */
  private static void takeWordBack(MetadataEdit tx, StreamInfo stream, Purge purge) {
    if (purge.equals(Purge.find(tx, stream.id()))) {
      StreamCatalog.classify(
          tx, StreamInfo.require(tx, stream.name()), StreamInfo.Contents.PLAINTEXT);
    }
  }
}
