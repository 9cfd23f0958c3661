package io.shredlog.migration.scrub;

import io.shredlog.cluster.Rows;
import io.shredlog.env.Futures;
import io.shredlog.keyshards.Keys;
import io.shredlog.migration.model.Migration;
import io.shredlog.migration.model.OrderedPolicy;
import io.shredlog.migration.model.Stage;
import io.shredlog.sealing.KeyBatch;
import java.util.concurrent.CompletableFuture;

/**
 * Makes the keys of the people whom a scrub meets before the backfill has. An erasure finds an id's
 * other forms only by their keys, so they must exist by the time that the scrub lets it end.
 */
final class Enrolment {
  private final KeyBatch met = new KeyBatch();

  /**
   * An urgent pass repeats one that has been made, and needn't wait for the key shards. Under an
   * amended policy, though, it may meet people whom that one didn't.
   */
  static boolean isNeeded(Rows rows, Migration migration, Keys keys, boolean urgent) {
    OrderedPolicy policy = OrderedPolicy.find(rows, migration.streamId());
    boolean repeats = urgent && (policy == null || !policy.amended());
    return migration.stage().isBefore(Stage.VERIFIED) && !repeats && !keys.readOnly();
  }

  void add(KeyBatch people) {
    for (int entry = 0; entry < people.size(); entry++) {
      met.add(people.hi(entry), people.lo(entry));
    }
  }

  /** Ends when everyone who was added has a key, or is erased. Add nobody meanwhile. */
  CompletableFuture<Void> makeKeys(Keys keys) {
    return met.size() == 0
        ? Futures.done()
        : keys.resolve(met, Keys.Need.CREATE, Keys.Urgency.BULK).thenRun(met::clear);
  }
}
