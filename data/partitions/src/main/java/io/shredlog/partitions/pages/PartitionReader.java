package io.shredlog.partitions.pages;

import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.env.Workers;
import io.shredlog.partitions.BatchScrubber;
import io.shredlog.partitions.EventPage;
import io.shredlog.partitions.LargeEvents;
import io.shredlog.partitions.LogCut;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionEvents;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.PartitionState.AttachedPolicy;
import io.shredlog.partitions.Partitions;
import io.shredlog.partitions.Partitions.FoundOffset;
import io.shredlog.partitions.StoredEvents;
import io.shredlog.partitions.StoredPage;
import io.shredlog.partitions.View;
import io.shredlog.partitions.ViewPage;
import io.shredlog.partitions.quarantine.HistoryDay;
import io.shredlog.partitions.replica.Applied;
import io.shredlog.partitions.replica.Assignments;
import io.shredlog.partitions.replica.LocalPartition;
import io.shredlog.partitions.replica.LogReader;
import io.shredlog.partitions.replica.OpenTransactions;
import io.shredlog.partitions.replica.PartitionMachine;
import io.shredlog.partitions.replica.Replicas;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.policy.Amendment;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads a replica's committed events, from its log or its history, as stored or in a view. */
public final class PartitionReader implements PartitionEvents {
  private static final long FOLLOWED_NANOS = 1_000_000_000;

  private final Replicas host;
  private final Env env;
  private final LocalPartition partition;
  private final LogReader reader;
  private final PartitionMachine machine;
  private final @Nullable LogCut cut;

  /** For the sealed form, and the open one. */
  private final AtomicLongArray followedUntilNanos =
      new AtomicLongArray(new long[] {Long.MIN_VALUE, Long.MIN_VALUE});

  public PartitionReader(
      Replicas host,
      Env env,
      LocalPartition partition,
      LogReader reader,
      PartitionMachine machine,
      @Nullable LogCut cut) {
    this.cut = cut;
    this.host = host;
    this.env = env;
    this.partition = partition;
    this.reader = reader;
    this.machine = machine;
  }

  public PartitionReader asOf(LogCut other) {
    return new PartitionReader(host, env, partition, reader, machine, other);
  }

  private Applied applied() {
    return cut == null ? machine.applied() : OpenTransactions.asOf(cut, machine.applied());
  }

  @Override
  public CompletableFuture<StoredPage> readStored(
      int generation, long offset, int maxBytes, int largestEventBytes) {
    Workers bulk = env.threads().bulk();
    return stored(applied(), generation, offset, Long.MAX_VALUE, maxBytes, largestEventBytes, bulk);
  }

  public CompletableFuture<StoredPage> readToLend(int generation, long offset, int maxBytes) {
    int largest = LargeEvents.ORDINARY_BYTES;
    Workers chores = env.threads().chores();
    return stored(applied(), generation, offset, Long.MAX_VALUE, maxBytes, largest, chores);
  }

  CompletableFuture<StoredPage> stored(
      Applied applied,
      int generation,
      long offset,
      long endOffset,
      int maxBytes,
      int largestEventBytes,
      Workers workers) {
    int storedIn = Math.max(generation, applied.state().generationAt(offset));
    Assignments assignments = machine.assignments();
    return inFiles(applied, generation, offset, endOffset, maxBytes, largestEventBytes, workers)
        .thenApply(
            page ->
                storedIn == 0
                    ? afterEarlierScrubs(page, largestEventBytes)
                    : assignments.applyTo(page, storedIn, largestEventBytes));
  }

  private StoredPage afterEarlierScrubs(StoredPage page, int largestEventBytes) {
    if (partition.state().policies().size() < 2) {
      return page;
    }
    return new StoredPage(
        page.batches().stream()
            .map(
                batch ->
                    BatchScrubber.afterEarlierScrubs(
                        partition, host.keys, batch, largestEventBytes))
            .toList(),
        page.endOffset());
  }

  private CompletableFuture<StoredPage> inFiles(
      Applied applied,
      int generation,
      long offset,
      long endOffset,
      int maxBytes,
      int largestEventBytes,
      Workers workers) {
    PartitionState state = applied.state();
    if (generation < state.oldestGeneration()
        || generation > state.generation()
        || offset < state.startOffset()
        || offset >= state.stableEnd()) {
      return CompletableFuture.failedFuture(LogReader.lacking());
    }
    if (offset < state.storedFrom(generation)) {
      return workers.submit(
          () -> reader.readKept(applied, offset, endOffset, maxBytes, largestEventBytes));
    }
    return offset < state.boundary(generation)
        ? partition.history().read(generation, offset, maxBytes, largestEventBytes, workers)
        : workers.submit(
            () -> reader.read(applied, offset, endOffset, maxBytes, largestEventBytes));
  }

  @Override
  public CompletableFuture<ViewPage> read(View view, long offset, long endOffset, int maxBytes) {
    Making<ViewPage> making =
        (applied, order) -> make(applied, order, (maker, stored) -> maker.make(order, stored));
    return page(view, offset, endOffset, maxBytes, Priority.BULK, making);
  }

  /**
   * As {@link Partition#read(View, long, long, int)}, for a consumer, at either priority.
   *
   * @param decoded is told the size of a page that has been decoded, and may now wait for keys
   */
  public CompletableFuture<ViewPage> read(
      View view,
      long offset,
      long endOffset,
      int maxBytes,
      Priority priority,
      LongConsumer decoded) {
    return page(
        view,
        offset,
        endOffset,
        maxBytes,
        priority,
        (applied, order) -> serve(applied, order, decoded));
  }

  private CompletableFuture<ViewPage> serve(
      Applied applied, PageMaker.Order order, LongConsumer decoded) {
    boolean table = partition.isCompacted();
    JustSealed.Stretch known = table ? null : justSealed(applied, order);
    BiFunction<PageMaker, CompletableFuture<ViewPage>, CompletableFuture<ViewPage>> telling =
        (maker, page) -> {
          decoded.accept(maker.decodedBytes());
          return page;
        };
    return known != null
        ? withMaker(maker -> telling.apply(maker, maker.serve(order, known)))
        : make(
            applied,
            order,
            (maker, stored) -> telling.apply(maker, maker.serve(order, stored, table)));
  }

  /** A page of the newest generation's log, as far as it is in memory. */
  private JustSealed.@Nullable Stretch justSealed(Applied applied, PageMaker.Order order) {
    PartitionState state = applied.state();
    View view = order.view();
    if (order.priority() != Priority.LIVE
        || state.generation() == 0
        || order.newer() != null
        || !view.types().isEmpty()
        || view.generation() < state.oldestGeneration()
        || view.generation() > state.generation()
        || order.offset() < Math.max(state.startOffset(), state.inPlaceFrom())
        || order.offset() < state.boundary(state.generation())) {
      return null;
    }
    followedUntilNanos.set(view.open() ? 1 : 0, env.clock().nanos() + FOLLOWED_NANOS);
    JustSealed.Stretch known = host.justSealed.take(partition, applied, order);
    host.meter.soughtInMemory(known != null);
    return known;
  }

  /** Whether a consumer is likely to come for a batch that is {@link JustSealed}, in one form. */
  public boolean isFollowed(boolean open) {
    return env.clock().nanos() < followedUntilNanos.get(open ? 1 : 0);
  }

  private CompletableFuture<ViewPage> page(
      View view,
      long offset,
      long endOffset,
      int maxBytes,
      Priority priority,
      Making<ViewPage> making) {
    Workers workers = priority.workers(env.threads());
    return host.largeEvents.run(
        workers, limit -> read(view, offset, endOffset, maxBytes, limit, priority, making));
  }

  @Override
  public CompletableFuture<Void> readInto(
      EventPage page, View view, long offset, long endOffset, int maxBytes) {
    Workers bulk = env.threads().bulk();
    Making<Void> filling =
        (applied, order) ->
            make(applied, order, (maker, stored) -> maker.fill(order, stored, page));
    IntFunction<CompletableFuture<Void>> read =
        limit -> read(view, offset, endOffset, maxBytes, limit, Priority.BULK, filling);
    page.clear();
    OptionalInt own = page.largestEventBytes();
    return own.isPresent()
        ? bulk.compose(() -> read.apply(own.getAsInt()))
        : host.largeEvents.run(bulk, read);
  }

  @FunctionalInterface
  private interface Making<T> {
    CompletableFuture<T> apply(Applied applied, PageMaker.Order order);
  }

  /**
   * Call it on the priority's workers. A page is decoded by the task that read it, so that stored
   * batches, which may be large, never wait in a queue.
   */
  private <T> CompletableFuture<T> read(
      View view,
      long offset,
      long endOffset,
      int maxBytes,
      int largestEventBytes,
      Priority priority,
      Making<T> making) {
    if (isHidden()) {
      return CompletableFuture.failedFuture(
          Refusal.unavailable(
              "This cluster serves nothing: it is being restored, or is a drill that is out of date. See `shredlog alarms`."));
    }
    Applied applied = applied();
    Workers workers = priority.workers(env.threads());
    // Asked before the read, since a range that is sealed again only gets a newer policy.
    PageMaker.Newer newer = newerThanStored(applied.state(), view, offset);
    BiFunction<PageMaker.@Nullable Newer, Long, PageMaker.Order> order =
        (mask, end) ->
            new PageMaker.Order(
                view,
                offset,
                end,
                maxBytes,
                largestEventBytes,
                mask,
                typing(applied.state(), view, offset),
                () -> newestRules(applied.state()),
                priority,
                workers);
    if (newer == null || !mayHaveExpired(applied.state(), view, offset, newer.rules())) {
      return Futures.done().thenCompose(_ -> making.apply(applied, order.apply(newer, endOffset)));
    }
    return partition
        .history()
        .read(1, offset, maxBytes, largestEventBytes, workers)
        .thenComposeAsync(
            page -> {
              var sealed = new StoredEvents(page, offset, endOffset, largestEventBytes);
              var day = BackfillDay.startOf(sealed, maxBytes, newer.rules());
              var mask = new PageMaker.Newer(day.rules(), newer.sealedBy(), newer.onlyReadAnew());
              return making.apply(applied, order.apply(mask, day.endOffset()));
            },
            workers);
  }

  /** Whether it is plaintext that may be anonymous, and whose time its backfill has started. */
  private boolean mayHaveExpired(PartitionState state, View view, long offset, StreamRules rules) {
    return !rules.policy().anonymous().isEmpty()
        && Math.max(view.generation(), state.generationAt(offset)) == 0
        && partition.history().sealedBy(1, offset) > 0;
  }

  private <T> CompletableFuture<T> make(
      Applied applied,
      PageMaker.Order order,
      BiFunction<PageMaker, StoredPage, CompletableFuture<T>> making) {
    return stored(
            applied,
            order.view().generation(),
            order.offset(),
            order.endOffset(),
            order.maxBytes(),
            order.largestEventBytes(),
            Runnable::run)
        .thenCompose(stored -> withMaker(maker -> making.apply(maker, stored)));
  }

  private <T> CompletableFuture<T> withMaker(Function<PageMaker, CompletableFuture<T>> making) {
    PageMaker maker = host.pageMakers.take();
    return making
        .apply(maker)
        .thenApply(
            made -> {
              host.pageMakers.giveBack(maker, maker.heldBytes());
              return made;
            });
  }

  /**
   * The newest policy, if it may say more of the events at an offset than their stored form does.
   */
  private PageMaker.@Nullable Newer newerThanStored(PartitionState state, View view, long offset) {
    AttachedPolicy newest = state.policy();
    int sealedIn = Math.max(view.generation(), state.generationAt(offset));
    if (newest == null || view.masking() == View.Masking.NONE || sealedIn > state.generation()) {
      return null;
    }
    boolean same =
        newest.generation() == sealedIn && !amendedAt(state, sealedIn, offset).changesReads();
    if (same && !partition.history().mayBeMissealed()) {
      return null;
    }
    List<AttachedPolicy> sealers = sealers(state, sealedIn, offset);
    Long day =
        sealedIn < newest.generation()
            ? HistoryDay.of(host.node.metadata().image(), partition.streamId(), newest.generation())
            : null;
    return new PageMaker.Newer(
        HistoryDay.on(day, partition.rules(newest)),
        sealers.isEmpty() ? null : partition.rules(sealers.getFirst()),
        same || (!sealers.isEmpty() && sealers.getFirst().text().equals(newest.text())));
  }

  private @Nullable StreamRules newestRules(PartitionState state) {
    AttachedPolicy newest = state.policy();
    return newest == null ? null : partition.rules(newest);
  }

  /** See {@link StoredTypes}. */
  private @Nullable StreamRules typing(PartitionState state, View view, long offset) {
    AttachedPolicy policy = state.policyOf(Math.max(view.generation(), state.generationAt(offset)));
    return policy != null && StoredTypes.mayErr(host.policyCache.parsed(policy))
        ? partition.rules(policy)
        : null;
  }

  /** See {@link Partition#amendedAt}. */
  public Amendment.Effect amendedAt(PartitionState state, int generation, long offset) {
    AttachedPolicy newest = state.policyOf(generation);
    if (newest == null || state.policies().size() == 1) {
      return Amendment.Effect.NONE;
    }
    return sealers(state, generation, offset).stream()
        .map(sealer -> host.policyCache.effect(sealer, newest))
        .reduce(Amendment.Effect.NONE, Amendment.Effect::and);
  }

  /** The policies that may have sealed a page from an offset, oldest first. */
  private List<AttachedPolicy> sealers(PartitionState state, int generation, long offset) {
    if (offset < state.storedFrom(generation)) {
      return state.versionsOf(generation);
    }
    if (offset >= state.boundary(generation)) {
      return state.sealersFrom(generation, offset);
    }
    int version = partition.history().sealedBy(generation, offset);
    return state.versionsOf(generation).stream()
        .filter(policy -> version == 0 || policy.version() == version)
        .toList();
  }

  /** See {@link Partitions#offsetAt}. */
  public CompletableFuture<FoundOffset> offsetAt(long timestamp, boolean pastOpen) {
    if (!partition.serves()) {
      return CompletableFuture.completedFuture(new FoundOffset(Outcome.NOT_LEADER, -1, -1));
    }
    if (isHidden()) {
      return CompletableFuture.completedFuture(
          new FoundOffset(Outcome.OFFSET_NOT_AVAILABLE, -1, -1));
    }
    Applied applied = applied();
    if (pastOpen) {
      applied = OpenTransactions.asOf(LogCut.at(applied.state().appendedEnd()), applied);
    }
    if (timestamp == Partitions.EARLIEST || timestamp == Partitions.LATEST) {
      PartitionState state = applied.state();
      long offset = timestamp == Partitions.EARLIEST ? state.startOffset() : state.stableEnd();
      return CompletableFuture.completedFuture(new FoundOffset(Outcome.OK, offset, -1));
    }
    return new TimeSearch(partition, reader, env.threads().live(), applied, timestamp)
        .run()
        .exceptionally(_ -> new FoundOffset(Outcome.OFFSET_NOT_AVAILABLE, -1, -1));
  }

  /** The timestamp of the event at an offset, or -1 if there is none. */
  public CompletableFuture<Long> timestampAt(long offset) {
    return host.largeEvents.run(env.threads().bulk(), limit -> timestampAt(offset, limit));
  }

  private CompletableFuture<Long> timestampAt(long offset, int largestEventBytes) {
    Applied applied = OpenTransactions.asOf(LogCut.at(offset + 1), machine.applied());
    int generation = applied.state().oldestGeneration();
    return stored(applied, generation, offset, Long.MAX_VALUE, 1, largestEventBytes, Runnable::run)
        .thenApply(
            page ->
                page.batches().stream()
                    .map(batch -> TimeSearch.within(batch.bytes(), offset, _ -> true))
                    .filter(found -> found != null && found.offset() == offset)
                    .map(FoundOffset::timestamp)
                    .findFirst()
                    .orElse(-1L));
  }

  /**
   * The first event from an offset on that a consumer could be sent. Its offset is -1 if there is
   * none.
   */
  public CompletableFuture<FoundOffset> firstEventFrom(long offset) {
    Applied applied = applied();
    return new TimeSearch(partition, reader, env.threads().bulk(), applied, TimeSearch.ANY_TIME)
        .from(Math.max(offset, applied.state().startOffset()));
  }

  private boolean isHidden() {
    return host.node.streams().restoreGuard().hidesStreams();
  }
}
