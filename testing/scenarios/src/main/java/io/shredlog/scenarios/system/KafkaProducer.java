package io.shredlog.scenarios.system;

import io.shredlog.env.Futures;
import io.shredlog.scenarios.kafka.Client;
import io.shredlog.scenarios.kafka.Dialect;
import io.shredlog.scenarios.kafka.Link;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * A producer of every partition, with its library's habits of pipelining, retrying and numbering.
 * It never sends an event again once its library has reported a failure, so none may be stored
 * twice.
 */
final class KafkaProducer {
  static final String STORED = "kafka: a batch was acknowledged to ";
  static final String RENUMBERED = "kafka: batches were renumbered in a new epoch";

  private static final int MOST_IN_FLIGHT = 5;
  private static final int MOST_QUEUED = 7;

  private static final class Batch {
    final List<Integer> events;
    final long madeNanos;
    short epoch = -1;
    int sequence = -1;
    @Nullable Link awaitedOn;

    Batch(List<Integer> events, long madeNanos) {
      this.events = events;
      this.madeNanos = madeNanos;
    }
  }

  /** The batches of one partition that have no final answer, oldest first. */
  private static final class Lane {
    final int partition;
    final List<Batch> batches = new ArrayList<>();
    final NavigableMap<Integer, Long> offsetsByEvent = new TreeMap<>();
    short epoch;
    int nextSequence;
    boolean lastSucceeded;

    /** Whether a batch that has a sequence was given up. */
    boolean hasGap;

    Lane(int partition) {
      this.partition = partition;
    }

    Stream<Batch> inFlight() {
      return batches.stream().filter(batch -> batch.awaitedOn != null);
    }
  }

  private final Site site;
  private final Truth truth;
  private final RandomGenerator random;
  private final Dialect dialect;
  private final Client client;
  private final List<Lane> lanes;
  private final long deliveryLimitNanos;
  private final Bursts bursts = new Bursts(16);
  private long id = RecordBatch.NO_PRODUCER_ID;
  private short epoch;
  private int lastAcknowledged = -1;
  private boolean stopped;

  KafkaProducer(KafkaClients clients, Dialect dialect) {
    this.dialect = dialect;
    site = clients.site;
    truth = clients.truth;
    random = site.world().random();
    client = clients.connect(dialect, "shop");
    lanes = IntStream.range(0, truth.partitions()).mapToObj(Lane::new).toList();
    // franz-go never gives up a batch that may be stored, and kafkajs is told to retry for ever.
    boolean givesUp = dialect == Dialect.JAVA || dialect == Dialect.LIBRDKAFKA;
    // A limit that ends with a request's leaves later batches stored, and about to be renumbered.
    deliveryLimitNanos =
        givesUp && random.nextInt(4) > 0
            ? client.limit().plusSeconds(random.nextBoolean() ? 0 : random.nextInt(8)).toNanos()
            : Long.MAX_VALUE;
    site.repeat(400, this::step);
  }

  /** The number of the newest event that was acknowledged. */
  int lastAcknowledged() {
    return lastAcknowledged;
  }

  /** Makes no more events. */
  void stop() {
    stopped = true;
  }

  boolean isDrained() {
    return lanes.stream().allMatch(lane -> lane.batches.isEmpty());
  }

  @Override
  public String toString() {
    return client + " with " + lanes.stream().map(lane -> lane.batches.size()).toList();
  }

  private boolean isIdempotent() {
    return dialect != Dialect.KAFKA_PYTHON;
  }

  private CompletableFuture<?> step() {
    if (isIdempotent() && id == RecordBatch.NO_PRODUCER_ID) {
      var request = new InitProducerIdRequestData().setTransactionalId(null);
      return client
          .call(
              client.anyNode(),
              ApiKeys.INIT_PRODUCER_ID,
              _ -> request,
              InitProducerIdResponseData.class)
          .thenAccept(
              reply -> {
                client.requireNone(reply.errorCode(), "an id");
                id = reply.producerId();
              });
    }
    if (!stopped && random.nextInt(4) == 0) {
      makeBatches();
    }
    lanes.forEach(this::expire);
    if (closeGaps()) {
      sendAll();
    }
    return Futures.done();
  }

  private void makeBatches() {
    for (int more = random.nextInt(1, 6); more > 0; more--) {
      Lane lane = lanes.get(random.nextInt(lanes.size()));
      // The manual has kafkajs await each send before the next to its partition.
      if (lane.batches.size() < (dialect == Dialect.KAFKAJS ? 1 : MOST_QUEUED)) {
        List<Integer> events =
            Stream.generate(truth::newEvent)
                .limit(random.nextInt(1, 4) + bursts.extraEvents())
                .toList();
        lane.batches.add(new Batch(events, site.world().nanos()));
      }
    }
  }

  /** Java gives up even a batch that is in flight. */
  private void expire(Lane lane) {
    for (Batch batch : List.copyOf(lane.batches)) {
      if (site.world().nanos() - batch.madeNanos > deliveryLimitNanos
          && (batch.awaitedOn == null || dialect == Dialect.JAVA)) {
        giveUp(lane, batch);
      }
    }
  }

  private void giveUp(Lane lane, Batch batch) {
    lane.batches.remove(batch);
    lane.hasGap |= batch.sequence >= 0;
  }

  /**
   * After a gap, librdkafka awaits all its answers, and renumbers every partition. Java renumbers
   * only that one, once it has settled the batches that had sequences. Gives whether it may send.
   */
  private boolean closeGaps() {
    if (dialect == Dialect.LIBRDKAFKA && lanes.stream().anyMatch(lane -> lane.hasGap)) {
      if (lanes.stream().flatMap(Lane::inFlight).findAny().isPresent()) {
        return false;
      }
      epoch++;
      lanes.forEach(this::renumber);
    }
    for (Lane lane : lanes) {
      if (lane.hasGap && lane.batches.stream().allMatch(batch -> batch.sequence < 0)) {
        epoch++;
        renumber(lane);
      }
    }
    return true;
  }

  private void renumber(Lane lane) {
    lane.epoch = epoch;
    lane.nextSequence = 0;
    lane.hasGap = false;
    for (Batch batch : lane.batches) {
      if (batch.sequence >= 0) {
        number(lane, batch);
        site.coverage().reached(RENUMBERED);
      }
    }
  }

  private static void number(Lane lane, Batch batch) {
    batch.epoch = lane.epoch;
    batch.sequence = lane.nextSequence;
    lane.nextSequence += batch.events.size();
  }

  /** Sends request after request, each with at most one batch of a partition. */
  private void sendAll() {
    boolean onePartition = dialect == Dialect.LIBRDKAFKA || dialect == Dialect.KAFKAJS;
    for (boolean sent = true; sent; ) {
      Map<Link, Map<Lane, Batch>> requests = new LinkedHashMap<>();
      for (Lane lane : lanes) {
        Batch next =
            lane.batches.stream().filter(batch -> batch.awaitedOn == null).findFirst().orElse(null);
        Link leader = next == null ? null : client.leaderOf(lane.partition);
        if (next != null
            && leader != null
            && leader.inFlight() < (dialect == Dialect.KAFKAJS ? 1 : MOST_IN_FLIGHT)
            && maySend(lane, next, leader)
            && !(onePartition && requests.containsKey(leader))) {
          requests.computeIfAbsent(leader, _ -> new LinkedHashMap<>()).put(lane, next);
        }
      }
      requests.forEach(this::send);
      sent = !requests.isEmpty();
    }
  }

  private boolean maySend(Lane lane, Batch batch, Link leader) {
    List<Batch> before = lane.batches.subList(0, lane.batches.indexOf(batch));
    boolean follows =
        lane.inFlight().allMatch(other -> before.contains(other) && leader.equals(other.awaitedOn));
    return switch (dialect) {
      // It retries one batch at a time, but goes on with a new leader while an old one is silent.
      case JAVA -> batch.sequence >= 0 ? before.isEmpty() : !lane.hasGap;
      case LIBRDKAFKA, KAFKAJS -> follows;
      case GO -> follows && (before.isEmpty() || lane.lastSucceeded);
      case KAFKA_PYTHON -> true;
    };
  }

  private void send(Link leader, Map<Lane, Batch> batches) {
    var topic = new TopicProduceData().setName(Orders.STREAM);
    Map<Batch, Short> sentIn = new HashMap<>();
    batches.forEach(
        (lane, batch) -> {
          if (batch.sequence < 0 && isIdempotent()) {
            number(lane, batch);
          }
          batch.awaitedOn = leader;
          sentIn.put(batch, batch.epoch);
          var records =
              MemoryRecords.withIdempotentRecords(
                  codec(batch), id, batch.epoch, batch.sequence, Orders.forKafka(batch.events));
          topic
              .partitionData()
              .add(new PartitionProduceData().setIndex(lane.partition).setRecords(records));
        });
    var request =
        new ProduceRequestData().setAcks((short) (isIdempotent() ? -1 : 1)).setTimeoutMs(30_000);
    request.topicData().add(topic);
    site.violations()
        .watch(
            client
                .call(leader, ApiKeys.PRODUCE, _ -> request, ProduceResponseData.class)
                .handle(
                    (reply, _) -> {
                      batches.forEach(
                          (lane, batch) ->
                              answered(
                                  lane,
                                  batch,
                                  lineOf(reply, lane),
                                  Objects.equals(sentIn.get(batch), batch.epoch)));
                      return true;
                    }));
  }

  private static Compression codec(Batch batch) {
    CompressionType[] all = {
      CompressionType.NONE, CompressionType.NONE, CompressionType.LZ4, CompressionType.GZIP
    };
    return Compression.of(all[batch.events.getFirst() % all.length]).build();
  }

  private static PartitionProduceResponse lineOf(@Nullable ProduceResponseData reply, Lane lane) {
    return reply == null
        ? new PartitionProduceResponse().setErrorCode(Errors.NETWORK_EXCEPTION.code())
        : reply.responses().stream()
            .flatMap(topic -> topic.partitionResponses().stream())
            .filter(line -> line.index() == lane.partition)
            .findFirst()
            .orElseThrow();
  }

  private void answered(Lane lane, Batch batch, PartitionProduceResponse line, boolean sameEpoch) {
    Errors error = Errors.forCode(line.errorCode());
    site.coverage().reached("kafka: append: " + error);
    batch.awaitedOn = null;
    lane.lastSucceeded = error == Errors.NONE;
    if (error == Errors.NONE) {
      acknowledged(lane, batch, line.baseOffset());
      return;
    }
    client.doubtLeaders();
    client.redirect(lane.partition, line.currentLeader().leaderId());
    if (!lane.batches.contains(batch) || !sameEpoch) {
      return;
    }
    boolean first = lane.batches.getFirst().equals(batch);
    boolean renumbers = dialect == Dialect.JAVA || dialect == Dialect.LIBRDKAFKA;
    if (error.exception() instanceof RetriableException) {
      if (!isIdempotent()) {
        giveUp(lane, batch);
      }
    } else if (error == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER && dialect == Dialect.JAVA) {
      if (first) {
        epoch++;
        renumber(lane);
      }
    } else if (error == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER && (!first || lane.hasGap)) {
      lane.hasGap = renumbers;
    } else if (error == Errors.UNKNOWN_SERVER_ERROR && renumbers && batch.epoch > 0) {
      // The node has seen that a renumbered batch is there already.
      giveUp(lane, batch);
      if (dialect == Dialect.JAVA) {
        epoch++;
        renumber(lane);
      }
    } else {
      site.violations()
          .report(
              "P1: %s got %s for its next batch: %s".formatted(this, error, line.errorMessage()));
    }
  }

  private void acknowledged(Lane lane, Batch batch, long offset) {
    lane.batches.remove(batch);
    site.coverage().reached(STORED + dialect.label());
    for (int i = 0; i < batch.events.size(); i++) {
      truth.placed(lane.partition, offset + i, batch.events.get(i));
    }
    int event = batch.events.getLast();
    lastAcknowledged = Math.max(lastAcknowledged, event);
    var earlier = lane.offsetsByEvent.lowerEntry(event);
    var later = lane.offsetsByEvent.higherEntry(event);
    lane.offsetsByEvent.put(event, offset);
    site.violations()
        .require(
            !isIdempotent()
                || ((earlier == null || earlier.getValue() < offset)
                    && (later == null || later.getValue() > offset)),
            () -> "P1: the batches of " + client + " were reordered");
  }
}
