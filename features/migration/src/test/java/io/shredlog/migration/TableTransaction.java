package io.shredlog.migration;

import static io.shredlog.migration.Customers.PATIENCE;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.PartitionId;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.transactions.Caller;
import io.shredlog.transactions.ProducerEpoch;
import io.shredlog.transactions.TransactionShards;
import io.shredlog.transactions.coordinator.Transactions;
import io.shredlog.transactions.coordinator.Verdict;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** One transaction on the first partition, which repeats each request until it succeeds. */
final class TableTransaction {
  private final Quayside site;
  private final String id;
  private final List<Event> written = new ArrayList<>();
  private ProducerEpoch producer;

  TableTransaction(Quayside site, String id) {
    this.site = site;
    this.id = id;
    var node = site.cluster.context(site.leader(0));
    var metadata = node.metadata();
    site.world.await(TransactionShards.place(node));
    ask(
        shards ->
            shards
                .init(new Transactions.Claim(id, 3_600_000, null, 0), caller())
                .thenApply(
                    granted -> {
                      producer = granted.producer();
                      return granted.verdict();
                    }));
    String streamId = StreamInfo.require(metadata.image(), Quayside.STREAM).id();
    var placement = Placement.find(metadata.image(), GroupKind.partition(streamId, 0));
    ask(shards -> shards.add(id, producer, List.of(placement), caller()));
  }

  void write(List<Event> events) {
    byte[] bytes =
        new BatchWriter(Compression.ZSTD)
            .addAll(EventBatch.of(Orders.at(0, events)))
            .producer(producer.id(), producer.epoch(), written.size())
            .toArray();
    site.eventually(
        "the batch is taken",
        PATIENCE,
        () -> {
          var batch =
              new Appender.Batch(
                  new PartitionId(Quayside.STREAM, 0), ByteBuffer.wrap(bytes), null, id);
          Appender appender = site.partitions(site.leader(0)).appender();
          Appender.Result result =
              site.world.await(appender.append(List.of(batch), true)).getFirst();
          return result.outcome() == Outcome.OK
              && written.addAll(Orders.at(result.baseOffset(), events));
        });
  }

  /** Gives the events that count. */
  List<Event> end(boolean commit) {
    ask(shards -> shards.end(id, producer, commit, caller()));
    return commit ? written : List.of();
  }

  private static Caller caller() {
    return new Caller(Caller.nextConnection(), true);
  }

  private void ask(Function<Transactions, CompletableFuture<Verdict>> request) {
    site.eventually(
        "the coordinator agrees",
        PATIENCE,
        () ->
            Quayside.LOG_NODES.stream()
                .filter(site.cluster::joined)
                .map(node -> site.world.await(request.apply(site.partitions(node).transactions())))
                .anyMatch(Verdict.OK::equals));
  }
}
