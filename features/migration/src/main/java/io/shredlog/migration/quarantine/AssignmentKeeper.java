package io.shredlog.migration.quarantine;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Transaction;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.env.Release;
import io.shredlog.env.Repeat;
import io.shredlog.keeper.Ledger;
import io.shredlog.keeper.keyring.Crypto;
import io.shredlog.migration.model.SavedAssignment;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.Partition.Assignment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Keeps the {@link SavedAssignment}s, and gives them back to a partition that has lost them. */
final class AssignmentKeeper {
  /** Every node holds them. Past this, only the owners of further events are saved. */
  private static final long MOST_EVENT_BYTES = 4 << 20;

  private static final int ROWS_AT_ONCE = 200;
  private static final byte[] NONE = new byte[0];

  private final NodeContext node;
  private final Ledger ledger;
  private final Function<Partition, QuarantinedEvents> eventsOf;

  AssignmentKeeper(
      NodeContext node, Ledger ledger, Function<Partition, QuarantinedEvents> eventsOf) {
    this.node = node;
    this.ledger = ledger;
    this.eventsOf = eventsOf;
  }

  /** For a partition that this node leads: gives each side what only the other has. */
  CompletableFuture<?> reconcile(Partition partition) {
    Rows rows = node.metadata().image();
    List<SavedAssignment> lacked =
        partition.state().migrating() ? List.of() : SavedAssignment.lackedBy(partition, rows);
    if (!lacked.isEmpty()) {
      return Repeat.forEach(node.env().threads().bulk(), lacked, one -> restore(partition, one));
    }
    return save(partition, unsaved(partition, rows).stream().limit(ROWS_AT_ONCE).toList());
  }

  /** Completes once the assignment at an offset outlasts its partition's log. */
  CompletableFuture<?> save(Partition partition, long offset) {
    return save(
        partition,
        unsaved(partition, node.metadata().image()).stream()
            .filter(one -> one.offset() == offset)
            .toList());
  }

  private static List<Assignment> unsaved(Partition partition, Rows rows) {
    return partition.assignments().stream()
        .filter(one -> rows.get(SavedAssignment.TABLE, keyOf(partition, one)) == null)
        .filter(_ -> StreamInfo.withId(rows, partition.streamId()) != null)
        .filter(_ -> Releases.allows(rows, Release.V0_3))
        .toList();
  }

  private static String keyOf(Partition partition, Assignment one) {
    return SavedAssignment.keyOf(partition.streamId(), partition.id().index(), one.offset());
  }

  private CompletableFuture<?> save(Partition partition, List<Assignment> some) {
    return some.isEmpty()
        ? Futures.done()
        : Futures.all(some.stream().map(one -> rowOf(partition, one)).toList())
            .thenCompose(rows -> node.metadata().update(tx -> put(tx, rows)));
  }

  private CompletableFuture<SavedAssignment> rowOf(Partition partition, Assignment one) {
    return (one.event().length == 0
            ? CompletableFuture.completedFuture(NONE)
            : secret(SavedAssignment.secretOf(partition.streamId(), one.generation())))
        .thenApplyAsync(
            key -> {
              byte[] nonce = node.env().entropy().bytes(Crypto.NONCE_BYTES);
              byte[] place = keyOf(partition, one).getBytes(UTF_8);
              return new SavedAssignment(
                  partition.streamId(),
                  partition.id().index(),
                  one.offset(),
                  one.generation(),
                  one.owners(),
                  nonce,
                  key.length == 0 ? NONE : Crypto.encrypt(key, nonce, place, one.event()));
            },
            node.env().threads().bulk());
  }

  private static void put(Transaction tx, List<SavedAssignment> rows) {
    long bytes =
        tx.unchecked().all(SavedAssignment.TABLE).stream()
            .mapToLong(one -> one.event().length)
            .sum();
    for (SavedAssignment row : rows) {
      if (tx.get(SavedAssignment.TABLE, row.key()) == null) {
        boolean fits = bytes + row.event().length <= MOST_EVENT_BYTES;
        tx.put(SavedAssignment.TABLE, row.key(), fits ? row : row.withoutEvent());
        bytes += fits ? row.event().length : 0;
      }
    }
  }

  private CompletableFuture<Void> restore(Partition partition, SavedAssignment saved) {
    return (saved.hasEvent() ? secret(saved.secret()) : CompletableFuture.completedFuture(NONE))
        .thenComposeAsync(
            key ->
                key.length == 0
                    ? eventsOf.apply(partition).assignAgain(saved.offset(), saved.owners())
                    : partition
                        .commands()
                        .assign(
                            saved.generation(),
                            saved.offset(),
                            saved.owners(),
                            Crypto.decrypt(
                                key, saved.nonce(), saved.key().getBytes(UTF_8), saved.event())),
            node.env().threads().bulk());
  }

  /** No bytes if it has been destroyed. */
  private CompletableFuture<byte[]> secret(String name) {
    return ledger
        .secret(name)
        .exceptionally(
            error -> {
              if (Refusal.of(error).kind() != Refusal.Kind.NOT_FOUND) {
                throw Refusal.of(error);
              }
              return NONE;
            });
  }

  /** Drops the events of retired generations, and all of deleted streams. */
  CompletableFuture<?> prune() {
    Image image = node.metadata().image();
    List<SavedAssignment> spent =
        image.all(SavedAssignment.TABLE).stream()
            .filter(saved -> isSpent(image, saved))
            .limit(ROWS_AT_ONCE)
            .toList();
    if (spent.isEmpty()) {
      return Futures.done();
    }
    return Futures.all(
            spent.stream()
                .filter(SavedAssignment::hasEvent)
                .map(SavedAssignment::secret)
                .distinct()
                .map(ledger::destroySecret)
                .toList())
        .thenCompose(_ -> node.metadata().update(tx -> spent.forEach(saved -> drop(tx, saved))));
  }

  private static boolean isSpent(Rows rows, SavedAssignment saved) {
    StreamInfo stream = StreamInfo.withId(rows, saved.streamId());
    return stream == null || (saved.hasEvent() && saved.generation() < stream.oldestGeneration());
  }

  private static void drop(Transaction tx, SavedAssignment saved) {
    if (StreamInfo.withId(tx, saved.streamId()) == null) {
      tx.delete(SavedAssignment.TABLE, saved.key());
    } else {
      tx.put(SavedAssignment.TABLE, saved.key(), saved.withoutEvent());
    }
  }
}
