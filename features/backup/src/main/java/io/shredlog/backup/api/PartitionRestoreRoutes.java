package io.shredlog.backup.api;

import io.shredlog.backup.api.BackupRoutes.Claim;
import io.shredlog.backup.api.BackupRoutes.Place;
import io.shredlog.backup.api.Manifest.SavedStream;
import io.shredlog.cluster.Grant;
import io.shredlog.cluster.admin.Route;
import io.shredlog.env.Nothing;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The admin operations that bring one partition back in place, in their order. Its events are
 * loaded between the last two, by {@link RestoreRoutes}. Each can be repeated.
 */
public final class PartitionRestoreRoutes {
  /**
   * What a backup has of a partition.
   *
   * @param clusterId of the cluster that took it
   * @param end the first offset that it lacks
   * @param assigned the offsets of the events that it has under their assigned owners' keys
   */
  public record Source(
      String stream,
      int partition,
      String backup,
      Claim claim,
      String clusterId,
      SavedStream saved,
      long start,
      long end,
      List<Long> assigned) {
    public Place place() {
      return new Place(backup, saved, partition);
    }
  }

  /**
   * A restore that is ready for its events.
   *
   * @param doubts sentences that name the transactions which the loss may have torn
   * @param recovery the number of the partition's last recovery. Releases before 0.7.0 do not say.
   */
  public record Begun(List<String> doubts, @Nullable Long recovery) {}

  /**
   * Ends a restore.
   *
   * @param recovery as {@link Begun} gave it before the events were loaded. Without it, the
   *     partition opens with whatever it has.
   */
  public record Opening(String stream, int partition, @Nullable Long recovery) {}

  public record Target(String stream, int partition) {}

  public static final Route<Source, Nothing> CHECK =
      Route.query(
          "restore/check-partition",
          "Refuse a partition's restore that can't be right.",
          Grant.ADMIN,
          Source.class,
          Nothing.class);

  public static final Route<Source, Begun> BEGIN =
      Route.action(
          "restore/begin-partition",
          "Restart a partition that has no replica left, closed to clients.",
          Grant.ADMIN,
          Source.class,
          Begun.class);

  public static final Route<Opening, Nothing> OPEN =
      Route.action(
          "restore/open-partition",
          "Open a restored partition to clients.",
          Grant.ADMIN,
          Opening.class,
          Nothing.class);

  public static final Route<Target, Begun> GIVE_UP =
      Route.action(
          "restore/give-up-partition",
          "Open a partition with what a restore has loaded or, if it has no replica left, empty.",
          Grant.ADMIN,
          Target.class,
          Begun.class);

  private PartitionRestoreRoutes() {}
}
