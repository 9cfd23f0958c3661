package io.shredlog.benchmark.promises;

import io.shredlog.benchmark.check.Rule;
import io.shredlog.benchmark.job.Gates;
import io.shredlog.benchmark.job.Quayside;
import io.shredlog.benchmark.job.Report;
import io.shredlog.benchmark.operator.Background;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.RunFailed;
import io.shredlog.benchmark.operator.Time;
import io.shredlog.benchmark.traffic.EntityType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * A whole migration under load, with a fault during each step and rounds of faults during the
 * backfill and after retirement. Everything that clients get back is held against P1 to P5.
 */
public final class PromiseCheck {
  private static final int LONGEST_HEAD_START_MILLIS = 300;

  private final LocalCluster cluster;
  private final Quayside quayside;
  private final List<Fault> faults;
  private final Consumer<String> narrator;
  private final Saboteur saboteur;
  private final Random random;
  private final Map<String, Integer> inflicted = new TreeMap<>();
  private final Map<String, Double> longestAppendSeconds = new TreeMap<>();
  private double mismatchSeconds;

  public PromiseCheck(
      LocalCluster cluster, Quayside quayside, List<Fault> faults, Consumer<String> narrator) {
    this.cluster = cluster;
    this.quayside = quayside;
    this.faults = faults;
    this.narrator = narrator;
    this.saboteur = new Saboteur(cluster, quayside);
    this.random = new Random(~quayside.truth().traffic().seed());
  }

  /** Inflicts every fault this many times during the backfill, and as often after retirement. */
  public Report run(int roundsDuring, int roundsAfter) {
    long started = Time.now();
    try {
      migrate(roundsDuring);
      rounds(roundsAfter);
      quayside.finishAndCheck();
    } catch (RunFailed stuck) {
      quayside.violations().add(Rule.RECOVERS, String.valueOf(stuck.getMessage()));
    }
    var checked = EnumSet.allOf(Rule.class);
    if (!inflicted.containsKey(Fault.CUT_OFF_REGISTRY.label())) {
      checked.remove(Rule.REFUSED_WITHOUT_REGISTRY);
    }
    return new Report(Gates.of(quayside.violations(), List.copyOf(checked)))
        .with("events", quayside.truth().traffic().historyEvents())
        .with("seconds", Time.secondsSince(started))
        .with("faults", inflicted)
        .with("longest_append_seconds", longestAppendSeconds)
        .with("mismatch_reported_seconds", mismatchSeconds)
        .with("records_checked", quayside.recordsDelivered())
        .with("people_erased", quayside.truth().erasures().everyoneRequested().length)
        .with("reads_straight_after_erasure", quayside.eraser().probes())
        .with("seed", quayside.truth().traffic().seed());
  }

  private void migrate(int rounds) {
    quayside.loadPlaintext();
    withACrash(quayside::attachPolicy);
    quayside.startConsumers();
    withACrash(quayside::sealNewEvents);
    if (faults.contains(Fault.RESTORE_OLD_BACKUP)) {
      saboteur.takeBackup();
    }
    quayside.eraser().startTrickle();
    quayside.startReplay();
    plantMismatch();
    withACrash(quayside::storm);
    rounds(rounds);
    quayside.liftBackfillLimit();
    quayside.awaitVerified();
    quayside.disks().requireNothingNewInTheClear();
    withACrash(quayside::cutOver);
    withACrash(quayside::retire);
  }

  private void plantMismatch() {
    String kind = PlantedMismatch.KINDS.get(random.nextInt(PlantedMismatch.KINDS.size()));
    EntityType type = random.nextBoolean() ? EntityType.REVIEW : EntityType.PRICE_INDEX;
    narrator.accept("Fault: a planted " + kind + " in " + type.label());
    mismatchSeconds = PlantedMismatch.startBackfillWith(cluster, quayside, kind, type);
  }

  private void withACrash(Runnable step) {
    var running = Background.start("step", step);
    Time.sleep(Duration.ofMillis(random.nextInt(LONGEST_HEAD_START_MILLIS)));
    inflict(faults.contains(Fault.KILL_EVERYTHING) ? Fault.KILL_EVERYTHING : Fault.KILL_LEADER);
    running.await();
  }

  private void rounds(int count) {
    for (int round = 0; round < count; round++) {
      var order = new ArrayList<>(faults);
      Collections.shuffle(order, random);
      for (Fault fault : order) {
        inflict(fault);
        quayside.eraser().checkWhatWasReported(quayside.disks());
        quayside.requireNoMismatch();
      }
    }
  }

  private void inflict(Fault fault) {
    narrator.accept("Fault: " + fault.label());
    double seconds = Math.round(saboteur.inflict(fault) * 10) / 10.0;
    inflicted.merge(fault.label(), 1, Integer::sum);
    longestAppendSeconds.merge(fault.label(), seconds, Math::max);
    if (quayside.violations().count(Rule.RECOVERS) > 0) {
      throw new RunFailed("the run can't go on");
    }
  }
}
