package io.shredlog.keyshards.shard;

import io.shredlog.env.Method;
import io.shredlog.sealing.ids.KeyIds;
import java.time.Duration;
import java.util.BitSet;

/**
 * The people whom live questions have lately named twice, which mostly means from two nodes. The
 * other nodes will want them too, and can fetch them together instead of one miss at a time. It is
 * one replica's hint, and is not replicated. Thread-safe.
 */
public final class HotKeys {
  /** Asks for some of those listed after a point, which is 0 at first. */
  public record Wanted(int shard, long after, int most) {}

  /** Ids, and the point to ask after next. */
  public record Listed(KeyIds ids, long next) {}

  public static final Method<Wanted, Listed> LIST =
      Method.of("keys.regulars", Method.Lane.BULK, Wanted.class, Listed.class);

  private static final int KEPT = 1 << 16;
  private static final long LATELY_NANOS = Duration.ofMinutes(1).toNanos();

  // Two bits a row: it has been named, and it has been listed.
  private final BitSet named = new BitSet();
  private final BitSet listed = new BitSet();
  private int[] rows = new int[0];
  private long count;
  private long sinceNanos;

  synchronized void note(int row, long nowNanos) {
    if (Math.abs(nowNanos - sinceNanos) > LATELY_NANOS) {
      sinceNanos = nowNanos;
      named.clear();
      listed.clear();
    }
    if (named.get(row) && !listed.get(row)) {
      listed.set(row);
      rows = rows.length == 0 ? new int[KEPT] : rows;
      rows[(int) (count++ % KEPT)] = row;
    }
    named.set(row);
  }

  /**
   * Rows are the same on every replica, but a point that another gave only skips or repeats some.
   */
  synchronized Listed list(Wanted wanted, ShardTable table) {
    long oldest = Math.max(0, count - KEPT);
    long first = wanted.after > count ? oldest : Math.max(oldest, wanted.after);
    long[] ids =
        new long
            [2 * Math.clamp(count - first, 0, Math.clamp(wanted.most, 0, LookupRequest.MAX_IDS))];
    for (int at = 0; at < ids.length; at += 2) {
      table.copyId(rows[(int) ((first + at / 2) % KEPT)], ids, at);
    }
    return new Listed(new KeyIds(ids), first + ids.length / 2);
  }
}
