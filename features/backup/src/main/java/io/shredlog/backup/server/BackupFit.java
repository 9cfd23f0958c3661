package io.shredlog.backup.server;

import io.shredlog.backup.api.Manifest.SavedStream;
import io.shredlog.backup.api.PartitionRestoreRoutes.Source;
import io.shredlog.backup.server.BackupFact.Held;
import io.shredlog.cluster.RestoredPartition;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Refusal;
import io.shredlog.keeper.Identity;
import io.shredlog.migration.model.Migration;
import io.shredlog.migration.model.SavedAssignment;
import io.shredlog.migration.model.Stage;
import java.util.List;
import java.util.Objects;

/**
 * Tells whether a backup may be loaded into a live stream: only if it is sealed as the stream would
 * seal it today, under keys that every erasure reaches. See journal/restoring-one-partition.md.
 */
record BackupFit(Catalogue catalogue, Identity identity, String clusterId) {
  private static final String WAYS_OUT =
      " Without a backup that fits, use a takeover, or --give-up, which loses the partition's events.";

  /** No backup has the old generation, so the migration ends without the partition's events. */
  static void requireNoMigration(Rows rows, StreamInfo stream) {
    Migration migration = Migration.find(rows, stream.id());
    if (stream.migrating() || (migration != null && migration.stage() != Stage.RETIRED)) {
      throw Refusal.conflict(
          "Stream '%s' is being migrated, so its partition is not loaded yet. It stays closed, and the migration can go on without it. Finish that, and then run this again."
              .formatted(stream.name()));
    }
  }

  void require(Rows rows, Source source) {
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
    if (!source.clusterId().equals(clusterId)) {
      throw misfit(source, "is from before this cluster's takeover");
    }
    requireNoHiddenPlaintext(source, stream, held, catalogue.plaintext(held, rows));
    // While a partition awaits a backup, only amendments that leave it fitting are taken.
    boolean awaited =
        backup.equals(RestoredPartition.loadingInto(rows, stream.id(), source.partition()));
    if (!awaited && !Objects.equals(stream.policy(), saved.info().policy())) {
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
