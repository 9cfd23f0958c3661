package io.shredlog.partitions.append;

import io.shredlog.partitions.PartitionState.AttachedPolicy;
import io.shredlog.partitions.replica.ComingPolicy;
import io.shredlog.partitions.replica.LocalPartition;
import io.shredlog.schemas.MissingSchemas;
import io.shredlog.sealing.LifeStamp;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.ids.Life;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps out an event in which only a {@link ComingPolicy} finds someone who has been readmitted.
 * Stored now, it would not say which life they are in, and that policy would take them for erased.
 */
final class UnstampedLives {
  private static final String SOON =
      "The stream's policy is changing, and the batch may name someone who has been readmitted. Try again.";
  private static final String BEFORE_WRITERS =
      "The record names someone who has been readmitted, and their values can't be kept until the stream's migration has reached `shredlog migrate writers`. Send it again after that.";

  private UnstampedLives() {}

  /**
   * Postpones or rejects a producer's batch if need be, and gives whether it did. It refuses,
   * retriably, for want of a schema.
   *
   * @param sealing its plan, if it is to be sealed
   */
  static boolean declines(Submission batch, LocalPartition partition, @Nullable SealPlan sealing) {
    ComingPolicy coming = partition.comingPolicy();
    String expected = coming.expected();
    batch.heeded = expected;
    boolean unattached = coming.isUnattached();
    AttachedPolicy attached = coming.attached();
    if ((expected == null && !unattached && attached == null)
        || !Life.anyIn(partition.keys().erasureEntries())) {
      return false;
    }
    if (attached != null
        && batch.rejectAny(foundIn(batch, partition.rules(attached), sealing), BEFORE_WRITERS)) {
      return true;
    }
    boolean soon =
        unattached || (expected != null && findsAny(expected, batch, partition, sealing));
    if (soon) {
      batch.postpone(SOON);
    }
    return soon;
  }

  private static boolean findsAny(
      String policy, Submission batch, LocalPartition partition, @Nullable SealPlan sealing) {
    var next = new AttachedPolicy(partition.state().generation() + 1, 1, policy);
    return foundIn(batch, partition.rules(next), sealing).findAny().isPresent();
  }

  private static IntStream foundIn(
      Submission batch, StreamRules rules, @Nullable SealPlan sealing) {
    return TrialScan.find(
        batch.bytes,
        rules,
        batch.mostErrors(1),
        (plan, event, inBatch) -> {
          // Without its schema, an event may name anyone.
          MissingSchemas.requireNone(plan);
          LifeStamp due = plan.stampOf(event);
          return (due != null && !due.isWithin(sealing == null ? null : sealing.stampOf(inBatch)))
              || LateWrites.goesToAnEndedLife(plan, event);
        });
  }
}
