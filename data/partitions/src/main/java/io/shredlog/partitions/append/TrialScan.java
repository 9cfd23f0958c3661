package io.shredlog.partitions.append;

import io.shredlog.records.BatchHeader;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.StreamRules;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Plans a producer's batch in another way than it is to be sealed. It reads a window at a time,
 * since no room was set aside for this plan.
 */
final class TrialScan {
  /** Judges one event of a window's plan, which has that place in the whole batch. */
  interface Test {
    boolean holds(SealPlan plan, int event, int inBatch);
  }

  private TrialScan() {}

  /** The places in the batch of the first so many events that pass the test. */
  static IntStream find(ByteBuffer batch, StreamRules rules, int most, Test test) {
    var window = new EventBatch();
    SealPlan plan = SealPlan.forWindows();
    var found = new BitSet();
    int wanted = most;
    for (int first = 0; first < BatchHeader.count(batch) && wanted > 0; first += window.count()) {
      window.clear().readWindow(batch, first, Long.MAX_VALUE, Preparer.MAX_DECODED_BYTES);
      plan.scanLive(rules, window, new KeyBatch());
      for (int event = 0; event < window.count() && wanted > 0; event++) {
        if (test.holds(plan, event, first + event)) {
          found.set(first + event);
          wanted--;
        }
      }
    }
    return found.stream();
  }
}
