package io.shredlog.envos;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;

/** How much of the cores that this process may run on nobody has lately used. Thread-safe. */
final class IdleCores {
  private static final long READ_EVERY_NANOS = Duration.ofMillis(300).toNanos();
  private static final String ALLOWED = "Cpus_allowed_list:";

  // Columns of /proc/stat. Later ones are parts of earlier ones.
  private static final int IDLE = 4;
  private static final int AWAITING_DISK = 5;
  private static final int STOLEN = 8;

  private long readAtNanos = System.nanoTime();
  private long idleTicks;
  private long allTicks;
  private double share;

  /** From 0 to 1. It is 0 on any system but Linux. */
  synchronized double share() {
    long now = System.nanoTime();
    if (Libc.LINUX && now - readAtNanos >= 0) {
      readAtNanos = now + READ_EVERY_NANOS;
      try {
        share =
            shareSinceLast(
                Files.readAllLines(Path.of("/proc/self/status")),
                Files.readAllLines(Path.of("/proc/stat")));
      } catch (IOException _) {
        share = 0;
      }
    }
    return share;
  }

  synchronized double shareSinceLast(List<String> status, List<String> stat) {
    BitSet allowed = allowedCores(status);
    long idleBefore = idleTicks;
    long allBefore = allTicks;
    idleTicks = 0;
    allTicks = 0;
    for (String line : stat) {
      String[] columns =
          line.startsWith("cpu") && !line.startsWith("cpu ") ? line.split(" ", -1) : new String[0];
      if (columns.length > STOLEN
          && allowed.get(Integer.parseInt(columns[0].substring("cpu".length())))) {
        for (int column = 1; column <= STOLEN; column++) {
          long ticks = Long.parseLong(columns[column]);
          allTicks += ticks;
          idleTicks += column == IDLE || column == AWAITING_DISK ? ticks : 0;
        }
      }
    }
    return Math.clamp(
        (double) (idleTicks - idleBefore) / (double) Math.max(1, allTicks - allBefore), 0, 1);
  }

  private static BitSet allowedCores(List<String> status) {
    var allowed = new BitSet();
    for (String line : status) {
      if (line.startsWith(ALLOWED)) {
        for (String range : line.substring(ALLOWED.length()).strip().split(",", -1)) {
          String[] ends = range.split("-", -1);
          allowed.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]) + 1);
        }
      }
    }
    return allowed;
  }
}
