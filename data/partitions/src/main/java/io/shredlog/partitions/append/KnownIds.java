package io.shredlog.partitions.append;

import io.shredlog.keyshards.Keys;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.ids.AnonymousKey;
import io.shredlog.sealing.ids.KeyId;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Keeps a policy with {@code known_ids} from making anyone's key. An id that no other stream has is
 * likely no person's, and what is sealed under it would outlive their erasure.
 */
final class KnownIds {
  private static final String STRANGER =
      "The record's id is nobody's that the cluster knows, and the policy has known_ids. Migrate the streams that it comes from first. If they are sealed, the policy reads the wrong bytes as the id: see drop_last.";

  private final KeyBatch named = new KeyBatch();

  /**
   * For a planned batch. It keeps nothing of the plan.
   *
   * @param needed everyone whose key the plan would find or make
   */
  KnownIds(SealPlan plan, int events, KeyBatch needed) {
    for (int event = 0; event < events; event++) {
      plan.named(event).stream()
          .filter(id -> needed.indexOf(id.hi(), id.lo()) >= 0 && !AnonymousKey.is(id))
          .forEach(named::add);
    }
  }

  int people() {
    return named.size();
  }

  CompletableFuture<?> lookUp(Keys keys) {
    return keys.resolve(named, Keys.Need.FIND, Keys.Urgency.LIVE);
  }

  /** Rejects the batch if the look-up has shown that it names a stranger. */
  void judge(Submission batch, SealPlan plan, int events) {
    batch.rejectAny(
        IntStream.range(0, named.count(KeyBatch.Outcome.UNKNOWN) == 0 ? 0 : events)
            .filter(event -> plan.named(event).stream().anyMatch(this::isUnknown)),
        STRANGER);
  }

  /** Zeroes the keys, once the look-up has ended. */
  void clear() {
    named.clear();
  }

  private boolean isUnknown(KeyId id) {
    int entry = named.indexOf(id.hi(), id.lo());
    return entry >= 0 && named.outcome(entry) == KeyBatch.Outcome.UNKNOWN;
  }
}
