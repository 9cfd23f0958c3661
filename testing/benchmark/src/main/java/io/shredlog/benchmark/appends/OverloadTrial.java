package io.shredlog.benchmark.appends;

import io.shredlog.benchmark.appends.Application.Spell;
import io.shredlog.benchmark.clients.Connection;
import io.shredlog.benchmark.job.Gates;
import io.shredlog.benchmark.job.Report;
import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.RunFailed;
import io.shredlog.benchmark.operator.Time;
import io.shredlog.benchmark.traffic.Traffic;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Finds the best rate at which a cluster takes appends, floods it with more, and watches it
 * recover, all beside one quiet producer. Then every acknowledged event is read back.
 */
public final class OverloadTrial implements AutoCloseable {
  private static final int PARTITIONS = 24;
  private static final int QUIET_RATE = 20;
  private static final long DISK_BYTES_PER_EVENT = 1_600;

  /** Events in flight, from all producers, at which the best rate is sought. */
  private static final List<Integer> WINDOWS = List.of(64_000, 256_000);

  /** More than a request's time limit, so that a node which queues them all gets retries too. */
  private static final int BACKLOG_SECONDS = 5;

  private static final Map<String, Object> SETTINGS =
      Map.of(
          "request.timeout.ms",
          3_000,
          "compression.type",
          "none",
          "batch.size",
          64 << 10,
          "buffer.memory",
          128 << 20);

  private static final Duration WARM_UP = Duration.ofSeconds(25);
  private static final Duration LOOK = Duration.ofSeconds(4);
  private static final Duration RECOVERY = Duration.ofSeconds(10);

  /** The best rate goes on rising as the servers warm up, and the flood must be twice the last. */
  private static final double FLOOD_FACTOR = 4;

  private static final double USUAL_SHARE = 0.2;
  private static final double LEAST_SHARE_KEPT = 0.9;
  private static final double LONGEST_QUIET_MILLIS = 1_000;

  private final Connection connection;
  private final Consumer<String> narrator;
  private final Traffic traffic;
  private final Receipts receipts;
  private final AtomicLong numbers = new AtomicLong();
  private final List<Application> crowd;
  private final Application quiet;

  public OverloadTrial(Contender contender, int producers, long seed, Consumer<String> narrator) {
    this.narrator = narrator;
    connection = new Connection(contender.bootstrap(), "overload-" + seed);
    contender.create(connection.stream(), PARTITIONS);
    traffic = new Traffic(seed, 0, AppendTrial.PEOPLE, PARTITIONS);
    receipts = new Receipts(traffic);
    crowd = Stream.generate(this::connect).limit(producers).toList();
    quiet = connect();
  }

  private Application connect() {
    return new Application(
        traffic,
        numbers::getAndIncrement,
        receipts,
        listener -> new JavaSender(connection.producer(SETTINGS), connection.stream(), listener));
  }

  /** Floods the cluster at a rate, or else at over twice its best. */
  public Report run(OptionalInt rate, Duration length) {
    hold(Integer.MAX_VALUE, WINDOWS.getLast(), WARM_UP);
    double best = bestRate();
    double offered = rate.isPresent() ? rate.getAsInt() : FLOOD_FACTOR * best;
    Folders.requireFreeSpace(
        Math.round(best) * length.plus(WARM_UP).toSeconds() * DISK_BYTES_PER_EVENT);
    long backlog = (long) (BACKLOG_SECONDS * best);
    hold(USUAL_SHARE * best, backlog, LOOK);
    Spell before = hold(USUAL_SHARE * best, backlog, LOOK);

    narrator.accept("Offering %,.0f events a second".formatted(offered));
    Spell beside = offerQuietly();
    Spell flood = offer(offered, backlog);
    double carried = rateOver(length);
    offerQuietly();
    narrator.accept("The flood is over. %,.0f a second were acknowledged".formatted(carried));
    hold(USUAL_SHARE * best, backlog, RECOVERY);
    Spell after = hold(USUAL_SHARE * best, backlog, LOOK);
    // By now more code is compiled, and more people have keys.
    best = Math.max(best, bestRate());
    finishAndCheck();

    double quietMillis = beside.latencies.percentileMillis(99);
    double beforeMillis = before.latencies.percentileMillis(99);
    double afterMillis = after.latencies.percentileMillis(99);
    // A wrong answer stops the run, so getting to the end passes the first gate.
    Gates gates =
        new Gates()
            .add("every_event_read_back", true)
            .add("cluster_was_overloaded", offered >= 2 * best && flood.givenUp.sum() > 0)
            .add("kept_90_percent_of_best_rate", carried >= LEAST_SHARE_KEPT * best)
            .add("quiet_p99_within_1s", quietMillis < LONGEST_QUIET_MILLIS)
            .add("normal_10s_after", after.givenUp.sum() == 0 && afterMillis <= 2 * beforeMillis);
    return new Report(gates)
        .with("best_per_second", Math.round(best))
        .with("offered_per_second", Math.round(offered))
        .with("acknowledged_per_second", Math.round(carried))
        .with("share_of_best", carried / best)
        .with("quiet_p50_ms", beside.latencies.percentileMillis(50))
        .with("quiet_p99_ms", quietMillis)
        .with("usual_p99_ms_before", beforeMillis)
        .with("usual_p99_ms_after", afterMillis)
        .with("seed", traffic.seed());
  }

  /** With few events in flight, nothing queues for long and nothing is sent twice. */
  private double bestRate() {
    double best = 0;
    for (int window : WINDOWS) {
      hold(Integer.MAX_VALUE, window, LOOK.dividedBy(4));
      double rate = rateOver(LOOK);
      narrator.accept("%,.0f events a second with %,d in flight".formatted(rate, window));
      best = Math.max(best, rate);
    }
    if (best == 0) {
      throw new RunFailed("The cluster acknowledges nothing.");
    }
    return best;
  }

  private Spell hold(double rate, long backlog, Duration length) {
    Spell spell = offer(rate, backlog);
    Time.sleep(length);
    return spell;
  }

  private Spell offer(double rate, long backlog) {
    var spell = new Spell(rate / crowd.size(), backlog / crowd.size());
    crowd.forEach(application -> application.offer(spell));
    return spell;
  }

  private Spell offerQuietly() {
    var spell = new Spell(QUIET_RATE, Long.MAX_VALUE);
    quiet.offer(spell);
    return spell;
  }

  private double rateOver(Duration length) {
    long began = Time.now();
    long before = receipts.count();
    Time.sleep(length);
    return (receipts.count() - before) / Time.secondsSince(began);
  }

  private void finishAndCheck() {
    everyone().forEach(Application::stop);
    if (!Time.whileProgressing(
        AppendTrial.PATIENCE,
        receipts::count,
        () -> everyone().allMatch(Application::isAnswered))) {
      throw new RunFailed("Some appends were never acknowledged.");
    }
    narrator.accept("Reading %,d events back".formatted(receipts.count()));
    receipts.readBack(connection);
  }

  private Stream<Application> everyone() {
    return Stream.concat(crowd.stream(), Stream.of(quiet));
  }

  @Override
  public void close() {
    everyone().forEach(Application::close);
  }
}
