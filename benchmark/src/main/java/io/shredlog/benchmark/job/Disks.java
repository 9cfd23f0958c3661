package io.shredlog.benchmark.job;

import io.shredlog.benchmark.check.DiskScan;
import io.shredlog.benchmark.check.Rule;
import io.shredlog.benchmark.check.Truth;
import io.shredlog.benchmark.operator.Server;
import io.shredlog.benchmark.operator.Time;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntPredicate;

/** What the servers' folders, logs included, may and may not hold at each point of a run. */
public final class Disks {
  private static final int REPLICAS = 3;

  private final List<Path> folders;
  private final Truth truth;
  private final String marker;
  private volatile long firstSealedLiveEvent = Long.MAX_VALUE;

  Disks(List<Server> servers, Truth truth) {
    this.folders = servers.stream().map(Server::folder).toList();
    this.truth = truth;
    this.marker = truth.traffic().marker();
  }

  public int count() {
    return folders.size();
  }

  /**
   * A scan that finds nothing at the end proves nothing, unless it finds plaintext at the start.
   */
  long requirePlaintextOnEveryReplica() {
    var scan = new DiskScan(marker);
    long disks = folders.stream().filter(scan::findsAny).count();
    truth
        .violations()
        .require(
            folders.isEmpty() || disks >= REPLICAS,
            Rule.THREE_REPLICAS,
            "history is on " + disks + " disks");
    return disks;
  }

  /** Notes that every event which falls due from now on must be stored sealed. */
  void sealingHasBegun() {
    firstSealedLiveEvent = truth.timetable().liveEventsDueBy(Time.now());
  }

  /** Checks the events sent since sealing began, while older ones may still be in the clear. */
  public void requireNothingNewInTheClear() {
    var scan = new DiskScan(truth.traffic().liveMarker(), live -> live >= firstSealedLiveEvent);
    report(scan, folders, Rule.NO_PLAINTEXT, "a value sent after sealing began: live event");
  }

  /** Checks that nothing is left of people who have been reported erased. */
  void requireNoTraceOf(IntPredicate erased) {
    var scan = new DiskScan(marker, person -> person != DiskScan.UNKNOWN && erased.test(person));
    report(scan, folders, Rule.ERASURE_NOT_EARLY, "a value of someone reported erased: number");
  }

  /** Returns how many files break the rule. */
  public int requireNoPlaintext() {
    return report(new DiskScan(marker), folders, Rule.NO_PLAINTEXT, "a value of person number");
  }

  public void requireNoPlaintextIn(Path folder) {
    report(new DiskScan(marker), List.of(folder), Rule.NO_PLAINTEXT, "a value of person number");
  }

  private int report(DiskScan scan, List<Path> where, Rule rule, String what) {
    var sightings = where.parallelStream().flatMap(folder -> scan.all(folder).stream()).toList();
    sightings.forEach(
        seen -> truth.violations().add(rule, seen.file() + " holds " + what + " " + seen.number()));
    return sightings.size();
  }
}
