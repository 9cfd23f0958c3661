package io.shredlog.partitions.holds;

import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.env.Repeat;
import io.shredlog.env.Workers;
import io.shredlog.partitions.LogCut;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionEvents;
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
import io.shredlog.sealing.Opening;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.StreamRules.ErasureEntries;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.Life;
import io.shredlog.sealing.ids.Purpose;
import io.shredlog.sealing.policy.Amendment;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Picks held people's events out of a stretch of a partition that has a policy. A sealed event
 * names its people by their key ids, and by the ids that it has in the clear. It is opened only if
 * the policy may find others in it. Used by one thread at a time.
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
  private final ErasureEntries ledger;
  private final BatchWriter picked = new BatchWriter(Compression.ZSTD);
  private final SortedSet<String> refs = new TreeSet<>();
  private final NavigableSet<Long> offsets = new TreeSet<>();
  private final EventBatch events = new EventBatch();
  private final KeyBatch people = new KeyBatch();
  private final Opening opening = new Opening();
  private final SealPlan plan = new SealPlan();

  private PartitionEvents source;
  private List<Purpose> purposes = List.of();
  private Set<KeyId> under = Set.of();
  private Set<Long> anyway = Set.of();
  private long namelessFrom = Long.MAX_VALUE;
  private boolean pickedNameless;
  private long next;
  private long readBytes;
  private long pickedBytes;
  private boolean leftAny;
  private boolean anyUnattributed;
  private boolean lackedKeys;
  private @Nullable Long firstAttributed;

  /** Starts at an offset of the oldest generation, given each held person's references. */
  public HeldEvents(Partition partition, Map<KeyId, List<String>> held, long from) {
    this.partition = partition;
    this.held = held;
    source = partition;
    ledger = partition.keys().erasureEntries();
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

  /** Reads the open transactions below an offset as if they were committed. */
  HeldEvents withOpenBefore(long end) {
    source = partition.asOf(LogCut.at(end));
    return this;
  }

  /** From an offset on, also picks the events under the quarantine key, which may be anyone's. */
  public HeldEvents withNamelessFrom(long offset) {
    namelessFrom = offset;
    return this;
  }

  /** Also picks the events at these offsets. */
  public HeldEvents withAlso(Set<Long> others) {
    anyway = others;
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
                                source
                                    .readStored(generation, next, PAGE_BYTES, limit)
                                    .thenComposeAsync(
                                        page -> sift(page, to, limit, workers), workers)))
        .thenApply(_ -> this);
  }

  private boolean hasEnough() {
    return firstAttributed != null
        || pickedBytes >= MOST_PICKED_BYTES
        || readBytes >= MOST_READ_BYTES;
  }

  private CompletableFuture<Boolean> sift(
      StoredPage page, long to, int largestEventBytes, Workers workers) {
    var stored = new StoredEvents(page, next, to, largestEventBytes);
    return Repeat.on(
            workers,
            () ->
                stored.hasMore()
                    ? sift(stored.decode(events.clear(), PAGE_BYTES), workers)
                        .thenRun(() -> next = stored.position())
                        .thenApply(_ -> true)
                    : Repeat.STOP)
        .thenApply(
            _ -> {
              next = stored.position();
              page.batches().forEach(batch -> readBytes += batch.bytes().remaining());
              return true;
            });
  }

  private CompletableFuture<Void> sift(Form form, Workers workers) {
    if (!held.isEmpty() && !partition.keys().leased()) {
      lackedKeys = true;
      throw Refusal.unavailable(
          "This node has no lease, so it can't tell who has been readmitted.");
    }
    purposes =
        policies.stream()
            .flatMap(one -> partition.rules(one).policy().purposes().stream())
            .distinct()
            .toList();
    var wanted = new BitSet();
    var passedOver = new BitSet();
    var nameless = new BitSet();
    if (form == Form.SEALED) {
      findByKeys(wanted, passedOver, nameless);
    }
    findByClearIds(form, wanted, passedOver);
    BitSet doubtful = form == Form.SEALED ? doubtful(nameless, passedOver) : new BitSet();
    return (doubtful.isEmpty() ? Futures.done() : findBySealedIds(doubtful, wanted, workers))
        .thenRun(() -> pick(wanted, nameless));
  }

  private void findByKeys(BitSet wanted, BitSet passedOver, BitSet nameless) {
    opening.collect(events, people.clear());
    KeyId quarantineKey = partition.rules(policies.getFirst()).quarantineKey();
    for (int event = 0; event < events.count(); event++) {
      List<KeyId> owners = opening.owners(event);
      nameless.set(event, owners.contains(quarantineKey));
      passedOver.set(event, !under.isEmpty() && Collections.disjoint(under, owners));
      wanted.set(event, !passedOver.get(event) && anyHeld(owners));
    }
    anyUnattributed |= !nameless.isEmpty();
  }

  private void findByClearIds(Form form, BitSet wanted, BitSet passedOver) {
    boolean sealed = form == Form.SEALED;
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
  }

  /** The sealed events in which the policy may find someone whom their stored form doesn't show. */
  private BitSet doubtful(BitSet nameless, BitSet passedOver) {
    var doubtful = new BitSet();
    if (events.count() == 0 || (held.isEmpty() && under.isEmpty())) {
      return doubtful;
    }
    doubtful.or(nameless);
    if (sealedIn() < policies.getLast().generation()
        || amended().reattribution() != null
        || partition.history().mayBeMissealed()) {
      doubtful.set(0, events.count());
    }
    doubtful.andNot(passedOver);
    return doubtful;
  }

  private int sealedIn() {
    return Math.max(generation, partition.state().generationAt(events.offset(0)));
  }

  private Amendment.Effect amended() {
    return partition.amendedAt(sealedIn(), events.offset(0));
  }

  private CompletableFuture<Void> findBySealedIds(BitSet doubtful, BitSet wanted, Workers workers) {
    var opened = new OpenedEvents(partition.keys(), events, doubtful);
    return workers
        .compose(() -> opened.open(workers))
        .whenComplete((_, error) -> lackedKeys = error != null)
        .thenRunAsync(
            () -> {
              for (AttachedPolicy policy : policies) {
                opened.forEach(
                    partition.rules(policy),
                    (event, named) -> wanted.set(event, anyHeld(named) || wanted.get(event)));
              }
              if (!under.isEmpty() && firstAttributed == null) {
                opened
                    .firstAttributed(
                        partition.rules(policies.getLast()),
                        !amended().equals(Amendment.Effect.NONE))
                    .ifPresent(offset -> firstAttributed = offset);
              }
            },
            workers);
  }

  private void pick(BitSet wanted, BitSet nameless) {
    IntStream.range(0, anyway.isEmpty() ? 0 : events.count())
        .filter(event -> anyway.contains(events.offset(event)))
        .forEach(wanted::set);
    nameless.andNot(wanted);
    for (int event : nameless.stream().toArray()) {
      if (events.offset(event) >= namelessFrom) {
        wanted.set(event);
        pickedNameless = true;
      }
    }
    leftAny |= wanted.cardinality() < events.count();
    wanted.stream().forEach(this::pick);
  }

  private boolean anyHeld(List<KeyId> named) {
    boolean any = false;
    for (KeyId person : named) {
      any |= isHeld(person);
      // An event with no stamp may be of any life, and its timestamp proves nothing.
      for (KeyId later : Life.laterKeys(person, purposes, ledger)) {
        any |= isHeld(later);
      }
    }
    return any;
  }

  private boolean isHeld(KeyId key) {
    List<String> theirs = held.get(key);
    if (theirs != null) {
      refs.addAll(theirs);
    }
    return theirs != null;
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

  /** With {@link #onlyUnder}, the offset of an event that a migration would keep more of. */
  @Nullable Long firstAttributed() {
    return firstAttributed;
  }

  /** Whether a read failed because events could not be opened. */
  boolean lackedKeys() {
    return lackedKeys;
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
