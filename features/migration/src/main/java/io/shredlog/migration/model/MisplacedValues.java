package io.shredlog.migration.model;

import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.Transaction;
import org.jspecify.annotations.Nullable;

/**
 * Values that were sealed before an amendment gave them to someone else. Readers don't get them
 * once that person is erased, but no key goes with them, so they are listed as a copy: from the
 * amendment until a search finds none, or until the next migration.
 *
 * @param searchedVersion the policy version for which the stream has been searched
 */
public record MisplacedValues(int searchedVersion) {
  /** By stream id. */
  public static final Table<MisplacedValues> TABLE =
      new Table<>("misplaced-values", MisplacedValues.class);

  /** The kind of their copy. */
  public static final String KIND = "amended";

  private static final String ID_PREFIX = KIND + "-";

  /** The stream's copy, if it is listed. */
  public static @Nullable PlaintextCopy copyOf(Rows rows, String streamId) {
    return rows.get(PlaintextCopy.TABLE, ID_PREFIX + streamId);
  }

  /** Lists the copy afresh. A write-off covered only the values that were misplaced then. */
  public static void list(Transaction tx, StreamInfo stream) {
    String id = ID_PREFIX + stream.id();
    String description =
        "events of %s that were sealed before an amendment, until it is migrated again"
            .formatted(stream.name());
    tx.put(
        PlaintextCopy.TABLE,
        id,
        new PlaintextCopy(id, KIND, description, stream.name(), stream.id(), null, null, 0, null));
  }

  public static void unlist(Transaction tx, String streamId) {
    if (copyOf(tx, streamId) != null) {
      tx.delete(PlaintextCopy.TABLE, ID_PREFIX + streamId);
    }
  }
}
