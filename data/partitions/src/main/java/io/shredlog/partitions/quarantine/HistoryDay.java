package io.shredlog.partitions.quarantine;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import io.shredlog.sealing.StreamRules;
import org.jspecify.annotations.Nullable;

/**
 * The day on which the old cluster backfilled the history that a restored stream has to backfill
 * again. Its anonymous events go by that day's keys, so that a restore gives them no new lifetime.
 *
 * @param generation the one that the backfill makes, or 0 for the day on which an import was
 *     promoted. That is for the events that it copies again after a takeover.
 */
public record HistoryDay(int generation, long epochDay) {
  /** By stream id. */
  public static final Table<HistoryDay> TABLE = new Table<>("history-days", HistoryDay.class);

  private static final int IMPORTED = 0;

  /** Call it as an import is promoted. None of its events was sealed on a later day. */
  public static void notePromotion(MetadataEdit tx, StreamInfo stream, long epochDay) {
    if (isSealedAsImported(stream) && tx.get(TABLE, stream.id()) == null) {
      new HistoryDay(IMPORTED, epochDay).saveIn(tx, stream.id());
    }
  }

  /** Takes those days from the metadata of a cluster that is taken over. */
  public static void inheritPromotions(MetadataEdit tx, Rows old) {
    for (StreamInfo last : old.all(StreamInfo.TABLE)) {
      Long day = of(old, last.id(), IMPORTED);
      StreamInfo here = day == null ? null : StreamInfo.withId(tx, last.id());
      if (day != null && here != null && isSealedAsImported(last)) {
        notePromotion(tx, here, day);
      }
    }
  }

  /** The day for events that are loaded into a generation, or null for today. */
  public static @Nullable Long ofLoads(Rows rows, String streamId, int generation) {
    return generation == 1 ? of(rows, streamId, IMPORTED) : null;
  }

  /** A migration starts history's time again. */
  private static boolean isSealedAsImported(StreamInfo stream) {
    return stream.foundingPolicy() != null && stream.newestGeneration() == 1;
  }

  /** That of the history below a generation's boundary, or null if its time has yet to start. */
  public static @Nullable Long of(Rows rows, String streamId, int generation) {
    HistoryDay day = rows.get(TABLE, streamId);
    return day != null && day.generation == generation ? day.epochDay : null;
  }

  public void saveIn(MetadataEdit tx, String streamId) {
    tx.put(TABLE, streamId, this);
  }

  /** The rules of that day, if there is one. */
  public static StreamRules on(@Nullable Long epochDay, StreamRules rules) {
    return epochDay == null ? rules : rules.onDay(epochDay);
  }
}
