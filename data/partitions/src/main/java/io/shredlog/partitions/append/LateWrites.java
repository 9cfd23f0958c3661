package io.shredlog.partitions.append;

import io.shredlog.records.AppendTime;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.OwnHeaders;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.Life;
import io.shredlog.sealing.policy.CompiledPolicy;
import io.shredlog.sealing.policy.CompiledPolicy.Late;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Keeps an append from acknowledging values that it can't store: any, under {@code late_writes:
 * refuse}, and by default those of someone who has been readmitted.
 */
final class LateWrites {
  private static final String ERASED =
      "The record has values of someone who is erased, or for a purpose that is, and the policy has late_writes: refuse. Leave them out, or give a returning customer a new id.";
  private static final String ENDED_LIFE =
      "The record has values of someone who has been readmitted, and its timestamp is not later than their erasure. If it is new, give it the present time, in milliseconds. If it is a replay, leave it out, or amend the policy with late_writes: drop.";
  private static final String REPLAYED =
      "The record has values of someone who has been readmitted, and its producer's timestamp is not later than their erasure. Under LogAppendTime they would be stored as new. If it is a replay, leave it out. If it is new, give it the present time, or amend the policy with late_writes: drop.";

  private LateWrites() {}

  /** Rejects a producer's batch, whose keys have been found, if need be. */
  static boolean refuses(Submission batch, SealPlan plan, EventBatch events) {
    Late setting = settingOf(plan);
    if (batch.isLoad() || setting == Late.DROP) {
      return batch.invalid();
    }
    if (Life.anyIn(plan.rules().erasureEntries())) {
      IntStream ended =
          IntStream.range(0, events.count())
              .filter(event -> plan.losesValues(event) || !Life.isDated(events.timestamp(event)))
              .filter(event -> goesToAnEndedLife(plan, event));
      if (!batch.rejectAny(ended, ENDED_LIFE)) {
        batch.rejectAny(replayed(batch, plan), REPLAYED);
      }
    }
    if (setting == Late.REFUSE && !batch.invalid()) {
      // A row may still be deleted.
      batch.rejectAny(
          IntStream.range(0, events.count())
              .filter(event -> events.valueLength(event) >= 0 && plan.losesValues(event)),
          ERASED);
    }
    return batch.invalid();
  }

  /**
   * Whether an event is to be refused because its timestamp gives values to the ended life of
   * someone who has their key again. What that life still keeps may be sent again with its date. An
   * event that was served masked is surely a replay, and must not stop the job that passes it on.
   */
  static boolean goesToAnEndedLife(SealPlan plan, int event) {
    StreamRules rules = plan.rules();
    boolean dated = Life.isDated(plan.events().timestamp(event));
    return settingOf(plan) != Late.DROP
        && plan.hasValuesUnder(
            event, key -> (!dated || isErased(key, rules)) && livesAgain(key, rules))
        && !OwnHeaders.isCopyOfMasked(plan.events(), event);
  }

  /**
   * The producer's time never chooses a life under {@code LogAppendTime}, which is for producers
   * with bad clocks. It only refuses, and only if it is a date.
   */
  private static IntStream replayed(Submission batch, SealPlan plan) {
    if (!AppendTime.isStamped(batch.bytes)
        || IntStream.range(0, plan.events().count()).allMatch(n -> plan.stampOf(n) == null)) {
      return IntStream.empty();
    }
    return TrialScan.find(
        AppendTime.asProduced(batch.bytes),
        plan.rules(),
        batch.mostErrors(1),
        (asProduced, event, _) ->
            Life.isDated(asProduced.events().timestamp(event))
                && goesToAnEndedLife(asProduced, event));
  }

  private static boolean livesAgain(KeyId key, StreamRules rules) {
    List<KeyId> later = Life.laterKeys(key, rules.policy().purposes(), rules.erasureEntries());
    return !later.isEmpty() && !isErased(later.getLast(), rules);
  }

  private static boolean isErased(KeyId key, StreamRules rules) {
    return rules.erasureEntries().erasedAt(key.hi(), key.lo()) != 0;
  }

  /**
   * A job's store has {@code known_ids}. Its records are dated by events that their own stream has
   * judged, and carry none of their headers.
   */
  private static Late settingOf(SealPlan plan) {
    CompiledPolicy policy = plan.rules().policy().compiled();
    return policy.lateWrites() == Late.UNSAID && policy.knownIds()
        ? Late.DROP
        : policy.lateWrites();
  }
}
