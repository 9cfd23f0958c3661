package io.shredlog.partitions.compaction;

import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.env.Nothing;
import io.shredlog.env.Repeat;
import io.shredlog.env.Rpc;
import io.shredlog.keyshards.ErasureGuard;
import io.shredlog.keyshards.Keys;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.EventPage;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.ServedEvents;
import io.shredlog.partitions.View;
import io.shredlog.partitions.producers.ProducerWindow;
import io.shredlog.partitions.producers.Producers;
import io.shredlog.partitions.replica.LocalPartition;
import io.shredlog.partitions.replica.Replicas;
import io.shredlog.raft.GroupId;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Opening;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.ids.KeyId;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Recognises a repeat of a batch that a pass has covered, for producers whose repeats must be
 * compared with the stored events. Only the last batch of each can come again.
 *
 * <p>A stored hash would let a guess at erased values be tested. So these stay in the replicas'
 * memory, and go when anyone in their batch is erased. Thread-safe, unless it says otherwise.
 */
public final class CompactedBatches {
  private static final int PAGE_BYTES = 512 << 10;
  private static final Duration LIMIT = Duration.ofSeconds(1);

  /**
   * What is known of one batch.
   *
   * @param policies how many the partition had. Another may find other people in it.
   */
  private record Note(long baseOffset, BatchDigest digest, List<KeyId> people, int policies) {}

  private record Kept(Note note, @Nullable ErasureGuard ticket) {}

  private record Notes(GroupId group, List<Note> notes) {}

  private record Question(GroupId group, long baseOffset) {}

  private static final Method<Notes, Nothing> KEEP =
      Method.of("log.keep-batches", Method.Lane.BULK, Notes.class, Nothing.class);
  private static final Method<Question, Note[]> RECALL =
      Method.of("log.recall-batch", Method.Lane.LIVE, Question.class, Note[].class);

  private final Replicas host;
  private final Env env;
  private final LocalPartition partition;
  private final Map<Long, Kept> byBaseOffset = new ConcurrentHashMap<>();

  public CompactedBatches(Replicas host, LocalPartition partition) {
    this.host = host;
    this.partition = partition;
    env = host.node.env();
  }

  public static void serve(Rpc rpc, Function<GroupId, CompactedBatches> of) {
    rpc.serve(
        KEEP, (_, sent) -> of.apply(sent.group).keep(sent.notes).thenApply(_ -> Nothing.NOTHING));
    rpc.serve(
        RECALL,
        (_, asked) ->
            CompletableFuture.completedFuture(
                of.apply(asked.group).find(asked.baseOffset).stream().toArray(Note[]::new)));
  }

  /** Reads the last batches that a pass up to a goal may change, and tells the other replicas. */
  CompletableFuture<?> note(List<ProducerWindow> producers, long goal) {
    long whole = Math.max(partition.state().startOffset(), partition.state().movedOffset());
    var notes = new ArrayList<Note>();
    return Repeat.forEach(
            env.threads().bulk(),
            producers.stream()
                .filter(window -> (window.producerId() & Appender.REUSES_SEQUENCES) != 0)
                .filter(window -> lastBatchOf(window) >= whole && lastBatchOf(window) < goal)
                .toList(),
            window -> read(window).thenAccept(notes::add))
        .thenCompose(_ -> keep(notes))
        .thenCompose(
            _ ->
                notes.isEmpty()
                    ? Futures.done()
                    : askOthers(
                        KEEP, new Notes(partition.replica().id(), notes), _ -> Futures.done()));
  }

  private static long lastBatchOf(ProducerWindow window) {
    return window.batches().getLast().baseOffset();
  }

  private CompletableFuture<Note> read(ProducerWindow window) {
    long base = lastBatchOf(window);
    int policies = partition.state().policies().size();
    var people = new LinkedHashSet<KeyId>();
    return readFrom(
            base,
            base + window.batches().getLast().count(),
            BatchDigest.fresh(env.entropy()),
            people)
        .thenApply(digest -> new Note(base, digest, List.copyOf(people), policies));
  }

  private CompletableFuture<BatchDigest> readFrom(
      long offset, long end, BatchDigest before, Set<KeyId> people) {
    if (offset >= end) {
      return CompletableFuture.completedFuture(before);
    }
    int generation = partition.state().oldestGeneration();
    var sealed = new EventPage();
    var open = new EventPage();
    return partition
        .readInto(sealed, new View(generation, false, true), offset, end, PAGE_BYTES)
        .thenCompose(
            _ ->
                partition.readInto(
                    open,
                    new View(generation, true, true),
                    offset,
                    Math.min(end, sealed.endOffset()),
                    PAGE_BYTES))
        .thenComposeAsync(
            _ -> {
              addPeople(sealed.events(), open.events(), people);
              return readFrom(open.endOffset(), end, before.plus(open.events()), people);
            },
            env.threads().bulk());
  }

  /** Those whose keys sealed the events, and those whom the newest policy finds in them. */
  private void addPeople(EventBatch sealed, EventBatch open, Set<KeyId> people) {
    PartitionState state = partition.state();
    PartitionState.AttachedPolicy policy = state.policy();
    if (policy != null && state.oldestGeneration() > 0) {
      var found = new KeyBatch();
      new Opening().collect(sealed, found);
      IntStream.range(0, found.size()).mapToObj(found::id).forEach(people::add);
      new SealPlan().scan(partition.rules(policy), open, Form.MASKED, found.clear());
      IntStream.range(0, found.size()).mapToObj(found::id).forEach(people::add);
    }
  }

  private CompletableFuture<?> keep(List<Note> notes) {
    return Futures.all(notes.stream().map(this::keep).toList());
  }

  private CompletableFuture<Nothing> keep(Note note) {
    var people = new KeyBatch();
    note.people.forEach(people::add);
    CompletableFuture<Kept> kept =
        note.people.isEmpty()
            ? CompletableFuture.completedFuture(new Kept(note, null))
            : host.keys
                .resolve(people, Keys.Need.ERASED_OR_NOT, Keys.Urgency.BULK)
                .thenApply(ticket -> new Kept(note, ticket));
    return kept.thenAccept(one -> byBaseOffset.put(note.baseOffset, one))
        .thenApply(_ -> Nothing.NOTHING);
  }

  /** A replica that is away is passed over. */
  private <Q, R> CompletableFuture<Void> askOthers(
      Method<Q, R> method, Q request, Function<R, CompletableFuture<?>> use) {
    return CompletableFuture.allOf(
        partition.replica().status().membership().all().stream()
            .filter(other -> !other.equals(host.node.self().id()))
            .map(
                other ->
                    env.rpc()
                        .call(other, method, request, LIMIT)
                        .thenCompose(use::apply)
                        .exceptionally(_ -> null))
            .toArray(CompletableFuture[]::new));
  }

  private Optional<Note> find(long baseOffset) {
    return Optional.ofNullable(byBaseOffset.get(baseOffset))
        .filter(kept -> !isOvertaken(kept))
        .map(Kept::note);
  }

  private boolean isOvertaken(Kept kept) {
    return partition.state().policies().size() > kept.note.policies
        || (kept.ticket != null && kept.ticket.check() != ErasureGuard.State.VALID);
  }

  /** Whether a producer's batch has just the events that a pass found from an offset on. */
  public CompletableFuture<Boolean> had(long baseOffset, ByteBuffer batch, int largestEventBytes) {
    CompletableFuture<?> recalled =
        find(baseOffset).isPresent() || baseOffset >= partition.state().movedOffset()
            ? Futures.done()
            : askOthers(
                RECALL,
                new Question(partition.replica().id(), baseOffset),
                notes -> keep(List.of(notes)));
    return recalled.thenApplyAsync(
        _ ->
            find(baseOffset)
                .filter(
                    note ->
                        note.digest.matches(
                            batch, largestEventBytes, ServedEvents.of(partition, host.keys)))
                .isPresent(),
        env.threads().bulk());
  }

  /** Forgets what is erased, or can't come again. Call it every second, on the replica's loop. */
  public void prune(Producers producers) {
    if (byBaseOffset.isEmpty()) {
      return;
    }
    Set<Long> last =
        producers.all().stream().map(CompactedBatches::lastBatchOf).collect(Collectors.toSet());
    long applied = partition.state().appendedEnd();
    byBaseOffset.keySet().removeIf(offset -> offset < applied && !last.contains(offset));
    byBaseOffset.values().removeIf(this::isOvertaken);
  }
}
