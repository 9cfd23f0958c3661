package io.shredlog.migration.work;

import io.shredlog.cluster.Rows;
import io.shredlog.migration.history.BackfillState;
import io.shredlog.migration.history.History;
import io.shredlog.migration.model.Migration;
import io.shredlog.migration.model.OrderedPolicy;
import io.shredlog.migration.model.Stage;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.PartitionState.AttachedPolicy;
import io.shredlog.raft.core.Terms;
import org.jspecify.annotations.Nullable;

/**
 * The orders as they apply to one partition. One that was recovered, or restored from an image, can
 * be behind the controller's stage. It then takes every step that it lacks, one generation at a
 * time. The stage itself can't go back, since other partitions may have deleted their old stream.
 */
public final class CatchUp {
  private CatchUp() {}

  /** The stream's migration, at the generation and the stage that this partition is to work at. */
  public static @Nullable Migration migrationOf(History history, Rows rows) {
    Migration migration = Migration.find(rows, history.streamId());
    int generation = history.partition().state().oldestGeneration() + 1;
    if (migration == null || generation > migration.generation()) {
      return migration;
    }
    BackfillState build = history.build(generation);
    if (generation < migration.generation()) {
      Migration earlier = Migration.begin(migration.streamId(), generation);
      migration =
          earlier
              .at(Stage.RETIRED)
              .under(earlier.orders().redoing(build == null ? 0 : build.round()));
    }
    if (migration.stage().isBefore(Stage.VERIFIED)) {
      return migration;
    }
    boolean proves = provesAgain(history, rows);
    if (proves && build != null) {
      migration = migration.under(migration.orders().redoing(build.round()));
    }
    if (build == null || build.round() < migration.orders().round() || !build.isSettled()) {
      return migration.at(Stage.BACKFILLING);
    }
    return proves ? migration.at(Stage.CHECKING) : migration;
  }

  /**
   * Whether the partition must prove its keys by itself, and redo what fails, before it deletes its
   * old stream. The controller is past its checks, and a recovery may have come since.
   */
  static boolean provesAgain(History history, Rows rows) {
    Migration ordered = Migration.find(rows, history.streamId());
    Partition partition = history.partition();
    int generation = partition.state().oldestGeneration() + 1;
    return ordered != null
        && Terms.recoveries(partition.replica().status().term()) > 0
        && (generation < ordered.generation()
            || (generation == ordered.generation() && !ordered.stage().isBefore(Stage.DELETING)));
  }

  /** The policy that the partition is to have now, if any has been ordered. */
  static @Nullable AttachedPolicy policyOf(History history, Rows rows) {
    OrderedPolicy ordered = OrderedPolicy.find(rows, history.streamId());
    PartitionState state = history.partition().state();
    return ordered == null
        ? null
        : ordered.following(TaskDispatcher.policyVersion(state), wanted(ordered, state));
  }

  private static AttachedPolicy wanted(OrderedPolicy ordered, PartitionState state) {
    int generation = state.oldestGeneration() + 1;
    if (generation >= ordered.policy().generation()) {
      return ordered.policy();
    }
    AttachedPolicy own = state.policyOf(generation);
    // Releases before 0.3.0 kept no earlier generation's policy. The newest seals no less.
    var standIn =
        new AttachedPolicy(
            generation, TaskDispatcher.policyVersion(state) + 1, ordered.policy().text());
    return ordered.earlier().stream()
        .filter(policy -> policy.generation() == generation)
        .findAny()
        .orElse(own != null ? own : standIn);
  }
}
