package io.shredlog.keyshards.shard;

import io.shredlog.env.Futures;
import io.shredlog.env.Repeat;
import io.shredlog.env.Workers;
import io.shredlog.keeper.ErasureEntries;
import io.shredlog.keeper.Identity;
import io.shredlog.keeper.Ledger;
import io.shredlog.keeper.ShardKeyring;
import io.shredlog.keeper.keyring.Cover;
import io.shredlog.keyshards.ledger.LedgerView;
import io.shredlog.keyshards.table.RowTable;
import io.shredlog.sealing.ids.KeyId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A replica's copy of its shard's master key: loaded under a lease, punctured as erasure entries
 * come, and wiped when the lease is long gone. Thread-safe.
 *
 * <p>Erasure entries come by the shard's log and by the node's lease, and whichever is first
 * punctures. So a replica that is cut off from its group, or that nobody feeds, still forgets in
 * time.
 *
 * <p>While bulk work lasts it also holds {@link OpenKeys}, which lose a key whenever it does.
 */
final class HeldKeyring {
  private static final int ROWS_PER_WARMING = 1 << 15;

  private final int shard;
  private final LedgerView view;
  private final Supplier<ShardTable> table;
  private final LongPredicate isRecorded;
  private final RecoveryGate gate;
  private volatile @Nullable ShardKeyring keyring;
  private volatile @Nullable OpenKeys open;
  private CompletableFuture<?> filling = Futures.done();
  private CompletableFuture<?> warming = Futures.done();
  private int warmRows;
  private volatile long puncturedThrough;
  private boolean loading;
  private boolean closed;

  HeldKeyring(
      int shard,
      LedgerView view,
      Supplier<ShardTable> table,
      LongPredicate isRecorded,
      RecoveryGate gate) {
    this.gate = gate;
    this.isRecorded = isRecorded;
    this.shard = shard;
    this.view = view;
    this.table = table;
  }

  /** The keyring, if it is loaded. Once wiped it is never this one again. */
  @Nullable ShardKeyring get() {
    return keyring;
  }

  /** The keys of that table which are open, if any are. */
  @Nullable OpenKeys openKeysOf(ShardTable rows) {
    OpenKeys keys = open;
    return keys != null && keys.isOf(rows) ? keys : null;
  }

  /** Keeps the table's keys open, in so much memory at most. Called often. */
  synchronized void keepOpen(long mostBytes, Workers workers) {
    ShardKeyring held = keyring;
    ShardTable rows = table.get();
    OpenKeys known = openKeysOf(rows);
    if (known == null || known.outgrown()) {
      closeKeys();
      open = held == null ? null : new OpenKeys(rows, held, view.erased(), isRecorded, mostBytes);
    }
    OpenKeys keys = open;
    if (keys != null && keys.isBehind() && filling.isDone()) {
      filling =
          Repeat.on(
              workers,
              () -> {
                keys.fillSome();
                return keys.isBehind() ? Repeat.AGAIN : Repeat.STOP;
              });
    }
  }

  /**
   * A keyring works out a page of leaves when it first needs one, which takes dozens of hashes.
   * After a restart nearly every look-up would, so this gets there first. Called often.
   */
  synchronized void warm(Workers workers) {
    ShardKeyring held = keyring;
    ShardTable rows = table.get();
    int end = rows.size();
    if (held == null || end - warmRows < ROWS_PER_WARMING || !warming.isDone()) {
      return;
    }
    List<Integer> steps =
        IntStream.range(warmRows / ROWS_PER_WARMING, end / ROWS_PER_WARMING).boxed().toList();
    warmRows = end;
    warming =
        Repeat.forEach(
            workers,
            steps,
            step -> {
              for (int n = 0; n < ROWS_PER_WARMING; n += Cover.WIDTH) {
                held.reaches(Math.max(0, rows.slot(step * ROWS_PER_WARMING + n)));
              }
              return Futures.done();
            });
  }

  // They are zeroed before they are let go, so that no puncture can miss them.
  synchronized void closeKeys() {
    OpenKeys keys = open;
    if (keys != null) {
      keys.close();
      open = null;
    }
  }

  synchronized void loadIfMissing() {
    if (keyring == null && !loading && !closed && view.leased()) {
      loading = true;
      int epoch = view.epoch();
      gate.isOpenTo(table.get())
          .thenCompose(
              allowed -> allowed ? view.keyring(shard) : CompletableFuture.completedFuture(null))
          .whenComplete((loaded, _) -> install(loaded, epoch));
    }
  }

  /**
   * Takes erasure entries from the log, with their slots. A keyring that is being installed
   * meanwhile will see the rows itself.
   *
   * <p>Appends wait for this. So it punctures here only for entries that the lease has passed,
   * perhaps before their rows came, and takes no lock for those that are done. The rest go to the
   * workers: their rows are in the table by now, so the lease can't pass them without puncturing.
   */
  void puncture(ErasureEntries applied, long[] slots, Workers later) {
    ShardKeyring held = keyring;
    if (held == null) {
      return;
    }
    long through = puncturedThrough;
    int passed =
        (int)
            IntStream.range(0, applied.size()).filter(i -> applied.position(i) <= through).count();
    IntConsumer forget =
        i -> {
          if (slots[i] != Ledger.NO_SLOT && held.reaches(slots[i])) {
            puncture(slots[i], applied.hi(i), applied.lo(i));
          }
        };
    IntStream.range(0, passed).forEach(forget);
    if (passed < applied.size()) {
      later.execute(() -> IntStream.range(passed, applied.size()).forEach(forget));
    }
  }

  /** Punctures the slots of the node's erasure entries that are new since the last call. */
  synchronized void catchUp() {
    if (keyring == null) {
      return;
    }
    ShardTable rows = table.get();
    int shards = view.identity().shards();
    while (puncturedThrough < view.erased().size()) {
      long position = puncturedThrough + 1;
      puncturedThrough = position; // Before the row is sought, as the log adds it before it asks.
      KeyId id = view.erased().at(position);
      if (Identity.shardOf(id.hi(), shards) == shard) {
        puncture(rows, id.hi(), id.lo());
      }
    }
  }

  /** Goes over the erasure entries again, for a table that has rows which it lacked before. */
  synchronized void recheck() {
    ShardKeyring held = keyring;
    if (held != null) {
      puncturedThrough = held.puncturedThrough();
      catchUp();
    }
  }

  synchronized void wipe() {
    ShardKeyring held = keyring;
    keyring = null;
    closeKeys();
    if (held != null) {
      held.close();
    }
  }

  synchronized void close() {
    closed = true;
    wipe();
  }

  private synchronized void install(@Nullable ShardKeyring loaded, int askedInEpoch) {
    loading = false;
    if (loaded != null && askedInEpoch != view.epoch()) {
      loaded.close();
      return;
    }
    keyring = loaded;
    warmRows = 0;
    if (closed || !view.leased()) {
      wipe();
    }
    recheck();
  }

  private void puncture(ShardTable rows, long hi, long lo) {
    int row = rows.find(hi, lo);
    puncture(row == RowTable.ABSENT ? Ledger.NO_SLOT : rows.slot(row), hi, lo);
  }

  private void puncture(long slot, long hi, long lo) {
    ShardKeyring held = keyring;
    if (held != null && slot != Ledger.NO_SLOT) {
      held.puncture(slot);
      OpenKeys keys = open;
      if (keys != null) {
        keys.forget(hi, lo);
      }
    }
  }
}
