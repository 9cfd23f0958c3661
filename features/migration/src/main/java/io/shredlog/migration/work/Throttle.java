package io.shredlog.migration.work;

import io.shredlog.env.Budget;
import io.shredlog.env.Room;
import java.time.Duration;
import java.util.Arrays;

/**
 * Decides what share of this node a migration may take: all of it, unless that makes appends slow.
 * The share sets both the cores for background work and the tasks in hand. It never goes to none,
 * since a migration must end.
 *
 * <p>The latency that it holds is that of the slowest append in a typical tenth of a second. So one
 * pause or slow sync, which holding back would not have prevented, changes nothing.
 */
public final class Throttle {
  private static final double HELD_NANOS = Duration.ofMillis(80).toNanos();

  /** Appends that are slow without the migration may get this much slower, up to the limit. */
  private static final double ALLOWANCE = 1.5;

  private static final double LIMIT_NANOS = Duration.ofMillis(150).toNanos();

  /** Cores that idle while the disk is this slow are of no use. */
  private static final double SLOW_SYNC_NANOS = Duration.ofMillis(15).toNanos();

  /** On so few cores, appends pass the usual limit with no migration, which would then crawl. */
  private static final int SMALL_NODE_CORES = 2;

  private static final double SMALL_NODE_LIMIT_NANOS = Duration.ofMillis(300).toNanos();
  private static final double LEAST_SHARE = 1.0 / 16;

  /**
   * After this long with no work a small or busy node starts low, since compiling takes its cores
   * too.
   */
  private static final int COLD_TICKS = 30;

  /** That ceiling is gone in three seconds. */
  private static final double WARMING = 1.1;

  private static final int SETTLING_TICKS = 20;
  private static final int SAMPLES = 7;

  /** The share moves by this power of the error at each tick, and by no more than the bounds. */
  private static final double GAIN = 0.25;

  private static final double SHARPEST_FALL = 0.8;
  private static final double SHARPEST_RISE = 1.15;

  /** Halves in four minutes what was learnt of slow appends, whose cause may have passed. */
  private static final double FORGETTING = 0.9997;

  /** Quick appends halve it in seven seconds, so that a lull doesn't wipe it out. */
  private static final double UNLEARNING = 0.99;

  /** About what one task's buffers hold. */
  static final long BYTES_PER_SLOT = 8 << 20;

  /** A task spends most of its time waiting for keys, disks and peers. */
  private static final int SLOTS_PER_CORE = 3;

  /** In a large cluster a task mostly waits for the slowest key shard, even on one core. */
  private static final int SLOTS_TO_FILL_WAITS = 8;

  private static final int FEWEST_SLOTS_AT_BEST = 3;

  private static final long SLOW_TASK_NANOS = Duration.ofSeconds(3).toNanos();

  /** Other replicas have repeated such a task by then, so the work on it was mostly wasted. */
  private static final long STARVED_TASK_NANOS = Duration.ofSeconds(10).toNanos();

  private static final int STARVED_SLOTS = 2;

  private final int cores;
  private final int mostSlots;
  private final long[] samples = new long[SAMPLES];
  private int nextSample;
  private int idleTicks;
  private int floorTicks;
  private double ceiling = 1;
  private int openSlots;
  private double share = 1;
  private double typical;
  private double idleShare;

  /** How slow appends are with next to no migration. That much is not the migration's to cure. */
  private double quietNanos;

  public Throttle(int cores, long memoryBytes) {
    long wanted = Math.max((long) SLOTS_PER_CORE * cores, SLOTS_TO_FILL_WAITS);
    this.cores = cores;
    this.mostSlots =
        (int)
            Math.max(
                FEWEST_SLOTS_AT_BEST,
                Math.min(wanted, Budget.BACKFILL.ceilingBytes(memoryBytes) / BYTES_PER_SLOT));
    this.openSlots = firstSlots();
  }

  private int firstSlots() {
    return Math.min(mostSlots, Math.max(cores, FEWEST_SLOTS_AT_BEST));
  }

  public int mostSlots() {
    return mostSlots;
  }

  /** Of so many slots, those that fit in what the node can spare now. */
  static int slotsWithin(Room room, int slots) {
    return (int)
        Math.min(slots, Math.max(FEWEST_SLOTS_AT_BEST, room.limitBytes() / BYTES_PER_SLOT));
  }

  /** How many tasks this node may have in hand. */
  int slots() {
    return Math.min(openSlots, (int) Math.ceil(Math.min(share, ceiling) * mostSlots));
  }

  /**
   * Slots open one by one, since tasks that all began at once would all wait for the same thing at
   * once. They close again while tasks are slow: those would only keep work from quicker nodes.
   */
  void taskEnded(long tookNanos) {
    if (tookNanos > STARVED_TASK_NANOS && cores <= SMALL_NODE_CORES) {
      openSlots = STARVED_SLOTS;
      return;
    }
    boolean hoarding =
        tookNanos > SLOW_TASK_NANOS && openSlots > Math.max(cores, SLOTS_TO_FILL_WAITS);
    openSlots = Math.min(openSlots + (hoarding ? -1 : 1), mostSlots);
  }

  /** How many cores background work may use. */
  double cores() {
    return Math.min(share, ceiling) * cores;
  }

  @Override
  public String toString() {
    return "share %.2f, slowest appends %.0f ms, and %.0f when quiet, %.0f%% of the cores idle"
        .formatted(share, typical / 1e6, quietNanos / 1e6, 100 * idleShare);
  }

  /**
   * Takes the share of the node's cores that stands idle, and the time of its logs' syncs. Call it
   * before each {@link #observe}.
   */
  void observeIdle(double latest, double syncNanos) {
    idleShare += ((syncNanos > SLOW_SYNC_NANOS ? 0 : latest) - idleShare) / 4;
  }

  /** Takes the longest that an append has lately taken. Call it ten times a second. */
  void observe(long appendNanos, boolean working) {
    samples[nextSample] = appendNanos;
    nextSample = (nextSample + 1) % SAMPLES;
    typical = Math.max(1, Arrays.stream(samples).sorted().toArray()[SAMPLES / 2]);
    if (!working && openSlots > firstSlots()) {
      openSlots--;
    }
    if (working && idleTicks == COLD_TICKS) {
      startCold();
    }
    ceiling = Math.min(1, ceiling * WARMING);
    idleTicks = working ? 0 : Math.min(idleTicks + 1, COLD_TICKS);
    floorTicks = share == LEAST_SHARE ? floorTicks + 1 : 0;
    // Queues take a while to drain, and other nodes may still be at full speed.
    boolean quiet = idleTicks == COLD_TICKS || floorTicks >= SETTLING_TICKS;
    quietNanos =
        quiet ? typical : Math.clamp(typical, quietNanos * UNLEARNING, quietNanos * FORGETTING);
    double limit = cores <= SMALL_NODE_CORES ? SMALL_NODE_LIMIT_NANOS : LIMIT_NANOS;
    double held = Math.clamp(ALLOWANCE * quietNanos, HELD_NANOS, limit);
    double change = Math.clamp(StrictMath.pow(held / typical, GAIN), SHARPEST_FALL, SHARPEST_RISE);
    share = Math.clamp(share * change, LEAST_SHARE, 1);
  }

  /** Slow appends would show only after a second, by when consumers would lag. */
  private void startCold() {
    if (cores <= SMALL_NODE_CORES) {
      ceiling = LEAST_SHARE;
    } else if (typical > HELD_NANOS / 2) {
      ceiling = Math.max(LEAST_SHARE, idleShare / 2);
      share = Math.min(share, ceiling);
    }
  }
}
