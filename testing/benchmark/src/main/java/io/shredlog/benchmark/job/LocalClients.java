package io.shredlog.benchmark.job;

import static io.shredlog.benchmark.job.Quayside.PATIENCE;
import static java.util.Objects.requireNonNull;

import io.shredlog.benchmark.check.Rule;
import io.shredlog.benchmark.check.Truth;
import io.shredlog.benchmark.clients.Connection;
import io.shredlog.benchmark.clients.Latencies;
import io.shredlog.benchmark.clients.Reader;
import io.shredlog.benchmark.clients.Writers;
import io.shredlog.benchmark.job.Clients.Step;
import io.shredlog.benchmark.operator.Meter;
import io.shredlog.benchmark.operator.RunFailed;
import io.shredlog.benchmark.operator.Time;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The producers of some partitions, and every consumer's member for them, in this process. */
public final class LocalClients implements Clients {
  private static final int CORES = Runtime.getRuntime().availableProcessors();

  private record Counters(long retries, long delivered, double cpuSeconds) {}

  private final Connection connection;
  private final Truth truth;
  private final Audiences audiences;
  private final int producers;
  private final int[] partitions;
  private final List<Reader> readers = new CopyOnWriteArrayList<>();
  private final Latencies lag = new Latencies();
  private volatile @Nullable Writers writers;
  private volatile @Nullable Meter meter;
  private volatile Counters atStart = new Counters(0, 0, 0);
  private volatile @Nullable Tally tally;

  public LocalClients(
      Connection connection, Truth truth, Audiences audiences, int producers, int[] partitions) {
    this.connection = connection;
    this.truth = truth;
    this.audiences = audiences;
    this.producers = producers;
    this.partitions = partitions;
  }

  @Override
  public long take(Step step) {
    switch (step) {
      case LOAD_HISTORY -> loadHistory();
      case START_LIVE_LOAD -> writers = Writers.live(connection, truth, partitions, producers);
      case START_CONSUMERS -> startConsumers();
      case AWAIT_CONSUMERS -> await(readers);
      case START_CLOCK -> startClock();
      case START_REPLAY ->
          readers.add(
              Reader.replaying(connection, truth, audiences.replayer(), IntStream.of(partitions)));
      case STOP_CLOCK -> stopClock();
      case SETTLE -> settle();
      case FINISH -> {
        return finish();
      }
      case READ_BACK -> {
        long[] ends = live().acknowledgedEnds();
        return Reader.readBack(connection, truth, audiences.replayer(), partitions, ends, PATIENCE);
      }
    }
    return 0;
  }

  private void loadHistory() {
    try (var history =
        Writers.history(connection, truth, partitions, Math.clamp(CORES / 2, 1, 8))) {
      writers = history;
      if (!history.drain(PATIENCE)) {
        throw new RunFailed("The cluster stopped taking history.");
      }
    }
  }

  private void startConsumers() {
    long[] ends = live().acknowledgedEnds();
    readers.addAll(Reader.following(connection, truth, audiences.tail(), partitions, ends, lag));
  }

  private void await(List<Reader> consumers) {
    boolean caughtUp = Reader.awaitAll(consumers, live().acknowledgedEnds(), PATIENCE);
    truth.violations().require(caughtUp, Rule.RECOVERS, "consumers got nothing for " + PATIENCE);
  }

  private void startClock() {
    meter = new Meter(List.of());
    atStart = counters();
    List.of(live().latencies(), lag, live().handovers()).forEach(Latencies::start);
  }

  private void stopClock() {
    double backlogSeconds = Time.secondsSince(live().oldestUnacknowledgedDue());
    List.of(live().latencies(), lag, live().handovers()).forEach(Latencies::stop);
    Counters now = counters();
    try (var running = requireNonNull(meter, "the clock hasn't started")) {
      tally =
          new Tally(
              live().latencies(),
              lag,
              live().handovers(),
              now.retries() - atStart.retries(),
              now.delivered() - atStart.delivered(),
              backlogSeconds,
              now.cpuSeconds() - atStart.cpuSeconds(),
              running.read());
    }
  }

  private Counters counters() {
    return new Counters(live().retries(), recordsDelivered(), Meter.ownCpuSeconds());
  }

  private void settle() {
    long now = Time.now();
    Time.whileProgressing(
        PATIENCE, live()::oldestUnacknowledgedDue, () -> live().oldestUnacknowledgedDue() >= now);
    // A replay isn't timed, and ends far sooner once the load has stopped.
    await(readers.stream().filter(Reader::isTimed).toList());
  }

  private long finish() {
    live().stopSending();
    truth
        .violations()
        .require(live().drain(PATIENCE), Rule.RECOVERS, "appends were left unanswered");
    await(readers);
    Reader.finishAll(readers, live().acknowledgedEnds());
    return recordsDelivered();
  }

  @Override
  public Tally tally() {
    return requireNonNull(tally, "the clock hasn't stopped");
  }

  long recordsDelivered() {
    return readers.stream().mapToLong(Reader::received).sum();
  }

  double longestAppendSeconds() {
    Writers current = writers;
    return current == null ? 0 : current.longestDelaySinceLastAsked() / 1e9;
  }

  Writers live() {
    return requireNonNull(writers, "the live load hasn't started");
  }

  @Override
  public void close() {
    readers.forEach(Reader::close);
    Optional.ofNullable(meter).ifPresent(Meter::close);
    Optional.ofNullable(writers).ifPresent(Writers::close);
  }
}
