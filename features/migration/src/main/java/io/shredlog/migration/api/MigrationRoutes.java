package io.shredlog.migration.api;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.readers.ConsumerInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The admin operations of a migration. A step's route returns once the step is durably begun, and
 * {@link #STATUS} shows when it is done. Each can be repeated, and is a conflict if out of order.
 */
public final class MigrationRoutes {
  /** Names a stream. */
  public record Of(String stream) {}

  /**
   * Begins a migration.
   *
   * @param policy the policy's YAML
   * @param all what every known consumer that nobody has declared is to read
   * @param again whether to seal every event afresh, even if the stream has that policy already
   * @param dropReadmitted whether values may go that it would give to someone's earlier life
   */
  public record Readers(
      String stream,
      String policy,
      ConsumerInfo.@Nullable Reads all,
      @Nullable Boolean again,
      @Nullable Boolean dropReadmitted) {
    public Readers(
        String stream, String policy, ConsumerInfo.@Nullable Reads all, @Nullable Boolean again) {
      this(stream, policy, all, again, null);
    }

    public Readers(String stream, String policy, ConsumerInfo.@Nullable Reads all) {
      this(stream, policy, all, null);
    }
  }

  /**
   * Begins or adjusts the backfill.
   *
   * @param maxRate events a second over the whole cluster; 0 lifts a limit, and none keeps it
   * @param redoMismatched whether to seal and audit again whatever has a mismatch
   */
  public record Backfill(String stream, @Nullable Long maxRate, @Nullable Boolean redoMismatched) {}

  /** Moves one consumer, a wave of them, or all. */
  public record Cutover(
      String stream,
      @Nullable String consumer,
      @Nullable List<String> consumers,
      @Nullable Boolean all) {}

  /**
   * Moves those consumers back to the old stream. With none named, it undoes the present step.
   *
   * @param backfill whether to discard the backfill too
   */
  public record Rollback(
      String stream, @Nullable List<String> consumers, @Nullable Boolean backfill) {}

  /** Gives a stream an amended policy, as YAML. The last is as in {@link Readers}. */
  public record Amend(String stream, String policy, @Nullable Boolean dropReadmitted) {
    public Amend(String stream, String policy) {
      this(stream, policy, null);
    }
  }

  public static final Route<Readers, MigrationStatus> READERS =
      action("migrate/readers", "Attach a policy, and mask reads for erasures.", Readers.class);

  public static final Route<Of, MigrationStatus> WRITERS =
      action("migrate/writers", "Seal every new event.", Of.class);

  public static final Route<Backfill, MigrationStatus> BACKFILL =
      action("migrate/backfill", "Seal and audit the history.", Backfill.class);

  public static final Route<Cutover, MigrationStatus> CUTOVER =
      action("migrate/cutover", "Move consumers to the new stream.", Cutover.class);

  public static final Route<Of, MigrationStatus> RETIRE =
      action("migrate/retire", "Delete the old stream from every disk.", Of.class);

  public static final Route<Of, MigrationStatus> PAUSE =
      action("migrate/pause", "Pause the backfill or the cutover.", Of.class);

  public static final Route<Of, MigrationStatus> RESUME =
      action("migrate/resume", "Resume a paused migration.", Of.class);

  public static final Route<Rollback, MigrationStatus> ROLLBACK =
      action("migrate/rollback", "Undo the cutover or the backfill.", Rollback.class);

  public static final Route<Of, MigrationStatus> ACCEPT_LOSS =
      action(
          "migrate/accept-loss",
          "Let erasures destroy values that are under the wrong person's key.",
          Of.class);

  public static final Route<Amend, MigrationStatus> AMEND =
      action("policy/apply", "Amend a stream's policy.", Amend.class);

  public static final Route<Amend, MigrationStatus> MASK =
      action("restore/mask", "Replace the policy that masks a drill's stream.", Amend.class);

  public static final Route<Of, MigrationStatus> STATUS =
      Route.query(
          "migrate/status",
          "Show a migration's progress.",
          Grant.ADMIN,
          Of.class,
          MigrationStatus.class);

  public static final Route<Of, DiskNeeds> DISK_NEEDS =
      Route.query(
          "migrate/disk-needs",
          "Estimate the disk space that the backfill needs on each node.",
          Grant.ADMIN,
          Of.class,
          DiskNeeds.class);

  public static final Route<Of, MigrationReport> REPORT =
      Route.query(
          "migrate/report",
          "Give a migration's evidence.",
          Grant.ADMIN,
          Of.class,
          MigrationReport.class);

  public static final Route<Of, FindingGroup[]> FINDINGS =
      Route.query(
          "findings/list",
          "List the history that the policy cannot attribute.",
          Grant.ADMIN,
          Of.class,
          FindingGroup[].class);

  private MigrationRoutes() {}

  private static <Q> Route<Q, MigrationStatus> action(
      String path, String summary, Class<Q> request) {
    return Route.action(path, summary, Grant.ADMIN, request, MigrationStatus.class);
  }
}
