package io.shredlog.imports;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import java.util.Objects;

/**
 * The recoveries and takeovers that gave keys up during a sealed import. Each may have made values
 * unreadable that had been found equal to the source's, so no earlier comparison vouches for them.
 *
 * @param comparedAgain whether the last of them made the comparison begin again. None runs after
 *     promotion, and a node of an earlier release would save its earlier progress once more.
 */
public record KeyLosses(int count, boolean comparedAgain) {
  /** By stream id. */
  private static final Table<KeyLosses> TABLE = new Table<>("import-key-losses", KeyLosses.class);

  public static int countOf(Rows rows, Import row) {
    KeyLosses losses = rows.get(TABLE, keyOf(row));
    return losses == null ? 0 : losses.count;
  }

  public static void note(MetadataEdit tx) {
    for (Import row : Import.started(tx)) {
      if (StreamInfo.require(tx, row.stream()).policy() == null) {
        continue;
      }
      boolean following = row.finalOffsets() == null;
      if (following) {
        Reach.recorded(tx, row).checks().forEach(checked -> checked.begunAgain(row).store(tx));
      }

      tx.put(TABLE, keyOf(row), new KeyLosses(countOf(tx, row) + 1, following));
    }
  }

  /** Whether a promoted import has events that nothing has compared since keys were given up. */
  static boolean areUnchecked(Rows rows, Import promoted) {
    KeyLosses losses = rows.get(TABLE, keyOf(promoted));
    return losses != null
        && (!losses.comparedAgain
            || Reach.recorded(rows, promoted)
                    .toCompare(Objects.requireNonNull(promoted.finalOffsets()))
                > 0);
  }

  /** A takeover keeps no comparison, so it keeps only the verdict. */
  public static void inherit(MetadataEdit tx, Rows old, Import promoted) {
    if (areUnchecked(old, promoted)) {
      tx.put(TABLE, keyOf(promoted), new KeyLosses(1, false));
    }
  }

  static void forget(MetadataEdit tx, Import row) {
    tx.delete(TABLE, keyOf(row));
  }

  private static String keyOf(Import row) {
    return String.valueOf(row.streamId());
  }
}
