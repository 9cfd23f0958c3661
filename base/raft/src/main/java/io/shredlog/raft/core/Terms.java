package io.shredlog.raft.core;

/** A term's upper bits count the times that an operator has recovered the group. */
public final class Terms {
  private static final int RECOVERY_SHIFT = 40;

  private Terms() {}

  /** Whether a recovery came between the earlier term and the later. */
  static boolean recoveredBetween(long earlier, long later) {
    return later >> RECOVERY_SHIFT > earlier >> RECOVERY_SHIFT;
  }

  /** The first term after the latest recovery, or 0 if there has been none. */
  public static long lastRecovery(long term) {
    return term >> RECOVERY_SHIFT << RECOVERY_SHIFT;
  }

  /** How many recoveries a term counts. */
  public static long recoveries(long term) {
    return term >> RECOVERY_SHIFT;
  }

  /** The first term after the next recovery, which counts at least that many. */
  public static long afterRecovery(long term, long leastRecoveries) {
    return Math.max(recoveries(term) + 1, leastRecoveries) << RECOVERY_SHIFT;
  }
}
