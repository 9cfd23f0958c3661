package io.shredlog.keyshards.shard;

import io.shredlog.env.Futures;
import io.shredlog.env.Repeat;
import io.shredlog.env.Workers;
import io.shredlog.keeper.Identity;
import io.shredlog.keeper.Ledger;
import io.shredlog.keeper.ShardKeyring;
import io.shredlog.keyshards.KeyProof;
import io.shredlog.keyshards.TableMark;
import io.shredlog.keyshards.ledger.ErasedPeople;
import io.shredlog.keyshards.table.ReadAhead;
import io.shredlog.keyshards.table.RowTable;
import io.shredlog.sealing.ids.KeyId;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/**
 * A check of a table's rows and the ledger's erasure entries, under a keyring that is fresh from
 * the keepers. Once it has run, any thread may ask for a proof.
 */
final class TableCheck {
  private static final int STEP = 1 << 14;

  /** Every partition brings its own marks, and each is hashed on from the link before it. */
  private static final int ROWS_A_LINK = STEP / 64;

  /** The keyring in use, and the one that the keepers have just given. */
  record Keyrings(ShardKeyring held, ShardKeyring fresh) {}

  /**
   * The first erasure entries, which include all that either the rows or the fresh keyring reflect.
   */
  record Erasures(ErasedPeople people, long through, int shard, int shards) {}

  private final ShardTable table;
  private final int rows;
  private final Workers workers;
  private final int threads;

  /** The chain before each link's first row, worked out again from the rows themselves. */
  private final long[] chains;

  private final Queue<KeyId> keyless = new ArrayBlockingQueue<>(KeyProof.MOST_KEYLESS);
  private final AtomicLong lingering = new AtomicLong();
  private volatile boolean hidesKeys;

  /**
   * Of the rows that the table has now. It works in steps of a few milliseconds, on so many
   * threads.
   */
  TableCheck(ShardTable table, Workers workers, int threads) {
    this.table = table;
    this.rows = table.size();
    this.workers = workers;
    this.threads = threads;
    this.chains = new long[rows / ROWS_A_LINK + 1];
  }

  /** The first half, which needs no keyring, and so is done while the keepers send one. */
  CompletableFuture<?> checkTable() {
    return Futures.all(
        List.of(inSteps(1, rows, this::chain), inSteps(threads, rows, this::checkIndex)));
  }

  /** The other half. */
  CompletableFuture<?> checkKeys(Keyrings keyrings, Erasures erasures) {
    // An erasure entry is checked last, since the keyring in use may learn of it a moment late.
    return inSteps(threads, rows, (from, to) -> checkKeys(from, to, keyrings, erasures))
        .thenCompose(
            _ ->
                inSteps(
                    threads,
                    erasures.through,
                    (after, through) ->
                        LongStream.rangeClosed(after + 1, through)
                            .forEach(position -> checkErasureEntry(position, keyrings, erasures))));
  }

  private interface Step {
    void take(long from, long to);
  }

  private CompletableFuture<Void> inSteps(int lanes, long count, Step step) {
    return Repeat.forEach(
        workers,
        lanes,
        LongStream.iterate(0, from -> from < count, from -> from + STEP).boxed().toList(),
        from -> {
          step.take(from, Math.min(count, from + STEP));
          return Futures.done();
        });
  }

  boolean isOf(ShardTable present) {
    return table.equals(present);
  }

  KeyProof proof(List<TableMark> marks) {
    return new KeyProof(
        !hidesKeys && marks.stream().allMatch(this::beginsWith),
        List.copyOf(keyless),
        lingering.get());
  }

  private boolean beginsWith(TableMark mark) {
    int link = mark.rows() / ROWS_A_LINK;
    return mark.rows() <= rows
        && table.chain(chains[link], link * ROWS_A_LINK, mark.rows()) == mark.chain();
  }

  private void chain(long from, long to) {
    for (int link = (int) (from / ROWS_A_LINK); link < to / ROWS_A_LINK; link++) {
      chains[link + 1] = table.chain(chains[link], link * ROWS_A_LINK, (link + 1) * ROWS_A_LINK);
    }
  }

  private void checkIndex(long from, long to) {
    var ahead = new ReadAhead();
    long[] ids = new long[2 * ReadAhead.GROUP];
    for (int first = (int) from; first < to; first += ReadAhead.GROUP) {
      int count = (int) Math.min(ReadAhead.GROUP, to - first);
      for (int i = 0; i < count; i++) {
        table.copyId(first + i, ids, 2 * i);
        table.readAhead(ids[2 * i], ids[2 * i + 1], ahead);
      }
      ahead.run();
      for (int i = 0; i < count; i++) {
        int newest = table.find(ids[2 * i], ids[2 * i + 1]);
        if (newest != first + i && (newest == RowTable.ABSENT || table.erasedAt(newest) == 0)) {
          hidesKeys = true;
        }
      }
    }
  }

  private void checkKeys(long from, long to, Keyrings keyrings, Erasures erasures) {
    long[] id = new long[2];
    for (int row = (int) from; row < to; row++) {
      if (!unwraps(row, keyrings)) {
        table.copyId(row, id, 0);
        if (!erasures.people.contains(id[0], id[1]) && !CopiedRows.isBlank(id[0], id[1])) {
          keyless.offer(new KeyId(id[0], id[1]));
        }
      }
    }
  }

  // A wrapped key has no tag, so the right leaf is the one in use. That keyring may already have
  // lost it to an erasure in flight.
  private boolean unwraps(int row, Keyrings keyrings) {
    if (table.erasedAt(row) != 0) {
      return false;
    }
    long slot = table.slot(row);
    return keyrings.fresh.sharesLeaf(keyrings.held, slot)
        || (keyrings.fresh.reaches(slot) && !keyrings.held.reaches(slot));
  }

  // The keepers puncture some time after the erasure entry, and not while a zone is down.
  private void checkErasureEntry(long position, Keyrings keyrings, Erasures erasures) {
    KeyId id = erasures.people.at(position);
    if (Identity.shardOf(id.hi(), erasures.shards) != erasures.shard) {
      return;
    }
    int row = table.find(id.hi(), id.lo());
    long slot = row == RowTable.ABSENT ? Ledger.NO_SLOT : table.slot(row);
    boolean destroyed = position <= keyrings.fresh.puncturedThrough();
    if (slot != Ledger.NO_SLOT
        && (keyrings.held.reaches(slot) || (destroyed && keyrings.fresh.reaches(slot)))) {
      lingering.incrementAndGet();
    }
  }
}
