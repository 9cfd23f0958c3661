package io.shredlog.scenarios.system;

import io.shredlog.env.Futures;
import io.shredlog.node.Node;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.PartitionId;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.scenarios.Coverage;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** An idempotent producer of one partition, which pipelines batches and retries them for ever. */
final class Producer {
  /** The most events in a batch, unless it is told otherwise. */
  static final int USUAL_BATCH = 5;

  private static final int MAX_IN_FLIGHT = 3;
  private static final Set<Outcome> RETRIABLE =
      Set.of(Outcome.NOT_LEADER, Outcome.TIMED_OUT, Outcome.TRY_AGAIN, Outcome.DISK_FULL);

  private record Pending(int firstNumber, int count, byte[] batch) {}

  private record Connection(Node node, Appender appender) {}

  private final Site site;
  private final Truth truth;
  private final Coverage coverage;
  private final PartitionId partition;
  private final long id;
  private final ArrayDeque<Pending> pending = new ArrayDeque<>();
  private final Bursts bursts = new Bursts(32);
  private int largestBatch = USUAL_BATCH;
  private int sequence;
  private long nextOffset;
  private int lastAcknowledged = -1;
  private boolean stopped;
  private @Nullable Connection connection;
  private boolean keepsConnection;
  private boolean refused;

  Producer(Site site, Truth truth, Coverage coverage, int partition, long id) {
    this.site = site;
    this.truth = truth;
    this.coverage = coverage;
    this.partition = new PartitionId(Orders.STREAM, partition);
    this.id = id;
    site.repeat(600, this::send);
  }

  /** The number of the last event that was acknowledged. */
  int lastAcknowledged() {
    return lastAcknowledged;
  }

  void batchUpTo(int events) {
    largestBatch = events;
  }

  /** Makes no more events. */
  void stop() {
    stopped = true;
  }

  boolean isDrained() {
    return pending.isEmpty();
  }

  private CompletableFuture<?> send() {
    for (int more = 1 + site.world().random().nextInt(MAX_IN_FLIGHT);
        more > 0 && !stopped && pending.size() < MAX_IN_FLIGHT;
        more--) {
      pending.add(newBatch());
    }
    List<Pending> sent = List.copyOf(pending);
    return site.ask(
            site.pickFor(partition),
            node -> {
              Appender appender = connectTo(node);
              return Futures.all(
                  sent.stream()
                      .map(
                          one ->
                              appender.append(
                                  List.of(
                                      new Appender.Batch(
                                          partition, ByteBuffer.wrap(one.batch().clone())))))
                      .toList());
            })
        .thenAccept(results -> answered(results.stream().map(List::getFirst).toList()));
  }

  /**
   * Sends a batch that must wait again on the same connection, as stock clients do. After a
   * recovery that is how a partition tells its earliest batch. Otherwise every try is on a new one.
   */
  Producer keepingItsConnection() {
    keepsConnection = true;
    return this;
  }

  private Appender connectTo(Node node) {
    if (connection == null || !refused || !node.equals(connection.node())) {
      connection = new Connection(node, Site.partitions(node).appender());
    }
    refused = false;
    return connection.appender();
  }

  private void answered(List<Appender.Result> results) {
    for (Appender.Result result : results) {
      coverage.reached("append: " + result.outcome());
      if (result.outcome() != Outcome.OK) {
        refused = keepsConnection && result.outcome() == Outcome.TRY_AGAIN;
        site.violations()
            .require(
                RETRIABLE.contains(result.outcome()),
                () -> "P1: a producer's next batch got " + result);
        return;
      }
      Pending done = pending.removeFirst();
      site.violations()
          .require(
              result.baseOffset() >= nextOffset, () -> "P1: a producer's batches were reordered");
      nextOffset = result.baseOffset() + done.count();
      lastAcknowledged = done.firstNumber() + done.count() - 1;
      for (int i = 0; i < done.count(); i++) {
        truth.placed(partition.index(), result.baseOffset() + i, done.firstNumber() + i);
      }
    }
  }

  private Pending newBatch() {
    int count = 1 + site.world().random().nextInt(largestBatch) + bursts.extraEvents();
    int first = truth.events();
    List<Event> events =
        IntStream.range(0, count).mapToObj(i -> Orders.event(truth.newEvent(), i)).toList();
    byte[] batch =
        switch (site.world().random().nextInt(7)) {
          case 0, 1, 2 -> encode(events, Compression.NONE);
          case 3, 4, 5 -> encode(events, Compression.ZSTD);
          default -> encodeLz4(events);
        };
    sequence += count;
    return new Pending(first, count, batch);
  }

  private byte[] encode(List<Event> events, Compression codec) {
    return new BatchWriter(codec)
        .addAll(EventBatch.of(events))
        .producer(id, (short) 0, sequence)
        .toArray();
  }

  /** Nodes store such a batch as it comes. Only Kafka's client writes one. */
  private byte[] encodeLz4(List<Event> events) {
    var lz4 = org.apache.kafka.common.compress.Compression.lz4().build();
    SimpleRecord[] records = events.stream().map(Orders::forKafka).toArray(SimpleRecord[]::new);
    return Utils.toArray(
        MemoryRecords.withIdempotentRecords(lz4, id, (short) 0, sequence, records).buffer());
  }
}
