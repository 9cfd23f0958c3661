package io.shredlog.scenarios;

import java.util.Locale;

/** What the {@link Nemesis} can do. */
public enum Fault {
  KILL,
  POWER_CUT,
  POWER_CUT_MID_WRITE,
  POWER_CUT_EVERYWHERE,
  FAILED_SYNC,
  FAILED_WRITE,
  PAUSE,
  ISOLATE,
  PARTITION,
  ONE_WAY_CUT,
  LOSSY_NETWORK,
  HEAL_NETWORK,
  SLOW_DISK,
  FULL_DISK,
  CLOCK_DRIFT,
  CLOCK_JUMP,
  CLOCK_LEAP,
  EMPTY_DISK,
  OLD_DISK,
  FLIPPED_BIT;

  /** Whether it destroys something that was synced. */
  public boolean losesData() {
    return this == EMPTY_DISK || this == OLD_DISK || this == FLIPPED_BIT;
  }

  String label() {
    return "fault: " + name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
