package io.shredlog.partitions.append;

import io.shredlog.records.EventBatch;
import io.shredlog.sealing.SealPlan;
import java.util.stream.IntStream;

/**
 * Keeps a policy with {@code late_writes: refuse} from acknowledging values that it can't store.
 */
final class LateWrites {
  private static final String ERASED =
      "The record has values of someone who is erased, or for a purpose that is, and the policy has late_writes: refuse. Leave them out, or give a returning customer a new id.";

  private LateWrites() {}

  /**
   * Rejects a producer's batch, whose keys have been found, if need be. A row may still be deleted.
   */
  static boolean refuses(Submission batch, SealPlan plan, EventBatch events) {
    if (plan.rules().policy().compiled().refusesLateWrites() && !batch.isLoad()) {
      IntStream.range(0, events.count())
          .filter(event -> events.valueLength(event) >= 0 && plan.losesValues(event))
          .findFirst()
          .ifPresent(event -> batch.reject(event, ERASED));
    }
    return batch.invalid();
  }
}
