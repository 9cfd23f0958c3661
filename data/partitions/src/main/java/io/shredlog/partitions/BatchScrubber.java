package io.shredlog.partitions;

import io.shredlog.env.Refusal;
import io.shredlog.keyshards.Keys;
import io.shredlog.partitions.PartitionState.AttachedPolicy;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.StreamRules;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;

/** Takes erased people's values out of plaintext batches. One thread at a time may use it. */
public final class BatchScrubber {
  private final Keys keys;
  private final EventBatch events = new EventBatch();
  private final EventBatch scrubbed = new EventBatch();
  private final KeyBatch people = new KeyBatch();
  private final SealPlan plan = SealPlan.forWindows();
  private final BatchWriter writer = new BatchWriter(Compression.ZSTD_TEXT);
  private final int largestEventBytes;
  private final Consumer<KeyBatch> lookedUp;
  private long through = Long.MAX_VALUE;
  private boolean again;
  private boolean unattributed;
  private boolean namedNobody;
  private boolean lackedSchema;
  private boolean spared;

  /** See {@link LargeEvents} for the limit. */
  public BatchScrubber(Keys keys, int largestEventBytes) {
    this(keys, largestEventBytes, _ -> {});
  }

  /** The same, and shows a listener everyone on whom the result depends, with their outcomes. */
  public BatchScrubber(Keys keys, int largestEventBytes, Consumer<KeyBatch> lookedUp) {
    this.lookedUp = lookedUp;
    this.keys = keys;
    this.largestEventBytes = largestEventBytes;
  }

  /** From now on it leaves alone those who were erased after a ledger position. */
  public BatchScrubber through(long position) {
    through = position;
    return this;
  }

  /**
   * A plaintext batch without what earlier versions of the partition's policy have had scrubbed
   * from any disk. Each replica scrubs for itself and at its own time, and an amendment may spare
   * what the version before it did not. So this comes before every reading, and all replicas give
   * the same.
   *
   * @throws Refusal unavailable, if the node does not know of all those erasures
   */
  public static StoredBatch afterEarlierScrubs(
      Partition partition, Keys keys, StoredBatch batch, int largestEventBytes) {
    return batch.form() == Form.SEALED
        ? batch
        : afterEarlierScrubs(
            partition, partition.state().versionsOf(1), keys, batch, largestEventBytes);
  }

  /** The same, for plaintext and these versions of the policy. */
  public static StoredBatch afterEarlierScrubs(
      Partition partition,
      List<AttachedPolicy> versions,
      Keys keys,
      StoredBatch batch,
      int largestEventBytes) {
    StoredBatch result = batch;
    for (int n = 1; n < versions.size(); n++) {
      long position = versions.get(n).scrubbedThrough();
      if (position > keys.ledgerPosition()) {
        throw Refusal.unavailable("This node has yet to hear of some erasures. Try again.");
      }
      if (position > 0) {
        var scrubber = new BatchScrubber(keys, largestEventBytes).through(position);
        scrubber.again = true;
        result = scrubber.scrub(partition.rules(versions.get(n - 1)), result);
      }
    }
    return result;
  }

  /**
   * The batch itself if it has nothing of anyone erased, or else one for the same offsets.
   *
   * @throws Refusal unavailable, if the node has no lease and so may not know of every erasure
   */
  public StoredBatch scrub(StreamRules rules, StoredBatch batch) {
    return scrub(rules, batch, 0);
  }

  /** The same, and drops the events below the partition's start. The result may have no bytes. */
  public StoredBatch scrub(StreamRules rules, StoredBatch batch, long startOffset) {
    writer.clear();
    boolean changed = batch.baseOffset() < startOffset;
    for (long next = Math.max(batch.baseOffset(), startOffset); next < batch.endOffset(); ) {
      next = events.clear().readWindow(batch.bytes(), next, Long.MAX_VALUE, largestEventBytes);
      scan(rules, batch.form());
      next = plan.endOffset(next);
      boolean asTheyAre = plan.masksNothing();
      // A window in which nobody is erased may still have reserved headers to rename.
      changed |=
          !asTheyAre
              && (again ? plan.scrubAgain(scrubbed.clear()) : plan.scrub(scrubbed.clear())) > 0;
      // Until the last window, nothing says that the batch will stay as it is.
      if (changed || next < batch.endOffset()) {
        writer.addAll(asTheyAre ? events : scrubbed).endFrame();
      }
    }
    if (!changed) {
      return batch;
    }
    byte[] bytes = writer.coverThrough(batch.endOffset() - 1).toArray();
    return new StoredBatch(ByteBuffer.wrap(bytes), Form.MASKED);
  }

  private void scan(StreamRules rules, Form form) {
    plan.scan(rules, events, form, people.clear());
    unattributed |= !plan.sealable();
    lackedSchema |= !plan.unknownSchemas().isEmpty();
    namedNobody |= plan.usesQuarantineKey();
    var lookUp = keys.resolve(people, Keys.Need.ERASED_OR_NOT, Keys.Urgency.BULK);
    if (lookUp.isCompletedExceptionally()) {
      throw Refusal.of(lookUp.exceptionNow());
    }
    for (int entry = 0; entry < people.size(); entry++) {
      if (people.outcome(entry) == KeyBatch.Outcome.ERASED && people.erasedAt(entry) > through) {
        people.setNotErased(entry);
        spared = true;
      }
    }
    lookedUp.accept(people);
  }

  /** Whether any batch so far had a finding that is not quarantined. */
  public boolean metUnattributed() {
    return unattributed;
  }

  /** Whether any batch so far had an event whose schema this node lacks. */
  public boolean metUnknownSchema() {
    return lackedSchema;
  }

  /** Whether any batch so far had an event that would be sealed under the quarantine key. */
  public boolean metNobodysEvent() {
    return namedNobody;
  }

  /** Whether any batch so far had values of someone who was erased too late to be scrubbed. */
  public boolean sparedAnyone() {
    return spared;
  }
}
