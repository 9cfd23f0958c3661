package io.shredlog.backup.server;

import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.backup.api.BackupRoutes.Bounds;
import io.shredlog.backup.api.BackupRoutes.Events;
import io.shredlog.backup.api.BackupRoutes.EventsFrom;
import io.shredlog.backup.api.BackupRoutes.Place;
import io.shredlog.backup.api.BackupRoutes.Search;
import io.shredlog.backup.api.BackupRoutes.Searched;
import io.shredlog.backup.api.Manifest.Assigned;
import io.shredlog.backup.api.Manifest.SavedStream;
import io.shredlog.backup.api.RestoreRoutes.LoadAssignments;
import io.shredlog.backup.api.RestoreRoutes.LoadDeletions;
import io.shredlog.backup.api.RestoreRoutes.LoadEvents;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.RestoredPartition;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.marks.SavedOffset;
import io.shredlog.cluster.recovery.RecoveryCount;
import io.shredlog.env.Budget;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.Rpc;
import io.shredlog.env.Workers;
import io.shredlog.keyshards.Keys;
import io.shredlog.keyshards.Restoring;
import io.shredlog.migration.model.OrderedPolicy;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.GuessedKeys;
import io.shredlog.partitions.PageInspection;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.PartitionState.AttachedPolicy;
import io.shredlog.partitions.Partitions;
import io.shredlog.partitions.Purges;
import io.shredlog.partitions.StoredPage;
import io.shredlog.partitions.compaction.CompactionPause;
import io.shredlog.records.BatchHeader;
import io.shredlog.sealing.Misplacement;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.ids.KeyId;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Both ends of the calls that take a chunk from a partition's leader, or give it one. */
final class PartitionCalls {
  private static final Duration PER_TRY = Duration.ofSeconds(10);
  private static final Duration LIMIT = Duration.ofSeconds(25);
  private static final int TRIES_FOR_A_LARGE_CHUNK = 6;
  private static final Method<Place, Bounds> BOUNDS =
      Method.of("backup.bounds", Method.Lane.BULK, Place.class, Bounds.class);
  private static final Method<EventsFrom, Events> READ =
      Method.of("backup.read", Method.Lane.BULK, EventsFrom.class, Events.class);
  private static final Method<LoadEvents, Nothing> LOAD =
      Method.of("backup.load", Method.Lane.BULK, LoadEvents.class, Nothing.class);

  private static final Method<LoadAssignments, Nothing> ASSIGN =
      Method.of("backup.assign", Method.Lane.BULK, LoadAssignments.class, Nothing.class);

  private static final Method<LoadDeletions, Nothing> INHERIT =
      Method.of("backup.deletions", Method.Lane.BULK, LoadDeletions.class, Nothing.class);

  private final NodeContext node;
  private final Keys keys;
  private final Partitions partitions;
  private final ChunkCipher cipher;
  private final ChunkReader reader;
  private final AnonymousRows anonymous;

  PartitionCalls(NodeContext node, Keys keys, Partitions partitions, ChunkCipher cipher) {
    this.node = node;
    this.keys = keys;
    this.partitions = partitions;
    this.cipher = cipher;
    this.reader = new ChunkReader(node, keys);
    this.anonymous = new AnonymousRows(node.env());
  }

  void serve() {
    Rpc rpc = node.env().rpc();
    new WholeTransactions(node, partitions).serve();
    rpc.serve(
        BOUNDS,
        (_, place) ->
            whole(place)
                .thenCompose(
                    found ->
                        stilled(found, place)
                            .thenApplyAsync(
                                _ -> ChunkReader.boundsOf(found), node.env().threads().bulk())));
    var reads =
        new PendingChunks(
            node.env().threads().sharedLoop(),
            node.memory().room(Budget.BACKUP_CHUNKS),
            this::makeChunk);
    rpc.serve(READ, (_, read) -> reads.join(read));
    rpc.serve(ASSIGN, (_, load) -> leading(load.place()).thenCompose(found -> assign(found, load)));
    rpc.serve(
        INHERIT, (_, load) -> leading(load.place()).thenCompose(found -> inherit(found, load)));
    rpc.serve(LOAD, (_, load) -> leading(load.place()).thenCompose(found -> load(found, load)));
  }

  /** Completes once a leader knows of the backup's pause, and has applied its pass's last entry. */
  private CompletableFuture<Void> stilled(Partition partition, Place place) {
    return place.stream().info().compacted()
        ? node.metadata().latest().thenCompose(_ -> partition.commands().settle())
        : Futures.done();
  }

  private CompletableFuture<Events> makeChunk(EventsFrom read) {
    return whole(read.place())
        .thenCompose(found -> anonymous.read(found, read, reader))
        .thenCompose(batches -> cipher.encrypt(read.place(), batches));
  }

  CompletableFuture<Bounds> bounds(Place place) {
    return requireStream(place)
        .thenCompose(_ -> renewPause(place))
        .thenCompose(_ -> call(place, BOUNDS, place));
  }

  CompletableFuture<Events> read(EventsFrom read) {
    Place place = read.place();
    StreamInfo then = place.stream().info();
    StreamInfo now = StreamInfo.withId(node.metadata().image(), then.id());
    if (now != null && now.newestGeneration() > then.newestGeneration()) {
      throw ChunkReader.changed(then);
    }
    return requireStream(place)
        .thenCompose(_ -> renewPause(place))
        .thenCompose(_ -> fetch(read, TRIES_FOR_A_LARGE_CHUNK))
        .thenCompose(events -> requireStillSound(place.stream()).thenApply(_ -> events))
        .exceptionallyCompose(PartitionCalls::notDone)
        .thenApply(events -> requireFinished(place, events));
  }

  /**
   * A large chunk that nobody awaits keeps its leader from making others, while its asker queues
   * for room again. So a node that has made that room is more patient.
   */
  private CompletableFuture<Events> fetch(EventsFrom read, int tries) {
    boolean large = read.roomBytes() != null && read.roomBytes() > EventsFrom.USUAL_ROOM_BYTES;
    return call(read.place(), READ, read)
        .thenCompose(
            events ->
                large && tries > 1 && PendingChunks.isUnfinished(events)
                    ? fetch(read, tries - 1)
                    : CompletableFuture.completedFuture(events));
  }

  private CompletableFuture<Void> renewPause(Place place) {
    return CompactionPause.renew(node, place.backup())
        .thenCompose(stood -> stood ? Futures.done() : refuseUnpaused(place));
  }

  /** A revocation ends the pause too, and that backup is not to begin again. */
  private CompletableFuture<Void> refuseUnpaused(Place place) {
    return cipher
        .requireUnrevoked(place)
        .thenRun(
            () -> {
              throw BackupRoutes.overtaken(
                  "The backup was silent for minutes, so events may have been deleted under it.");
            });
  }

  /** A read changes nothing, which leaves a time-out to mean that a leader is at work. */
  private static CompletableFuture<Events> notDone(Throwable error) {
    return CompletableFuture.failedFuture(
        Futures.cause(error) instanceof Refusal refusal && refusal.kind() == Refusal.Kind.TIMED_OUT
            ? Refusal.unavailable(refusal.getMessage())
            : error);
  }

  private static Events requireFinished(Place place, Events events) {
    if (PendingChunks.isUnfinished(events)) {
      throw Refusal.timedOut(
          "The leader of partition %d of '%s' is slow, and is still making this chunk. Ask again."
              .formatted(place.partition(), place.stream().info().name()));
    }
    return events;
  }

  /** A key that is guessed is listed before it is stored, so this sees any that a chunk has. */
  private CompletableFuture<Void> requireStillSound(SavedStream saved) {
    StreamInfo then = saved.info();
    if (!Boolean.TRUE.equals(saved.sound()) || !GuessedKeys.areGuessedIn(then)) {
      return Futures.done();
    }
    return GuessedKeys.listNoted(node, then)
        .thenCompose(_ -> node.metadata().latest())
        .thenAccept(
            rows -> {
              if (GuessedKeys.areInDoubt(rows, requireIn(rows, then))) {
                throw BackupRoutes.overtaken(
                    "Stream '%s' got its first record key that looks framed during the backup."
                        .formatted(then.name()));
              }
            });
  }

  private static StreamInfo requireIn(Rows rows, StreamInfo saved) {
    StreamInfo stream = StreamInfo.withId(rows, saved.id());
    if (stream == null) {
      throw Refusal.notFound("Stream '" + saved.name() + "' has been deleted.");
    }
    return stream;
  }

  /** Refuses a stream that has been deleted as not found, so that a backup can go on without it. */
  private CompletableFuture<Void> requireStream(Place place) {
    StreamInfo stream = place.stream().info();
    if (StreamInfo.withId(node.metadata().image(), stream.id()) != null) {
      return Futures.done();
    }
    return node.metadata().latest().thenAccept(rows -> requireIn(rows, stream));
  }

  CompletableFuture<Nothing> load(LoadEvents load) {
    return call(load.place(), LOAD, load);
  }

  private CompletableFuture<Nothing> load(Partition partition, LoadEvents load) {
    requireRestoring(partition, load.place());
    Events events = load.events();
    if (events.to() > partition.state().appendedEnd()) {
      requireSavedPolicy(load.place());
    }
    long from = Math.max(events.from(), Math.min(load.start(), events.to()));
    CompletableFuture<byte[]> batches =
        from == events.to()
            ? CompletableFuture.completedFuture(new byte[0])
            : open(load.place(), events)
                .thenCompose(
                    bytes ->
                        from == events.from()
                            ? CompletableFuture.completedFuture(bytes)
                            : reader.dropBefore(partition, from, bytes));
    CompletableFuture<Void> excused =
        Restoring.isLoading(node.metadata().image())
            ? Futures.done()
            : Purges.excuseIfEmpty(node, partition);
    return excused
        .thenCompose(_ -> batches)
        .thenCompose(
            bytes ->
                partitions
                    .appender()
                    .load(
                        new Appender.Load(
                            partition.streamId(),
                            partition.id(),
                            from,
                            BatchHeader.split(ByteBuffer.wrap(bytes)),
                            events.to(),
                            /* stored= */ true,
                            /* opens= */ from <= load.start()),
                        () -> isRestoring(load.place()))
                    .thenApply(PartitionCalls::requireLoaded)
                    .thenCompose(
                        loaded ->
                            load.findAssigned() && partition.state().policy() != null
                                ? assignUnsaved(partition, load, bytes)
                                : CompletableFuture.completedFuture(loaded)));
  }

  private CompletableFuture<byte[]> open(Place place, Events events) {
    return cipher
        .decrypt(place, events)
        .thenApplyAsync(reader::withoutBlocks, node.env().threads().bulk());
  }

  /**
   * A log believes that what it takes was sealed by its policy, and a restore attaches later ones.
   */
  private void requireSavedPolicy(Place place) {
    StreamInfo saved = place.stream().info();
    StreamInfo stream = StreamInfo.withId(node.metadata().image(), saved.id());
    if (stream != null
        && (stream.migrating() || !Objects.equals(stream.policy(), saved.policy()))
        && Restoring.isLoading(node.metadata().image())) {
      throw Refusal.conflict(
          "Partition %d of '%s' has lost some of the backup's events, and can't take them under the policy that it has had since. Restore into a new cluster."
              .formatted(place.partition(), saved.name()));
    }
  }

  private CompletableFuture<Nothing> assignUnsaved(
      Partition partition, LoadEvents load, byte[] bytes) {
    AttachedPolicy policy = Objects.requireNonNull(partition.state().policy());
    Workers bulk = node.env().threads().bulk();
    return partition
        .largeEvents()
        .run(bulk, limit -> inspect(partition.rules(policy), bytes, limit).assignments())
        .thenApply(
            owners ->
                owners.entrySet().stream()
                    .map(
                        one ->
                            new Assigned(
                                one.getKey(), one.getValue().stream().map(KeyId::hex).toList()))
                    .toList())
        .thenCompose(found -> assign(partition, new LoadAssignments(load.place(), found)));
  }

  /** Any node can do this, since the stream may be gone. */
  CompletableFuture<Searched> search(Search search) {
    StreamInfo stream = search.place().stream().info();
    if (stream.policy() == null) {
      throw Refusal.invalid("Only a stream with a policy is searched.");
    }
    StreamRules rules = partitions.rules(stream.id(), List.of(), stream.policy());
    Policy first = Policy.parse(Objects.requireNonNullElse(beganWith(stream), stream.policy()));
    var judge = Misplacement.ofBackup(first, rules.policy());
    Workers bulk = node.env().threads().bulk();
    return open(search.place(), search.events())
        .thenComposeAsync(
            bytes -> inspect(rules, bytes, Integer.MAX_VALUE).hasMisplacedValues(judge), bulk)
        .thenApply(
            found ->
                new Searched(
                    found
                        || (judge.guessedKeyIsFramed()
                            && !hasSaidKeysAreFramed(stream, rules.policy()))));
  }

  private PageInspection inspect(StreamRules rules, byte[] chunk, int largestEventBytes) {
    StoredPage page = StoredPage.ofSealed(chunk, Long.MAX_VALUE);
    return new PageInspection(keys, node.env().threads().bulk(), rules, page, largestEventBytes);
  }

  /** Whether the stream's policy now guesses at no key, and reads each as the saved one did. */
  private boolean hasSaidKeysAreFramed(StreamInfo saved, Policy savedPolicy) {
    StreamInfo now = StreamInfo.withId(node.metadata().image(), saved.id());
    if (now == null || now.policy() == null) {
      return false;
    }
    Policy present = Policy.parse(now.policy());
    return savedPolicy.guessesAtKeys()
        && !present.guessesAtKeys()
        && present.effectOn(savedPolicy).reattribution() == null;
  }

  /** The policy that a saved stream's generation began with, if that is known. */
  private @Nullable String beganWith(StreamInfo saved) {
    if (saved.newestGeneration() == 1 && saved.foundingPolicy() != null) {
      return saved.foundingPolicy();
    }
    OrderedPolicy ordered = OrderedPolicy.find(node.metadata().image(), saved.id());
    return ordered != null && ordered.policy().generation() == saved.newestGeneration()
        ? ordered.beganWith()
        : null;
  }

  CompletableFuture<Nothing> assign(LoadAssignments load) {
    return call(load.place(), ASSIGN, load);
  }

  /** For a stream that a later policy will seal afresh, and masks meanwhile. */
  CompletableFuture<Nothing> assignLater(Place place) {
    return LaterAssignments.of(
            keys.tables().ledger(), place.stream().info().id(), place.partition())
        .thenCompose(notes -> notes.isEmpty() ? Futures.done() : assignLater(place, notes))
        .thenApply(_ -> Nothing.NOTHING);
  }

  private CompletableFuture<Void> assignLater(Place place, List<LaterAssignments.Note> notes) {
    return assign(
            new LoadAssignments(
                place, notes.stream().map(LaterAssignments.Note::assigned).toList()))
        .thenCompose(_ -> node.metadata().update(tx -> LaterAssignments.loaded(tx, notes)));
  }

  /** The events are stored under their owners' keys, or will be, so none is read in their place. */
  private CompletableFuture<Nothing> assign(Partition partition, LoadAssignments load) {
    requireRestoring(partition, load.place());

    if (!load.assigned().stream()
        .flatMap(one -> one.owners().stream())
        .allMatch(hex -> hex.matches("\\p{XDigit}{32}"))) {
      throw Refusal.invalid("An owner's key id is 32 hexadecimal digits.");
    }
    int generation = partition.state().generation();
    return Futures.all(
            load.assigned().stream()
                .filter(one -> partition.assignedTo(one.offset()).isEmpty())
                .map(
                    one ->
                        partition
                            .commands()
                            .assign(
                                generation,
                                one.offset(),
                                one.owners().stream().map(KeyId::fromHex).toList(),
                                new byte[0]))
                .toList())
        .thenApply(_ -> Nothing.NOTHING);
  }

  CompletableFuture<Nothing> inherit(LoadDeletions load) {
    return call(load.place(), INHERIT, load);
  }

  private CompletableFuture<Nothing> inherit(Partition partition, LoadDeletions load) {
    requireRestoring(partition, load.place());

    if (load.deletions().firstOffset() > partition.state().appendedEnd()) {
      throw Refusal.invalid("The first offset is past the partition's end.");
    }
    long end = partition.state().appendedEnd();
    return partition
        .commands()
        .inherit(load.deletions())
        .thenCompose(
            _ -> save(SavedOffset.EXPIRED, partition, Math.min(load.deletions().expiredTo(), end)))
        .thenApply(_ -> Nothing.NOTHING);
  }

  private CompletableFuture<Void> save(SavedOffset kind, Partition partition, long offset) {
    return offset <= 0
        ? Futures.done()
        : node.metadata()
            .update(tx -> kind.raise(tx, partition.streamId(), partition.id().index(), offset));
  }

  private void requireRestoring(Partition partition, Place place) {
    if (!isRestoring(place)) {
      throw Refusal.conflict("Events are loaded only into a cluster that is being restored.");
    }
    Rows rows = node.metadata().image();
    if (Restoring.isLoading(rows)) {
      return;
    }
    BackupFit.requireNoMigration(rows, requireIn(rows, place.stream().info()));
    if (!isUpToDate(partition.state(), rows, place)) {
      throw Refusal.unavailable(
          "The partition is catching up with its stream's policy. Try again.");
    }
  }

  /** Whether the whole cluster is being loaded, or that partition from that backup. */
  private boolean isRestoring(Place place) {
    Rows rows = node.metadata().image();
    return Restoring.isLoading(rows)
        || place
            .backup()
            .equals(
                RestoredPartition.loadingInto(rows, place.stream().info().id(), place.partition()));
  }

  /** An empty log begins as its stream did, and takes every migration and amendment in turn. */
  private static boolean isUpToDate(PartitionState state, Rows rows, Place place) {
    StreamInfo stream = requireIn(rows, place.stream().info());
    AttachedPolicy policy = state.policy();
    return state.oldestGeneration() == stream.newestGeneration()
        && (policy == null ? 0 : policy.version()) == OrderedPolicy.versionOf(rows, stream);
  }

  /** The leader, unless a backup of it would have only part of another, or a replaced log. */
  private CompletableFuture<Partition> whole(Place place) {
    return leading(place)
        .thenApply(
            partition -> {
              Rows rows = node.metadata().image();
              RestoredPartition.requireNoneLoading(rows, place.stream().info());
              if (RecoveryCount.inForce(rows, partition.replica().id()) > 0
                  && !partition.hasBegun()) {
                throw Refusal.unavailable(
                    "A partition's leader may have the log that a recovery or a restore replaced. See `shredlog cluster status`.");
              }
              return partition;
            });
  }

  private static Nothing requireLoaded(Appender.Result result) {
    String message = "A chunk could not be loaded. " + result.message();
    return switch (result.outcome()) {
      case OK -> Nothing.NOTHING;
      case NOT_LEADER, TIMED_OUT, TRY_AGAIN -> throw Refusal.unavailable(message);
      case OUT_OF_ORDER ->
          throw Refusal.conflict(
              message + " Run the restore again, which loads whatever has been lost.");
      default -> throw Refusal.conflict(message);
    };
  }

  private <Q, R> CompletableFuture<R> call(Place place, Method<Q, R> method, Q request) {
    StreamInfo stream = place.stream().info();
    return node.leaders().call(stream.group(place.partition()), method, request, PER_TRY, LIMIT);
  }

  /** The replica here, once it is known to lead and so to have everything acknowledged. */
  private CompletableFuture<Partition> leading(Place place) {
    StreamInfo stream = place.stream().info();
    Partition partition =
        partitions
            .find(new PartitionId(stream.name(), place.partition()))
            .filter(found -> found.replica().id().equals(stream.group(place.partition())))
            .orElseThrow(() -> Refusal.notLeader(null));
    return partition
        .replica()
        .confirmLeadership()
        .thenApplyAsync(_ -> partition, node.env().threads().bulk());
  }
}
