package io.shredlog.cli.backup;

import io.shredlog.backup.api.BackupInfo;
import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.backup.api.KeyRecoveryRoutes;
import io.shredlog.backup.api.KeyRecoveryRoutes.Damage;
import io.shredlog.backup.api.KeyRecoveryRoutes.Damaged;
import io.shredlog.backup.api.KeyRecoveryRoutes.Loss;
import io.shredlog.backup.api.RestoreRoutes.Unaccounted;
import io.shredlog.backup.client.AdminCalls;
import io.shredlog.backup.client.KeyRecoveryJob;
import io.shredlog.backup.client.KeySource;
import io.shredlog.backup.client.Repository;
import io.shredlog.backup.objectstore.ObjectStore;
import io.shredlog.cli.ClusterCommand;
import io.shredlog.cli.Confirmation;
import io.shredlog.cli.Text;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code key-shard recover} command. */
@Command(
    name = "recover",
    description =
        "After key shards have lost most of their replicas, or were restored from images, go on from what is left.")
public final class KeyShardRecoverCommand extends ClusterCommand {
  @Option(
      names = "--keys-from",
      paramLabel = "BACKUP",
      description = "Where to read the newest keys, if not where they were put.")
  @Nullable String keysFrom;

  @Option(
      names = "--no-backup",
      description = "Every backup is lost: give up the keys that only they had.")
  boolean noBackup;

  @Mixin Confirmation confirmation = new Confirmation();

  record Recovered(
      List<Damaged> shards, @Nullable String backup, List<Unaccounted> destroyedSlots) {}

  @Override
  protected void run() {
    if (noBackup && keysFrom != null) {
      throw Refusal.invalid("Give either --keys-from or --no-backup.");
    }
    AdminCalls admin = JobResources.adminOf(client().profile());
    Damage damage = admin.call(KeyRecoveryRoutes.SURVEY, Nothing.NOTHING);
    if (damage.shards().isEmpty()) {
      throw Refusal.conflict(
          "Every key shard has a leader and all of its rows, so none needs recovery.");
    }
    say(describe(damage));
    BackupInfo newest = noBackup ? null : damage.newestKeys();
    String place = keysFrom != null || newest == null ? keysFrom : newest.destination();
    var workshop = new JobResources(BackupCommands.DEFAULT_PARALLEL, this::progress);
    if (place == null) {
      finish(damage, begin(admin, workshop, damage), null);
      return;
    }
    try (ObjectStore store = ObjectStore.at(place)) {
      var repository = new Repository(store);
      KeySource.Found found =
          newest == null
              ? KeySource.Found.whole(repository.newest())
              : new KeySource(admin, repository, keysFrom != null).find(newest, this::say);
      admin.call(BackupRoutes.CHECK, found.newest().claim());
      KeyRecoveryJob job = begin(admin, workshop, damage);
      job.load(repository, found);
      finish(damage, job, found.newest().manifest().id());
    }
  }

  private KeyRecoveryJob begin(AdminCalls admin, JobResources workshop, Damage damage) {
    confirmation.require(
        "First start every node that still has its own disk: a key that none of them has, and no backup, will be lost. Nodes that don't answer must be stopped, not just cut off.");
    return new KeyRecoveryJob(admin, workshop, damage);
  }

  private void finish(Damage damage, KeyRecoveryJob job, @Nullable String backup) {
    say(backup == null ? "No backup was loaded." : "Loaded the keys of backup " + backup + ".");
    say(NewestKeys.describe(job.unaccounted()));
    confirmation.require(
        "These slots will be destroyed. Any key in them, and the values that it seals, can never be recovered. Until then these shards make no keys.",
        "No slots were destroyed. The recovery has begun, and these shards make no keys until you run it again and finish it.");
    print(
        new Recovered(damage.shards(), backup, job.complete()),
        () ->
            "The key shards go on under fresh slots. Values whose keys were lost are served as null, and listed in the header shredlog-lost. Take a new backup now.");
  }

  private static String describe(Damage damage) {
    return Text.table(
        List.of("KEY SHARD", "HAS LOST", "BEST REPLICA", "NO ANSWER"),
        damage.shards(),
        shard ->
            List.of(
                shard.shard(),
                shard.loss() == Loss.MAJORITY ? "its majority" : "rows",
                Objects.requireNonNullElse(shard.survivor(), "-"),
                shard.silent().isEmpty() ? "-" : String.join(", ", shard.silent())));
  }
}
