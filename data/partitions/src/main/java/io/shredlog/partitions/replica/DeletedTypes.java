package io.shredlog.partitions.replica;

import io.shredlog.cluster.ConsumerInfo;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Futures;
import io.shredlog.env.Repeat;
import io.shredlog.partitions.EventPage;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.View;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Notes in the log where the last event of each wanted type lies, among those that are about to be
 * deleted. Some clients commit only the events that they are given. With a filter they then stand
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

  /**
   * Notes that the events from one offset up to another will be dropped, but for some. If they
   * can't be read, all is forgotten, and such consumers are told that they are out of range.
   */
  CompletableFuture<Void> note(long from, long to, Set<Long> kept) {
    Image image = node.metadata().image();
    PartitionState state = partition.state();
    Control.Absent known = machine.absent();
    long unread = Math.max(Math.max(known.to(), state.expiredOffset()), to - MOST_OFFSETS);
    Map<String, Long> before = unread == known.to() ? known.fromByType() : Map.of();
    Map<String, Long> fromByType = new TreeMap<>();
    image.withPrefix(ConsumerInfo.TABLE, ConsumerInfo.keyOf(partition.streamId(), "")).stream()
        .flatMap(consumer -> consumer.types().stream())
        .forEach(type -> fromByType.put(type, before.getOrDefault(type, unread)));
    long first = Math.max(from, to - MOST_OFFSETS);
    if (first >= to || (fromByType.isEmpty() && known.fromByType().isEmpty())) {
      return Futures.done();
    }
    return search(new View(state.oldestGeneration(), false, false), first, to, kept, fromByType)
        .handle((_, error) -> error == null ? fromByType : Map.<String, Long>of())
        .thenComposeAsync(
            found -> sequencer.propose(new Control.Absent(found, Math.max(unread, to))),
            partition.replica().loop())
        .thenAccept(_ -> {});
  }

  private CompletableFuture<Void> search(
      View view, long from, long to, Set<Long> kept, Map<String, Long> found) {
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
                        long offset = page.events().offset(event);
                        if (!kept.contains(offset)) {
                          found.computeIfPresent(
                              page.type(event), (_, last) -> Math.max(last, offset + 1));
                        }
                      }
                      if (page.ticket() instanceof UnknownSchemaTicket) {
                        found.replaceAll((_, last) -> Math.max(last, page.endOffset()));
                      }
                      return next[0] < to;
                    }));
  }
}
