package io.shredlog.partitions.replica;

import io.shredlog.cluster.ConsumerInfo;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Releases;
import io.shredlog.env.Futures;
import io.shredlog.env.Release;
import io.shredlog.env.Repeat;
import io.shredlog.partitions.EventPage;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.View;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Notes in the log where the last event of each wanted type lies, among those that a trim is about
 * to delete. Some clients commit only the events that they are given. With a filter they then stand
 * below the log's start though they have missed nothing, and a reset would make them skip events.
 */
final class DeletedTypes {
  private static final int PAGE_BYTES = 1 << 20;

  /** More than a file holds. It keeps the first trim of a long history from reading it all. */
  private static final long MOST_OFFSETS = 2_000_000;

  private final NodeContext node;
  private final LocalPartition partition;
  private final PartitionMachine machine;
  private final Sequencer sequencer;

  DeletedTypes(
      NodeContext node, LocalPartition partition, PartitionMachine machine, Sequencer sequencer) {
    this.node = node;
    this.partition = partition;
    this.machine = machine;
    this.sequencer = sequencer;
  }

  /** It never fails: without the note, such consumers are only told that they are out of range. */
  CompletableFuture<Void> noteBefore(long offset) {
    Image image = node.metadata().image();
    PartitionState state = partition.state();
    Control.Absent known = machine.absent();
    long from = Math.max(Math.max(known.to(), state.expiredOffset()), offset - MOST_OFFSETS);
    Map<String, Long> before = from == known.to() ? known.fromByType() : Map.of();
    Map<String, Long> fromByType = new TreeMap<>();
    image.withPrefix(ConsumerInfo.TABLE, ConsumerInfo.keyOf(partition.streamId(), "")).stream()
        .flatMap(consumer -> consumer.types().stream())
        .forEach(type -> fromByType.put(type, before.getOrDefault(type, from)));
    if (from >= offset || fromByType.isEmpty() || !Releases.allows(image, Release.V0_3)) {
      return Futures.done();
    }
    return search(new View(state.oldestGeneration(), false, false), from, offset, fromByType)
        .thenComposeAsync(
            _ -> sequencer.propose(new Control.Absent(fromByType, offset)),
            partition.replica().loop())
        .handle((_, _) -> null);
  }

  private CompletableFuture<Void> search(View view, long from, long to, Map<String, Long> found) {
    var page = new EventPage();
    long[] next = {from};
    return Repeat.on(
        node.env().threads().bulk(),
        () ->
            partition
                .readInto(page, view, next[0], to, PAGE_BYTES)
                .thenApply(
                    _ -> {
                      next[0] = page.endOffset();
                      for (int event = 0; event < page.events().count(); event++) {
                        found.replace(page.type(event), page.events().offset(event) + 1);
                      }
                      if (page.ticket() instanceof UnknownSchemaTicket) {
                        found.replaceAll((_, _) -> page.endOffset());
                      }
                      return next[0] < to;
                    }));
  }
}
