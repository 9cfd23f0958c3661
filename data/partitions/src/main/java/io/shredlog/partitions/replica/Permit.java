package io.shredlog.partitions.replica;

import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.time.ClockPauseDetector;
import io.shredlog.keyshards.Keys;
import io.shredlog.partitions.Appender.Result;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.RefusalCause;
import io.shredlog.partitions.Sealing;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * This node's leave to take appends. It has it while it holds the keepers' lease and the lease on
 * the metadata, by a clock that has not stood still. Thread-safe.
 */
public final class Permit {
  private static final Result NO_LEASE =
      Result.failed(Outcome.TRY_AGAIN, Sealing.NO_LEASE).because(RefusalCause.NODE_LEASE);
  private static final Result FENCED =
      Result.failed(
              Outcome.TRY_AGAIN,
              "Another cluster has taken over from this one. Send appends there.")
          .because(RefusalCause.NODE_LEASE);
  private static final Result OUT_OF_TOUCH =
      Result.failed(
              Outcome.TRY_AGAIN,
              "This node is out of touch with the controller and the keepers. Try again.")
          .because(RefusalCause.NODE_LEASE);
  private static final Result LEASE_LAPSED =
      Result.failed(
          Outcome.TIMED_OUT, "The key registry is unreachable. The batch may have been written.");

  private final Keys keys;
  private final Metadata metadata;
  private final ClockPauseDetector pauseDetector;

  public Permit(Keys keys, Metadata metadata, ClockPauseDetector pauseDetector) {
    this.keys = keys;
    this.metadata = metadata;
    this.pauseDetector = pauseDetector;
  }

  /** Why the node lacks it by its own clock, if it does. */
  @Nullable Result lack() {
    if (keys.fenced()) {
      return FENCED;
    }
    if (!keys.leased()) {
      return NO_LEASE;
    }
    return metadata.isInformed() ? null : OUT_OF_TOUCH;
  }

  /**
   * Whether the leases that hold by this node's clock from now on truly held now. It never fails.
   *
   * @param worthWaiting see {@link ClockPauseDetector#confirmForAppend}
   */
  public CompletableFuture<Boolean> confirm(BooleanSupplier worthWaiting) {
    return pauseDetector.confirmForAppend(worthWaiting).handle((_, doubt) -> doubt == null);
  }

  /**
   * What to tell the sender of a batch. Once the lease has lapsed another cluster may have taken
   * over, and it lacks the batch.
   *
   * @param leasedEnd see {@link LocalPartition#leasedEnd}
   */
  public Result vouchFor(Result result, long leasedEnd) {
    boolean vouched =
        result.outcome() != Outcome.OK || result.baseOffset() < leasedEnd || keys.leased();
    return vouched ? result : LEASE_LAPSED;
  }
}
