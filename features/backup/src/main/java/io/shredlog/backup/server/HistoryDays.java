package io.shredlog.backup.server;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Codec;
import io.shredlog.env.Futures;
import io.shredlog.env.Repeat;
import io.shredlog.keeper.Ledger;
import io.shredlog.keeper.NotedDays;
import io.shredlog.migration.model.Migration;
import io.shredlog.migration.model.Stage;
import io.shredlog.partitions.quarantine.HistoryDay;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.ids.AnonymousKey;
import io.shredlog.sealing.ids.Lifetime;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The ledger's notes of each stream's {@link HistoryDay}, for backups from before its migration.
 */
final class HistoryDays {
  private static final String PREFIX = "history-day/";
  private static final Codec<Noted> CODEC = Codec.cbor(Noted.class);

  /**
   * When a backfill was first seen to be verified.
   *
   * @param generation as the ledger numbers it
   * @param round that in which the backfill last began afresh
   * @param lifetimes in seconds, for each of which the day has a key
   */
  record Noted(int generation, int round, long epochDay, List<Long> lifetimes) {}

  private final NodeContext node;
  private final Ledger ledger;
  private final NotedDays days;

  HistoryDays(NodeContext node, Ledger ledger) {
    this.node = node;
    this.ledger = ledger;
    this.days = new NotedDays(node);
  }

  /** By stream id. */
  static CompletableFuture<Map<String, Noted>> read(Ledger ledger) {
    return ledger
        .notes(PREFIX)
        .thenApply(
            notes -> {
              var byStream = new TreeMap<String, Noted>();
              notes.forEach(
                  (name, bytes) ->
                      byStream.put(name.substring(PREFIX.length()), CODEC.decode(bytes)));
              return byStream;
            });
  }

  /** Gives a restored stream the day of the later policy by which it is masked. */
  static void inherit(MetadataEdit tx, BackupFact.PolicyAttached later, Map<String, Noted> notes) {
    StreamInfo stream = StreamInfo.withId(tx, later.streamId());
    Noted noted = notes.get(later.streamId());
    if (stream != null && noted != null && noted.generation == later.generation()) {
      new HistoryDay(stream.newestGeneration(), noted.epochDay).saveIn(tx, stream.id());
    }
  }

  /** Notes what the ledger lacks of the streams that have backups. */
  CompletableFuture<Void> note(StreamNotes known) {
    Rows rows = known.rows();
    Set<String> saved = known.savedStreams();
    List<StreamInfo> streams =
        rows.all(StreamInfo.TABLE).stream()
            .filter(stream -> saved.contains(stream.id()) && isBackfilled(rows, stream))
            .filter(stream -> !lifetimesOf(stream).isEmpty())
            .toList();
    if (streams.isEmpty()) {
      return Futures.done();
    }
    return read(ledger)
        .thenCompose(
            notes ->
                Repeat.forEach(
                    node.env().threads().live(), streams, one -> note(rows, one, notes)));
  }

  private CompletableFuture<Void> note(Rows rows, StreamInfo stream, Map<String, Noted> notes) {
    int generation = RestoredGenerations.newest(rows, stream);
    int round = Objects.requireNonNull(Migration.find(rows, stream.id())).orders().discardBefore();
    Noted before = notes.get(stream.id());
    long day =
        before != null && before.generation == generation && before.round == round
            ? before.epochDay
            : Objects.requireNonNullElseGet(
                HistoryDay.of(rows, stream.id(), stream.newestGeneration()),
                () -> AnonymousKey.dayOf(node.time().requireKnown()));
    var due = new Noted(generation, round, day, lifetimesOf(stream));
    if (due.equals(before)) {
      return Futures.done();
    }
    // The day may have had no anonymous event, and a drill can't have its keys expire.
    return Futures.all(
            due.lifetimes.stream()
                .map(life -> days.declareAnyDay(new AnonymousKey(day, life)))
                .toList())
        .thenCompose(_ -> ledger.note(PREFIX + stream.id(), CODEC.encode(due)));
  }

  private static boolean isBackfilled(Rows rows, StreamInfo stream) {
    Migration migration = Migration.find(rows, stream.id());
    return migration != null
        && migration.generation() == stream.newestGeneration()
        && !migration.stage().isBefore(Stage.VERIFIED);
  }

  private static List<Long> lifetimesOf(StreamInfo stream) {
    return Policy.parse(Objects.requireNonNull(stream.policy())).anonymous().values().stream()
        .map(Lifetime::inSeconds)
        .distinct()
        .sorted()
        .toList();
  }
}
