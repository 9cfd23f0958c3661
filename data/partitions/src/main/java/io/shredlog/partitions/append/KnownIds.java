package io.shredlog.partitions.append;

import io.shredlog.keyshards.Keys;
import io.shredlog.sealing.AnonymousKey;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.KeyId;
import io.shredlog.sealing.SealPlan;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Keeps a policy with {@code known_ids} from making anyone's key. An id that no other stream has is
 * likely no person's, and what is sealed under it would outlive their erasure.
 */
final class KnownIds {
  private static final String STRANGER =
      "The record's id is nobody's that the cluster knows, and the policy has known_ids. Migrate the streams that it comes from first. If they are sealed, the policy reads the wrong bytes as the id: see drop_last.";

  private KnownIds() {}

  /**
   * Rejects a planned batch if it names a stranger.
   *
   * @param needed everyone whose key the plan would find or make
   */
  static CompletableFuture<Void> check(
      Keys keys, Submission batch, SealPlan plan, int events, KeyBatch needed) {
    var named = new KeyBatch();
    for (int event = 0; event < events; event++) {
      plan.named(event).stream()
          .filter(id -> needed.indexOf(id.hi(), id.lo()) >= 0 && !AnonymousKey.is(id))
          .forEach(named::add);
    }
    return keys.resolve(named, Keys.Need.FIND, Keys.Urgency.LIVE)
        .thenRun(
            () ->
                IntStream.range(0, named.count(KeyBatch.Outcome.UNKNOWN) == 0 ? 0 : events)
                    .filter(
                        event -> plan.named(event).stream().anyMatch(id -> isUnknown(named, id)))
                    .findFirst()
                    .ifPresent(event -> batch.reject(event, STRANGER)))
        .whenComplete((_, _) -> named.clear());
  }

  private static boolean isUnknown(KeyBatch named, KeyId id) {
    int entry = named.indexOf(id.hi(), id.lo());
    return entry >= 0 && named.outcome(entry) == KeyBatch.Outcome.UNKNOWN;
  }
}
