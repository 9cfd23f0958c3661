package io.shredlog.partitions.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Budget;
import io.shredlog.env.Workers;
import io.shredlog.partitions.LargeEvents;
import io.shredlog.raft.Entry;
import io.shredlog.raft.LogStore.Use;
import io.shredlog.records.LargeEventException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntConsumer;

/** Reads entries back for Raft, to apply or to send, within the node's memory. Thread-safe. */
final class LogLoads {
  /** Apart from the readers' room, so that a commit never waits for a backfill's range. */
  private final LargeEvents room;

  private final OutboundScrub outbound;

  LogLoads(NodeContext node, OutboundScrub outbound) {
    room = new LargeEvents(node.env().threads().disk(), node.memory().room(Budget.LARGE_ENTRIES));
    this.outbound = outbound;
  }

  /** Scrubbing a large event decodes it, so that alone takes its turn with the readers. */
  CompletableFuture<List<Entry>> load(
      LocalPartition partition, Function<IntConsumer, List<Entry>> read, Use use, Workers workers) {
    return room.run(
            workers,
            limit -> {
              List<Entry> entries = read.apply(LargeEvents.admitting(limit));
              return completedFuture(
                  use == Use.SEND ? scrubIfOrdinary(partition, entries) : Optional.of(entries));
            })
        .thenCompose(
            loaded ->
                loaded.isPresent()
                    ? completedFuture(loaded.get())
                    : scrubLarge(partition, read, workers));
  }

  private Optional<List<Entry>> scrubIfOrdinary(LocalPartition partition, List<Entry> entries) {
    try {
      return Optional.of(outbound.scrub(partition, entries, LargeEvents.ORDINARY_BYTES));
    } catch (LargeEventException _) {
      return Optional.empty();
    }
  }

  private CompletableFuture<List<Entry>> scrubLarge(
      LocalPartition partition, Function<IntConsumer, List<Entry>> read, Workers workers) {
    return partition
        .largeEvents()
        .run(
            workers,
            limit ->
                completedFuture(
                    outbound.scrub(partition, read.apply(LargeEvents.admitting(limit)), limit)));
  }
}
