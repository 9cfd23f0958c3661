package io.shredlog.cli.plan;

import io.shredlog.cli.Text;

/**
 * The log nodes that would finish a migration in some time, beside a live load. It is reckoned from
 * a run on 36 virtual machines, their kernels and network included, which docs/sizing.md describes.
 *
 * @param fronts nodes that lead, of {@link #FRONT_CORES} cores each
 * @param storeCores those of all stores together, or 0 if the fronts can do without
 */
record Layout(long seconds, long appends, long consumers, long fronts, long storeCores) {
  private static final int FRONT_CORES = 4;
  private static final int ZONES = 3;
  private static final double CORE_SECONDS_AN_APPEND = 320e-6;

  /** For each consumer, most of which want a few entity types. */
  private static final double CORE_SECONDS_TO_SERVE = 0.8e-6;

  /** Leaders that are busier than this share of the time make appends wait. */
  private static final double BUSY = 0.5;

  /** Half of a gigabit link. One replica of all that is sealed lies on the fronts. */
  private static final double FRONT_BYTES_A_SECOND = 50e6;

  /**
   * @param coreSeconds the migration's work
   * @param replicaBytes what it adds to one replica
   * @param appends events a second, at the peak
   */
  static Layout of(
      double coreSeconds, long replicaBytes, long seconds, long appends, long consumers) {
    double liveCores = appends * (CORE_SECONDS_AN_APPEND + consumers * CORE_SECONDS_TO_SERVE);
    double sealingCores = coreSeconds / seconds;
    long ordinary = inZones((liveCores / BUSY + sealingCores) / FRONT_CORES);
    long fronts =
        inZones(
            Math.max(
                liveCores / BUSY / FRONT_CORES, replicaBytes / FRONT_BYTES_A_SECOND / seconds));
    // Each consumer polls every leader, which costs little until their number doubles.
    return ordinary <= 2 * fronts
        ? new Layout(seconds, appends, consumers, Math.max(ordinary, fronts), 0)
        : new Layout(seconds, appends, consumers, fronts, inZones(sealingCores));
  }

  private static long inZones(double count) {
    return ZONES * Math.max(1, (long) Math.ceil(count / ZONES));
  }

  String text() {
    return "To finish in %s, beside %,d appends a second and %,d consumers, allow about %,d log nodes of %d cores%s."
        .formatted(
            Text.seconds(seconds),
            appends,
            consumers,
            fronts,
            FRONT_CORES,
            storeCores == 0
                ? ""
                : " that lead, and stores (`leads: false`) with %,d cores in all"
                    .formatted(storeCores));
  }
}
