package io.shredlog.migration.quarantine;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.marks.SavedEvent;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.env.Repeat;
import io.shredlog.env.Workers;
import io.shredlog.keeper.Ledger;
import io.shredlog.keeper.keyring.Crypto;
import io.shredlog.keyshards.Keys;
import io.shredlog.keyshards.Restoring;
import io.shredlog.migration.model.SavedAssignment;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Keeps a {@link SavedEvent} for each assignment, as its stream's oldest generation has it.
 *
 * <p>Invariant: a retired generation's secret is destroyed only once each of its events has a row
 * in a later one. A partition that has gone back can take that in its place, since it serves nobody
 * from a retired generation, and seals it afresh for the next.
 */
final class EventKeeper {
  private static final int ROWS_AT_ONCE = 200;

  /** A round ends with the event that passes this, so that its commit stays small. */
  private static final int BYTES_AT_ONCE = 1 << 20;

  private final NodeContext node;
  private final Keys keys;
  private final Ledger ledger;
  private final Workers bulk;
  private final Function<Partition, QuarantinedEvents> eventsOf;

  EventKeeper(
      NodeContext node, Keys keys, Ledger ledger, Function<Partition, QuarantinedEvents> eventsOf) {
    this.node = node;
    this.keys = keys;
    this.ledger = ledger;
    this.bulk = node.env().threads().bulk();
    this.eventsOf = eventsOf;
  }

  /** For a partition that this node leads. */
  Round roundOf(Partition partition, Rows rows) {
    return new Round(partition, rows);
  }

  /** One commit's worth of a partition's events. */
  final class Round {
    private final Partition partition;
    private final PartitionState state;
    private final Rows rows;
    private final long room;
    private final List<SavedEvent> read = new ArrayList<>();

    private Round(Partition partition, Rows rows) {
      this.partition = partition;
      this.state = partition.state();
      this.rows = rows;
      this.room = roomIn(rows);
    }

    /** Whether its row is missing, has an event that has expired, or may now have room for it. */
    boolean isDue(SavedAssignment one) {
      if (!isCurrent(rows) || one.generation() > state.oldestGeneration()) {
        return false;
      }
      SavedEvent row = rows.get(SavedEvent.TABLE, blankOf(one).key());
      return row == null
          || (row.size() > 0 && one.offset() < state.startOffset())
          || (row.lacksRoom() && row.size() <= room);
    }

    /** A drill makes no secret: the keepers are another cluster's. */
    private boolean isCurrent(Rows now) {
      StreamInfo stream = StreamInfo.withId(now, partition.streamId());
      return stream != null
          && Restoring.find(now) == null
          && stream.oldestGeneration() == state.oldestGeneration();
    }

    private SavedEvent blankOf(SavedAssignment one) {
      SavedEvent fresh =
          SavedEvent.none(
              one.streamId(),
              one.partition(),
              one.offset(),
              state.oldestGeneration(),
              keys.epoch());
      // A row keeps its secret, so that the secret is destroyed with it.
      SavedEvent row = rows.get(SavedEvent.TABLE, fresh.key());
      return row == null ? fresh : row.keeping(0, fresh.nonce(), fresh.batch());
    }

    CompletableFuture<Void> read(List<SavedAssignment> some) {
      return Repeat.forEach(
          bulk,
          some.stream().filter(this::isDue).toList(),
          one ->
              read.stream().mapToLong(SavedEvent::size).sum() >= BYTES_AT_ONCE
                  ? Futures.done()
                  : rowOf(blankOf(one)).thenAccept(read::add));
    }

    private CompletableFuture<SavedEvent> rowOf(SavedEvent blank) {
      if (partition.assignedTo(blank.offset()).isEmpty()) {
        return CompletableFuture.completedFuture(blank);
      }
      return eventsOf
          .apply(partition)
          .stored(blank.generation(), blank.offset())
          .thenCompose(
              batch ->
                  batch.length == 0
                      ? CompletableFuture.completedFuture(blank)
                      : secretOf(blank).thenApplyAsync(key -> encrypt(key, blank, batch), bulk));
    }

    /** One that is carried to a later generation keeps its place, though it may have grown. */
    void put(MetadataEdit tx) {
      long left = roomIn(tx.unchecked());
      for (SavedEvent row : isCurrent(tx) ? read : List.<SavedEvent>of()) {
        SavedEvent before = tx.get(SavedEvent.TABLE, row.key());
        if (before != null && !before.secret().equals(row.secret())) {
          continue;
        }
        boolean fits = row.size() <= left || row.versions(tx).stream().anyMatch(SavedEvent::isKept);
        tx.put(SavedEvent.TABLE, row.key(), fits ? row : row.withoutBatch());
        left -= fits ? row.size() : 0;
      }
    }
  }

  private static long roomIn(Rows rows) {
    return SavedEvent.MOST_BYTES
        - rows.all(SavedEvent.TABLE).stream()
            .filter(SavedEvent::isKept)
            .mapToLong(SavedEvent::size)
            .sum();
  }

  private SavedEvent encrypt(byte[] key, SavedEvent blank, byte[] batch) {
    byte[] nonce = node.env().entropy().bytes(Crypto.NONCE_BYTES);
    return blank.keeping(
        batch.length, nonce, Crypto.encrypt(key, nonce, blank.key().getBytes(UTF_8), batch));
  }

  /** The event in the newest form that is kept, or no bytes. */
  CompletableFuture<byte[]> batchOf(SavedAssignment one) {
    return SavedEvent.at(node.metadata().image(), one.streamId(), one.partition(), one.offset())
        .stream()
        .max(Comparator.comparingInt(SavedEvent::generation))
        .filter(SavedEvent::isKept)
        .map(row -> secretOf(row).thenApplyAsync(key -> decrypt(key, row), bulk))
        .orElseGet(() -> CompletableFuture.completedFuture(new byte[0]));
  }

  private static byte[] decrypt(byte[] key, SavedEvent row) {
    return Crypto.decrypt(key, row.nonce(), row.key().getBytes(UTF_8), row.batch());
  }

  private CompletableFuture<byte[]> secretOf(SavedEvent row) {
    return ledger
        .secret(row.secret())
        .exceptionally(
            error -> {
              throw Refusal.of(error).kind() == Refusal.Kind.NOT_FOUND
                  ? Refusal.unavailable("The event's generation has been retired. Try again.")
                  : Refusal.of(error);
            });
  }

  /** Destroys the secrets that are no longer needed, and then drops their rows. */
  CompletableFuture<?> prune(Rows rows) {
    Map<String, List<SavedEvent>> bySecret =
        rows.all(SavedEvent.TABLE).stream().collect(Collectors.groupingBy(SavedEvent::secret));
    List<SavedEvent> spent =
        bySecret.values().stream()
            .filter(sharing -> sharing.stream().allMatch(row -> isSpent(rows, row)))
            .flatMap(List::stream)
            .limit(ROWS_AT_ONCE)
            .toList();
    if (spent.isEmpty()) {
      return Futures.done();
    }
    return Futures.all(
            spent.stream().map(SavedEvent::secret).distinct().map(ledger::destroySecret).toList())
        .thenCompose(
            _ ->
                node.metadata()
                    .update(tx -> spent.forEach(row -> tx.delete(SavedEvent.TABLE, row.key()))));
  }

  private static boolean isSpent(Rows rows, SavedEvent row) {
    return StreamInfo.withId(rows, row.streamId()) == null
        || row.versions(rows).stream().anyMatch(other -> other.generation() > row.generation());
  }
}
