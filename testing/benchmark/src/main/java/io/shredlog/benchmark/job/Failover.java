package io.shredlog.benchmark.job;

import io.shredlog.benchmark.check.Audience;
import io.shredlog.benchmark.check.Rule;
import io.shredlog.benchmark.check.Transcript;
import io.shredlog.benchmark.check.Truth;
import io.shredlog.benchmark.check.Violations;
import io.shredlog.benchmark.clients.Connection;
import io.shredlog.benchmark.clients.Latencies;
import io.shredlog.benchmark.clients.Reader;
import io.shredlog.benchmark.clients.Writers;
import io.shredlog.benchmark.operator.Admin;
import io.shredlog.benchmark.operator.Site;
import io.shredlog.benchmark.operator.Time;
import io.shredlog.benchmark.traffic.Traffic;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;

/** Appends to a sealed stream while someone else breaks its leaders, and reports every silence. */
public final class Failover {
  /**
   * What is asked of the cluster meanwhile.
   *
   * @param retainBytes what each partition keeps, or 0 for everything
   */
  public record Load(int rate, int partitions, int people, int consumers, long retainBytes) {}

  private static final int PRODUCERS = 4;
  // A producer waits this long for a leader that is frozen or cut off, whoever leads meanwhile.
  private static final int REQUEST_TIMEOUT_MILLIS = 2_000;
  private static final Duration WARM_UP = Duration.ofSeconds(15);
  private static final long SHORTEST_GAP_NANOS = Duration.ofMillis(200).toNanos();

  private final Site site;
  private final Load asked;
  private final Consumer<String> narrator;
  private final Truth truth;
  private final AtomicLongArray lastAcknowledged;
  private final LongAccumulator longestGap = new LongAccumulator(Math::max, 0);
  private volatile boolean measuring;

  public Failover(Site site, Load asked, long seed, Consumer<String> narrator) {
    this.asked = asked;
    this.site = site;
    this.narrator = narrator;
    this.truth =
        Truth.of(
            new Traffic(seed, 0, asked.people(), asked.partitions()),
            asked.rate(),
            new Violations(narrator),
            Transcript.NONE);
    this.lastAcknowledged = new AtomicLongArray(asked.partitions());
  }

  public Report run(Duration length) {
    String stream = "failover-" + Long.toUnsignedString(truth.traffic().seed());
    var admin = new Admin(site, stream);
    var connection = new Connection(site.logins(), stream);
    var reader = Audience.ofEverything("replayer");
    int[] partitions = truth.traffic().layout().all();
    List<Audience> crowd = Audiences.atTheTail(asked.consumers());
    boolean keepsAll = asked.retainBytes() == 0;
    admin.createSealedStream(
        asked.partitions(),
        Traffic.policy(),
        keepsAll ? new Object[0] : new Object[] {"--retain-bytes", asked.retainBytes()});
    admin.declare(reader.name(), false, List.of());
    for (Audience each : crowd) {
      admin.declare(each.name(), each.sealed(), each.typeLabels());
      each.cutover().request();
      each.cutover().confirm();
    }
    var lag = new Latencies();
    List<Reader> tail =
        Reader.following(connection, truth, crowd, partitions, new long[partitions.length], lag);
    narrator.accept(
        "Warming up stream %s, with request.timeout.ms %d"
            .formatted(stream, REQUEST_TIMEOUT_MILLIS));
    try (var load =
        Writers.live(
            connection,
            truth,
            partitions,
            PRODUCERS,
            Map.of("request.timeout.ms", REQUEST_TIMEOUT_MILLIS),
            this::acknowledged)) {
      Time.sleep(WARM_UP);
      narrator.accept(
          "Measuring, %.1f s behind the load's timetable. Make the faults now"
              .formatted(Math.max(0, Time.secondsSince(load.oldestUnacknowledgedDue()))));
      measuring = true;
      load.latencies().start();
      lag.start();
      long retriedBefore = load.retries();
      Time.sleep(length);
      load.stopSending();
      truth
          .violations()
          .require(load.drain(Quayside.PATIENCE), Rule.RECOVERS, "appends were left unanswered");
      Reader.awaitAll(tail, load.acknowledgedEnds(), Quayside.PATIENCE);
      Reader.finishAll(tail, load.acknowledgedEnds());
      if (keepsAll) {
        narrator.accept("Reading everything back");
        Reader.readBack(
            connection, truth, reader, partitions, load.acknowledgedEnds(), Quayside.PATIENCE);
      }
      return new Report(
              Gates.of(
                  truth.violations(),
                  List.of(Rule.ONCE_AND_IN_ORDER, Rule.EXACT_BYTES, Rule.RECOVERS)))
          .with("events", Arrays.stream(load.acknowledgedEnds()).sum())
          .with("events_per_second", load.latencies().count() / length.toSeconds())
          .with("longest_gap_ms", longestGap.get() / 1_000_000)
          .with("append_p50_ms", load.latencies().percentileMillis(50))
          .with("append_p99_ms", load.latencies().percentileMillis(99))
          .with("append_p99_ms_by_10s", load.latencies().p99MillisByWindow())
          .with("append_retries", load.retries() - retriedBefore)
          .with("deliveries", tail.stream().mapToLong(Reader::received).sum())
          .with("tail_lag_p99_ms", lag.percentileMillis(99))
          .with("request_timeout_ms", REQUEST_TIMEOUT_MILLIS)
          .with("tls", site.profile().secure());
    } finally {
      tail.forEach(Reader::close);
    }
  }

  private void acknowledged(int partition) {
    long now = Time.now();
    long gap = now - lastAcknowledged.getAndSet(partition, now);
    if (measuring) {
      longestGap.accumulate(gap);
      if (gap > SHORTEST_GAP_NANOS) {
        long millis = gap / 1_000_000;
        narrator.accept(
            "gap partition=%d start_epoch_ms=%d length_ms=%d"
                .formatted(partition, System.currentTimeMillis() - millis, millis));
      }
    }
  }
}
