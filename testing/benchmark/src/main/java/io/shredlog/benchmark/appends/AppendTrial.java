package io.shredlog.benchmark.appends;

import io.shredlog.benchmark.check.Timetable;
import io.shredlog.benchmark.clients.Connection;
import io.shredlog.benchmark.clients.Latencies;
import io.shredlog.benchmark.operator.Background;
import io.shredlog.benchmark.operator.RunFailed;
import io.shredlog.benchmark.operator.Time;
import io.shredlog.benchmark.traffic.Event;
import io.shredlog.benchmark.traffic.Traffic;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Producers append the main job's live events to a new stream, each event when it is due. Then all
 * of them are read back. A wrong answer stops the run.
 */
public final class AppendTrial implements Sender.Listener {
  static final Duration PATIENCE = Duration.ofSeconds(60);
  static final int PEOPLE = 3_000_000;

  // Waking for every event would cost more than sending it. The wait counts in its latency.
  private static final long OVERSLEEP_NANOS = 250_000;

  /** How much is sent. Only the time after the warm-up is measured. */
  public record Load(int rate, int producers, int partitions, int warmUpSeconds, int seconds) {
    public long events() {
      return (long) rate * (warmUpSeconds + seconds);
    }
  }

  /** The servers' CPU for each event, and the times from its falling due to its acknowledgement. */
  public record Figures(double cpuMicros, double p50Millis, double p99Millis, double worstMillis) {}

  private final Contender contender;
  private final Load load;
  private final String stream;
  private final Traffic traffic;
  private final Timetable timetable;
  private final Receipts receipts;
  private final Latencies latencies = new Latencies();
  private volatile boolean stopped;

  public AppendTrial(Contender contender, Load load, long seed) {
    this.contender = contender;
    this.load = load;
    stream = "appends-" + seed;
    traffic = new Traffic(seed, 0, PEOPLE, load.partitions());
    timetable = new Timetable(0, load.rate());
    receipts = new Receipts(traffic);
  }

  public Figures run(Client client) {
    contender.create(stream, load.partitions());
    List<Sender> senders =
        IntStream.range(0, load.producers())
            .mapToObj(_ -> client.connect(contender.bootstrap(), stream, this))
            .toList();
    timetable.start();
    List<Background> threads =
        IntStream.range(0, senders.size())
            .mapToObj(lane -> Background.start("writer", () -> send(senders.get(lane), lane)))
            .toList();
    try {
      Figures figures = measure();
      receipts.readBack(new Connection(contender.bootstrap(), stream));
      return figures;
    } finally {
      stopped = true;
      threads.forEach(Background::await);
      senders.forEach(Sender::close);
    }
  }

  private Figures measure() {
    Time.sleepUntil(timetable.due((long) load.rate() * load.warmUpSeconds()));
    latencies.start();
    long acknowledgedBefore = receipts.count();
    long cpuBefore = contender.cpuNanos();
    Time.sleepUntil(timetable.due(load.events()));
    double cpuMicros =
        (contender.cpuNanos() - cpuBefore) / 1e3 / (receipts.count() - acknowledgedBefore);
    if (!Time.whileProgressing(
        PATIENCE, receipts::count, () -> receipts.count() == load.events())) {
      throw new RunFailed("Some appends were never acknowledged.");
    }
    return new Figures(
        cpuMicros,
        latencies.percentileMillis(50),
        latencies.percentileMillis(99),
        latencies.percentileMillis(100));
  }

  private void send(Sender sender, int lane) {
    var event = new Event();
    for (long number = lane; number < load.events() && !stopped; number += load.producers()) {
      traffic.generate(number, event);
      long due = timetable.due(number);
      if (due > Time.now()) {
        Time.sleepUntil(due + OVERSLEEP_NANOS);
      }
      sender.send(event);
    }
  }

  @Override
  public void acknowledged(long number, int partition, long offset) {
    latencies.record(timetable.due(number), 1);
    receipts.acknowledged(number, partition, offset);
  }

  @Override
  public void failed(long number, String reason) {
    receipts.fail("Event %d was not written: %s".formatted(number, reason));
  }
}
