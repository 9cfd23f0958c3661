package io.shredlog.backup.api;

import io.shredlog.backup.api.BackupRoutes.Claim;
import io.shredlog.backup.api.BackupRoutes.Place;
import io.shredlog.backup.api.Manifest.SavedStream;
import io.shredlog.cluster.Grant;
import io.shredlog.cluster.admin.Route;
import io.shredlog.env.Nothing;
import java.util.List;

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

  /** The sentences name the transactions that the loss may have torn. */
  public record Begun(List<String> doubts) {}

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

  public static final Route<Target, Nothing> OPEN =
      Route.action(
          "restore/open-partition",
          "Open a restored partition to clients, with the events that it has by now.",
          Grant.ADMIN,
          Target.class,
          Nothing.class);

  private PartitionRestoreRoutes() {}
}
