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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Notes in the log where the last event of each wanted type lies, among those that are about to be
 * deleted. Some clients commit only the events that they are given. With a filter they then stand
 * below the log's start though they have missed nothing, and a reset would make them skip events.
 */
final class DeletedTypes {
  private static final int PAGE_BYTES = 1 << 20;

  /** How far a search has come, and for each type the offset after its last event so far. */
  private record Progress(int generation, long from, long next, Map<String, Long> found) {}

  private final NodeContext node;
  private final LocalPartition partition;
  private final PartitionMachine machine;
  private final Sequencer sequencer;

  /** Of the last search that spared nothing, so that a long one needn't start again. */
  private volatile @Nullable Progress progress;

  DeletedTypes(
      NodeContext node, LocalPartition partition, PartitionMachine machine, Sequencer sequencer) {
    this.node = node;
    this.partition = partition;
    this.machine = machine;
    this.sequencer = sequencer;
  }

  /**
   * Notes that the events from one offset up to another will be dropped, but for some. It fails
   * while they can't be read, and the deletion must then wait. Calls come one at a time.
   */
  CompletableFuture<Void> note(long from, long to, Set<Long> kept) {
    Image image = node.metadata().image();
    PartitionState state = partition.state();
    StateChange.Absent known = machine.absent();
    long unread = Math.max(known.to(), state.expiredOffset());
    Map<String, Long> before = unread == known.to() ? known.fromByType() : Map.of();
    Map<String, Long> fromByType = new TreeMap<>();
    image.withPrefix(ConsumerInfo.TABLE, ConsumerInfo.keyOf(partition.streamId(), "")).stream()
        .filter(consumer -> !consumer.types().isEmpty())
        // Each is served tombstones too, from whenever the stream is compacted.
        .flatMap(
            consumer ->
                Stream.concat(consumer.types().stream(), Stream.of(ConsumerInfo.TOMBSTONES)))
        .forEach(type -> fromByType.put(type, before.getOrDefault(type, unread)));
    if (from >= to || (fromByType.isEmpty() && known.fromByType().isEmpty())) {
      return Futures.done();
    }
    return search(state.oldestGeneration(), from, to, kept, fromByType)
        .thenComposeAsync(
            _ -> sequencer.propose(new StateChange.Absent(fromByType, Math.max(unread, to))),
            partition.replica().loop())
        .thenAccept(_ -> {});
  }

  private CompletableFuture<Void> search(
      int generation, long from, long to, Set<Long> kept, Map<String, Long> found) {
    long[] next = {kept.isEmpty() ? resume(generation, from, to, found) : from};
    if (found.isEmpty() || next[0] >= to) {
      return Futures.done();
    }
    var view = new View(generation, false, false);
    var page = new EventPage();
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
                      if (kept.isEmpty()) {
                        progress = new Progress(generation, from, next[0], Map.copyOf(found));
                      }
                      return next[0] < to;
                    }));
  }

  /**
   * Takes up what the last search found, if it stands for this one's start. Gives where to go on.
   */
  private long resume(int generation, long from, long to, Map<String, Long> found) {
    Progress last = progress;
    if (last == null
        || last.generation != generation
        || last.from != from
        || last.next > to
        || !last.found.keySet().containsAll(found.keySet())) {
      return from;
    }
    last.found.forEach((type, end) -> found.computeIfPresent(type, (_, own) -> Math.max(own, end)));
    return last.next;
  }
}
