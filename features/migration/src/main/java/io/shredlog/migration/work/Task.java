package io.shredlog.migration.work;

import io.shredlog.env.Method;
import io.shredlog.env.Nothing;
import io.shredlog.migration.history.MigrationRecord;
import io.shredlog.raft.GroupId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A piece of work that a partition's leader gives to one of its replicas. Doing one twice wastes
 * time and harms nothing, so claims are soft state.
 *
 * @param index the range's number, or -1 for the tail
 * @param policyVersion the least version of the policy to work under
 */
record Task(
    Kind kind, int generation, int round, int index, long from, long to, int policyVersion) {

  static final Method<Claim, Offer> CLAIM =
      Method.of("migration.claim", Method.Lane.LIVE, Claim.class, Offer.class);
  static final Method<Holding, Nothing> RENEW =
      Method.of("migration.renew", Method.Lane.LIVE, Holding.class, Nothing.class);
  static final Method<Holding, Nothing> ABANDON =
      Method.of("migration.abandon", Method.Lane.LIVE, Holding.class, Nothing.class);
  static final Method<Result, Nothing> FINISH =
      Method.of("migration.finish", Method.Lane.LIVE, Result.class, Nothing.class);

  /** What to do with the offsets. */
  enum Kind {
    SEAL,
    AUDIT,
    AUDIT_TAIL,
    CONFIRM_KEYS
  }

  /**
   * Asks for work.
   *
   * @param idle whether the node has no task in hand, for any partition
   * @param spare whether most of its slots are free
   * @param atHand the ranges that await an audit, and whose files the node has
   * @param behind whether the partition lags the node's others. Release 0.6.0 ignores it.
   */
  record Claim(
      GroupId group,
      boolean maySeal,
      boolean idle,
      boolean spare,
      List<Integer> atHand,
      boolean behind) {}

  /** The work, if there is any. */
  record Offer(@Nullable Task task) {}

  /** Tasks that the sender is still at, or has given up. */
  record Holding(GroupId group, List<Task> tasks) {}

  /** Ends a task. Confirming keys has no note unless it finds one missing. */
  record Result(GroupId group, Task task, @Nullable MigrationRecord note) {}
}
