package io.shredlog.backup.server;

import io.shredlog.backup.api.Manifest.SavedStream;
import io.shredlog.backup.api.PartitionRestoreRoutes;
import io.shredlog.backup.api.PartitionRestoreRoutes.Begun;
import io.shredlog.backup.api.PartitionRestoreRoutes.Opening;
import io.shredlog.backup.api.PartitionRestoreRoutes.Source;
import io.shredlog.backup.server.BackupFact.Held;
import io.shredlog.backup.server.BackupFact.OffsetEra;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.RestoredPartition;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.cluster.marks.SavedOffset;
import io.shredlog.cluster.recovery.PartitionRecovery;
import io.shredlog.cluster.recovery.PartitionRecovery.Survey;
import io.shredlog.cluster.recovery.RecoveryCount;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.keeper.Identity;
import io.shredlog.keyshards.KeyTables;
import io.shredlog.keyshards.Restoring;
import io.shredlog.migration.model.Migration;
import io.shredlog.migration.model.SavedAssignment;
import io.shredlog.migration.model.Stage;
import io.shredlog.raft.GroupId;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Brings one partition back in place. It is recovered with an empty log, which takes its stream's
 * migrations as any recovered partition does, and then the backup is loaded into that.
 *
 * <p>Invariant: what is loaded is sealed as the stream would seal it today, under keys that every
 * erasure reaches. Any other backup is refused. See journal/restoring-one-partition.md.
 */
final class PartitionRestores {
  private static final String WAYS_OUT =
      " Without a backup that fits, use a takeover, or delete the stream.";

  private final NodeContext node;
  private final KeyTables tables;
  private final PartitionRecovery recovery;

  PartitionRestores(NodeContext node, KeyTables tables) {
    this.node = node;
    this.tables = tables;
    this.recovery = new PartitionRecovery(node);
  }

  void serve() {
    node.admin()
        .serve(
            PartitionRestoreRoutes.CHECK,
            (_, source) -> plan(source).thenApply(_ -> Nothing.NOTHING));
    node.admin()
        .serve(
            PartitionRestoreRoutes.BEGIN,
            (by, source) -> plan(source).thenCompose(plan -> begin(by, plan)));
    node.admin().serve(PartitionRestoreRoutes.OPEN, (_, opening) -> open(opening));
  }

  /** The rows are from before the survey. */
  private record Plan(
      Source source, Catalogue catalogue, Identity identity, Rows rows, Survey survey) {}

  private CompletableFuture<Plan> plan(Source source) {
    return node.metadata()
        .witnessed()
        .thenCompose(_ -> Catalogue.read(tables.ledger()))
        .thenCompose(
            catalogue ->
                tables
                    .identity()
                    .thenCompose(
                        identity -> {
                          Rows rows = node.metadata().image();
                          StreamInfo stream = requireFits(rows, source, catalogue, identity);
                          return recovery
                              .surveyOnceStarted(
                                  new PartitionRecovery.Target(stream.name(), source.partition()))
                              .thenApply(
                                  survey -> new Plan(source, catalogue, identity, rows, survey));
                        }))
        .thenApply(this::requireLostOrLoading);
  }

  private Plan requireLostOrLoading(Plan plan) {
    if (PartitionRecovery.lostMajority(plan.survey)) {
      PartitionRecovery.requireAllEmpty(plan.survey);
      return plan;
    }
    var place = plan.source.place();
    String loading =
        RestoredPartition.loadingInto(
            node.metadata().image(), place.stream().info().id(), place.partition());
    if (loading == null) {
      throw Refusal.conflict(
          "The partition has a leader or a sound majority, so it needs no restore.");
    }
    if (!loading.equals(place.backup())) {
      throw Refusal.conflict(
          "The partition is being restored from backup %s, and can't load another. To go on with that one, add --id %1$s."
              .formatted(loading));
    }
    return plan;
  }

  private CompletableFuture<Begun> begin(String by, Plan plan) {
    if (!PartitionRecovery.lostMajority(plan.survey)) {
      return begun(plan, List.of());
    }
    return node.metadata()
        .transact(tx -> close(tx, by, plan))
        .thenCompose(era -> Catalogue.write(tables.ledger(), new OffsetEra(era, 0)))
        .thenCompose(_ -> node.metadata().awaitSpread())
        .thenCompose(_ -> recovery.restartEmpty(plan.survey))
        .thenCompose(doubts -> begun(plan, doubts));
  }

  private CompletableFuture<Begun> begun(Plan plan, List<String> doubts) {
    return node.metadata()
        .latest()
        .thenApply(rows -> new Begun(doubts, RecoveryCount.of(rows, plan.survey.group())));
  }

  /** Gives the era, which a takeover must pass too. */
  private long close(MetadataEdit tx, String by, Plan plan) {
    Source source = plan.source;
    StreamInfo stream = requireFits(tx, source, plan.catalogue, plan.identity);
    int partition = source.partition();
    requireStillLost(tx, plan, stream);
    long noted =
        plan.catalogue.all(OffsetEra.class).stream().mapToLong(OffsetEra::era).max().orElse(0);
    long era =
        LostOffsets.eraPast(
            tx,
            stream,
            Math.max(source.end(), noted * LostOffsets.SKIP),
            node.groups().rollbacksMet());
    new RestoredPartition(stream.id(), partition, source.backup(), era).save(tx);
    if (stream.policy() != null && stream.keptBytes() > 0) {
      SavedOffset.RESTORED.raise(tx, stream.id(), partition, source.end());
    }
    noteLostEvidence(tx, by, stream, partition);
    return OffsetEras.worthNoting(era) ? era : 0;
  }

  /** Another command may have restored or recovered the partition since the survey. */
  private static void requireStillLost(Rows rows, Plan plan, StreamInfo stream) {
    int partition = plan.source.partition();
    GroupId group = plan.survey.group();
    if (RecoveryCount.of(rows, group) != RecoveryCount.of(plan.rows, group)
        || !Objects.equals(
            RestoredPartition.find(rows, stream.id(), partition),
            RestoredPartition.find(plan.rows, stream.id(), partition))) {
      throw Refusal.unavailable("The partition has changed meanwhile. Try again.");
    }
  }

  /** A migration's counts and checksums are kept in the partitions' logs, and in no backup. */
  private void noteLostEvidence(MetadataEdit tx, String by, StreamInfo stream, int partition) {
    Migration migration = Migration.find(tx, stream.id());
    if (migration != null) {
      String what =
          "Partition %d lost its log, and is restored from a backup. The counts and checksums above now leave it out."
              .formatted(partition);
      migration.noting(new Migration.Entry(node.env().clock().epochMillis(), by, what)).saveIn(tx);
    }
  }

  private CompletableFuture<Nothing> open(Opening opening) {
    return recovery
        .surveyOnceStarted(new PartitionRecovery.Target(opening.stream(), opening.partition()))
        .thenCompose(survey -> node.metadata().update(tx -> open(tx, opening, survey)))
        .thenCompose(_ -> node.metadata().awaitSpread())
        .thenApply(_ -> Nothing.NOTHING);
  }

  /** A log loses what it has loaded only with all its replicas, or to a recovery. */
  private static void open(MetadataEdit tx, Opening opening, Survey survey) {
    StreamInfo stream = StreamInfo.require(tx, opening.stream());
    RestoredPartition row = RestoredPartition.find(tx, stream.id(), opening.partition());
    if (row == null) {
      throw Refusal.conflict("No restore of that partition has begun.");
    }
    Long loadedAfter = opening.recovery();
    if (survey.best() == null
        || (loadedAfter != null && loadedAfter != RecoveryCount.of(tx, survey.group()))) {
      throw Refusal.conflict(
          "The partition has been lost or recovered since its restore began. Run the restore again.");
    }
    row.loaded().save(tx);
  }

  private StreamInfo requireFits(Rows rows, Source source, Catalogue catalogue, Identity identity) {
    if (Restoring.find(rows) != null || !identity.owner()) {
      throw Refusal.conflict(
          "Only the cluster that owns the keepers restores a partition. Make a drill afresh.");
    }
    SavedStream saved = source.saved();
    StreamInfo stream = StreamInfo.require(rows, source.stream());
    String backup = source.claim().backup();
    catalogue.check(source.claim(), identity, rows).info().requireReadable(List.of(stream.name()));
    Held held =
        catalogue.require(backup).held().stream()
            .filter(one -> one.streamId().equals(stream.id()))
            .findAny()
            .filter(_ -> saved.info().id().equals(stream.id()))
            .filter(_ -> source.backup().equals(backup))
            .orElseThrow(() -> misfit(source, "has an earlier stream of that name"));
    Migration migration = Migration.find(rows, stream.id());
    if (stream.migrating() || (migration != null && migration.stage() != Stage.RETIRED)) {
      throw Refusal.conflict(
          "Stream '%s' is being migrated, so a partition can't be restored in place. Use a takeover, or delete the stream."
              .formatted(stream.name()));
    }
    if (!source.clusterId().equals(node.settings().clusterId())) {
      throw misfit(source, "is from before this cluster's takeover");
    }
    requireNoHiddenPlaintext(source, stream, held, catalogue.plaintext(held, rows));
    if (!Objects.equals(stream.policy(), saved.info().policy())) {
      throw misfit(source, "is from before an amendment of the policy");
    }
    if (saved.feed() != null) {
      throw misfit(source, "was taken while the stream was being imported");
    }
    if (stream.policy() != null && !held.guardsDestruction()) {
      throw misfit(source, "was taken by a release before 0.4.0");
    }
    if (catalogue.isUnsearched(backup, held, rows)) {
      throw Refusal.conflict(
          "Backup %s may have values that an earlier release sealed wrongly. Run `shredlog backup verify` on it first."
              .formatted(backup));
    }
    String place = SavedAssignment.prefixOf(stream.id(), source.partition());
    if (rows.withPrefix(SavedAssignment.TABLE, place).stream()
        .map(SavedAssignment::offset)
        .filter(offset -> offset >= source.start() && offset < source.end())
        .anyMatch(offset -> !source.assigned().contains(offset))) {
      throw misfit(source, "has an event in quarantine that has since been assigned");
    }
    return stream;
  }

  /** Erasures wait for a plaintext stream's disks, so it can take what was saved as impersonal. */
  private static void requireNoHiddenPlaintext(
      Source source, StreamInfo stream, Held held, boolean plaintext) {
    if (plaintext && (held.personal() || stream.policy() != null)) {
      throw misfit(
          source,
          "has values that an erasure can't reach, since it is plaintext or from before a migration");
    }
    if (plaintext && stream.contents() != StreamInfo.Contents.PLAINTEXT) {
      throw Refusal.conflict(
          "Stream '%s' has been plaintext since backup %s, which may have personal data that was deleted since. Use a later backup, or run `shredlog stream classify %1$s --plaintext` first."
              .formatted(stream.name(), source.backup()));
    }
  }

  private static Refusal misfit(Source source, String why) {
    return Refusal.conflict(
        "Backup %s can't restore a partition of '%s' in place: it %s."
                .formatted(source.claim().backup(), source.stream(), why)
            + WAYS_OUT);
  }
}
