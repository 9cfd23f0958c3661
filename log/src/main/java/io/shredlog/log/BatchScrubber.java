package io.shredlog.log;

import io.shredlog.keys.Keys;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.EventBatch;
import io.shredlog.runtime.Refusal;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Plan;
import io.shredlog.sealing.StreamRules;
import java.nio.ByteBuffer;

/** Takes erased people's values out of plaintext batches. One thread at a time may use it. */
public final class BatchScrubber {
  private final Keys keys;
  private final EventBatch events = new EventBatch();
  private final EventBatch scrubbed = new EventBatch();
  private final KeyBatch people = new KeyBatch();
  private final Plan plan = new Plan();
  private final BatchWriter writer = new BatchWriter(Compression.ZSTD_TEXT);

  public BatchScrubber(Keys keys) {
    this.keys = keys;
  }

  /**
   * The batch itself if it has nothing of anyone erased, or else one for the same offsets.
   *
   * @throws Refusal unavailable, if the node has no lease and so may not know of every erasure
   */
  public StoredBatch scrub(StreamRules rules, StoredBatch batch) {
    plan.scan(rules, events.clear().read(batch.bytes().duplicate()), batch.form(), people.clear());
    var lookUp = keys.resolve(people, Keys.Need.ERASED_OR_NOT, Keys.Urgency.BULK);
    if (lookUp.isCompletedExceptionally()) {
      throw Refusal.of(lookUp.exceptionNow());
    }
    if (people.count(KeyBatch.Outcome.ERASED) == 0 || plan.scrub(scrubbed.clear()) == 0) {
      return batch;
    }
    byte[] bytes = writer.clear().addAll(scrubbed).coverThrough(batch.endOffset() - 1).toArray();
    return new StoredBatch(ByteBuffer.wrap(bytes), Form.MASKED);
  }

  /** The plan of the last batch, for its findings. */
  public Plan plan() {
    return plan;
  }
}
