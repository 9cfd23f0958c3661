package io.shredlog.backup.server;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.RestoreGuard;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Refusal;
import io.shredlog.keeper.Ledger;
import io.shredlog.keyshards.Keys;
import io.shredlog.keyshards.Restoring;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Lets a drill's node serve only while the ledger has lately told it that the drill has every
 * stream's policy. Without one it could not mask erased people's values in the fields that are now
 * personal.
 */
final class DrillWatch implements RestoreGuard {
  private static final Duration PERIOD = Duration.ofMillis(500);

  /** Shorter than a lease, so a node that is cut off stops before erasures go on without it. */
  private static final Duration TRUSTED_FOR = Duration.ofSeconds(3);

  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final Alarm CUT_OFF =
      Alarm.of(
          "drill-cut-off",
          "A node of this drill can't ask the keepers about new policies, so it serves nothing."
              + " Check its network to them.");

  /**
   * What had come since the backup, by stream id.
   *
   * @param unassigned the streams in which no event had been assigned out of quarantine
   */
  private record Look(
      long askedAtNanos,
      Map<String, String> policies,
      Map<String, String> amendments,
      Set<String> migrated,
      Set<String> unassigned,
      List<LaterAssignments.Note> assignments) {
    static Look at(
        long nanos, Catalogue catalogue, String backup, List<LaterAssignments.Note> assignments) {
      BackupFact.Begun begun = catalogue.require(backup);
      return new Look(
          nanos,
          catalogue.laterPolicies(begun),
          catalogue.amendedPolicies(begun),
          begun.held().stream()
              .filter(catalogue::isMigratedSince)
              .map(BackupFact.Held::streamId)
              .collect(Collectors.toSet()),
          QuarantineInBackups.unassignedSince(catalogue, backup),
          assignments);
    }

    boolean outdates(Rows rows) {
      return lacksAny(rows, policies) || LaterAssignments.areLacked(rows, assignments);
    }
  }

  private final NodeContext node;
  private final Keys keys;
  private final BackupCopies copies;
  private final Loop loop;
  private volatile @Nullable Look last;
  private boolean looking;
  private long calmAtNanos;

  DrillWatch(NodeContext node, Keys keys, BackupCopies copies) {
    this.copies = copies;
    this.node = node;
    this.keys = keys;
    this.loop = node.env().threads().controlLoop();
    calmAtNanos = nanos();
  }

  void start() {
    node.streams().guardRestores(this);
    loop.every(PERIOD, this::look);
  }

  @Override
  public boolean hidesStreams() {
    Rows rows = node.metadata().image();
    Restoring drill = Restoring.find(rows);
    if (drill == null) {
      return awaitsRestore(rows);
    }
    Look look = last;
    return drill.loading()
        || look == null
        || nanos() - look.askedAtNanos > TRUSTED_FOR.toNanos()
        || !keys.leased()
        || look.outdates(rows);
  }

  @Override
  public boolean withholdsQuarantine(String streamId) {
    Image rows = node.metadata().image();
    if (Restoring.find(rows) == null) {
      return rows.sizeOf(QuarantineInBackups.WITHHELD) > 0
          && QuarantineInBackups.isWithheld(rows, streamId);
    }
    Look look = last;
    StreamInfo stream = StreamInfo.withId(rows, streamId);
    if (look == null
        || stream == null
        || !look.unassigned.contains(streamId)
        || QuarantineInBackups.mayRevive(keys, stream)) {
      return true;
    }
    String amended = look.amendments.get(streamId);
    return amended != null && !amended.equals(stream.policy());
  }

  @Override
  public boolean predatesMigration(String streamId) {
    Look look = last;
    return isDrill(node.metadata().image()) && (look == null || look.migrated.contains(streamId));
  }

  @Override
  public boolean isDrill(Rows rows) {
    return Restoring.find(rows) != null;
  }

  @Override
  public void requireChangeable(Rows rows) {
    if (isDrill(rows)) {
      throw Refusal.conflict(
          "This cluster is a drill, and keeps its streams as the backup has them. Take over first, or delete the drill.");
    }
  }

  @Override
  public void requireMigratable(Rows rows, StreamInfo stream) {
    QuarantineInBackups.requireKnownOwners(rows, stream);
  }

  @Override
  public void requireChangeableUnlessLoading(Rows rows) {
    if (!Restoring.isLoading(rows)) {
      requireChangeable(rows);
    }
  }

  @Override
  public CompletableFuture<Void> requireBackupWithoutQuarantine(Rows rows, StreamInfo stream) {
    if (QuarantineInBackups.mayCopyAgain(rows, node.streams(), keys, stream)
        && QuarantineInBackups.isWithheld(rows, stream.id())) {
      throw Refusal.conflict(
          "Since the takeover, the import of '%s' may yet copy events that were destroyed. Promote the stream first."
              .formatted(stream.name()));
    }
    return Catalogue.read(keys.tables().ledger())
        .thenAccept(
            catalogue -> {
              QuarantineInBackups.requireCurrent(
                  catalogue, node.settings().clusterId(), rows, stream);
              QuarantineInBackups.requireNoneFromBefore(catalogue, rows, stream);
            });
  }

  @Override
  public CompletableFuture<?> noteAssignments() {
    Ledger ledger = keys.tables().ledger();
    return Catalogue.read(ledger)
        .thenCombine(node.metadata().latest(), StreamNotes::new)
        .thenCompose(
            notes ->
                CompletableFuture.allOf(
                    node.metadata().awaitSavedByKeepers(),
                    LaterAssignments.note(ledger, notes),
                    Catalogue.write(
                        ledger,
                        List.<BackupFact>copyOf(
                            QuarantineInBackups.due(notes.catalogue(), notes.rows())))));
  }

  @Override
  public CompletableFuture<?> noteRetention(String streamId) {
    if (keys.readOnly()) {
      return Futures.done();
    }
    Ledger ledger = keys.tables().ledger();
    CompletableFuture<?> noted =
        Catalogue.read(ledger)
            .thenCombine(node.metadata().latest(), StreamNotes::new)
            .thenCompose(notes -> Catalogue.write(ledger, notes.dueRetention(streamId)));
    return awaitNote(noted, "retention");
  }

  @Override
  public CompletableFuture<?> notePolicies() {
    return keys.readOnly() || Restoring.find(node.metadata().image()) != null
        ? Futures.done()
        : awaitNote(copies.review(), "policy or classification");
  }

  @Override
  public CompletableFuture<Set<String>> drillReaders(Rows rows) {
    return new DrillReaders(keys.tables().ledger()).named(rows);
  }

  @Override
  public CompletableFuture<Boolean> forgetDrillReader(String name) {
    return new DrillReaders(keys.tables().ledger()).forget(name);
  }

  private CompletableFuture<?> awaitNote(CompletableFuture<?> noted, String what) {
    return loop.within(PATIENCE, noted, "")
        .exceptionally(
            _ -> {
              throw Refusal.timedOut(
                  "The %s is in force, but the keepers have not noted it, so a takeover would go back to a backup's. Run this again once they answer."
                      .formatted(what));
            });
  }

  /** Whether a stream is not masked by its policy among those. */
  static boolean lacksAny(Rows rows, Map<String, String> policies) {
    return !policies.isEmpty()
        && rows.all(StreamInfo.TABLE).stream()
            .filter(stream -> !LastStreams.isEmptied(rows, stream.id()))
            .anyMatch(stream -> lacks(stream, policies.get(stream.id())));
  }

  private static boolean lacks(StreamInfo stream, @Nullable String policy) {
    return policy != null && !(stream.migrating() && policy.equals(stream.policy()));
  }

  /** A group that asked now would be told that it has no offsets. */
  private boolean awaitsRestore(Rows rows) {
    return !node.settings().borrowedKeepers().isEmpty()
        && (keys.readOnly() || !keys.leased())
        && rows.all(StreamInfo.TABLE).stream().noneMatch(Backups::worthSaving);
  }

  private void look() {
    Restoring drill = Restoring.find(node.metadata().image());
    long now = nanos();
    if (drill == null) {
      calmAtNanos = now;
      return;
    }
    if (now - calmAtNanos > PATIENCE.toNanos()) {
      node.alarms().raise(CUT_OFF, TRUSTED_FOR);
    }
    if (!looking) {
      looking = true;
      loop.when(
          Catalogue.read(keys.tables().ledger())
              .thenCombine(
                  LaterAssignments.all(keys.tables().ledger()),
                  (catalogue, notes) -> Look.at(now, catalogue, drill.backup(), notes)),
          this::saw,
          _ -> looking = false);
    }
  }

  private void saw(Look look) {
    looking = false;
    last = look;
    calmAtNanos = nanos();
    Rows rows = node.metadata().image();
    Restoring drill = Restoring.find(rows);
    if (drill != null && !drill.loading() && look.outdates(rows)) {
      node.alarms().raise(outdated(drill), TRUSTED_FOR);
    }
  }

  private static Alarm outdated(Restoring drill) {
    return Alarm.of(
        "drill-outdated",
        "A stream has had a new policy or an assignment since this drill was restored, so the drill serves nothing. Run `shredlog backup restore --id %s` on it again, or delete it."
            .formatted(drill.backup()));
  }

  private long nanos() {
    return node.env().clock().nanos();
  }
}
