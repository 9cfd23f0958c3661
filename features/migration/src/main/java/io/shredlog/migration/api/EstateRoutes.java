package io.shredlog.migration.api;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.admin.Route;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The admin operations on many streams' migrations at once. */
public final class EstateRoutes {
  /**
   * Has the cluster take the streams that match through their steps.
   *
   * @param policies YAML by stream. One that has none here goes by its own, or by the rule for its
   *     name.
   * @param until the last step; by default, retirement
   * @param maxRate events a second, for all their backfills together
   */
  public record Run(
      List<String> match,
      Map<String, String> policies,
      @Nullable Step until,
      @Nullable Long maxRate) {}

  /** The streams that match these patterns. */
  public record Matching(List<String> match) {}

  /**
   * The streams to show.
   *
   * @param match by default, all
   * @param brief whether to ask no partition, and so leave out the counts and most of what blocks a
   *     step
   */
  public record Shown(@Nullable List<String> match, @Nullable Boolean brief) {}

  public static final Route<Run, Estate> RUN =
      Route.action(
          "migrate/run-matching",
          "Migrate the streams that match, as one job.",
          Grant.ADMIN,
          Run.class,
          Estate.class);
  public static final Route<Matching, Estate> PAUSE =
      Route.action(
          "migrate/pause-matching",
          "Pause the migrations of the streams that match.",
          Grant.ADMIN,
          Matching.class,
          Estate.class);
  public static final Route<Matching, Estate> RESUME =
      Route.action(
          "migrate/resume-matching",
          "Resume the migrations of the streams that match.",
          Grant.ADMIN,
          Matching.class,
          Estate.class);
  public static final Route<Shown, Estate> STATUS =
      Route.query(
          "migrate/estate",
          "Show which streams still hold plaintext, and for how long.",
          Grant.ADMIN,
          Shown.class,
          Estate.class);

  public static final Route<Run, Trial> TRY =
      Route.query(
          "migrate/try-matching",
          "Say what a job would do with the streams that match, and change nothing.",
          Grant.ADMIN,
          Run.class,
          Trial.class);

  /**
   * What a job would do with one stream.
   *
   * @param policy that by which it would be migrated, if it would be
   * @param bytes in one replica
   * @param refusal why the job would be refused, if it would be
   */
  public record Tried(
      String stream,
      int partitions,
      long offsets,
      long bytes,
      boolean compacted,
      List<String> consumers,
      @Nullable String policy,
      @Nullable String refusal) {}

  /**
   * The streams that match, which may be none, and about how many cores the log nodes have in all.
   */
  public record Trial(List<Tried> streams, int cores) {}

  private EstateRoutes() {}
}
