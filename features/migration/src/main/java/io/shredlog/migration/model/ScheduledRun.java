package io.shredlog.migration.model;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import io.shredlog.migration.api.Step;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One stream's place in the job that takes many through their steps. The rows go when all are done.
 *
 * @param maxRate events a second, or 0 for no limit
 * @param events about how many its history had when it was scheduled, in so many {@code bytes}
 * @param problem why its next step was last refused, if it was
 */
public record ScheduledRun(
    String stream,
    String streamId,
    int generation,
    Step until,
    long maxRate,
    String by,
    long epochMillis,
    long events,
    long bytes,
    boolean paused,
    @Nullable String problem) {
  /** By stream id. */
  public static final Table<ScheduledRun> TABLE = new Table<>("migration-runs", ScheduledRun.class);

  /** Its migration, while the job has more to do for it or to wait for. */
  public Optional<Migration> unfinished(Rows rows) {
    StreamInfo present = rows.get(StreamInfo.TABLE, stream);
    return Optional.ofNullable(Migration.find(rows, streamId))
        .filter(
            migration ->
                present != null
                    && present.id().equals(streamId)
                    && migration.generation() == generation)
        .filter(migration -> !hasFinished(migration.stage()));
  }

  /**
   * No stage says that every consumer has moved, and that every node knows. See {@link #cutOver}.
   */
  private boolean hasFinished(Stage stage) {
    return until == Step.CUTOVER
        ? !stage.isBefore(Stage.DELETING)
        : until.isBefore(stage.step()) || (until == stage.step() && !stage.underWay());
  }

  /** With no cutover left to make. The row stays for the job's estimate. */
  public ScheduledRun cutOver() {
    return with(Step.BACKFILL, paused, null);
  }

  public ScheduledRun with(boolean nowPaused, @Nullable String newProblem) {
    return with(until, nowPaused, newProblem);
  }

  private ScheduledRun with(Step last, boolean nowPaused, @Nullable String newProblem) {
    return new ScheduledRun(
        stream,
        streamId,
        generation,
        last,
        maxRate,
        by,
        epochMillis,
        events,
        bytes,
        nowPaused,
        newProblem);
  }

  public void saveIn(MetadataEdit tx) {
    tx.put(TABLE, streamId, this);
  }

  public static void remove(MetadataEdit tx, String streamId) {
    tx.delete(TABLE, streamId);
  }
}
