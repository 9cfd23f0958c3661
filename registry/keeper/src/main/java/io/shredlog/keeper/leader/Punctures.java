package io.shredlog.keeper.leader;

import io.shredlog.keeper.Ledger;
import io.shredlog.keeper.keyring.Address;
import io.shredlog.keeper.keyring.Cover;
import io.shredlog.keeper.ledger.ErasureTable;
import io.shredlog.keeper.ledger.LedgerCalls.Report;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The slots that key shards have reported and no root has dropped yet. A new leader starts again
 * from the committed root, and the shards repeat themselves. Not thread-safe.
 */
final class Punctures {
  // Bounds one root change to about 35 MB, however large the storm.
  private static final int MOST_PAGES = 8192;

  // Bounds the slots that wait here to 32 MB, however long no root can be made.
  private static final int MOST_WAITING = 1 << 22;

  /** Leaves in order. Once they and all earlier batches are gone, so is everyone to a position. */
  record Batch(long[] leaves, long through) {}

  private final long[] reported;
  private LongStream.Builder arrived = LongStream.builder();
  private long[] round = new long[0];
  private int taken;
  private long roundThrough;
  private long through;

  Punctures(int shards, long puncturedThrough) {
    reported = new long[shards];
    restartFrom(puncturedThrough);
  }

  /** Has the shards report everything after a position again. No batch may have been taken. */
  void restartFrom(long puncturedThrough) {
    Arrays.fill(reported, puncturedThrough);
    arrived = LongStream.builder();
    through = puncturedThrough;
  }

  /** The shards are fed the ledger only this far. */
  long lastWanted() {
    return through + MOST_WAITING;
  }

  long reportedBy(int shard) {
    return reported[shard];
  }

  /** Takes a report, unless it would leave a gap. */
  void add(int shard, Report report) {
    if (report.after() <= reported[shard] && report.through() > reported[shard]) {
      for (long slot : report.slots()) {
        if (slot != Ledger.NO_SLOT) {
          arrived.add(Address.leafOf(shard, slot));
        }
      }
      reported[shard] = report.through();
    }
  }

  /** A shard has nothing to report of other shards' erasure entries, so nobody waits for it. */
  void skipOthers(ErasureTable erasureEntries) {
    for (int shard = 0; shard < reported.length; shard++) {
      reported[shard] = erasureEntries.emptyThrough(reported[shard], shard, reported.length);
    }
  }

  List<Integer> shardsBehind(long position) {
    return IntStream.range(0, reported.length).filter(s -> reported[s] < position).boxed().toList();
  }

  boolean waiting() {
    return reportedByAll() > through;
  }

  /** The next batch. The caller must get it into a root before taking another. */
  Batch take() {
    if (taken == round.length) {
      round = arrived.build().sorted().toArray();
      arrived = LongStream.builder();
      taken = 0;
      roundThrough = reportedByAll();
    }
    int first = taken;
    for (int pages = 0; taken < round.length; taken++) {
      boolean newPage = taken == first || (round[taken] ^ round[taken - 1]) >= Cover.WIDTH;
      if (newPage && ++pages > MOST_PAGES) {
        break;
      }
    }
    if (taken == round.length) {
      through = roundThrough;
    }
    return new Batch(Arrays.copyOfRange(round, first, taken), through);
  }

  private long reportedByAll() {
    return Arrays.stream(reported).min().orElseThrow();
  }
}
