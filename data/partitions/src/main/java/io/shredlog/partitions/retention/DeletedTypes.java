package io.shredlog.partitions.retention;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.env.Futures;
import io.shredlog.env.Repeat;
import io.shredlog.partitions.EventPage;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.View;
import io.shredlog.partitions.pages.UnknownSchemaTicket;
import io.shredlog.partitions.replica.LocalPartition;
import io.shredlog.partitions.replica.PartitionMachine;
import io.shredlog.partitions.replica.Sequencer;
import io.shredlog.partitions.replica.StateChange;
import java.util.HashMap;
import java.util.List;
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
 * It notes the same for each consumer, which so keeps its place if it is given other types.
 */
final class DeletedTypes {
  private static final int PAGE_BYTES = 1 << 20;

  /** Stands for events whose type can't be told. */
  private static final String ANY_TYPE = "";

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
   * Whether the last note is from before 0.5.0. The next adds the consumers, even if it drops
   * nothing.
   */
  boolean lacksConsumers() {
    StateChange.Absent known = machine.absent();
    return known.fromByConsumer() == null && !known.fromByType().isEmpty();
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
    List<ConsumerInfo> consumers =
        image.withPrefix(ConsumerInfo.TABLE, ConsumerInfo.keyOf(partition.streamId(), "")).stream()
            .filter(
                one ->
                    !one.types().isEmpty()
                        || known.since(one.filterKey(), List.of(), unread) < unread)
            .map(one -> one.asServedBy(partition.orders().stream()))
            .toList();
    if (from >= to ? !lacksConsumers() : consumers.isEmpty() && known.fromByType().isEmpty()) {
      return Futures.done();
    }
    Map<String, Long> found = new HashMap<>();
    return (consumers.isEmpty()
            ? Futures.done()
            : search(state.oldestGeneration(), from, to, kept, found))
        .thenApply(
            _ ->
                new StateChange.Absent(
                    byType(consumers, known, unread, found),
                    Math.max(unread, to),
                    byConsumer(consumers, known, unread, found)))
        .thenComposeAsync(sequencer::propose, partition.replica().loop())
        .thenAccept(_ -> {});
  }

  private static Map<String, Long> byType(
      List<ConsumerInfo> consumers,
      StateChange.Absent known,
      long unread,
      Map<String, Long> found) {
    Map<String, Long> before = unread == known.to() ? known.fromByType() : Map.of();
    Map<String, Long> from = new TreeMap<>();
    consumers.stream()
        .flatMap(consumer -> consumer.types().stream())
        // Each is served tombstones too, from whenever the stream is compacted.
        .flatMap(type -> Stream.of(type, ConsumerInfo.TOMBSTONES))
        .forEach(
            type ->
                from.put(
                    type,
                    Math.max(before.getOrDefault(type, unread), afterLast(List.of(type), found))));
    return from;
  }

  private static Map<String, Long> byConsumer(
      List<ConsumerInfo> consumers,
      StateChange.Absent known,
      long unread,
      Map<String, Long> found) {
    Map<String, Long> from = new TreeMap<>();
    for (ConsumerInfo one : consumers) {
      from.put(
          one.filterKey(),
          Math.max(
              known.since(one.filterKey(), one.types(), unread), afterLast(one.types(), found)));
    }
    return from;
  }

  /** The offset after the last event found that a consumer of these types may want, or 0. */
  private static long afterLast(List<String> types, Map<String, Long> found) {
    return (types.isEmpty()
            ? found.keySet().stream()
            : Stream.concat(types.stream(), Stream.of(ANY_TYPE)))
        .mapToLong(type -> found.getOrDefault(type, 0L))
        .max()
        .orElse(0);
  }

  private CompletableFuture<Void> search(
      int generation, long from, long to, Set<Long> kept, Map<String, Long> found) {
    long[] next = {kept.isEmpty() ? resume(generation, from, to, found) : from};
    if (next[0] >= to) {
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
                          found.put(page.type(event), offset + 1);
                        }
                      }
                      if (page.ticket() instanceof UnknownSchemaTicket) {
                        found.put(ANY_TYPE, page.endOffset());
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
    if (last == null || last.generation != generation || last.from != from || last.next > to) {
      return from;
    }
    found.putAll(last.found);
    return last.next;
  }
}
