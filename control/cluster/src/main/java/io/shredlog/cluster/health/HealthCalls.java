package io.shredlog.cluster.health;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Leaders;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.env.Release;
import io.shredlog.raft.GroupId;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What nodes tell the controller's leader about themselves, and what it says of them all. */
public final class HealthCalls {
  /**
   * One node's word. A group that it leads is {@code lagging} if a member is not in sync, and so is
   * a replica here that is not open or not whole.
   *
   * @param release the one that it runs. Those before 0.3.0 name none.
   * @param lags the members of its groups that are not in sync, from 0.3.0
   * @param memory for each kind of shard whose size is limited by memory, from 0.5.0
   * @param voters of the groups that it leads whose voters are not yet their replicas, from 0.7.0
   */
  public record Report(
      List<Alarm> alarms,
      long freeBytes,
      long totalBytes,
      int lagging,
      List<GroupSize> led,
      List<Lead> leads,
      int partitionCapacity,
      @Nullable Release release,
      List<LaggingReplicas.Lag> lags,
      @Nullable List<MemoryUse> memory,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Voters> voters) {
    public Report {
      lags = Objects.requireNonNullElse(lags, List.of());
      voters = Objects.requireNonNullElse(voters, List.of());
    }

    Report withAlarms(List<Alarm> now) {
      return new Report(
          now,
          freeBytes,
          totalBytes,
          lagging,
          led,
          leads,
          partitionCapacity,
          release,
          lags,
          memory,
          voters);
    }
  }

  /** The members of a group that have a vote. */
  public record Voters(GroupId group, List<NodeId> nodes) {}

  /** A node's claim to lead a group. */
  public record Lead(GroupId group, NodeId node, long term) {}

  /**
   * The memory that a node's replicas of one kind take, and the most that moves may bring them to.
   */
  public record MemoryUse(GroupKind kind, long mostBytes, List<GroupSize> replicas) {}

  /** The bytes of one replica. */
  public record GroupSize(GroupId group, long bytes) {}

  /**
   * A node's last report, and whether it is recent.
   *
   * @param older means nothing, but a controller of 0.3.0 sends it
   */
  public record NodeHealth(NodeId node, boolean up, Report report, boolean older) {}

  /** Every node. */
  public record Overview(List<NodeHealth> nodes) {}

  static final Method<Report, Nothing> REPORT =
      Method.of("health.report", Method.Lane.LIVE, Report.class, Nothing.class);

  static final Method<Nothing, Overview> OVERVIEW =
      Method.of("health.overview", Method.Lane.LIVE, Nothing.class, Overview.class);

  /** Whether nothing on the node lags at this moment. From release 0.3.0. */
  static final Method<Nothing, Boolean> IS_WHOLE =
      Method.of("health.whole", Method.Lane.LIVE, Nothing.class, Boolean.class);

  private static final Duration OVERVIEW_TRY = Duration.ofSeconds(4);

  private HealthCalls() {}

  /** What the controller knows of every node. */
  public static CompletableFuture<Overview> overview(Leaders leaders) {
    return leaders.call(
        GroupKind.CONTROLLER.group(0), OVERVIEW, Nothing.NOTHING, OVERVIEW_TRY, OVERVIEW_TRY);
  }
}
