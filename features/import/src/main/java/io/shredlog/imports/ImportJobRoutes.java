package io.shredlog.imports;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.admin.Route;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The admin operations on many imports at once. Each {@code match} is a list of patterns. */
public final class ImportJobRoutes {
  public static final Route<Start, Imports> START =
      Route.action(
          "stream/import-matching",
          "Import the topics that match, now and later.",
          Grant.ADMIN,
          Start.class,
          Imports.class);
  public static final Route<Matching, Imports> STATUS =
      Route.query(
          "stream/imports", "Show many imports.", Grant.ADMIN, Matching.class, Imports.class);
  public static final Route<Promotion, Imports> PROMOTE =
      Route.action(
          "stream/promote-matching",
          "Promote the imports that match, all or none.",
          Grant.ADMIN,
          Promotion.class,
          Imports.class);
  public static final Route<Acceptance, Imports> ACCEPT_POSITIONS =
      Route.action(
          "stream/accept-positions-matching",
          "Let groups go on from their positions here, on the imports that match.",
          Grant.ADMIN,
          Acceptance.class,
          Imports.class);
  public static final Route<Matching, Finished> FINISH =
      Route.action(
          "stream/import-finish",
          "End promoted imports whose topics the source has deleted.",
          Grant.ADMIN,
          Matching.class,
          Finished.class);

  /** The alarm for a topic that matches and gets no stream. */
  public static final String NOT_IMPORTED = "topic-not-imported";

  /** How long that outlasts its cause. */
  public static final Duration ALARM_LIFE = Duration.ofSeconds(15);

  private ImportJobRoutes() {}

  /**
   * What to import. Streams take their topics' names.
   *
   * @param policies YAML by topic. If any are given, no stream is made in plaintext.
   * @param maxRate bytes of events a second; 0 lifts a limit, and none keeps it
   */
  public record Start(
      String from,
      List<String> match,
      @Nullable Map<String, String> sourceConfig,
      @Nullable Map<String, String> policies,
      @Nullable Boolean keepAll,
      @Nullable Long maxRate) {
    /** Leaves out the settings, which hold passwords. */
    @Override
    public String toString() {
      return match + " at " + from;
    }
  }

  /** The imports whose streams match, or all. */
  public record Matching(@Nullable List<String> match) {}

  /**
   * The imports to promote.
   *
   * @param without the features that their applications will do without
   */
  public record Promotion(
      List<String> match, @Nullable Boolean sourceLost, @Nullable List<MissingFeature> without) {}

  /** As {@link ImportRoutes.Acceptance}. */
  public record Acceptance(List<String> match, @Nullable List<String> groups, boolean all) {}

  /**
   * Some imports, and the topics whose streams are yet to be made.
   *
   * @param notes after a start, where earlier decisions have outweighed it
   */
  public record Imports(
      List<ImportRoutes.Status> imports, List<String> due, @Nullable List<String> notes) {
    public Imports(List<ImportRoutes.Status> imports, List<String> due) {
      this(imports, due, null);
    }
  }

  /**
   * The streams whose imports have ended.
   *
   * @param earlierCopies the ids of the sources of earlier streams of those names, which stay
   *     listed
   */
  public record Finished(List<String> streams, @Nullable List<String> earlierCopies) {}
}
