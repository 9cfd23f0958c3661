package io.shredlog.partitions.compaction;

import io.shredlog.env.Repeat;
import io.shredlog.env.Workers;
import io.shredlog.keeper.AnonymousTables;
import io.shredlog.partitions.LogCut;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.StoredEvents;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Opening;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.ids.AnonymousKey;
import io.shredlog.sealing.ids.KeyId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a table's anonymous records that would lose their key before an earlier record does. During
 * a migration any may, since the backfill seals the earlier one anew. Call it on the replica's
 * loop.
 */
public final class EarlyExpiries {
  private static final int PAGE_BYTES = 512 << 10;

  private record Asked(
      List<AnonymousKey> due, int policies, int oldestGeneration, int generation) {}

  private final Partition partition;
  private final Workers workers;

  // Nothing more is sealed under a key that is due, so one search serves every repeat.
  private @Nullable Asked asked;
  private CompletableFuture<Map<AnonymousKey, Long>> found =
      CompletableFuture.completedFuture(Map.of());

  public EarlyExpiries(Partition partition, Workers workers) {
    this.partition = partition;
    this.workers = workers;
  }

  /** The offset of the last such record under each of some keys that are due, if it has any. */
  public CompletableFuture<Map<AnonymousKey, Long>> lastOffsets(List<AnonymousKey> due) {
    PartitionState state = partition.state();
    var now = new Asked(due, state.policies().size(), state.oldestGeneration(), state.generation());
    if (!now.equals(asked) || found.isCompletedExceptionally()) {
      asked = now;
      Map<AnonymousKey, Long> last = new HashMap<>();
      found =
          Repeat.forEach(
                  workers,
                  generations(state),
                  generation -> new Search(state, generation, last).run())
              .thenApply(
                  _ -> {
                    last.keySet().retainAll(due);
                    return last;
                  });
    }
    return found;
  }

  private static List<Integer> generations(PartitionState state) {
    return state.policies().stream()
        .filter(attached -> AnonymousTables.keysExpire(Policy.parse(attached.text())))
        .map(PartitionState.AttachedPolicy::generation)
        .filter(
            generation ->
                state.oldestGeneration() <= generation && generation <= state.generation())
        .distinct()
        .toList();
  }

  /** Reads one generation, with its open transactions. It needs no key. */
  private final class Search {
    private final PartitionState state;
    private final int generation;
    private final Map<AnonymousKey, Long> last;
    private final EventBatch events = new EventBatch();
    private final Opening opening = new Opening();
    private long next;
    private long latestDueMillis;

    Search(PartitionState state, int generation, Map<AnonymousKey, Long> last) {
      this.state = state;
      this.generation = generation;
      this.last = last;
      next = state.startOffset();
      latestDueMillis = state.migrating() ? Long.MAX_VALUE : 0;
    }

    CompletableFuture<Void> run() {
      return Repeat.on(
          workers,
          () ->
              next < state.appendedEnd()
                  ? partition.largeEvents().run(workers, this::readPage)
                  : Repeat.STOP);
    }

    private CompletableFuture<Boolean> readPage(int largestEventBytes) {
      return partition
          .asOf(LogCut.at(state.appendedEnd()))
          .readStored(generation, next, PAGE_BYTES, largestEventBytes)
          .thenApply(
              page -> {
                var stored = new StoredEvents(page, next, state.appendedEnd(), largestEventBytes);
                while (stored.hasMore()) {
                  if (stored.decode(events.clear(), PAGE_BYTES) == Form.SEALED) {
                    opening.collect(events, new KeyBatch());
                    IntStream.range(0, events.count())
                        .filter(opening::sealsKey)
                        .forEach(this::note);
                  }
                  next = stored.position();
                }
                next = stored.position();
                return true;
              });
    }

    private void note(int event) {
      for (KeyId owner : opening.owners(event)) {
        AnonymousKey.of(owner)
            .ifPresent(
                key -> {
                  if (key.dueMillis() < latestDueMillis) {
                    last.merge(key, events.offset(event), Math::max);
                  }
                  latestDueMillis = Math.max(latestDueMillis, key.dueMillis());
                });
      }
    }
  }
}
