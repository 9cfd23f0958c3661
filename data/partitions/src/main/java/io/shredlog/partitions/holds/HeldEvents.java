package io.shredlog.partitions.holds;

import io.shredlog.env.Repeat;
import io.shredlog.env.Workers;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.PartitionState.AttachedPolicy;
import io.shredlog.partitions.StoredEvents;
import io.shredlog.partitions.StoredPage;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.EventBatch;
import io.shredlog.schemas.MissingSchemas;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.KeyId;
import io.shredlog.sealing.Opening;
import io.shredlog.sealing.SealPlan;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Picks held people's events out of a stretch of a partition that has a policy. It opens nothing: a
 * sealed event names its people by their key ids, and by the ids that it has in the clear. Used by
 * one thread at a time.
 */
public final class HeldEvents {
  private static final int PAGE_BYTES = 512 << 10;
  private static final int BATCH_BYTES = 64 << 10;
  private static final int MOST_PICKED_BYTES = 1 << 20;
  private static final int MOST_READ_BYTES = 64 << 20;

  private final Partition partition;
  private final Map<KeyId, List<String>> held;
  private final int generation;
  private final List<AttachedPolicy> policies;
  private final BatchWriter picked = new BatchWriter(Compression.ZSTD);
  private final SortedSet<String> refs = new TreeSet<>();
  private final NavigableSet<Long> offsets = new TreeSet<>();
  private final EventBatch events = new EventBatch();
  private final KeyBatch people = new KeyBatch();
  private final Opening opening = new Opening();
  private final SealPlan plan = new SealPlan();

  private Set<KeyId> under = Set.of();
  private long namelessFrom = Long.MAX_VALUE;
  private boolean pickedNameless;
  private long next;
  private long readBytes;
  private long pickedBytes;
  private boolean leftAny;
  private boolean anyUnattributed;

  /** Starts at an offset of the oldest generation, given each held person's references. */
  public HeldEvents(Partition partition, Map<KeyId, List<String>> held, long from) {
    this.partition = partition;
    this.held = held;
    next = from;
    PartitionState state = partition.state();
    generation = state.oldestGeneration();
    policies =
        Stream.of(state.policyOf(generation), state.policy())
            .filter(Objects::nonNull)
            .distinct()
            .toList();
  }

  /** Looks only at events that are sealed under one of these keys, if any is given. */
  HeldEvents onlyUnder(Set<KeyId> keys) {
    under = keys;
    return this;
  }

  /** From an offset on, also picks the events under the quarantine key, which may be anyone's. */
  public HeldEvents withNamelessFrom(long offset) {
    namelessFrom = offset;
    return this;
  }

  /**
   * Reads up to an offset, or stops sooner, but past what has expired, once it has picked or read
   * much.
   */
  public CompletableFuture<HeldEvents> readTo(long to, Workers workers) {
    return Repeat.on(
            workers,
            () ->
                next >= to || (hasEnough() && next > partition.state().expiredOffset())
                    ? Repeat.STOP
                    : partition
                        .largeEvents()
                        .run(
                            workers,
                            limit ->
                                partition
                                    .readStored(generation, next, PAGE_BYTES, limit)
                                    .thenApplyAsync(page -> sift(page, to, limit), workers)))
        .thenApply(_ -> this);
  }

  private boolean hasEnough() {
    return pickedBytes >= MOST_PICKED_BYTES || readBytes >= MOST_READ_BYTES;
  }

  private boolean sift(StoredPage page, long to, int largestEventBytes) {
    var stored = new StoredEvents(page, next, to, largestEventBytes);
    while (stored.hasMore()) {
      sift(stored.decode(events.clear(), PAGE_BYTES));
      next = stored.position();
    }
    next = stored.position();
    page.batches().forEach(batch -> readBytes += batch.bytes().remaining());
    return true;
  }

  private void sift(Form form) {
    var wanted = new BitSet();
    var passedOver = new BitSet();
    boolean sealed = form == Form.SEALED;
    if (sealed) {
      opening.collect(events, people.clear());
      KeyId quarantineKey = partition.rules(policies.getFirst()).quarantineKey();
      for (int event = 0; event < events.count(); event++) {
        List<KeyId> owners = opening.owners(event);
        boolean nameless = owners.contains(quarantineKey);
        anyUnattributed |= nameless;
        passedOver.set(event, !under.isEmpty() && Collections.disjoint(under, owners));
        wanted.set(event, !passedOver.get(event) && anyHeld(owners));
        if (nameless && !wanted.get(event) && events.offset(event) >= namelessFrom) {
          wanted.set(event);
          pickedNameless = true;
        }
      }
    }
    for (AttachedPolicy policy : policies) {
      plan.scan(partition.rules(policy), events, sealed ? Form.MASKED : form, people.clear());
      if (sealed) {
        // Their sealer had the schema, so this node is behind and can't see their clear ids yet.
        MissingSchemas.requireNone(plan);
      }
      anyUnattributed |= !sealed && (plan.usesQuarantineKey() || !plan.sealable());
      for (int event = 0; event < events.count(); event++) {
        if (!passedOver.get(event) && anyHeld(plan.named(event))) {
          wanted.set(event);
        }
      }
    }
    leftAny |= wanted.cardinality() < events.count();
    wanted.stream().forEach(this::pick);
  }

  private boolean anyHeld(List<KeyId> named) {
    boolean any = false;
    for (KeyId person : named) {
      List<String> theirs = held.get(person);
      if (theirs != null) {
        refs.addAll(theirs);
        any = true;
      }
    }
    return any;
  }

  private void pick(int event) {
    offsets.add(events.offset(event));
    picked.add(events, event);
    pickedBytes += events.bodyLength(event);
    if (picked.openBytes() >= BATCH_BYTES) {
      picked.endBatch();
    }
  }

  /** The offset that it has read up to. */
  public long endOffset() {
    return next;
  }

  /** The held people's events, as batches in their stored form. */
  public byte[] batches() {
    return picked.toArray();
  }

  /** Whether any event was nobody's who is held. */
  public boolean leftAny() {
    return leftAny;
  }

  /** Whether any event was picked because nobody can tell whose it is. */
  public boolean pickedNameless() {
    return pickedNameless;
  }

  @Nullable Long firstPicked() {
    return offsets.ceiling(0L);
  }

  /** The offsets of the picked events. */
  public Set<Long> offsets() {
    return offsets;
  }

  /** The references of the holds that the picked events are under. */
  SortedSet<String> refs() {
    return refs;
  }

  /** Whether there was an event of which nobody can tell whose it is. */
  boolean anyUnattributed() {
    return anyUnattributed;
  }
}
