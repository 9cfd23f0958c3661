package io.shredlog.keys.shard;

import io.shredlog.keeper.Identity;
import io.shredlog.keeper.Ledger;
import io.shredlog.keeper.ShardKeyring;
import io.shredlog.keys.KeyProof;
import io.shredlog.keys.TableMark;
import io.shredlog.keys.ledger.ErasedPeople;
import io.shredlog.keys.table.ReadAhead;
import io.shredlog.keys.table.RowTable;
import io.shredlog.sealing.KeyId;
import java.util.ArrayList;
import java.util.List;

/**
 * One pass over a table's rows and the ledger's tombstones, under a keyring that is fresh from the
 * keepers. Its steps run one after another, and then any thread may ask for a proof.
 */
final class TableCheck {
  private static final int STEP = 1 << 14;

  /** The keyring in use, and the one that the keepers have just given. */
  record Keyrings(ShardKeyring held, ShardKeyring fresh) {}

  /** The first tombstones, which include all that either the rows or the fresh keyring reflect. */
  record Erasures(ErasedPeople people, long through, int shard, int shards) {}

  private final ShardTable table;
  private final int rows;
  private final Keyrings keyrings;
  private final Erasures erasures;
  private final ReadAhead ahead = new ReadAhead();
  private final long[] ids = new long[2 * ReadAhead.GROUP];

  /** The chain before each step's first row, worked out again from the rows themselves. */
  private final long[] chains;

  private final List<KeyId> keyless = new ArrayList<>();
  private long lingering;
  private boolean hidesKeys;
  private int nextRow;
  private long nextPosition = 1;

  TableCheck(ShardTable table, int rows, Keyrings keyrings, Erasures erasures) {
    this.table = table;
    this.rows = rows;
    this.keyrings = keyrings;
    this.erasures = erasures;
    this.chains = new long[rows / STEP + 2];
  }

  /** Does a few milliseconds of the work, and says whether there is more. */
  boolean step() {
    if (nextRow < rows) {
      checkRows((int) Math.min(rows, (long) nextRow + STEP));
    } else {
      long last = Math.min(erasures.through, nextPosition + STEP);
      for (; nextPosition <= last; nextPosition++) {
        checkTombstone(nextPosition);
      }
    }
    return nextRow < rows || nextPosition <= erasures.through;
  }

  boolean isOf(ShardTable present) {
    return table.equals(present);
  }

  KeyProof proof(List<TableMark> marks) {
    return new KeyProof(
        !hidesKeys && marks.stream().allMatch(this::beginsWith), List.copyOf(keyless), lingering);
  }

  private boolean beginsWith(TableMark mark) {
    int step = mark.rows() / STEP;
    return mark.rows() <= rows
        && table.chain(chains[step], step * STEP, mark.rows()) == mark.chain();
  }

  private void checkRows(int end) {
    chains[nextRow / STEP + 1] = table.chain(chains[nextRow / STEP], nextRow, end);
    while (nextRow < end) {
      int count = Math.min(ReadAhead.GROUP, end - nextRow);
      for (int i = 0; i < count; i++) {
        table.copyId(nextRow + i, ids, 2 * i);
        table.readAhead(ids[2 * i], ids[2 * i + 1], ahead);
      }
      ahead.run();
      for (int i = 0; i < count; i++) {
        checkRow(nextRow++, ids[2 * i], ids[2 * i + 1]);
      }
    }
  }

  private void checkRow(int row, long hi, long lo) {
    int newest = table.find(hi, lo);
    hidesKeys |= newest != row && (newest == RowTable.ABSENT || table.erasedAt(newest) == 0);
    if (!unwraps(row)
        && !erasures.people.contains(hi, lo)
        && keyless.size() < KeyProof.MOST_KEYLESS) {
      keyless.add(new KeyId(hi, lo));
    }
  }

  // A wrapped key has no tag, so the right leaf is the one in use. That keyring may already have
  // lost it to an erasure in flight.
  private boolean unwraps(int row) {
    if (table.erasedAt(row) != 0) {
      return false;
    }
    long slot = table.slot(row);
    return keyrings.fresh.sharesLeaf(keyrings.held, slot)
        || (keyrings.fresh.reaches(slot) && !keyrings.held.reaches(slot));
  }

  // The keepers puncture some time after the tombstone, and not while a zone is down.
  private void checkTombstone(long position) {
    KeyId id = erasures.people.at(position);
    if (Identity.shardOf(id.hi(), erasures.shards) != erasures.shard) {
      return;
    }
    int row = table.find(id.hi(), id.lo());
    long slot = row == RowTable.ABSENT ? Ledger.NO_SLOT : table.slot(row);
    boolean destroyed = position <= keyrings.fresh.puncturedThrough();
    if (slot != Ledger.NO_SLOT
        && (keyrings.held.reaches(slot) || (destroyed && keyrings.fresh.reaches(slot)))) {
      lingering++;
    }
  }
}
