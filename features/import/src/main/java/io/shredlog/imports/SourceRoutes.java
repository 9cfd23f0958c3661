package io.shredlog.imports;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.access.UserRoutes;
import io.shredlog.cluster.admin.Route;
import io.shredlog.policytools.survey.Survey;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The admin operations that look at another cluster's topics, and change nothing. */
public final class SourceRoutes {
  public static final Route<Look, Topics> TOPICS =
      Route.query(
          "source/topics",
          "Describe a source's topics, and what would stop their import.",
          Grant.ADMIN,
          Look.class,
          Topics.class);
  public static final Route<Look, Samples> SURVEY =
      Route.query(
          "source/survey",
          "Describe some events of a few of a source's topics, without their values.",
          Grant.ADMIN,
          Look.class,
          Samples.class);

  public static final Route<Look, Grants> ACLS =
      Route.query(
          "source/acls",
          "Give the grants that stand for a source's ACLs on some topics.",
          Grant.ADMIN,
          Look.class,
          Grants.class);

  /** The most topics that one survey takes. */
  public static final int MOST_SURVEYED = 20;

  private SourceRoutes() {}

  /**
   * Some topics of a source.
   *
   * @param policies YAML by topic
   * @param events about how many of each topic a survey reads
   */
  public record Look(
      String from,
      @Nullable Map<String, String> sourceConfig,
      List<String> match,
      @Nullable Map<String, String> policies,
      @Nullable Long events) {
    /** Leaves out the settings, which hold passwords. */
    @Override
    public String toString() {
      return match + " at " + from;
    }
  }

  /**
   * One topic.
   *
   * @param offsets from its start to its end, gaps included
   * @param bytes in one replica, if the source says
   * @param activeGroups those with a member that is assigned it
   * @param imported whether its stream has been made
   * @param policy that which a new stream would have, if any
   */
  public record Topic(
      String name,
      int partitions,
      long offsets,
      @Nullable Long bytes,
      boolean compacted,
      boolean transactional,
      List<String> activeGroups,
      boolean imported,
      @Nullable String policy,
      List<String> obstacles) {}

  /** The grants to make, and a line for each ACL that has none. */
  public record Grants(List<UserRoutes.Change> grants, List<String> notCarried) {}

  /** The topics, and what would stop them all. */
  public record Topics(List<Topic> topics, List<String> obstacles) {}

  /**
   * What a topic's sample holds for each offset, since compaction and transactions leave gaps.
   *
   * @param storedBytes compressed, as a plaintext stream would keep them
   */
  public record Density(double events, double storedBytes) {}

  /** By topic, what was read or why it wasn't. */
  public record Samples(
      Map<String, Survey> surveys, Map<String, Density> densities, Map<String, String> problems) {}
}
