package io.shredlog.backup.server;

import io.shredlog.backup.api.PartitionRestoreRoutes;
import io.shredlog.backup.api.PartitionRestoreRoutes.Begun;
import io.shredlog.backup.api.PartitionRestoreRoutes.Opening;
import io.shredlog.backup.api.PartitionRestoreRoutes.Source;
import io.shredlog.backup.api.PartitionRestoreRoutes.Target;
import io.shredlog.backup.server.BackupFact.OffsetEra;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.RestoredPartition;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.admin.AdminApi;
import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.cluster.marks.SavedOffset;
import io.shredlog.cluster.recovery.PartitionRecovery;
import io.shredlog.cluster.recovery.PartitionRecovery.Survey;
import io.shredlog.cluster.recovery.RecoveryCount;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.keyshards.KeyTables;
import io.shredlog.keyshards.Restoring;
import io.shredlog.migration.model.Migration;
import io.shredlog.raft.GroupId;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Brings one partition back in place. It is recovered with an empty log, which takes its stream's
 * migrations as any recovered partition does, and then a backup that {@linkplain BackupFit fits} is
 * loaded into that.
 */
final class PartitionRestores {
  private final NodeContext node;
  private final KeyTables tables;
  private final PartitionRecovery recovery;

  PartitionRestores(NodeContext node, KeyTables tables) {
    this.node = node;
    this.tables = tables;
    this.recovery = new PartitionRecovery(node);
  }

  void serve() {
    AdminApi admin = node.admin();
    admin.serve(
        PartitionRestoreRoutes.CHECK, (_, source) -> plan(source).thenApply(_ -> Nothing.NOTHING));
    admin.serve(
        PartitionRestoreRoutes.BEGIN,
        (by, source) -> plan(source).thenCompose(plan -> begin(by, plan, source)));
    admin.serve(PartitionRestoreRoutes.OPEN, (_, opening) -> open(opening));
    admin.serve(PartitionRestoreRoutes.GIVE_UP, this::giveUp);
  }

  /** The rows are from before the survey. */
  private record Plan(Target target, BackupFit fit, Rows rows, Survey survey) {}

  private CompletableFuture<Plan> plan(Source source) {
    return plan(
            new Target(source.stream(), source.partition()),
            (fit, rows) -> fit.require(rows, source))
        .thenApply(plan -> requireLostOrLoading(plan, source));
  }

  private CompletableFuture<Plan> plan(Target target, BiConsumer<BackupFit, Rows> check) {
    return node.metadata()
        .witnessed()
        .thenCompose(_ -> Catalogue.read(tables.ledger()))
        .thenCombine(
            tables.identity(),
            (catalogue, identity) ->
                new BackupFit(catalogue, identity, node.settings().clusterId()))
        .thenCompose(
            fit -> {
              Rows rows = node.metadata().image();
              if (Restoring.find(rows) != null || !fit.identity().owner()) {
                throw Refusal.conflict(
                    "Only the cluster that owns the keepers restores a partition. Make a drill afresh.");
              }
              check.accept(fit, rows);
              return survey(target.stream(), target.partition())
                  .thenApply(survey -> new Plan(target, fit, rows, survey));
            });
  }

  private CompletableFuture<Survey> survey(String stream, int partition) {
    return recovery.surveyOnceStarted(new PartitionRecovery.Target(stream, partition));
  }

  private Plan requireLostOrLoading(Plan plan, Source source) {
    if (PartitionRecovery.lostMajority(plan.survey)) {
      PartitionRecovery.requireAllEmpty(plan.survey);
      return plan;
    }
    String loading =
        RestoredPartition.loadingInto(
            node.metadata().image(), source.saved().info().id(), source.partition());
    if (loading == null) {
      throw Refusal.conflict(
          "The partition has a leader or a sound majority, so it needs no restore.");
    }
    if (!loading.equals(source.backup())) {
      throw Refusal.conflict(
          "The partition is being restored from backup %s, and can't load another. To go on with that one, add --id %1$s."
              .formatted(loading));
    }
    return plan;
  }

  private CompletableFuture<Begun> begin(String by, Plan plan, Source source) {
    return PartitionRecovery.lostMajority(plan.survey)
        ? restart(by, plan, source)
        : begun(plan, List.of());
  }

  private CompletableFuture<Begun> giveUp(String by, Target target) {
    return plan(target, (_, _) -> StreamInfo.requireUsers(target.stream()))
        .thenCompose(
            plan -> {
              if (plan.survey.best() != null || !PartitionRecovery.lostMajority(plan.survey)) {
                return open(new Opening(target.stream(), target.partition(), null))
                    .thenCompose(_ -> begun(plan, List.of()));
              }
              PartitionRecovery.requireAllEmpty(plan.survey);
              return restart(by, plan, null);
            });
  }

  /** With no source, the partition opens at once. */
  private CompletableFuture<Begun> restart(String by, Plan plan, @Nullable Source source) {
    return node.metadata()
        .transact(tx -> mark(tx, by, plan, source))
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
  private long mark(MetadataEdit tx, String by, Plan plan, @Nullable Source source) {
    StreamInfo stream = StreamInfo.require(tx, plan.target.stream());
    int partition = plan.target.partition();
    requireStillLost(tx, plan, stream);
    long end = source == null ? 0 : source.end();
    if (source != null) {
      plan.fit.require(tx, source);
      if (stream.policy() != null && stream.keptBytes() > 0) {
        SavedOffset.RESTORED.raise(tx, stream.id(), partition, end);
      }
    }
    long noted =
        plan.fit.catalogue().all(OffsetEra.class).stream()
            .mapToLong(OffsetEra::era)
            .max()
            .orElse(0);
    long era =
        LostOffsets.eraPast(
            tx, stream, Math.max(end, noted * LostOffsets.SKIP), node.groups().rollbacksMet());
    new RestoredPartition(stream.id(), partition, source == null ? null : source.backup(), era)
        .save(tx);
    noteLostEvidence(tx, by, stream, partition, source != null);
    return OffsetEras.worthNoting(era) ? era : 0;
  }

  /** Another command may have restored or recovered the partition since the survey. */
  private static void requireStillLost(Rows rows, Plan plan, StreamInfo stream) {
    int partition = plan.target.partition();
    GroupId group = plan.survey.group();
    if (!stream.groups().contains(group)
        || RecoveryCount.of(rows, group) != RecoveryCount.of(plan.rows, group)
        || !Objects.equals(
            RestoredPartition.find(rows, stream.id(), partition),
            RestoredPartition.find(plan.rows, stream.id(), partition))) {
      throw Refusal.unavailable("The partition has changed meanwhile. Try again.");
    }
  }

  /** A migration's counts and checksums are kept in the partitions' logs, and in no backup. */
  private void noteLostEvidence(
      MetadataEdit tx, String by, StreamInfo stream, int partition, boolean restored) {
    Migration migration = Migration.find(tx, stream.id());
    if (migration != null) {
      String what =
          "Partition %d lost its log, and %s. The counts and checksums above now leave it out."
              .formatted(partition, restored ? "is restored from a backup" : "was given up");
      migration.noting(new Migration.Entry(node.env().clock().epochMillis(), by, what)).saveIn(tx);
    }
  }

  private CompletableFuture<Nothing> open(Opening opening) {
    return survey(opening.stream(), opening.partition())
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
}
