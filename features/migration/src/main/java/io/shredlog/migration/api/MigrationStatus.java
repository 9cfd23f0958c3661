package io.shredlog.migration.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a stream's latest migration stands.
 *
 * @param step the latest step that has begun
 * @param state how that step is going
 * @param generation 1 for a stream's first migration
 * @param eventsTotal events below the boundaries; until they are sealed, gaps count as events
 * @param eventsSealed those in range files that a majority of replicas hold
 * @param eventsVerified those that the auditor found equal in both streams
 * @param liveEventsVerified events from the boundaries on that the auditor found equal
 * @param findings events that the policy cannot attribute, which keep their ranges unfinished
 * @param quarantined events that the policy cannot attribute, and keeps anyway
 * @param mismatches how many differences stand, counting each entity type of each range
 * @param maxRate the operator's limit on the backfill in events a second, if there is one
 * @param eventsAtOnce under a limit, about how many events the ranges that are sealed side by side
 *     hold. The counts rise only as a range ends, so they may lag by that much.
 * @param partitionsSilent how many gave no answer, if any; the counts of events leave them out
 * @param waitingFor what the step still needs, in sentences
 */
public record MigrationStatus(
    String stream,
    Step step,
    State state,
    int generation,
    long eventsTotal,
    long eventsSealed,
    long eventsVerified,
    long liveEventsVerified,
    long findings,
    long quarantined,
    long mismatches,
    int consumersTotal,
    int consumersMoved,
    @Nullable Long maxRate,
    @Nullable Long eventsAtOnce,
    @Nullable Integer partitionsSilent,
    List<String> waitingFor) {

  /** How a step is going. */
  public enum State {
    /** It will finish by itself. */
    RUNNING,
    /** It waits for {@code migrate resume}. */
    PAUSED,
    /** It needs an operator. */
    BLOCKED,
    DONE
  }

  /** The status of a stream that has never been migrated. */
  public static MigrationStatus none(String stream) {
    return new MigrationStatus(
        stream, Step.NONE, State.DONE, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, null, null, null, List.of());
  }

  /** Whether that step is done. */
  public boolean hasFinished(Step wanted) {
    return wanted.isBefore(step) || (wanted == step && state == State.DONE);
  }
}
