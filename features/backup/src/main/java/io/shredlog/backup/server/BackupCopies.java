package io.shredlog.backup.server;

import io.shredlog.backup.server.BackupFact.Begun;
import io.shredlog.backup.server.BackupFact.Held;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.health.LogDuty;
import io.shredlog.cluster.streams.StreamCatalog;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Timer;
import io.shredlog.keeper.Ledger;
import io.shredlog.keyshards.Keys;
import io.shredlog.keyshards.Restoring;
import io.shredlog.migration.model.Migration;
import io.shredlog.migration.model.MisplacedValues;
import io.shredlog.migration.model.SavedAssignment;
import io.shredlog.partitions.quarantine.Quarantines;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Keeps the list of plaintext copies, which erasures wait for, true to the ledger's backups and
 * drills. A backup is listed before it exists, and leaves the list only after its secret is
 * destroyed. A drill is listed once a policy makes it plaintext, until it is written off.
 */
final class BackupCopies {
  static final String KIND = PlaintextCopy.BACKUP;
  static final String DRILL = "drill";

  /** Ends the id of a copy that is listed only until its backup has been searched. */
  private static final String UNSEARCHED = "-unsearched";

  private static final Duration LOOK_EVERY = Duration.ofMillis(100);

  private final NodeContext node;
  private final Keys keys;
  private final Ledger ledger;
  private boolean reviewing;
  private long reviewedVersion;

  BackupCopies(NodeContext node, Keys keys) {
    this.node = node;
    this.keys = keys;
    this.ledger = keys.tables().ledger();
  }

  /** Has the account kept under review. A review that fails is simply repeated. */
  void start() {
    Loop loop = node.env().threads().controlLoop();
    LogDuty.start(node, loop, () -> keepReviewing(loop));
  }

  /**
   * Notes the changes to streams that have overtaken backups. The list is settled before and after.
   */
  CompletableFuture<Void> review() {
    return settle()
        .thenCompose(this::noteStreams)
        .thenApply(catalogue -> new StreamNotes(catalogue, node.metadata().image()))
        .thenCompose(notes -> LaterAssignments.note(ledger, notes).thenApply(_ -> notes))
        .thenComposeAsync(new HistoryDays(node, ledger)::note, node.env().threads().bulk());
  }

  /** Brings the list into line with the ledger as it is now. */
  CompletableFuture<Catalogue> settle() {
    return Catalogue.read(ledger)
        .thenCompose(
            catalogue ->
                node.metadata().update(tx -> list(catalogue, tx)).thenApply(_ -> catalogue));
  }

  /** Takes what has been revoked, or found sound, off the list. */
  CompletableFuture<Void> unlistSettled(Catalogue catalogue) {
    return settled(catalogue, node.metadata().image()).isEmpty()
        ? Futures.done()
        : node.metadata()
            .update(tx -> settled(catalogue, tx).forEach(id -> PlaintextCopy.remove(tx, id)));
  }

  /** The ids of such rows. No later fact lists one again, so an old catalogue will do. */
  private static List<String> settled(Catalogue catalogue, Rows rows) {
    var ids = new ArrayList<String>();
    for (Begun backup : catalogue.all(Begun.class)) {
      for (Held held : backup.held()) {
        boolean revoked = catalogue.revoked(backup, held);
        if (revoked) {
          ids.add(idOf(backup, held));
        }
        if (revoked || !catalogue.isUnsearched(backup.backup(), held, rows)) {
          ids.add(idOf(backup, held) + UNSEARCHED);
        }
      }
    }
    for (BackupFact.Drill drill : catalogue.all(BackupFact.Drill.class)) {
      drill.held().stream()
          .filter(held -> !catalogue.isUnsearched(drill.backup(), held, rows))
          .forEach(held -> ids.add(idOf(drill, held) + UNSEARCHED));
    }
    return ids.stream().filter(id -> rows.get(PlaintextCopy.TABLE, id) != null).toList();
  }

  private static String idOf(BackupFact.Drill drill, Held held) {
    return idOfDrill(drill.cluster(), held.streamId());
  }

  /** What the ids of a drill's rows for one stream start with. */
  static String idOfDrill(String cluster, String streamId) {
    return drillPrefix(cluster) + streamId.substring(0, 8);
  }

  private static String idOf(Begun backup, Held held) {
    return PlaintextCopy.idOfBackup(backup.backup(), held.streamId());
  }

  /** Only a change to a stream, or a new backup, gives a review anything to do. */
  private Timer keepReviewing(Loop loop) {
    reviewedVersion = -1;
    return loop.every(
        LOOK_EVERY,
        () -> {
          Image image = node.metadata().image();
          long version =
              Stream.of(
                      StreamInfo.TABLE,
                      MisplacedValues.TABLE,
                      SavedAssignment.TABLE,
                      Migration.TABLE)
                  .mapToLong(image::versionOf)
                  .reduce(Quarantines.versionOfAssignments(image), Math::max);
          if (!reviewing && version != reviewedVersion && keys.leased() && !keys.readOnly()) {
            reviewing = true;
            loop.when(
                node.alarms().watch("review which backups hold plaintext", review()),
                _ -> reviewed(version),
                _ -> reviewed(-1));
          }
        });
  }

  private void reviewed(long streamsVersion) {
    reviewing = false;
    reviewedVersion = streamsVersion;
  }

  /** It looks again after writing, since its note may have replaced another node's newer one. */
  private CompletableFuture<Catalogue> noteStreams(Catalogue catalogue) {
    return node.metadata()
        .latest()
        .thenCompose(rows -> reclassify(new StreamNotes(catalogue, rows)))
        .thenApplyAsync(StreamNotes::due, node.env().threads().bulk())
        .thenCompose(
            due ->
                due.isEmpty()
                    ? CompletableFuture.completedFuture(catalogue)
                    : Catalogue.write(ledger, due)
                        .thenCompose(_ -> settle())
                        .thenCompose(this::noteStreams));
  }

  private CompletableFuture<StreamNotes> reclassify(StreamNotes notes) {
    return notes.misclassified().isEmpty()
        ? CompletableFuture.completedFuture(notes)
        : node.metadata()
            .update(
                tx ->
                    new StreamNotes(notes.catalogue(), tx)
                        .misclassified()
                        .forEach(
                            stream ->
                                StreamCatalog.classify(tx, stream, StreamInfo.Contents.PLAINTEXT)))
            .thenApply(_ -> notes);
  }

  /** What the ids of a drill's rows start with. */
  static String drillPrefix(String cluster) {
    return DRILL + "-" + cluster + "-";
  }

  private void list(Catalogue catalogue, MetadataEdit tx) {
    settled(catalogue, tx).forEach(id -> PlaintextCopy.remove(tx, id));
    listBackups(catalogue, tx);
    Restoring own = Restoring.find(tx);
    if (own == null) {
      BorrowedPolicies.list(tx, catalogue);
    }
    for (BackupFact.Drill drill : catalogue.all(BackupFact.Drill.class)) {
      // A drill that is taking over lists its disks one by one.
      if (own == null || !drill.cluster().equals(own.nameIn(node.settings().clusterId()))) {
        listDrill(catalogue, drill, tx);
      }
    }
  }

  private static void listDrill(Catalogue catalogue, BackupFact.Drill drill, MetadataEdit tx) {
    for (Held held : drill.held()) {
      String what = "cluster %s, a drill of backup %s".formatted(drill.cluster(), drill.backup());
      if (catalogue.plaintext(held, tx)) {
        String why =
            ", with fields of '%s' that have since become personal".formatted(held.stream());
        listOnce(tx, idOf(drill, held), DRILL, what + why, held);
      } else if (catalogue.awaitsSearch(drill.backup(), held, tx)) {
        String why =
            ", until `shredlog backup verify` finds that backup's '%s' sound, or it is written off"
                .formatted(held.stream());
        listOnce(tx, idOf(drill, held) + UNSEARCHED, DRILL, what + why, held);
      }
    }
  }

  private static void listBackups(Catalogue catalogue, MetadataEdit tx) {
    for (Begun backup : catalogue.all(Begun.class)) {
      for (Held held : backup.held()) {
        if (catalogue.revoked(backup, held)) {
          continue;
        }
        String what =
            "backup %s of stream '%s' at %s"
                .formatted(backup.backup(), held.stream(), backup.destination());
        String revoke = "`shredlog backup revoke %s`".formatted(backup.backup());
        if (catalogue.plaintext(held, tx)) {
          listOnce(tx, idOf(backup, held), KIND, what + ", until " + revoke, held);
        } else if (catalogue.awaitsSearch(backup.backup(), held, tx)) {
          String why =
              ", which an earlier release may have sealed wrongly, until `shredlog backup verify` finds it sound, or ";
          listOnce(tx, idOf(backup, held) + UNSEARCHED, KIND, what + why + revoke, held);
        }
      }
    }
  }

  private static void listOnce(
      MetadataEdit tx, String id, String kind, String description, Held held) {
    if (tx.get(PlaintextCopy.TABLE, id) == null) {
      PlaintextCopy.of(id, kind, description, held.stream()).saveIn(tx);
    }
  }
}
