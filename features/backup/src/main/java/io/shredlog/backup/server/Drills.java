package io.shredlog.backup.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.backup.api.BackupInfo;
import io.shredlog.backup.api.RestoreRoutes;
import io.shredlog.backup.server.BackupFact.Held;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.marks.CarriedRows;
import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.cluster.readers.Recipients;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.env.Release;
import io.shredlog.env.Repeat;
import io.shredlog.keeper.Identity;
import io.shredlog.keeper.Ledger;
import io.shredlog.keyshards.KeyTables;
import io.shredlog.keyshards.Keys;
import io.shredlog.keyshards.Restoring;
import io.shredlog.migration.model.MisplacedValues;
import io.shredlog.partitions.GuessedKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The steps by which a new cluster becomes a drill: a read-only copy of a backup. */
final class Drills {
  private final NodeContext node;
  private final Keys keys;
  private final KeyTables tables;
  private final Ledger ledger;
  private final CarriedRows imports;

  Drills(NodeContext node, Keys keys, CarriedRows imports) {
    this.node = node;
    this.keys = keys;
    this.tables = keys.tables();
    this.ledger = tables.ledger();
    this.imports = imports;
  }

  CompletableFuture<RestoreRoutes.Begun> begin(RestoreRoutes.Begin request) {
    return node.metadata()
        .latest()
        .thenCompose(_ -> Catalogue.read(ledger))
        .thenCombine(
            tables.identity(), (catalogue, identity) -> begin(request, catalogue, identity))
        .thenCompose(begun -> begun);
  }

  private CompletableFuture<RestoreRoutes.Begun> begin(
      RestoreRoutes.Begin request, Catalogue catalogue, Identity identity) {
    BackupInfo backup = catalogue.check(request.claim(), identity, node.metadata().image()).info();
    backup.requireReadable(request.streams().stream().map(StreamInfo::name).toList());
    List<Held> saved = catalogue.require(backup.id()).held();
    String fresh = node.env().entropy().hex(4);
    CompletableFuture<List<String>> closed =
        node.metadata()
            .transact(
                tx -> {
                  List<String> loaded = close(tx, identity, request, saved, fresh);
                  UnknownQuarantine.settle(
                      tx, keys, catalogue, request, wanted(tx, saved, request, loaded));
                  return loaded;
                });
    return closed.thenCompose(
        loaded -> {
          List<Held> held = wanted(node.metadata().image(), saved, request, loaded);
          List<String> ids = held.stream().map(Held::streamId).toList();
          List<StreamInfo> streams =
              request.streams().stream().filter(stream -> ids.contains(stream.id())).toList();
          // Once the old cluster is fenced, the groups here may be the real ones.
          List<String> settled = request.takeover() && !identity.owner() ? List.of() : loaded;
          return declare(catalogue, identity, backup.id(), held, loaded)
              .thenCompose(_ -> node.metadata().awaitSpread())
              .thenCompose(_ -> Repeat.forEach(node.env().threads().live(), streams, this::create))
              .thenCompose(_ -> classify(catalogue, held))
              .thenCompose(
                  _ -> node.metadata().update(tx -> prepare(tx, catalogue, request, held, settled)))
              .thenApply(_ -> begun(node.metadata().image(), held, loaded, settled));
        });
  }

  private static RestoreRoutes.Begun begun(
      Rows rows, List<Held> held, List<String> loaded, List<String> settled) {
    Map<String, Long> then = mark(rows).recoveries();
    var recoveries = new TreeMap<String, Long>();
    var whole = new ArrayList<>(loaded);
    for (Held one : held) {
      StreamInfo stream = StreamInfo.require(rows, one.stream());
      recoveries.put(stream.id(), Recoveries.of(rows, stream));
      if (Recoveries.cameSince(then, rows, stream)) {
        whole.remove(stream.id());
      }
    }
    return new RestoreRoutes.Begun(
        true, held.stream().map(Held::streamId).toList(), whole, settled, recoveries);
  }

  /** The streams that the cluster will have. One that it has loaded can no longer be left out. */
  private static List<Held> wanted(
      Rows rows, List<Held> saved, RestoreRoutes.Begin request, List<String> loaded) {
    return saved.stream()
        .filter(one -> !LastStreams.displaces(rows, one))
        .filter(one -> loaded.contains(one.streamId()) || asksFor(request, one))
        .toList();
  }

  private static boolean asksFor(RestoreRoutes.Begin request, Held held) {
    return request.streams().stream().anyMatch(stream -> stream.id().equals(held.streamId()));
  }

  CompletableFuture<RestoreRoutes.Opened> open(RestoreRoutes.Loaded run) {
    return node.metadata()
        .latest()
        .thenCompose(this::accountForReaders)
        .thenCompose(_ -> Catalogue.read(ledger))
        .thenCompose(
            catalogue ->
                LaterSchemas.inherit(node, catalogue)
                    .thenCompose(_ -> HistoryDays.read(ledger))
                    .thenCompose(
                        days -> node.metadata().transact(tx -> open(tx, run, catalogue, days))))
        .thenCompose(opened -> node.metadata().awaitSpread().thenApply(_ -> opened));
  }

  private CompletableFuture<Void> accountForReaders(Rows rows) {
    return loadedIn(rows, mark(rows)).isEmpty()
        ? new DrillReaders(ledger).accountFor(name(rows))
        : Futures.done();
  }

  private RestoreRoutes.Opened open(
      MetadataEdit tx,
      RestoreRoutes.Loaded run,
      Catalogue catalogue,
      Map<String, HistoryDays.Noted> days) {
    Restoring restoring = mark(tx);
    List<StreamInfo> streams = restored(tx, catalogue.require(restoring.backup())).toList();
    Map<String, Long> counted = run.recoveries();
    if (counted != null && !streams.stream().map(StreamInfo::id).allMatch(counted::containsKey)) {
      throw notWhole();
    }
    requireNoRecovery(tx, streams, counted != null ? counted : restoring.recoveries());
    for (Held held : catalogue.require(restoring.backup()).held()) {
      catalogue
          .laterPolicy(held)
          .filter(_ -> !LastStreams.displaces(tx, held))
          .ifPresent(
              policy -> {
                RestoredGenerations.masked(tx, policy);
                HistoryDays.inherit(tx, policy, days);
              });
    }
    new Restoring(
            restoring.backup(),
            false,
            streamsIn(tx),
            false,
            restoring.drill(),
            Recoveries.of(tx.unchecked(), tx.all(StreamInfo.TABLE)))
        .saveIn(tx);
    return new RestoreRoutes.Opened(listedAsPlaintext(tx, catalogue, restoring.backup()));
  }

  /** The streams for which the owner lists this drill. It goes by the ledger, not by rows here. */
  private List<String> listedAsPlaintext(Rows rows, Catalogue catalogue, String backup) {
    List<Held> sealed = catalogue.drill(name(rows)).map(BackupFact.Drill::held).orElse(List.of());
    return catalogue.require(backup).held().stream()
        .filter(held -> StreamInfo.withId(rows, held.streamId()) != null)
        .filter(held -> !LastStreams.displaces(rows, held))
        .filter(held -> !sealed.contains(held) || catalogue.hasBecomePlaintext(held))
        .map(Held::stream)
        .toList();
  }

  /** The streams here that have, or are to have, a backup's events. */
  static Stream<StreamInfo> restored(Rows rows, BackupFact.Begun backup) {
    Set<String> saved = backup.held().stream().map(Held::streamId).collect(Collectors.toSet());
    return rows.all(StreamInfo.TABLE).stream()
        .filter(stream -> saved.contains(stream.id()) && !LastStreams.isEmptied(rows, stream.id()));
  }

  private static List<String> streamsIn(Rows rows) {
    return rows.all(StreamInfo.TABLE).stream().map(StreamInfo::id).toList();
  }

  /** Withdraws all that this cluster declared as a drill, since an owner lists its own disks. */
  CompletableFuture<?> end(Identity identity) {
    String name = name(node.metadata().image());
    var nothing = new BackupFact.Drill(name, "", identity.epoch(), List.of());
    return note(name, "").thenCompose(_ -> Catalogue.write(ledger, nothing));
  }

  /** What the ledger and the list of copies call this drill. */
  String name(Rows rows) {
    return mark(rows).nameIn(node.settings().clusterId());
  }

  /** Refuses unless every stream has all of the backup's events. */
  static void requireLoaded(MetadataEdit tx) {
    Restoring restoring = mark(tx);
    if (restoring.loading()) {
      throw notWhole();
    }
    List<StreamInfo> filled =
        tx.all(StreamInfo.TABLE).stream()
            .filter(
                stream -> Backups.worthSaving(stream) && !LastStreams.isEmptied(tx, stream.id()))
            .toList();
    requireNoRecovery(tx, filled, restoring.recoveries());
  }

  private static Refusal notWhole() {
    return Refusal.conflict("The backup is not wholly loaded. Run the restore again.");
  }

  /**
   * The counts are only a hint to the edit, which would otherwise carry a read of each partition.
   */
  private static void requireNoRecovery(
      MetadataEdit tx, List<StreamInfo> streams, @Nullable Map<String, Long> then) {
    for (StreamInfo stream : streams) {
      if (Recoveries.cameSince(then, tx.unchecked(), stream)) {
        throw Refusal.conflict(
            "A partition of '%s' has been recovered, and may lack some of the backup's events. Run the restore again."
                .formatted(stream.name()));
      }
    }
  }

  /** Closes the cluster to consumers, and gives the streams that it has whole. */
  private static List<String> close(
      MetadataEdit tx,
      Identity identity,
      RestoreRoutes.Begin request,
      List<Held> saved,
      String fresh) {
    String backup = request.claim().backup();
    Restoring already = Restoring.find(tx);
    List<String> loaded = List.of();
    if (already != null && already.backup().equals(backup)) {
      loaded = loadedIn(tx, already);
    } else {
      requireNew(tx, identity);
    }
    List<String> present = streamsIn(tx);
    for (Held held : saved) {
      String id = held.streamId();
      if (present.contains(id)
          && !loaded.contains(id)
          && !asksFor(request, held)
          && !LastStreams.displaces(tx, held)) {
        throw Refusal.conflict(
            "An earlier run began to load stream '%s' here, so it can't be skipped. Restore it too, or restore into a new cluster."
                .formatted(held.stream()));
      }
    }
    new Restoring(
            backup,
            true,
            loaded,
            false,
            already == null ? fresh : already.drill(),
            already == null ? null : already.recoveries())
        .saveIn(tx);
    return loaded;
  }

  static List<String> loadedIn(Rows rows, Restoring restoring) {
    if (restoring.loaded() != null) {
      return restoring.loaded();
    }
    return restoring.loading() ? List.of() : streamsIn(rows);
  }

  private static void requireNew(Rows rows, Identity identity) {
    Restoring already = Restoring.find(rows);
    if (already == null && Takeover.tookOver(identity)) {
      throw Refusal.conflict(
          "This cluster has finished its takeover. A restore needs a new cluster.");
    }
    if (already != null) {
      throw Refusal.conflict(
          "This cluster is a drill of backup %s, and can't load another. To go on with that one, add --id %1$s. For any other, restore into a new cluster."
              .formatted(already.backup()));
    }
    if (identity.owner() || rows.all(StreamInfo.TABLE).stream().anyMatch(Backups::worthSaving)) {
      throw Refusal.conflict(
          "A backup is restored only into a new cluster that shares the old one's keepers."
              + " Use `shredlog local restore`, or `shredlog cluster init --keepers-of`.");
    }
  }

  static Restoring mark(Rows rows) {
    Restoring restoring = Restoring.find(rows);
    if (restoring == null) {
      throw Refusal.conflict("This cluster is not being restored. See `shredlog backup restore`.");
    }
    return restoring;
  }

  /**
   * Plaintext is declared before any secret is asked for, so a revocation can't miss this copy. A
   * declaration only grows, and keeps the epoch of the first. The owner lists the other streams
   * itself, if they come to be plaintext.
   */
  private CompletableFuture<Void> declare(
      Catalogue catalogue, Identity identity, String backup, List<Held> held, List<String> loaded) {
    Rows rows = node.metadata().image();
    String cluster = name(rows);
    BackupFact.Drill before =
        catalogue
            .drill(cluster)
            .orElseGet(() -> new BackupFact.Drill(cluster, backup, identity.epoch(), List.of()));
    boolean again = catalogue.drill(cluster).isPresent();
    var others = new ArrayList<>(before.held());
    var plaintext = new ArrayList<String>();
    for (Held one : held) {
      if (UnknownQuarantine.isAccepted(rows, backup, one)) {
        others.remove(one);
        plaintext.add(one.stream());
        continue;
      }
      if (others.contains(one)) {
        continue;
      }
      if (catalogue.plaintext(one, rows) || (again && loaded.contains(one.streamId()))) {
        plaintext.add(one.stream());
      } else {
        others.add(one);
      }
    }
    String description =
        "cluster %s, a drill with plaintext of %s from backup %s"
            .formatted(cluster, String.join(", ", plaintext), backup);
    return (plaintext.isEmpty() ? Futures.done() : note(cluster, description))
        .thenCompose(
            _ ->
                Catalogue.write(
                    ledger, new BackupFact.Drill(cluster, backup, before.epoch(), others)));
  }

  /** A stream that has since been found to hold personal data does here. */
  private CompletableFuture<Void> classify(Catalogue catalogue, List<Held> held) {
    Rows rows = node.metadata().image();
    List<StreamRoutes.Classification> due =
        held.stream()
            .filter(one -> catalogue.plaintext(one, rows))
            .map(one -> StreamInfo.require(rows, one.stream()))
            .filter(s -> s.policy() == null && s.contents() != StreamInfo.Contents.PLAINTEXT)
            .map(s -> new StreamRoutes.Classification(s.name(), StreamInfo.Contents.PLAINTEXT))
            .toList();
    return Repeat.forEach(
        node.env().threads().live(),
        due,
        one -> node.admin().call("restore", StreamRoutes.CLASSIFY, one));
  }

  private void prepare(
      MetadataEdit tx,
      Catalogue catalogue,
      RestoreRoutes.Begin request,
      List<Held> held,
      List<String> settled) {
    Recipients.inherit(tx, request.recipients());
    for (Held one : held) {
      String id = one.streamId();
      LostOffsets.mark(tx, id);
      byte[] feed = request.feeds().get(id);
      if (request.takeover() && feed != null) {
        imports.restore(tx, feed);
      } else if (feed != null) {
        imports.restoreOnDrill(tx, feed, request.doubtedTables().getOrDefault(id, List.of()));
      }
      StreamInfo stream = StreamInfo.require(tx, one.stream());
      RestoreRoutes.UnsavedFeed unsaved = request.unsavedFeeds().get(id);
      if (request.takeover() && unsaved != null) {
        imports.restoreUnsaved(tx, stream, unsaved.source(), unsaved.startOffsets());
      }
      if (!settled.contains(id)) {
        boolean sound =
            request.sound().contains(id) || catalogue.wasSearched(request.claim().backup(), id);
        boolean isFromBeforeV04 = !one.guardsDestruction();
        // A migration seals everything afresh.
        if (stream.policy() != null
            && !stream.migrating()
            && (!sound
                || GuessedKeys.areGuessedIn(stream)
                || MisplacedValues.mayBeMisread(stream, one.rules(), Release.CURRENT)
                || (isFromBeforeV04 && MisplacedValues.mayBeMisreadBeforeV04(stream, true)))) {
          MisplacedValues.inherit(tx, stream, false);
        }
        RestoredGenerations.restored(tx, id, one.generation());
        ConsumerInfo.of(tx, stream).forEach(tried -> Recipients.remove(tx, stream, tried));
        request.consumers().stream()
            .filter(consumer -> consumer.streamId().equals(id))
            .forEach(consumer -> consumer.movedTo(0).saveIn(tx));
      }
    }
  }

  private CompletableFuture<Void> note(String name, String plaintext) {
    return ledger.note(Ledger.DRILL_NOTES + name, plaintext.getBytes(UTF_8));
  }

  private CompletableFuture<?> create(StreamInfo stream) {
    return StreamInfo.withId(node.metadata().image(), stream.id()) != null
        ? Futures.done()
        : node.streams().create(Streams.NewStream.like(stream), stream.id());
  }
}
