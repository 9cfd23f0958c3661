package io.shredlog.scenarios.system;

import io.shredlog.env.Futures;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.PartitionId;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A partition's only producer, which is idempotent and has one batch in flight. */
final class OneProducer {
  /** By offset, and also by sequence. */
  final List<Event> written = new ArrayList<>();

  private final Site site;
  private final PartitionId partition;
  private int acknowledged;

  OneProducer(Site site, PartitionId partition) {
    this.site = site;
    this.partition = partition;
  }

  int acknowledged() {
    return acknowledged;
  }

  /** Sends the last batch again or, once that is acknowledged, whatever more is then written. */
  CompletableFuture<?> send(Runnable writeMore) {
    if (acknowledged == written.size()) {
      writeMore.run();
    }
    int size = written.size();
    if (acknowledged == size) {
      return Futures.done();
    }
    ByteBuffer batch =
        new BatchWriter(Compression.NONE)
            .addAll(EventBatch.of(written.subList(acknowledged, size)))
            .producer(1, (short) 0, acknowledged)
            .buffer();
    return site.ask(
            site.pickFor(partition),
            node ->
                Site.partitions(node)
                    .appender()
                    .append(List.of(new Appender.Batch(partition, batch))))
        .thenAccept(
            results -> {
              Appender.Result result = results.getFirst();
              if (result.outcome() == Outcome.OK) {
                site.violations()
                    .require(
                        result.baseOffset() == acknowledged,
                        () -> "P1: a batch is misplaced: " + result);
                acknowledged = size;
              }
            });
  }
}
