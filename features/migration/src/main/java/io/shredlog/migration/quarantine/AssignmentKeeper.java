package io.shredlog.migration.quarantine;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Futures;
import io.shredlog.env.Repeat;
import io.shredlog.keeper.Ledger;
import io.shredlog.keyshards.Keys;
import io.shredlog.migration.model.SavedAssignment;
import io.shredlog.partitions.Partition;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** Keeps the {@link SavedAssignment}s, and gives them back to a partition that has lost them. */
final class AssignmentKeeper {
  private static final int ROWS_AT_ONCE = 200;

  private final NodeContext node;
  private final EventKeeper events;
  private final Function<Partition, QuarantinedEvents> eventsOf;

  AssignmentKeeper(
      NodeContext node, Keys keys, Ledger ledger, Function<Partition, QuarantinedEvents> eventsOf) {
    this.node = node;
    this.events = new EventKeeper(node, keys, ledger, eventsOf);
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
    return save(partition, rows, known(partition, rows));
  }

  /** Completes once the assignment at an offset outlasts its partition's log. */
  CompletableFuture<?> save(Partition partition, long offset) {
    Rows rows = node.metadata().image();
    return save(partition, rows, known(partition, rows).filter(one -> one.offset() == offset));
  }

  /** Those that are saved, and then those that only the partition has. */
  private static Stream<SavedAssignment> known(Partition partition, Rows rows) {
    return Stream.concat(
        SavedAssignment.of(partition, rows).stream(),
        partition.assignments().stream()
            .map(
                one ->
                    new SavedAssignment(
                        partition.streamId(),
                        partition.id().index(),
                        one.offset(),
                        one.generation(),
                        one.owners()))
            .filter(one -> !isSaved(rows, one)));
  }

  private static boolean isSaved(Rows rows, SavedAssignment one) {
    return rows.get(SavedAssignment.TABLE, one.key()) != null;
  }

  private CompletableFuture<?> save(Partition partition, Rows rows, Stream<SavedAssignment> some) {
    if (StreamInfo.withId(rows, partition.streamId()) == null) {
      return Futures.done();
    }
    EventKeeper.Round round = events.roundOf(partition, rows);
    List<SavedAssignment> due =
        some.filter(one -> !isSaved(rows, one) || round.isDue(one)).limit(ROWS_AT_ONCE).toList();
    return due.isEmpty()
        ? Futures.done()
        : round.read(due).thenCompose(_ -> node.metadata().update(tx -> put(tx, due, round)));
  }

  private static void put(MetadataEdit tx, List<SavedAssignment> due, EventKeeper.Round round) {
    due.stream().filter(one -> !isSaved(tx, one)).forEach(one -> one.saveIn(tx));
    round.put(tx);
  }

  private CompletableFuture<Void> restore(Partition partition, SavedAssignment saved) {
    return events
        .batchOf(saved)
        .thenComposeAsync(
            batch ->
                batch.length == 0
                    ? eventsOf.apply(partition).assignAgain(saved.offset(), saved.owners())
                    : partition
                        .commands()
                        .assign(saved.generation(), saved.offset(), saved.owners(), batch),
            node.env().threads().bulk());
  }

  /** Drops the events of retired generations, and all of deleted streams. */
  CompletableFuture<?> prune() {
    Image image = node.metadata().image();
    List<String> gone =
        image.all(SavedAssignment.TABLE).stream()
            .filter(saved -> StreamInfo.withId(image, saved.streamId()) == null)
            .map(SavedAssignment::key)
            .limit(ROWS_AT_ONCE)
            .toList();
    return CompletableFuture.allOf(
        events.prune(image),
        gone.isEmpty()
            ? Futures.done()
            : node.metadata().update(tx -> gone.forEach(key -> SavedAssignment.remove(tx, key))));
  }
}
