package io.shredlog.imports.work;

import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Refusal;
import io.shredlog.imports.CheckProgress;
import io.shredlog.imports.Import;
import io.shredlog.imports.ImportStopped;
import io.shredlog.imports.LoadBarrier;
import io.shredlog.imports.Repartitions;
import io.shredlog.imports.Setbacks;
import io.shredlog.imports.source.HoleFinder;
import io.shredlog.imports.source.Source;
import io.shredlog.imports.source.SourceReader;
import io.shredlog.imports.source.SourceReader.Run;
import io.shredlog.imports.source.SourceTopic;
import io.shredlog.imports.work.Shares.Share;
import io.shredlog.migration.audit.ImportLosses;
import io.shredlog.migration.audit.Loss;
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
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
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

  private record Flight(
      Import row,
      Appender.Load load,
      int bytes,
      LoadPolicies checked,
      CompletableFuture<Appender.Result> result) {}

  /** What has been learnt of one import's loads, which outlasts its setbacks. */
  private static final class Loading {
    long barriersMet;
    int batchBytes = BATCH_BYTES;
    int loadsAtThisSize;

    void resize(int bytes) {
      batchBytes = bytes;
      loadsAtThisSize = 0;
    }
  }

  private final Source source;
  private final Shares shares;
  private final CopyPace pace;
  private final HoleMarker holes;
  private final ImportLosses losses;
  private final Metadata metadata;
  private final Appender appender;
  private BatchWriter writer = new BatchWriter(Compression.NONE);
  private final ArrayDeque<Flight> flights = new ArrayDeque<>();
  private final Map<String, Loading> loadings = new HashMap<>();

  /** For each log that was empty, whether its first load has been sent. */
  private final Map<PartitionId, Boolean> emptyLogs = new HashMap<>();

  private long flightBytes;
  private @Nullable SourceReader reader;
  private volatile boolean catchingUp;

  Copier(Source source, Shares shares, Metadata metadata, CopyPace pace, ImportLosses losses) {
    this.losses = losses;
    this.pace = pace;
    this.holes = new HoleMarker(source, shares, metadata, new HoleFinder(source));
    this.metadata = metadata;
    this.source = source;
    this.shares = shares;
    this.appender = shares.led().partitions().appender();
  }

  /** Whether it is working through history. Any thread may ask. */
  boolean isCatchingUp() {
    return catchingUp;
  }

  @Override
  public void step(Setbacks setbacks) throws InterruptedException {
    Shares.Changes changes = shares.update(setbacks);
    if (!changes.ended().isEmpty()) {
      land(0, setbacks);
    }
    if (shares.isEmpty()) {
      reset();
      Thread.sleep(100);
      return;
    }
    reader = reader == null ? new SourceReader(source, this::judge) : reader;
    reader.drop(changes.ended().stream().map(share -> share.row().topic()).toList());
    reader.add(begin(changes.begun(), setbacks));
    if (pace.isAhead()) {
      catchingUp = false;
      Thread.sleep(20);
    } else {
      copyFrom(reader, setbacks);
    }
    land(IN_FLIGHT_BYTES, setbacks);
    reader.release();
    // The loads behind one that failed will fail too, and must not count against the next try.
    if (flights.removeIf(flight -> setbacks.has(flight.row))) {
      flightBytes = flights.stream().mapToLong(Flight::bytes).sum();
    }
  }

  private void copyFrom(SourceReader from, Setbacks setbacks) throws InterruptedException {
    List<Run> runs = from.poll(setbacks);
    pace.count(from.gatheredBytes());
    holes.mark(runs, from, setbacks);
    for (Run run : runs) {
      Import row = shares.of(run.topic()).row();
      setbacks.attempt(row, () -> copy(row, run, setbacks));
    }
    catchingUp = from.lag(runs) > FAR_BEHIND;
    from.restAfter(runs, shares.lanes());
  }

  private Map<Import, Map<Integer, Long>> begin(List<Share> begun, Setbacks setbacks) {
    Map<Import, List<CheckProgress>> compared = new HashMap<>();
    for (Share share : begun) {
      compared.put(
          share.row(),
          share.partitions().keySet().stream()
              .map(index -> CheckProgress.of(metadata.image(), share.row(), index))
              .toList());
    }
    try (var history = new HistoryCheck(source)) {
      history.require(compared, setbacks);
    }
    begun.forEach(
        share -> setbacks.attempt(share.row(), () -> share.forgetLostChecks(source, metadata)));
    var purged = Repartitions.purgedTo(source, compared.keySet());
    Map<Import, Map<Integer, Long>> points = new HashMap<>();
    begun.forEach(
        share ->
            setbacks.attempt(
                share.row(),
                () ->
                    points.put(
                        share.row(),
                        resumePoints(
                            share,
                            purged.apply(share.row()).orElse(share.row().startOffsets()),
                            setbacks))));
    return points;
  }

  private RuntimeException judge(SourceReader.Loss loss) {
    Share share = shares.of(loss.topic());
    SourceTopic topic = source.topic(loss.topic());
    share.row().requireOf(topic.describe());
    share.requireStillNeeded(source, loss.partition(), loss.offset());
    if (!loss.truncated()) {
      if (Repartitions.purgedTo(source, List.of(share.row()))
          .apply(share.row())
          .filter(starts -> loss.offset() < starts.get(loss.partition()))
          .isPresent()) {
        return new Setbacks.StartAgain();
      }
      topic.requireLacking(loss.partition(), loss.offset());
    }
    return new ImportStopped(
        "The source's partition %d was trimmed or truncated, and no longer has offset %d. Import it into a new stream."
            .formatted(loss.partition(), loss.offset()));
  }

  private Map<Integer, Long> resumePoints(Share share, List<Long> firstNeeded, Setbacks setbacks) {
    Map<Integer, Long> points = new HashMap<>();
    share
        .partitions()
        .forEach(
            (index, partition) -> {
              long end = partition.state().appendedEnd();
              long from = Math.max(end, share.row().startOffsets().get(index));
              long next = Math.max(from, firstNeeded.get(index));
              points.put(index, next);
              if (end == 0) {
                emptyLogs.put(partition.id(), false);
              }
              // Moves the log on, though the source may never have another event.
              if (end < next) {
                load(share.row(), index, from, List.of(), next, policiesOf(share.row()), setbacks);
              }
            });
    return points;
  }

  private void copy(Import row, Run run, Setbacks setbacks) {
    requireTimestamps(row, run);
    LoadPolicies checked = policiesOf(row);
    requireNoLoss(run, checked);
    EventBatch events = run.events();
    long from = run.from();
    int next = run.first();
    do {
      writer.clear();
      while (next < run.end() && fits(events, next, from, loadingOf(row).batchBytes)) {
        writer.add(events, next++);
      }
      long to = next < run.end() ? events.offset(next) : run.to();
      byte[] batch = writer.toArray();
      if (batch.length > IN_FLIGHT_BYTES) {
        writer = new BatchWriter(Compression.NONE);
      }
      load(
          row,
          run.partition(),
          from,
          batch.length == 0 ? List.of() : List.of(ByteBuffer.wrap(batch)),
          to,
          checked,
          setbacks);
      from = to;
    } while (next < run.end() && !setbacks.has(row));
  }

  /** A stream that keeps events for a time refuses one that has none, where Kafka may not. */
  private void requireTimestamps(Import row, Run run) {
    if (StreamInfo.require(metadata.image(), row.stream()).keptMillis() == 0) {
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

  private LoadPolicies policiesOf(Import row) {
    return LoadPolicies.of(metadata.image(), row);
  }

  private void requireNoLoss(Run run, LoadPolicies policies) {
    for (String policy : policies.texts()) {
      Partition partition = shares.of(run.topic()).partition(run.partition());
      Loss loss =
          losses.firstIn(partition, policy, run.events(), run.first(), run.end()).orElse(null);
      if (loss != null && policy.equals(policies.ordered())) {
        throw ImportStopped.untilResumed(
            "The policy would destroy values of the event at offset %d of partition %d. %s Then run `shredlog stream import` again."
                .formatted(loss.offset(), run.partition(), loss.why()));
      } else if (loss != null) {
        throw Refusal.unavailable(
            "The stream's policy is changing, and the new one would destroy values of the next events.");
      }
    }
  }

  private boolean fits(EventBatch events, int event, long from, int batchBytes) {
    return writer.openBytes() == 0
        || (writer.openBytes() + events.bodyLength(event) <= batchBytes
            && events.offset(event) - from < Integer.MAX_VALUE);
  }

  private Loading loadingOf(Import row) {
    return loadings.computeIfAbsent(row.stream(), _ -> new Loading());
  }

  private void load(
      Import row,
      int index,
      long from,
      List<ByteBuffer> batches,
      long to,
      LoadPolicies checked,
      Setbacks setbacks) {
    var partition = new PartitionId(row.stream(), index);
    // An empty log starts wherever its first load does, so that one must not fail unnoticed.
    land(emptyLogs.remove(partition, true) ? 0 : IN_FLIGHT_BYTES, setbacks);
    if (setbacks.has(row)) {
      return;
    }
    boolean opens = emptyLogs.replace(partition, true) != null;
    var load =
        new Appender.Load(
            Objects.requireNonNull(row.streamId()), partition, from, batches, to, false, opens);
    int bytes = 1 + batches.stream().mapToInt(ByteBuffer::remaining).sum();
    var result =
        appender.load(
            load,
            () -> LoadBarrier.admits(metadata.image(), row) && checked.covers(policiesOf(row)));
    flights.add(new Flight(row, load, bytes, checked, result));
    flightBytes += bytes;
  }

  /** Checks the loads that have finished, and waits until no more than this is in flight. */
  private void land(int mostBytes, Setbacks setbacks) {
    while (!flights.isEmpty()
        && (flightBytes > mostBytes
            || flights.size() > IN_FLIGHT_LOADS
            || flights.getFirst().result().isDone())) {
      Flight flight = flights.removeFirst();
      flightBytes -= flight.bytes();
      setbacks.attempt(flight.row, () -> requireLoaded(flight, source.await(flight.result())));
    }
  }

  private void requireLoaded(Flight flight, Appender.Result result) {
    Loading loading = loadingOf(flight.row);
    if (result.outcome() == Outcome.TOO_LARGE && hasSeveralEvents(flight.load())) {
      loading.resize(Math.max(1, flight.bytes() / 4));
      throw Refusal.unavailable(
          "Sealed, a batch was too large. It is copied again in smaller ones.");
    }
    if (result.outcome() == Outcome.INVALID_RECORD || result.outcome() == Outcome.TOO_LARGE) {
      throw refused(flight.load(), result);
    }
    long barriers = LoadBarrier.changesIn(metadata.image());
    if (result.outcome() == Outcome.TRY_AGAIN
        && (barriers != loading.barriersMet || !flight.checked.covers(policiesOf(flight.row)))) {
      loading.barriersMet = barriers;
      throw new Setbacks.StartAgain();
    }
    if (result.outcome() != Outcome.OK) {
      throw Refusal.unavailable("The log takes no events for now: " + result.message());
    }
    if (++loading.loadsAtThisSize == LOADS_BEFORE_GROWING) {
      loading.resize(Math.min(BATCH_BYTES, 2 * loading.batchBytes));
    }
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
    shares.forget();
    holes.finder().close();
    SourceReader old = reader;
    reader = null;
    if (old != null) {
      old.close();
    }
  }
}
