package io.shredlog.imports;

import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Refusal;
import io.shredlog.imports.SourceReader.Run;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionId;
import io.shredlog.records.BatchHeader;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.EventBatch;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.jspecify.annotations.Nullable;

/**
 * Copies the source's events into the partitions that this node leads, at their own offsets.
 *
 * <p>The log's end is the only record of progress. Each load names the offset at which it expects
 * the log to end, so after any failure nothing can be skipped or written twice.
 */
final class Copier implements ImportTask {
  private static final int BATCH_BYTES = 192 << 10;

  /** Batches that had to be made smaller double again after so many loads. */
  private static final int LOADS_BEFORE_GROWING = 256;

  private static final int IN_FLIGHT_BYTES = 8 << 20;
  private static final int IN_FLIGHT_LOADS = 256;
  private static final long FAR_BEHIND = 10_000;

  private record Flight(Appender.Load load, int bytes, CompletableFuture<Appender.Result> result) {}

  private final SourceTopic source;
  private final Import row;
  private final LedPartitions led;
  private final Metadata metadata;
  private final Appender appender;
  private final BatchWriter writer = new BatchWriter(Compression.NONE);
  private final ArrayDeque<Flight> flights = new ArrayDeque<>();
  private final Set<Integer> emptyLogs = new HashSet<>();
  private long barriersMet;
  private long flightBytes;
  private int batchBytes = BATCH_BYTES;
  private int loadsAtThisSize;
  private @Nullable SourceReader reader;
  private volatile boolean catchingUp;

  Copier(SourceTopic source, LedPartitions led, Metadata metadata) {
    this.metadata = metadata;
    this.source = source;
    this.row = led.row();
    this.led = led;
    this.appender = led.partitions().appender();
  }

  /** Whether it is working through history. Any thread may ask. */
  boolean isCatchingUp() {
    return catchingUp;
  }

  @Override
  public void step() throws InterruptedException {
    Map<Integer, Partition> now = led.now();
    if (reader == null || !reader.partitions().equals(now.keySet())) {
      land(0);
      reset();
      if (now.isEmpty()) {
        Thread.sleep(100);
        return;
      }
      try (var history = new HistoryCheck(source, row)) {
        history.require(
            now.keySet().stream()
                .map(index -> CheckProgress.of(metadata.image(), row, index))
                .toList());
      }
      reader = new SourceReader(source, row, resumePoints(now));
    }
    try {
      reader.poll().forEach(this::copy);
      catchingUp = reader.lag() > FAR_BEHIND;
    } catch (OffsetOutOfRangeException e) {
      source.requireUnchanged(row);
      var lost = e.offsetOutOfRangePartitions().entrySet().iterator().next();
      requireStillNeeded(now.get(lost.getKey().partition()), lost.getValue());
      if (!(e instanceof LogTruncationException)) {
        source.requireLacking(lost.getKey().partition(), lost.getValue());
      }
      throw new ImportStopped(
          "The source's partition %d was trimmed or truncated, and no longer has offset %d. Import it into a new stream."
              .formatted(lost.getKey().partition(), lost.getValue()));
    }
    land(IN_FLIGHT_BYTES);
  }

  /** A leader that was paused may ask for what its successor has long since copied. */
  private void requireStillNeeded(@Nullable Partition partition, long offset) {
    source.await(Objects.requireNonNull(partition).replica().confirmLeadership());
    if (partition.state().appendedEnd() > offset) {
      throw Refusal.unavailable("The log has gone on without this reader, which starts again.");
    }
  }

  private Map<Integer, Long> resumePoints(Map<Integer, Partition> partitions) {
    Map<Integer, Long> points = new HashMap<>();
    partitions.forEach(
        (index, partition) -> {
          long end = partition.state().appendedEnd();
          long start = row.startOffsets().get(index);
          points.put(index, Math.max(end, start));
          if (end == 0) {
            emptyLogs.add(index);
          }
          // Sets the log's start, though the source may never have another event.
          if (end < start) {
            load(index, start, List.of(), start);
          }
        });
    return points;
  }

  private void copy(Run run) {
    requireTimestamps(run);
    EventBatch events = run.events();
    long from = run.from();
    int next = run.first();
    do {
      writer.clear();
      while (next < run.end() && fits(events, next, from)) {
        writer.add(events, next++);
      }
      long to = next < run.end() ? events.offset(next) : run.to();
      byte[] batch = writer.toArray();
      load(
          run.partition(),
          from,
          batch.length == 0 ? List.of() : List.of(ByteBuffer.wrap(batch)),
          to);
      from = to;
    } while (next < run.end());
  }

  /** A stream that keeps events for a time refuses one that has none, where Kafka may not. */
  private void requireTimestamps(Run run) {
    if (StreamInfo.require(metadata.image(), row.stream()).retentionMillis() == 0) {
      return;
    }
    for (int event = run.first(); event < run.end(); event++) {
      if (run.events().timestamp(event) == ConsumerRecord.NO_TIMESTAMP) {
        throw new ImportStopped(
            "The event at offset %d of partition %d has no timestamp, so retention can't apply. Import the topic into a new stream with --keep-all."
                .formatted(run.events().offset(event), run.partition()));
      }
    }
  }

  private boolean fits(EventBatch events, int event, long from) {
    return writer.openBytes() == 0
        || (writer.openBytes() + events.bodyLength(event) <= batchBytes
            && events.offset(event) - from < Integer.MAX_VALUE);
  }

  private void load(int partition, long from, List<ByteBuffer> batches, long to) {
    var load =
        new Appender.Load(
            Objects.requireNonNull(row.streamId()),
            new PartitionId(row.stream(), partition),
            from,
            batches,
            to,
            false);
    int bytes = 1 + batches.stream().mapToInt(ByteBuffer::remaining).sum();
    var result = appender.load(load, () -> LoadBarrier.admits(metadata.image(), row));
    flights.add(new Flight(load, bytes, result));
    flightBytes += bytes;
    // An empty log starts wherever its first load does, so that one must not fail unnoticed.
    land(emptyLogs.remove(partition) ? 0 : IN_FLIGHT_BYTES);
  }

  /** Checks the loads that have finished, and waits until no more than this is in flight. */
  private void land(int mostBytes) {
    while (!flights.isEmpty()
        && (flightBytes > mostBytes
            || flights.size() > IN_FLIGHT_LOADS
            || flights.getFirst().result().isDone())) {
      Flight flight = flights.removeFirst();
      flightBytes -= flight.bytes();
      Appender.Result result = source.await(flight.result());
      if (result.outcome() == Outcome.TOO_LARGE && hasSeveralEvents(flight.load())) {
        resize(Math.max(1, flight.bytes() / 4));
        throw Refusal.unavailable(
            "Sealed, a batch was too large. It is copied again in smaller ones.");
      }
      if (result.outcome() == Outcome.INVALID_RECORD || result.outcome() == Outcome.TOO_LARGE) {
        throw refused(flight.load(), result);
      }
      long barriers = LoadBarrier.changesIn(metadata.image());
      if (result.outcome() == Outcome.TRY_AGAIN && barriers != barriersMet) {
        barriersMet = barriers;
        throw new LoadBarrier.Met();
      }
      if (result.outcome() != Outcome.OK) {
        throw Refusal.unavailable("The log takes no events for now: " + result.message());
      }
      if (++loadsAtThisSize == LOADS_BEFORE_GROWING) {
        resize(Math.min(BATCH_BYTES, 2 * batchBytes));
      }
    }
  }

  private void resize(int bytes) {
    batchBytes = bytes;
    loadsAtThisSize = 0;
  }

  private static boolean hasSeveralEvents(Appender.Load load) {
    return BatchHeader.count(load.batches().getFirst().duplicate().rewind()) > 1;
  }

  private static ImportStopped refused(Appender.Load load, Appender.Result result) {
    long offset = load.fromOffset();
    String reason = result.message();
    if (!result.recordErrors().isEmpty()) {
      Appender.RecordError first = result.recordErrors().getFirst();
      offset =
          new EventBatch()
              .read(load.batches().getFirst().duplicate().rewind())
              .offset(first.index());
      reason = first.message();
    }
    if (result.outcome() == Outcome.TOO_LARGE) {
      return ImportStopped.untilResumed(
          "The event at offset %d of partition %d is too large, as it is or once sealed. If sealing is the cause, amend the policy and run `shredlog stream import` again. Otherwise remove it at the source with kafka-delete-records, which takes all earlier events too, and import into a new stream."
              .formatted(offset, load.partition().index()));
    }
    return ImportStopped.untilResumed(
        "The event at offset %d of partition %d was refused: %s Amend the policy, then run `shredlog stream import` again."
            .formatted(offset, load.partition().index(), reason));
  }

  @Override
  public void reset() {
    catchingUp = false;
    flights.clear();
    flightBytes = 0;
    emptyLogs.clear();
    SourceReader old = reader;
    reader = null;
    if (old != null) {
      old.close();
    }
  }
}
