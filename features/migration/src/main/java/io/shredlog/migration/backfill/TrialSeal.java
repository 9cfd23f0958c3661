package io.shredlog.migration.backfill;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Env;
import io.shredlog.env.Repeat;
import io.shredlog.migration.history.RangeFile;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionState.AttachedPolicy;
import io.shredlog.partitions.StoredPage;
import io.shredlog.records.BatchHeader;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Finding;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.StreamRules;
import java.util.BitSet;
import java.util.OptionalDouble;
import java.util.concurrent.CompletableFuture;

/**
 * Measures how much the old stream grows when it is sealed. It seals samples in memory under
 * throwaway keys, so it stores nothing and makes nobody a key. Takes one sample at a time.
 */
final class TrialSeal {
  private static final int SAMPLE_STORED_BYTES = 64 << 10;
  private static final int SAMPLE_DECODED_BYTES = 4 << 20;

  private final Env env;

  private double growthSum;
  private int samples;

  TrialSeal(NodeContext node) {
    this.env = node.env();
  }

  /** New bytes for each old byte, over the samples that had something to seal. */
  OptionalDouble growth() {
    return samples == 0 ? OptionalDouble.empty() : OptionalDouble.of(growthSum / samples);
  }

  /** Samples the events around an offset, for the generation that the policy seals. */
  CompletableFuture<Void> sample(Partition partition, AttachedPolicy policy, long offset) {
    return partition
        .largeEvents()
        .run(
            env.threads().bulk(),
            limit ->
                partition
                    .readStored(policy.generation() - 1, offset, SAMPLE_STORED_BYTES, limit)
                    .thenCompose(page -> new Sample().measure(partition, policy, page, limit)));
  }

  /** One stored page, of which only the first events are sealed if there are very many. */
  private final class Sample {
    private final EventBatch events = new EventBatch();
    private final EventBatch spare = new EventBatch();
    private final KeyBatch people = new KeyBatch();
    private final SealPlan plan = SealPlan.forWindows().forBlocks();
    private final BlockEncoder blocks = new BlockEncoder();

    private long seenBytes;
    private long sealedEvents;
    private long sealedBytes;

    CompletableFuture<Void> measure(
        Partition partition, AttachedPolicy policy, StoredPage page, int largestEventBytes) {
      long oldBytes = page.batches().stream().mapToLong(batch -> batch.bytes().remaining()).sum();
      long oldEvents = page.batches().stream().mapToLong(b -> BatchHeader.count(b.bytes())).sum();
      long from =
          page.batches().isEmpty() ? page.endOffset() : page.batches().getFirst().baseOffset();
      var source =
          new OldEvents(
              partition,
              policy.generation() - 1,
              Math.max(from, partition.state().startOffset()),
              page.endOffset(),
              largestEventBytes);
      StreamRules rules = partition.rules(policy);
      blocks.begin(RangeFile.TEMPLATED, rules, block -> sealedBytes += block.remaining());
      return Repeat.on(
              env.threads().bulk(),
              () -> source.hasBatch() ? seal(source, rules) : source.readMore())
          .thenRun(
              () -> {
                blocks.flush();
                if (sealedEvents > 0) {
                  growthSum += (double) sealedBytes * oldEvents / sealedEvents / oldBytes;
                  samples++;
                }
              });
    }

    private CompletableFuture<Boolean> seal(OldEvents source, StreamRules rules) {
      Form form = source.decode(events.clear(), StretchSealer.PART_BYTES);
      plan.scan(rules, events, form, people.clear());
      source.resumeAfter(plan);
      seenBytes += Math.max(events.heldBytes(), plan.growthBytes());
      if (!plan.sealable()) {
        plan.scan(rules, withoutFindings(), form, people.clear());
      }
      byte[] throwaway = new byte[KeyBatch.KEY_SIZE];
      for (int entry = 0; entry < people.size(); entry++) {
        env.entropy().nextBytes(throwaway);
        people.setLive(entry, throwaway, 0);
      }
      plan.seal(env.entropy(), spare.clear());
      blocks.add(spare, plan.cuts());
      sealedEvents += spare.count();
      return seenBytes < SAMPLE_DECODED_BYTES ? Repeat.AGAIN : Repeat.STOP;
    }

    private EventBatch withoutFindings() {
      var found = new BitSet();
      plan.findings().stream().mapToInt(Finding::event).forEach(found::set);
      var rest = new EventBatch();
      for (int event = 0; event < events.count(); event++) {
        if (!found.get(event)) {
          rest.add(events, event);
        }
      }
      return rest;
    }
  }
}
