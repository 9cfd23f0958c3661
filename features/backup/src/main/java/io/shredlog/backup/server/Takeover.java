package io.shredlog.backup.server;

import io.shredlog.backup.api.RestoreRoutes;
import io.shredlog.backup.api.RestoreRoutes.Unaccounted;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.keepers.InheritedKeepers;
import io.shredlog.cluster.marks.CarriedRows;
import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.cluster.marks.UsedOffsets;
import io.shredlog.cluster.placement.OldImages;
import io.shredlog.cluster.readers.Recipients;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.env.Repeat;
import io.shredlog.keeper.Identity;
import io.shredlog.keeper.Ledger;
import io.shredlog.keyshards.KeyTables;
import io.shredlog.keyshards.Keys;
import io.shredlog.keyshards.Restoring;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.model.Migration;
import io.shredlog.migration.model.MisplacedValues;
import io.shredlog.migration.model.Stage;
import io.shredlog.partitions.GuessedKeys;
import io.shredlog.partitions.quarantine.HistoryDay;
import io.shredlog.partitions.quarantine.Quarantines;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The steps by which a drill becomes the keepers' owner. */
final class Takeover {
  private static final Duration SEALING_WAIT = Duration.ofSeconds(15);

  private final NodeContext node;
  private final Keys keys;
  private final KeyTables tables;
  private final Ledger ledger;
  private final BackupCopies copies;
  private final Drills drills;
  private final Quarantines quarantines;
  private final CarriedRows imports;
  private final OrphanedSecrets secrets;

  Takeover(
      NodeContext node,
      Keys keys,
      BackupCopies copies,
      Drills drills,
      Quarantines quarantines,
      CarriedRows imports) {
    this.imports = imports;
    this.secrets = new OrphanedSecrets(node, keys, imports);
    this.quarantines = quarantines;
    this.node = node;
    this.keys = keys;
    this.tables = keys.tables();
    this.ledger = tables.ledger();
    this.copies = copies;
    this.drills = drills;
  }

  /**
   * Erasures can finish as soon as this cluster owns the keepers, so the copies are listed first.
   */
  CompletableFuture<RestoreRoutes.Fenced> fence(String principal, RestoreRoutes.Fence request) {
    return node.metadata()
        .latest()
        .thenCompose(
            rows ->
                Catalogue.read(ledger)
                    .thenAcceptBoth(
                        tables.identity(),
                        (catalogue, identity) -> {
                          requireNoTakeoverSince(catalogue, identity, drills.name(rows));
                          requireRealPolicies(catalogue, rows);
                          requireRealStreams(catalogue, rows);
                        }))
        .thenCompose(_ -> Catalogue.read(ledger))
        .thenCompose(catalogue -> LaterSchemas.inherit(node, catalogue))
        .thenCompose(_ -> ledger.notes(Ledger.WRITE_OFF_NOTES))
        .thenApply(notes -> notes.values().stream().map(PlaintextCopy.NOTE::decode).toList())
        .thenCompose(writtenOff -> listAndFence(request, writtenOff))
        .thenCompose(_ -> succeed(principal))
        .thenApply(
            succession ->
                new RestoreRoutes.Fenced(
                    succession.dropped(),
                    mirrors(),
                    succession.plaintextAgain(),
                    LastStreams.emptied(node.metadata().image())));
  }

  private List<String> mirrors() {
    Rows rows = node.metadata().image();
    return rows.all(StreamInfo.TABLE).stream()
        .map(StreamInfo::name)
        .filter(name -> node.streams().isMirror(rows, name))
        .toList();
  }

  /**
   * Another takeover may have destroyed rows that this drill has, and put others in their place.
   */
  private static void requireNoTakeoverSince(Catalogue catalogue, Identity identity, String name) {
    boolean overtaken =
        catalogue.drill(name).stream().anyMatch(drill -> drill.epoch() < identity.epoch());
    if (overtaken && !identity.owner()) {
      throw Refusal.conflict(
          "Another cluster has taken over since this drill was restored. Restore into a new cluster.");
    }
  }

  /** Releases before 0.3.0 let anyone attach a policy to a drill's stream. */
  private static void requireRealPolicies(Catalogue catalogue, Rows rows) {
    for (StreamInfo stream : rows.all(StreamInfo.TABLE)) {
      if (stream.migrating() && !catalogue.knowsPolicyOf(stream)) {
        throw Refusal.conflict(
            "Stream '%s' has a policy on this drill that is not the old cluster's. Run the takeover again, or else restore into a new cluster."
                .formatted(stream.name()));
      }
    }
  }

  /** Releases before 0.5.0 let anyone make a stream on a drill. */
  private static void requireRealStreams(Catalogue catalogue, Rows rows) {
    Set<String> saved =
        catalogue.require(Drills.mark(rows).backup()).held().stream()
            .map(BackupFact.Held::streamId)
            .collect(Collectors.toSet());
    for (StreamInfo stream : rows.all(StreamInfo.TABLE)) {
      if (Backups.worthSaving(stream)
          && !saved.contains(stream.id())
          && !LastStreams.isEmptied(rows, stream.id())) {
        throw Refusal.conflict(
            "Stream '%s' was made on this drill, and would get the writes of any real one of that name. Restore into a new cluster."
                .formatted(stream.name()));
      }
    }
  }

  private CompletableFuture<?> listAndFence(
      RestoreRoutes.Fence request, List<PlaintextCopy> writtenOff) {
    return inheriting(
            from -> {
              MetadataEdit tx = from.tx();
              writtenOff.forEach(copy -> inherit(copy, tx));
              request.copies().forEach(copy -> inherit(copy, tx));
              inherit(unknownPlaintext(), tx);
              Recipients.inherit(tx, request.recipients());
              return true;
            })
        .thenCompose(_ -> copies.settle())
        .thenCompose(_ -> ledger.takeOver());
  }

  /** From here on the keepers hold this cluster's metadata, for a takeover after this one. */
  private CompletableFuture<Succession> succeed(String principal) {
    return inheriting(Metadata.Inheritance::old)
        .thenCompose(new LastStreams(node, imports, principal)::inherit)
        .thenCompose(
            _ ->
                inheriting(
                    (from, catalogue) -> {
                      InheritedKeepers.record(from.tx(), node.leaders().keepers().hosts());
                      return Succession.replaceTrials(from, catalogue, principal);
                    }));
  }

  private <T> CompletableFuture<T> inheriting(Function<Metadata.Inheritance, T> edit) {
    return inheriting((from, _) -> edit.apply(from));
  }

  /**
   * An edit that also takes what only adds up from the old cluster's metadata: who and what has
   * personal data. The notes are read first, since one is deleted only once that has its fact.
   */
  private <T> CompletableFuture<T> inheriting(BiFunction<Metadata.Inheritance, Catalogue, T> edit) {
    return inheriting(Succession::isDue, edit);
  }

  /** The same, from the last cluster that made its last edit: only that has the imports' rows. */
  private <T> CompletableFuture<T> inheritingImports(Function<Metadata.Inheritance, T> edit) {
    return inheriting(rows -> Restoring.find(rows) != null, (from, _) -> edit.apply(from));
  }

  private <T> CompletableFuture<T> inheriting(
      Predicate<Rows> tooEarly, BiFunction<Metadata.Inheritance, Catalogue, T> edit) {
    return RecipientNotes.inherit(ledger, node.metadata())
        .thenCompose(_ -> Catalogue.read(ledger))
        .thenCompose(
            catalogue ->
                node.metadata()
                    .inherit(
                        catalogue.heirs(),
                        tooEarly,
                        from -> {
                          Drills.requireLoaded(from.tx());
                          inheritSources(from.tx(), from.old());
                          OldImages.inherit(from.tx(), from.old());
                          T result = edit.apply(from, catalogue);
                          Recipients.inherit(from.tx(), from.old());
                          return result;
                        }));
  }

  /** Any other copy since the newest backup is on the old disks, or in the ledger. */
  private void inheritSources(MetadataEdit tx, Rows old) {
    old.all(PlaintextCopy.TABLE).stream()
        .filter(copy -> copy.kind().equals(PlaintextCopy.IMPORT_SOURCE))
        .forEach(copy -> inherit(copy, tx));
  }

  /** No backup can tell what the old cluster stored after it. */
  private PlaintextCopy unknownPlaintext() {
    return PlaintextCopy.of(
        "disks-" + node.settings().clusterId(),
        PlaintextCopy.LOST_DISK,
        "any plaintext stored after the newest backup, on any disk",
        null);
  }

  /** The old cluster's disks are out of this one's reach, so only an operator can clear them. */
  private void inherit(PlaintextCopy copy, MetadataEdit tx) {
    if (copy.id().startsWith(BackupCopies.drillPrefix(drills.name(tx)))) {
      return;
    }
    // The restore has the stream searched here, and the old disks are listed anyway.
    if (copy.kind().equals(MisplacedValues.UNSEARCHED) && copy.writtenOff() == null) {
      return;
    }
    boolean disk = copy.disk() != null;
    boolean kept =
        List.of(
                BackupCopies.KIND,
                BackupCopies.DRILL,
                Quarantines.KIND,
                GuessedKeys.KIND,
                Recipients.KEPT,
                PlaintextCopy.IMPORT_SOURCE)
            .contains(copy.kind());
    String id = kept ? copy.id() : "old-" + copy.id();
    if (tx.get(PlaintextCopy.TABLE, id) == null) {
      new PlaintextCopy(
              id,
              disk ? PlaintextCopy.LOST_DISK : copy.kind(),
              copy.description() + (kept ? "" : ", in the cluster that was taken over"),
              copy.stream(),
              kept ? copy.streamId() : null,
              null,
              null,
              copy.cleanThrough(),
              copy.writtenOff())
          .saveIn(tx);
    }
  }

  CompletableFuture<List<Unaccounted>> unaccounted() {
    return tables.identity().thenCompose(this::unaccounted);
  }

  private CompletableFuture<List<Unaccounted>> unaccounted(Identity identity) {
    if (!identity.owner()) {
      throw Refusal.conflict("The old cluster has not been fenced. Run the takeover again.");
    }
    return Futures.all(
        IntStream.range(0, identity.shards())
            .mapToObj(
                shard ->
                    tables
                        .read(shard, 0, 0)
                        .thenApply(
                            table ->
                                new Unaccounted(
                                    shard, table.size(), table.nextSlot(), identity.firstSlot())))
            .toList());
  }

  /**
   * A key that the old cluster made after the last row loaded is in no table here, so no erasure
   * would ever puncture its slot. Every such slot goes before this cluster reports on any erasure.
   */
  CompletableFuture<List<Unaccounted>> complete(String principal) {
    return node.metadata()
        .latest()
        .thenCompose(_ -> node.metadata().update(Drills::requireLoaded))
        .thenCompose(_ -> tables.identity())
        .thenCompose(identity -> complete(principal, identity))
        .exceptionallyCompose(this::unlessComplete);
  }

  private CompletableFuture<List<Unaccounted>> complete(String principal, Identity identity) {
    return unaccounted(identity)
        .thenCompose(
            lost ->
                succeed(principal)
                    .thenCompose(_ -> givesUpSavedKeys(lost))
                    .thenCompose(
                        losesKeys ->
                            Catalogue.read(ledger)
                                .thenCompose(
                                    catalogue -> prepareStreams(catalogue, identity, losesKeys))
                                .thenCompose(_ -> destroy(identity, lost, losesKeys))));
  }

  /** Another call may have finished the takeover, before this one or at any of its steps. */
  private CompletableFuture<List<Unaccounted>> unlessComplete(Throwable failure) {
    if (!(Futures.cause(failure) instanceof Refusal refusal) || refusal.retriable()) {
      return CompletableFuture.failedFuture(failure);
    }
    return node.metadata()
        .latest()
        .thenCombine(
            tables.identity(),
            (rows, identity) -> {
              if (Restoring.find(rows) != null || !tookOver(identity)) {
                throw refusal;
              }
              return List.of();
            });
  }

  /** The old cluster is fenced, so the ledger has all that it will ever say of the streams. */
  private CompletableFuture<Void> prepareStreams(
      Catalogue catalogue, Identity identity, boolean losesKeys) {
    BackupFact.OffsetEra era = OffsetEras.forTakeover(catalogue, identity);
    return requireLaterAssignments()
        .thenCompose(_ -> Catalogue.write(ledger, era))
        .thenCompose(_ -> node.metadata().latest())
        // Without that note, no later backup takes an earlier one's place. That may be readable.
        .thenCompose(
            rows ->
                (losesKeys ? Futures.done() : noteSource(catalogue, identity, rows))
                    .thenApply(_ -> rows))
        .thenCompose(
            rows -> {
              String backup = Drills.mark(rows).backup();
              Set<String> recopied = recopiedIn(rows);
              Set<String> whole =
                  QuarantineInBackups.servable(rows, keys, catalogue, backup, recopied);
              return listQuarantineKeys(
                      QuarantineInBackups.yetToBeSealed(rows, whole, catalogue, backup, recopied))
                  .thenCompose(
                      _ -> inheriting(from -> beginLastStep(from, catalogue, era.era(), whole)));
            })
        .thenCompose(this::sealNewEvents);
  }

  private Set<String> recopiedIn(Rows rows) {
    return rows.all(StreamInfo.TABLE).stream()
        .filter(stream -> QuarantineInBackups.mayCopyAgain(rows, node.streams(), keys, stream))
        .map(StreamInfo::id)
        .collect(Collectors.toSet());
  }

  private CompletableFuture<Void> noteSource(Catalogue catalogue, Identity identity, Rows rows) {
    BackupFact.Begun source = catalogue.require(Drills.mark(rows).backup());
    Set<String> restored =
        Drills.restored(rows, source).map(StreamInfo::id).collect(Collectors.toSet());
    List<String> emptied =
        source.held().stream()
            .map(BackupFact.Held::streamId)
            .filter(id -> !restored.contains(id))
            .toList();
    return Catalogue.write(
        ledger, new BackupFact.RestoredFrom(identity.epoch(), source.backup(), emptied));
  }

  private CompletableFuture<?> listQuarantineKeys(List<StreamInfo> streams) {
    return Futures.all(
        streams.stream()
            .map(stream -> quarantines.declare(stream.id(), quarantines.currentKey(stream.id())))
            .toList());
  }

  private CompletableFuture<Void> requireLaterAssignments() {
    return LaterAssignments.all(ledger)
        .thenAcceptBoth(
            node.metadata().latest(),
            (notes, rows) -> {
              if (LaterAssignments.areLacked(rows, notes)) {
                throw Refusal.conflict("An event was assigned during the takeover. Run it again.");
              }
            });
  }

  /** Gives the streams that are masked by a later policy. */
  private static List<StreamInfo> beginLastStep(
      Metadata.Inheritance from, Catalogue catalogue, long era, Set<String> servable) {
    MetadataEdit tx = from.tx();
    Restoring drill = Drills.mark(tx);
    if (DrillWatch.lacksAny(tx, catalogue.laterPolicies(catalogue.require(drill.backup())))) {
      throw Refusal.conflict("A stream was given a policy during the takeover. Run it again.");
    }
    new Restoring(drill.backup(), false, drill.loaded(), true, drill.drill(), drill.recoveries())
        .saveIn(tx);
    Succession.updateStreams(tx, from.old(), catalogue);
    List<StreamInfo> streams =
        tx.all(StreamInfo.TABLE).stream().filter(Backups::worthSaving).toList();
    streams.forEach(stream -> LostOffsets.mark(tx, stream.id(), era));
    QuarantineInBackups.withhold(tx, servable);
    QuarantineInBackups.noteUnknown(tx, catalogue, drill.backup());
    UsedOffsets.addForEveryName(tx, era * LostOffsets.SKIP);
    return streams.stream().filter(StreamInfo::migrating).toList();
  }

  /** The old cluster may have been sealing by those policies, so nothing is stored by less. */
  private CompletableFuture<Void> sealNewEvents(List<StreamInfo> streams) {
    return Repeat.forEach(
            node.env().threads().live(),
            streams,
            stream ->
                node.admin()
                    .call(
                        "takeover", MigrationRoutes.WRITERS, new MigrationRoutes.Of(stream.name())))
        .thenCompose(
            _ ->
                Repeat.until(
                    node.env().threads().controlLoop(),
                    SEALING_WAIT,
                    () -> streams.stream().allMatch(this::sealsNewEvents),
                    "Some partitions don't yet seal new events. Run the takeover again."));
  }

  private boolean sealsNewEvents(StreamInfo stream) {
    Migration migration = Migration.find(node.metadata().image(), stream.id());
    return migration != null && !migration.stage().isBefore(Stage.MARKED);
  }

  private CompletableFuture<List<Unaccounted>> destroy(
      Identity identity, List<Unaccounted> lost, boolean losesKeys) {
    var takenOver =
        new BackupFact.TakenOver(identity.epoch(), lost.stream().map(Unaccounted::keys).toList());
    return Catalogue.write(ledger, takenOver)
        .thenCompose(
            _ ->
                Futures.all(
                    lost.stream()
                        .map(
                            slots ->
                                ledger.destroySlots(
                                    slots.shard(), slots.fromSlot(), slots.toSlot()))
                        .toList()))
        .thenCompose(_ -> secrets.living())
        .thenCompose(
            living -> inheritingImports(from -> secrets.among(living, from.tx(), from.old())))
        .thenCompose(secrets::destroy)
        .thenCompose(_ -> drills.end(identity))
        .thenCompose(_ -> makeLastEdit(losesKeys))
        .thenCompose(_ -> node.metadata().awaitSpread())
        .thenApply(_ -> lost);
  }

  /** Every takeover gives slots up. Restored events can lose only keys that a backup had. */
  private CompletableFuture<Boolean> givesUpSavedKeys(List<Unaccounted> lost) {
    long kept = lost.stream().mapToLong(Unaccounted::keys).sum();
    String backup = Drills.mark(node.metadata().image()).backup();
    return Catalogue.read(ledger)
        .thenCombine(
            new KeyGaps(node, tables).exist(),
            (catalogue, hasGaps) -> {
              int epoch = catalogue.require(backup).epoch();
              return hasGaps
                  || catalogue.all(BackupFact.Done.class).stream()
                      .filter(done -> done.keyRows() > kept)
                      .anyMatch(done -> catalogue.require(done.backup()).epoch() >= epoch);
            });
  }

  private CompletableFuture<?> makeLastEdit(boolean losesKeys) {
    return LaterAssignments.all(ledger)
        .thenCompose(
            assigned ->
                inheritingImports(
                    from -> {
                      LaterAssignments.inherit(from.tx(), from.old(), assigned);
                      HistoryDay.inheritPromotions(from.tx(), from.old());
                      imports.inherit(from.tx(), from.old());
                      if (losesKeys) {
                        imports.keysAreGivenUp(from.tx());
                      }
                      OrphanedSecrets.noteNoneLeft(from.tx());
                      Restoring.remove(from.tx());
                      return true;
                    }));
  }

  static boolean tookOver(Identity identity) {
    return identity.owner() && identity.epoch() > 0;
  }
}
