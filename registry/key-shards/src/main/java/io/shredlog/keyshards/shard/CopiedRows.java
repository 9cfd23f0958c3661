package io.shredlog.keyshards.shard;

import static io.shredlog.keyshards.shard.ShardTable.ROW_BYTES;

import io.shredlog.keeper.Ledger;
import io.shredlog.sealing.ids.KeyId;
import java.nio.ByteBuffer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Works on a shard's rows on their way from one table to another. A <i>blank</i> row keeps the
 * place of one that was given up. It reads as an erasure entry of nobody, who had no slot.
 */
public final class CopiedRows {
  private static final byte[] BLANK =
      ByteBuffer.allocate(ROW_BYTES)
          .putLong(0)
          .putLong(0)
          .putLong(-1)
          .putLong(Ledger.NO_SLOT)
          .array();

  private CopiedRows() {}

  public static byte[] blanks(int count) {
    var rows = ByteBuffer.allocate(count * ROW_BYTES);
    while (rows.hasRemaining()) {
      rows.put(BLANK);
    }
    return rows.array();
  }

  static boolean isBlank(long hi, long lo) {
    return hi == 0 && lo == 0;
  }

  /** The slots of the keys among them, which rise. */
  public static LongStream slots(byte[] rows) {
    return starts(rows).mapToLong(at -> slotAt(rows, at)).filter(slot -> slot >= 0);
  }

  /** The same rows, with a blank for each key in one of those slots. */
  public static byte[] without(byte[] rows, LongPredicate slots) {
    byte[] left = rows.clone();
    starts(rows)
        .filter(at -> slotAt(rows, at) >= 0 && slots.test(slotAt(rows, at)))
        .forEach(at -> System.arraycopy(BLANK, 0, left, at, ROW_BYTES));
    return left;
  }

  private static IntStream starts(byte[] rows) {
    return IntStream.range(0, rows.length / ROW_BYTES).map(row -> row * ROW_BYTES);
  }

  private static long slotAt(byte[] rows, int start) {
    return ByteBuffer.wrap(rows).getLong(start + KeyId.SIZE);
  }
}
