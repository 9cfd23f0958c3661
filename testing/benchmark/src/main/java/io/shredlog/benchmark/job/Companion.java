package io.shredlog.benchmark.job;

import io.shredlog.benchmark.check.Audience;
import io.shredlog.benchmark.check.Rule;
import io.shredlog.benchmark.clients.Probe;
import io.shredlog.benchmark.operator.Admin;
import io.shredlog.benchmark.operator.Background;
import io.shredlog.benchmark.operator.Site;
import io.shredlog.benchmark.operator.Time;
import io.shredlog.benchmark.traffic.EntityType;
import io.shredlog.benchmark.traffic.Traffic;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The main job on a cluster that someone else is breaking, with the load kept on for a while after
 * retirement. It checks the promises, and its timeline shows what each fault cost.
 */
public final class Companion {
  private static final Duration MAX_STALL = Duration.ofSeconds(30);
  private static final Duration ALARM_LIMIT = Duration.ofSeconds(60);
  // Long enough to take the planted fault away before its ranges are sealed again.
  private static final Duration BEFORE_REDOING = Duration.ofSeconds(15);

  private final Quayside quayside;
  private final Consumer<String> narrator;
  private final List<Long> mismatchesSeenAt = new ArrayList<>();
  private volatile double withheldSeconds;
  private volatile double stormSeconds;

  public Companion(Quayside quayside, Consumer<String> narrator) {
    this.quayside = quayside;
    this.narrator = narrator;
  }

  /**
   * @param planted whether a mismatch will be planted, which the audit must then report
   * @param drill an empty cluster with the same keepers, for a backup from before the erasures
   */
  public Report run(
      Duration warmUp,
      Duration afterRetirement,
      boolean planted,
      @Nullable Site drill,
      @Nullable Path timeline) {
    quayside.prepare();
    var backup = new OldBackup(quayside);
    if (drill != null) {
      narrator.accept("Taking a backup");
      Probe probe = quayside.probe();
      backup.take(
          probe.connection().ends(probe.audience().name(), quayside.workload().partitions()));
      narrator.accept("Took the backup, and scanned it");
    }
    Time.sleep(warmUp);
    quayside.awaitConsumers();
    try (var stopwatch = new Stopwatch(quayside, timeline)) {
      narrator.accept("Make the faults from now on");
      migrate();
      narrator.accept("Retired. The load goes on for " + afterRetirement.toSeconds() + " s");
      Time.sleep(afterRetirement);
      narrator.accept("Make no more faults");
      stopwatch.stop();
      Stopwatch.Reading reading = stopwatch.read();
      quayside.finishAndCheck();
      if (drill != null) {
        drill.shredlog().run("backup", "restore", backup.folder());
        narrator.accept("Restored the backup");
        narrator.accept("Checked its %,d events".formatted(backup.readFrom(drill)));
      }
      quayside
          .violations()
          .require(
              planted != mismatchesSeenAt.isEmpty(),
              Rule.STREAMS_MATCH,
              planted ? "the planted mismatch wasn't reported" : "a mismatch was reported");
      return report(reading);
    }
  }

  private void migrate() {
    quayside.startReplay();
    quayside.eraser().startTrickle();
    quayside.startBackfill();
    var withholding = Background.start("withholding", this::withholdTheRarestType);
    awaitRepairing(status -> Quayside.sealedShare(status) >= 0.5);
    var storming = Background.start("storm", () -> stormSeconds = quayside.storm());
    awaitRepairing(Admin.done("backfill"));
    storming.await();
    withholding.await();
    quayside.awaitVerified();
    quayside.disks().requireNothingNewInTheClear();
    quayside.eraser().checkWhatWasReported(quayside.disks());
    quayside.cutOver();
    quayside.retire();
  }

  private void awaitRepairing(Predicate<JsonNode> condition) {
    while (Quayside.mismatched(quayside.admin().awaitStatus(condition.or(Quayside::mismatched)))) {
      mismatchesSeenAt.add(Instant.now().getEpochSecond());
      narrator.accept("The audit reports a mismatch");
      Time.sleep(BEFORE_REDOING);
      quayside.redoMismatched();
    }
  }

  /** A consumer of the rarest type gets its first event and no more, among healthy totals. */
  private void withholdTheRarestType() {
    var desk = new Audience("fraud-desk", false, EnumSet.of(EntityType.FRAUD_CASE));
    Traffic traffic = quayside.truth().traffic();
    long first =
        LongStream.iterate(0, number -> number + 1)
            .filter(number -> desk.types().contains(traffic.typeOf(number)))
            .findFirst()
            .orElseThrow();
    quayside.admin().declare(desk.name(), false, desk.typeLabels(), MAX_STALL);
    new Probe(quayside.probe().connection(), quayside.truth(), desk).read(first, Quayside.PATIENCE);
    long since = Time.now();
    quayside
        .violations()
        .require(
            Time.within(ALARM_LIMIT, () -> hasStalled(desk)),
            Rule.STREAMS_MATCH,
            "no alarm says that " + desk.name() + " is getting none of " + desk.typeLabels());
    withheldSeconds = Time.secondsSince(since);
    quayside.admin().forget(desk.name());
  }

  private boolean hasStalled(Audience audience) {
    Time.sleep(Duration.ofSeconds(1));
    return quayside
        .admin()
        .alarms()
        .valueStream()
        .anyMatch(
            alarm ->
                alarm.path("consumer").asString("").equals(audience.name())
                    && audience.typeLabels().contains(alarm.path("entity_type").asString("")));
  }

  private Report report(Stopwatch.Reading reading) {
    return new Report(quayside.gates().add(Rule.RECOVERS.label(), recovered()))
        .with("events", quayside.workload().historyEvents())
        .with("seconds", reading.seconds())
        .with("storm_seconds", stormSeconds)
        .with("withheld_type_reported_seconds", withheldSeconds)
        .with("mismatch_reported_at_epoch_seconds", mismatchesSeenAt)
        .with("append_p99_ms_by_10s", reading.clients().appends().p99MillisByWindow())
        .with("append_retries", reading.clients().retries())
        .with("peak_process_memory_mb", reading.servers().peakProcessBytes() / 1_000_000)
        .with("people_erased", quayside.truth().erasures().everyoneRequested().length)
        .with("workload", quayside.workload())
        .with("tls", quayside.site().profile().secure())
        .with("seed", quayside.truth().traffic().seed());
  }

  private boolean recovered() {
    return quayside.violations().count(Rule.RECOVERS) == 0;
  }
}
