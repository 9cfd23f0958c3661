package io.shredlog.backup.server;

import io.shredlog.backup.api.BackupInfo;
import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.backup.api.Manifest.Outline;
import io.shredlog.backup.api.Manifest.SavedStream;
import io.shredlog.backup.server.BackupFact.Begun;
import io.shredlog.backup.server.BackupFact.Held;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.admin.OffsetRoutes;
import io.shredlog.cluster.marks.CarriedRows;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.cluster.readers.Recipients;
import io.shredlog.env.Futures;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.keeper.Identity;
import io.shredlog.keeper.Ledger;
import io.shredlog.keyshards.Keys;
import io.shredlog.migration.model.MisplacedValues;
import io.shredlog.migration.upgrade.SecondSearch;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The life of a backup in the ledger: begun, finished, checked and revoked. */
final class Backups {
  private static final DateTimeFormatter ID_TIME =
      DateTimeFormatter.ofPattern("uuuuMMdd-HHmmss-SSS").withZone(ZoneOffset.UTC);

  private static final Duration SWEEP_WAIT = Duration.ofSeconds(5);

  private final NodeContext node;
  private final Keys keys;
  private final Ledger ledger;
  private final ChunkCipher cipher;
  private final BackupCopies copies;
  private final Revoker revoker;
  private final CarriedRows imports;

  Backups(
      NodeContext node,
      Keys keys,
      ChunkCipher cipher,
      BackupCopies copies,
      Revoker revoker,
      CarriedRows imports) {
    this.imports = imports;
    this.revoker = revoker;
    this.node = node;
    this.keys = keys;
    this.ledger = keys.tables().ledger();
    this.cipher = cipher;
    this.copies = copies;
  }

  /**
   * A destination's ids sort in the order that its backups began, whatever the nodes' clocks say.
   * They are drawn apart from {@link #begin}, so that it can be repeated.
   */
  BackupRoutes.Of newId(@Nullable String after) {
    long millis = now();
    if (after != null) {
      millis = Math.max(millis, timeOf(after).toEpochMilli() + 1);
    }
    return new BackupRoutes.Of(
        ID_TIME.format(Instant.ofEpochMilli(millis)) + node.env().entropy().hex(2));
  }

  private long now() {
    return node.time().stamp().orElseGet(node.time()::bestGuess);
  }

  private static Instant timeOf(String id) {
    try {
      return Instant.from(ID_TIME.parse(id.replaceFirst("\\p{XDigit}{4}$", "")));
    } catch (DateTimeException _) {
      throw Refusal.invalid(
          "The last name in the destination's backups folder is not a backup's id. Move that file away.");
    }
  }

  CompletableFuture<Outline> begin(String principal, BackupRoutes.Begin request) {
    if (keys.readOnly()) {
      throw Refusal.conflict(
          "This cluster is a drill, or was taken over. Back up the one that owns the keepers.");
    }
    if (!request.backup().matches(BackupRoutes.ID_PATTERN)) {
      throw Refusal.invalid("That is not a backup's id. Get one from backup/new-id.");
    }
    var identity = keys.tables().identity();
    var offsets = node.admin().call(principal, OffsetRoutes.LIST, Nothing.NOTHING);
    var catalogue = Catalogue.read(ledger);
    var unused = catalogue.thenAccept(known -> known.requireOpen(request.backup()));
    return CompletableFuture.allOf(identity, offsets, unused)
        .thenCompose(_ -> node.metadata().latest())
        // A takeover gives each name to the stream that has it in the keepers' copy.
        .thenCompose(image -> node.metadata().awaitSavedByKeepers().thenApply(_ -> image))
        .thenCompose(
            image ->
                begin(
                    request,
                    identity.resultNow(),
                    offsets.resultNow(),
                    new StreamNotes(catalogue.resultNow(), image)));
  }

  CompletableFuture<BackupInfo> finish(BackupRoutes.Finish finish) {
    var done =
        new BackupFact.Done(
            finish.backup(), finish.manifestSha256(), finish.bytes(), finish.keyRows());
    return node.metadata()
        .latest()
        .thenCompose(_ -> Catalogue.read(ledger))
        .thenAcceptBoth(
            keys.tables().identity(),
            (catalogue, identity) -> {
              if (!catalogue.has(done)) {
                Begun begun = catalogue.require(finish.backup());
                catalogue.requireOpen(begun.backup());
                if (begun.epoch() != identity.epoch()) {
                  throw BackupRoutes.overtaken("Key shards were recovered during the backup.");
                }
                requireNoRecovery(begun, node.metadata().image());
              }
            })
        .thenCompose(_ -> Catalogue.write(ledger, done))
        .thenCompose(_ -> trySweep())
        .thenCompose(_ -> Catalogue.read(ledger))
        .thenApply(catalogue -> info(catalogue, finish.backup()));
  }

  /** Its chunks may be of two logs, and it may lack events that earlier backups have. */
  private static void requireNoRecovery(Begun backup, Rows rows) {
    for (StreamInfo stream : rows.all(StreamInfo.TABLE)) {
      if (backup.recoveries() != null
          && Recoveries.cameSince(backup.recoveries(), rows, stream)
          && backup.copyOf(stream.id()).isPresent()) {
        throw BackupRoutes.overtaken(
            "A partition of '%s' was recovered during the backup.".formatted(stream.name()));
      }
    }
  }

  /** The backup is complete whatever comes of this, and the controller does what is left. */
  private CompletableFuture<Void> trySweep() {
    return node.env()
        .threads()
        .controlLoop()
        .within(SWEEP_WAIT, revoker.sweep(), "")
        .exceptionally(_ -> null);
  }

  CompletableFuture<PlaintextCopy[]> copies() {
    return node.metadata()
        .latest()
        .thenApply(image -> image.all(PlaintextCopy.TABLE).toArray(PlaintextCopy[]::new));
  }

  CompletableFuture<BackupRoutes.Feeds> feeds() {
    return node.metadata()
        .latest()
        .thenApply(
            rows -> {
              var feeds = new TreeMap<String, byte[]>();
              rows.all(StreamInfo.TABLE)
                  .forEach(one -> feeds.compute(one.id(), (_, _) -> imports.save(rows, one)));
              return new BackupRoutes.Feeds(feeds);
            });
  }

  CompletableFuture<BackupInfo[]> list() {
    return Catalogue.read(ledger)
        .thenApply(
            catalogue ->
                catalogue.all(Begun.class).stream()
                    .sorted(Comparator.comparingLong(Begun::createdAtMillis))
                    .map(backup -> catalogue.info(backup, node.metadata().image()))
                    .toArray(BackupInfo[]::new));
  }

  CompletableFuture<BackupRoutes.Standing> check(BackupRoutes.Claim claim) {
    return Catalogue.read(ledger)
        .thenCombine(
            keys.tables().identity(),
            (catalogue, identity) -> catalogue.check(claim, identity, node.metadata().image()));
  }

  CompletableFuture<BackupInfo> noteSound(BackupRoutes.StreamIn stream) {
    return Catalogue.read(ledger)
        .thenAccept(
            catalogue -> {
              if (catalogue.require(stream.backup()).held().stream()
                  .noneMatch(held -> held.streamId().equals(stream.streamId()))) {
                throw Refusal.notFound("Backup " + stream.backup() + " has no such stream.");
              }
            })
        .thenCompose(
            _ ->
                Catalogue.write(
                    ledger,
                    BackupFact.Sound.by(
                        SecondSearch.rulesIn(node.metadata().image()),
                        stream.backup(),
                        stream.streamId())))
        .thenCompose(_ -> copies.settle())
        .thenApply(catalogue -> info(catalogue, stream.backup()));
  }

  CompletableFuture<BackupInfo> revoke(String id) {
    return Catalogue.read(ledger)
        .thenApply(catalogue -> catalogue.require(id))
        .thenCompose(revoker::revoke)
        .thenCompose(_ -> Catalogue.write(ledger, new BackupFact.Revoked(id)))
        .thenCompose(_ -> copies.settle())
        .thenApply(catalogue -> info(catalogue, id));
  }

  private CompletableFuture<Outline> begin(
      BackupRoutes.Begin request,
      Identity identity,
      OffsetRoutes.Committed[] offsets,
      StreamNotes notes) {
    Rows image = notes.rows();
    request.skipStreams().forEach(name -> StreamInfo.require(image, name));
    List<StreamInfo> streams =
        image.all(StreamInfo.TABLE).stream()
            .filter(Backups::worthSaving)
            .filter(stream -> !request.skipStreams().contains(stream.name()))
            .toList();
    List<String> names = streams.stream().map(StreamInfo::name).toList();
    long now = now();
    String id = request.backup();
    List<Held> held = streams.stream().map(notes::held).toList();
    List<BackupFact> due = streams.stream().flatMap(s -> notes.due(s, List.of()).stream()).toList();
    // After a takeover or a recovery, the same streams may have other events at the same offsets.
    Outline earlier = request.parent();
    Outline parent =
        earlier != null
                && earlier.clusterId().equals(node.settings().clusterId())
                && earlier.epoch() == identity.epoch()
            ? earlier
            : null;
    // No secret, and so no chunk, exists until erasures know to wait for this backup.
    var begun =
        new Begun(
            id, now, request.destination(), identity.epoch(), held, Recoveries.of(image, streams));
    return Beginnings.claim(ledger, begun)
        .thenCompose(_ -> Catalogue.write(ledger, due))
        .thenCompose(
            _ ->
                Catalogue.write(
                    ledger,
                    QuarantineInBackups.factsOf(id, node.settings().clusterId(), image, streams)))
        .thenCompose(_ -> Catalogue.write(ledger, begun))
        .thenCompose(_ -> copies.review())
        .thenCompose(
            _ -> Futures.all(streams.stream().map(s -> save(id, s, parent, notes)).toList()))
        .thenApply(
            saved ->
                new Outline(
                    id,
                    now,
                    node.settings().clusterId(),
                    identity.registryId(),
                    identity.epoch(),
                    identity.shards(),
                    saved,
                    streams.stream().flatMap(s -> ConsumerInfo.of(image, s).stream()).toList(),
                    Arrays.stream(offsets).filter(o -> names.contains(o.stream())).toList(),
                    request.skipStreams(),
                    List.copyOf(Recipients.of(image))));
  }

  /** A chunk that lived on in a later backup would outlast one that must be revoked. */
  private CompletableFuture<SavedStream> save(
      String id, StreamInfo stream, @Nullable Outline parent, StreamNotes notes) {
    byte[] feed = imports.save(notes.rows(), stream);

    boolean sound = MisplacedValues.isSoundToBackUp(notes.rows(), stream);
    boolean sharing =
        parent != null
            && notes.catalogue().holdsAlike(parent.id(), notes.held(stream), notes.rows())
            && parent.streams().stream().anyMatch(one -> one.info().id().equals(stream.id()));
    return cipher
        .newKey(id, stream.id())
        .thenApply(key -> new SavedStream(stream, key, false, sharing ? true : null, feed, sound));
  }

  /** The cluster's own streams are rebuilt from the ledger, and expire. */
  static boolean worthSaving(StreamInfo stream) {
    return !stream.name().startsWith(StreamInfo.OWN_PREFIX);
  }

  private BackupInfo info(Catalogue catalogue, String id) {
    return catalogue.info(catalogue.require(id), node.metadata().image());
  }
}
