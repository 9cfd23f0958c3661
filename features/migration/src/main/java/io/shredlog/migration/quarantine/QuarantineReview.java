package io.shredlog.migration.quarantine;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.RestoredPartition;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.marks.SavedEvent;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Method;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.keeper.Ledger;
import io.shredlog.keyshards.Keys;
import io.shredlog.keyshards.Restoring;
import io.shredlog.migration.api.ExportRoutes.Exported;
import io.shredlog.migration.api.ExportRoutes.Place;
import io.shredlog.migration.api.QuarantineRoutes;
import io.shredlog.migration.api.QuarantineRoutes.Found;
import io.shredlog.migration.history.Histories;
import io.shredlog.migration.history.History;
import io.shredlog.migration.model.Migration;
import io.shredlog.migration.model.SavedAssignment;
import io.shredlog.migration.model.Stage;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.Partitions;
import io.shredlog.partitions.quarantine.Quarantines;
import io.shredlog.raft.GroupId;
import io.shredlog.schemas.HeldSchemas;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.PersonId;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Serves {@link QuarantineRoutes}, by passing each request to its partition's leader. */
public final class QuarantineReview {
  private record Request(
      GroupId group, List<KeyId> quarantineKeys, Place place, List<String> ids) {}

  private static final Method<Request, Found> LIST =
      Method.of("quarantine.list", Method.Lane.BULK, Request.class, Found.class);
  private static final Method<Request, Exported> SHOW =
      Method.of("quarantine.show", Method.Lane.BULK, Request.class, Exported.class);
  private static final Method<Request, Nothing> ASSIGN =
      Method.of("quarantine.assign", Method.Lane.BULK, Request.class, Nothing.class).asChange();

  private static final Duration PER_TRY = Duration.ofSeconds(12);
  private static final Duration LIMIT = Duration.ofSeconds(25);

  private final NodeContext node;
  private final Keys keys;
  private final Partitions partitions;
  private final HeldSchemas schemas;
  private final Histories histories;
  private final AssignmentKeeper keeper;
  private CompletableFuture<?> noting = Futures.done();
  private CompletableFuture<?> pruning = Futures.done();
  private final Set<GroupId> reconciling = new HashSet<>();

  public QuarantineReview(NodeContext node, Keys keys, Partitions partitions, Histories histories) {
    this.partitions = partitions;
    this.node = node;
    this.keys = keys;
    this.schemas = new HeldSchemas(node.metadata());
    this.histories = histories;
    this.keeper = new AssignmentKeeper(node, keys, Ledger.connect(node), this::eventsOf);
  }

  public void start() {
    Loop loop = node.env().threads().sharedLoop();
    loop.every(
        Duration.ofSeconds(1),
        () -> {
          noteEarlierAssignments();
          histories.all().forEach(history -> reconcile(history, loop));
          prune();
        });
    node.admin()
        .serve(
            QuarantineRoutes.LIST,
            (_, search) -> latest(search.stream(), (rows, stream) -> list(rows, stream, search)));
    node.admin()
        .serve(
            QuarantineRoutes.SHOW,
            (by, at) -> node.metadata().recent().thenCompose(_ -> show(by, at)));
    node.admin().serve(QuarantineRoutes.ASSIGN, (_, assignment) -> assign(assignment));
    onLeader(LIST, (events, request) -> events.list(request.place()));
    onLeader(SHOW, (events, request) -> events.show(request.place().offset()));
    onLeader(
        ASSIGN,
        (events, request) ->
            events
                .assign(
                    request.place().offset(),
                    request.ids().stream().map(id -> PersonId.parse(id).forms().getLast()).toList())
                .thenCompose(_ -> save(request)));
  }

  private CompletableFuture<Nothing> save(Request request) {
    return Futures.done()
        .thenCompose(
            _ ->
                keeper.save(
                    histories.require(request.group()).partition(), request.place().offset()))
        .handle(
            (_, error) -> {
              if (error != null) {
                throw Refusal.timedOut(
                    "The event is assigned, but a recovery may undo that. Run the command again.");
              }
              return Nothing.NOTHING;
            });
  }

  private void reconcile(History history, Loop loop) {
    Partition partition = history.partition();
    if (partition.speaksForLog()
        && (!partition.assignedOffsets().isEmpty()
            || !SavedAssignment.of(partition, node.metadata().image()).isEmpty())
        && reconciling.add(history.group())) {
      node.alarms()
          .watch(
              "keep the assignments of " + partition.id(),
              Futures.done().thenCompose(_ -> keeper.reconcile(partition)))
          .whenCompleteAsync((_, _) -> reconciling.remove(history.group()), loop);
    }
  }

  private void prune() {
    Image image = node.metadata().image();
    if (pruning.isDone()
        && image.sizeOf(SavedAssignment.TABLE) + image.sizeOf(SavedEvent.TABLE) > 0) {
      pruning = node.alarms().watch("drop assigned events that are retired", keeper.prune());
    }
  }

  private QuarantinedEvents eventsOf(Partition partition) {
    return eventsOf(partition, keysOf(node.metadata().image(), partition.streamId()));
  }

  private QuarantinedEvents eventsOf(Partition partition, List<KeyId> quarantineKeys) {
    return new QuarantinedEvents(node.env(), keys, schemas, partition, quarantineKeys);
  }

  private void noteEarlierAssignments() {
    if (noting.isDone() && keys.leased()) {
      var quarantines = new Quarantines(node, keys);
      noting =
          Futures.all(
              histories.all().stream()
                  .filter(history -> !history.partition().assignedOffsets().isEmpty())
                  .map(History::streamId)
                  .distinct()
                  .map(
                      id -> Futures.done().thenCompose(_ -> quarantines.noteEarlierAssignments(id)))
                  .toList());
      node.alarms().watch("note assignments of quarantined events", noting);
    }
  }

  private CompletableFuture<Found> list(
      Rows rows, StreamInfo stream, QuarantineRoutes.Search search) {
    if (search.from() != null) {
      return ask(LIST, rows, stream, search.from(), List.of());
    }
    int partitions = keysOf(rows, stream.id()).isEmpty() ? 0 : stream.partitions();
    List<Place> places =
        IntStream.range(0, partitions).mapToObj(p -> new Place(stream.name(), p, 0, null)).toList();
    return CompletableFuture.completedFuture(new Found(List.of(), places));
  }

  private CompletableFuture<Exported> show(String principal, QuarantineRoutes.At at) {
    if (!node.access().allows(principal, Grant.QUARANTINE, at.stream())) {
      throw Refusal.denied(
          "Opening a quarantined event needs the stream's quarantine grant. See `shredlog grant`.");
    }
    var place = new Place(at.stream(), at.partition(), at.offset(), null);
    return latest(at.stream(), (rows, stream) -> ask(SHOW, rows, stream, place, List.of()));
  }

  private CompletableFuture<Nothing> assign(QuarantineRoutes.Assignment to) {
    if (to.ids().isEmpty()
        || to.ids().size() > QuarantineRoutes.MOST_PEOPLE
        || to.ids().stream().anyMatch(id -> id == null || id.isEmpty())) {
      throw Refusal.invalid(
          "Give 1 to " + QuarantineRoutes.MOST_PEOPLE + " ids, none of them empty.");
    }
    var place = new Place(to.stream(), to.partition(), to.offset(), null);
    return latest(
        to.stream(),
        (rows, stream) -> {
          if (stream.migrating()) {
            throw Refusal.conflict(
                "The old stream still holds this event. Run `shredlog migrate retire "
                    + stream.name()
                    + "` first.");
          }
          return ask(ASSIGN, rows, stream, place, to.ids())
              .thenCompose(_ -> stopLending(stream, keysOf(rows, stream.id())));
        });
  }

  private CompletableFuture<Nothing> stopLending(StreamInfo stream, List<KeyId> quarantineKeys) {
    return node.metadata()
        .update(
            tx -> {
              Quarantines.noteAssignment(tx, quarantineKeys);
              Quarantines.countAssignment(tx, stream.id());
            })
        .thenCompose(_ -> node.streams().restoreGuard().noteAssignments())
        .thenCompose(_ -> node.streams().restoreGuard().notePolicies())
        .thenCompose(_ -> node.metadata().awaitSpread())
        .handle(
            (_, error) -> {
              if (error != null) {
                throw Refusal.timedOut(
                    "The event is assigned, but the reader library may not know. Run the command again.");
              }
              return Nothing.NOTHING;
            });
  }

  private <R> CompletableFuture<R> latest(
      String name, BiFunction<Rows, StreamInfo, CompletableFuture<R>> action) {
    return node.metadata()
        .latest()
        .thenCompose(
            rows -> {
              if (Restoring.find(rows) != null) {
                throw Refusal.conflict(
                    "This cluster is a drill. Review quarantined events on the cluster that owns the keepers.");
              }
              StreamInfo stream = StreamInfo.require(rows, name);
              Migration migration = Migration.find(rows, stream.id());
              if (migration != null && migration.stage().isBefore(Stage.VERIFIED)) {
                throw Refusal.conflict(
                    "The backfill has not finished. `shredlog findings list "
                        + name
                        + "` counts what it has quarantined so far.");
              }
              return action.apply(rows, stream);
            });
  }

  private <R> CompletableFuture<R> ask(
      Method<Request, R> method, Rows rows, StreamInfo stream, Place place, List<String> ids) {
    if (place.partition() < 0 || place.partition() >= stream.partitions()) {
      throw Refusal.notFound("The stream has partitions 0 to " + (stream.partitions() - 1) + ".");
    }
    RestoredPartition.requireLoaded(rows, stream.id(), place.partition());
    GroupId group = stream.group(place.partition());
    var request = new Request(group, keysOf(rows, stream.id()), place, ids);
    return node.leaders().call(group, method, request, PER_TRY, LIMIT);
  }

  private static List<KeyId> keysOf(Rows rows, String streamId) {
    return Quarantines.listed(rows).stream()
        .filter(copy -> streamId.equals(copy.streamId()))
        .map(Quarantines::keyOf)
        .toList();
  }

  private <R> void onLeader(
      Method<Request, R> method,
      BiFunction<QuarantinedEvents, Request, CompletableFuture<R>> action) {
    node.env()
        .rpc()
        .serve(
            method,
            (_, request) ->
                partitions
                    .confirmAwake()
                    .thenComposeAsync(
                        _ -> action.apply(led(request.group(), request.quarantineKeys()), request),
                        node.env().threads().bulk()));
  }

  private QuarantinedEvents led(GroupId group, List<KeyId> quarantineKeys) {
    Partition partition = histories.require(group).partition();
    if (!partition.speaksForLog()) {
      throw Refusal.notLeader(partition.replica().status().leader());
    }
    return eventsOf(partition, quarantineKeys);
  }
}
