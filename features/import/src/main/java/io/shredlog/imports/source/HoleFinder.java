package io.shredlog.imports.source;

import io.shredlog.env.Refusal;
import io.shredlog.imports.source.SourceReader.Run;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.NetworkException;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Time;
import org.jspecify.annotations.Nullable;

/**
 * Tells a hole, which compaction made, from the gap that a transaction's marker or aborted events
 * leave. Kafka's consumer shows both alike, so this fetches the batches, and reads their headers.
 * One thread uses it.
 */
public final class HoleFinder implements AutoCloseable {
  /** The last that names topics, so that it serves a source which gives them no ids. */
  private static final short FETCH_VERSION = 12;

  private static final int PARTITION_BYTES = 256 << 10;
  private static final int FETCH_BYTES = 2 << 20;
  private static final long CONNECT_MILLIS = 8000;

  /** Follows the source's batches through one run. */
  static final class Walk {
    private final Run run;
    private long next;
    private boolean holed;

    Walk(Run run) {
      this.run = run;
      next = run.from();
    }

    boolean isOver() {
      return holed || next >= run.to();
    }

    boolean metHole() {
      return holed;
    }

    /** Says whether they took it any further. */
    boolean follow(Iterable<? extends RecordBatch> batches) {
      long before = next;
      for (RecordBatch batch : batches) {
        if (!isOver() && batch.nextOffset() > next) {
          // The formats from before transactions keep no count.
          Integer count = batch.countOrNull();
          holed =
              count == null
                  || batch.baseOffset() > next
                  || count != batch.nextOffset() - batch.baseOffset();
          next = batch.nextOffset();
        }
      }
      return next > before;
    }
  }

  private final Source source;
  private @Nullable Metrics metrics;
  private @Nullable NetworkClient opened;

  public HoleFinder(Source source) {
    this.source = source;
  }

  /** Gives the runs that have a hole. Each that it can't tell of goes to {@code failed}. */
  public Set<Run> among(
      List<Run> runs,
      Function<Run, Optional<Node>> leaderOf,
      BiConsumer<Run, RuntimeException> failed) {
    List<Walk> walks = runs.stream().filter(run -> run.gaps() > 0).map(Walk::new).toList();
    Map<Node, Map<TopicPartition, Deque<Walk>>> byBroker = new HashMap<>();
    for (Walk walk : walks) {
      leaderOf
          .apply(walk.run)
          .ifPresentOrElse(
              broker ->
                  byBroker
                      .computeIfAbsent(broker, _ -> new LinkedHashMap<>())
                      .computeIfAbsent(walk.run.place(), _ -> new ArrayDeque<>())
                      .add(walk),
              () -> failed.accept(walk.run, Errors.LEADER_NOT_AVAILABLE.exception()));
    }
    byBroker.forEach(
        (broker, left) -> {
          try {
            while (!left.isEmpty()) {
              advance(broker, left, failed);
            }
          } catch (KafkaException e) {
            close();
            left.values().forEach(some -> failed.accept(some.getFirst().run, e));
          }
        });
    Set<Run> holed = new HashSet<>();
    walks.stream().filter(Walk::metHole).forEach(walk -> holed.add(walk.run));
    return holed;
  }

  /** Takes the walks on by one fetch, and leaves those that aren't over. */
  private void advance(
      Node broker,
      Map<TopicPartition, Deque<Walk>> left,
      BiConsumer<Run, RuntimeException> failed) {
    FetchResponse response = fetch(broker, left);
    // A broker that enforces a quota sends nothing, and the client then waits as it is told.
    boolean moved = response.throttleTimeMs() > 0;
    for (var part : response.responseData(Map.of(), FETCH_VERSION).entrySet()) {
      Deque<Walk> walks = Objects.requireNonNull(left.get(part.getKey()));
      Errors error = Errors.forCode(part.getValue().errorCode());
      if (error != Errors.NONE) {
        failed.accept(walks.getFirst().run, error.exception());
        walks.clear();
        moved = true;
      }
      var batches = FetchResponse.recordsOrFail(part.getValue()).batches();
      while (!walks.isEmpty() && walks.getFirst().follow(batches)) {
        moved = true;
        walks.removeIf(Walk::isOver);
      }
      if (walks.isEmpty()) {
        left.remove(part.getKey());
      }
    }
    if (!moved) {
      throw Errors.OFFSET_NOT_AVAILABLE.exception();
    }
  }

  private FetchResponse fetch(Node broker, Map<TopicPartition, Deque<Walk>> left) {
    if (Thread.currentThread().isInterrupted()) {
      throw Refusal.unavailable("The import has ended.");
    }
    Map<TopicPartition, FetchRequest.PartitionData> wanted = new LinkedHashMap<>();
    left.forEach(
        (partition, walks) ->
            wanted.put(
                partition,
                new FetchRequest.PartitionData(
                    Uuid.ZERO_UUID,
                    walks.getFirst().next,
                    FetchRequest.INVALID_LOG_START_OFFSET,
                    PARTITION_BYTES,
                    Optional.empty())));
    var request =
        FetchRequest.Builder.forConsumer(FETCH_VERSION, 0, 0, wanted).setMaxBytes(FETCH_BYTES);
    NetworkClient client = client();
    try {
      if (!NetworkClientUtils.awaitReady(client, broker, Time.SYSTEM, CONNECT_MILLIS)) {
        throw Errors.REQUEST_TIMED_OUT.exception();
      }
      var call =
          client.newClientRequest(broker.idString(), request, Time.SYSTEM.milliseconds(), true);
      return (FetchResponse)
          NetworkClientUtils.sendAndReceive(client, call, Time.SYSTEM).responseBody();
    } catch (IOException e) {
      throw new NetworkException(e);
    }
  }

  private NetworkClient client() {
    if (opened == null) {
      metrics = new Metrics();
      opened = source.networkClient(metrics);
    }
    return opened;
  }

  @Override
  public void close() {
    try (var _ = metrics;
        var _ = opened) {
      metrics = null;
      opened = null;
    }
  }
}
