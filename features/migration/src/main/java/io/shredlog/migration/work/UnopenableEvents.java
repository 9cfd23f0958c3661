package io.shredlog.migration.work;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.migration.audit.Auditor;
import io.shredlog.migration.history.Histories;
import io.shredlog.migration.history.History;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionId;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps {@code unreadable} up for live events that an audit could not open. It passes them only
 * once, so they are noted in the metadata. Their leader tries them until they open or are gone.
 */
final class UnopenableEvents {
  private static final Duration PERIOD = Duration.ofSeconds(5);
  private static final long MOST_TRIED_AT_ONCE = 10_000;

  /** The event at {@code from} did not open, and nor may others before {@code to}. */
  record Stretch(String streamId, int partition, int generation, long from, long to) {
    String key() {
      return streamId + "/" + partition;
    }

    Stretch between(long newFrom, long newTo) {
      return new Stretch(streamId, partition, generation, newFrom, newTo);
    }
  }

  private static final Table<Stretch> TABLE = new Table<>("unopenable", Stretch.class);

  private final NodeContext node;
  private final Loop loop;
  private final Auditor auditor;
  private final Set<String> trying = new HashSet<>();

  UnopenableEvents(NodeContext node, Loop loop, Auditor auditor) {
    this.node = node;
    this.loop = loop;
    this.auditor = auditor;
  }

  void start(Histories histories) {
    loop.every(PERIOD, () -> node.metadata().image().all(TABLE).forEach(s -> look(s, histories)));
  }

  /** Completes once the stretch is on record. */
  CompletableFuture<Void> note(History history, int generation, long from, long to) {
    PartitionId id = history.partition().id();
    var found = new Stretch(history.streamId(), id.index(), generation, from, to);
    raise(id, from);
    return node.metadata()
        .update(
            tx -> {
              Stretch known = tx.get(TABLE, found.key());
              tx.put(
                  TABLE,
                  found.key(),
                  known == null || known.generation != generation
                      ? found
                      : found.between(Math.min(from, known.from), Math.max(to, known.to)));
            });
  }

  private void look(Stretch stretch, Histories histories) {
    if (StreamInfo.withId(node.metadata().image(), stretch.streamId) == null) {
      narrow(stretch, stretch.to);
    }
    for (History history : histories.of(stretch.streamId)) {
      Partition partition = history.partition();
      if (partition.id().index() == stretch.partition && partition.replica().status().leading()) {
        raise(partition.id(), stretch.from);
        if (trying.add(stretch.key())) {
          firstDoubtful(partition, stretch)
              .thenCompose(from -> narrow(stretch, from))
              .whenCompleteAsync((_, _) -> trying.remove(stretch.key()), loop);
        }
      }
    }
  }

  private CompletableFuture<Long> firstDoubtful(Partition partition, Stretch stretch) {
    long from = Math.max(stretch.from, partition.state().startOffset());
    long to = Math.min(stretch.to, from + MOST_TRIED_AT_ONCE);
    if (from >= to || partition.state().oldestGeneration() > stretch.generation) {
      return CompletableFuture.completedFuture(stretch.to);
    }
    return auditor
        .open(partition, stretch.generation, from, to)
        .thenApply(verdict -> verdict.firstUnopenable() >= 0 ? verdict.firstUnopenable() : to);
  }

  private CompletableFuture<Void> narrow(Stretch stretch, long from) {
    return from == stretch.from
        ? Futures.done()
        : node.metadata()
            .update(
                tx -> {
                  if (!stretch.equals(tx.get(TABLE, stretch.key()))) {
                    return;
                  }
                  if (from < stretch.to) {
                    tx.put(TABLE, stretch.key(), stretch.between(from, stretch.to));
                  } else {
                    tx.delete(TABLE, stretch.key());
                  }
                });
  }

  private void raise(PartitionId id, long offset) {
    String message =
        "The live event at offset %d of %s does not open, in either stream. Open readers cannot pass it."
            .formatted(offset, id);
    node.alarms().raise(Alarm.of("unreadable", message).onStream(id.stream()).about(id.toString()));
  }
}
