package io.shredlog.partitions.quarantine;

import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import io.shredlog.sealing.StreamRules;
import org.jspecify.annotations.Nullable;

/**
 * The day on which the old cluster backfilled the history that a restored stream has to backfill
 * again. Its anonymous events go by that day's keys, so that a restore gives them no new lifetime.
 *
 * @param generation the one that the backfill makes
 */
public record HistoryDay(int generation, long epochDay) {
  /** By stream id. */
  public static final Table<HistoryDay> TABLE = new Table<>("history-days", HistoryDay.class);

  /** That of the history below a generation's boundary, or null if its time has yet to start. */
  public static @Nullable Long of(Rows rows, String streamId, int generation) {
    HistoryDay day = rows.get(TABLE, streamId);
    return day != null && day.generation == generation ? day.epochDay : null;
  }

  /** The rules of that day, if there is one. */
  public static StreamRules on(@Nullable Long epochDay, StreamRules rules) {
    return epochDay == null ? rules : rules.onDay(epochDay);
  }
}
