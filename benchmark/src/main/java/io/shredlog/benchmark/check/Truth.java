package io.shredlog.benchmark.check;

import io.shredlog.benchmark.traffic.Traffic;

/** Everything that a run knows without asking the cluster, and where it reports what it sees. */
public record Truth(
    Traffic traffic,
    Timetable timetable,
    Erasures erasures,
    Violations violations,
    Transcript transcript) {

  public static Truth of(
      Traffic traffic, int liveEventsPerSecond, Violations violations, Transcript transcript) {
    return new Truth(
        traffic,
        new Timetable(traffic.historyEvents(), liveEventsPerSecond),
        new Erasures(traffic.population().size()),
        violations,
        transcript);
  }
}
