package io.shredlog.cli.backup;

import static io.shredlog.cli.backup.BackupCommands.DEFAULT_PARALLEL;
import static io.shredlog.cli.backup.BackupCommands.PLACE;
import static io.shredlog.cli.backup.BackupCommands.WHICH;

import io.shredlog.backup.api.PartitionRestoreRoutes;
import io.shredlog.backup.api.PartitionRestoreRoutes.Target;
import io.shredlog.backup.client.PartitionRestoreJob;
import io.shredlog.backup.client.Repository;
import io.shredlog.backup.client.Repository.Stored;
import io.shredlog.backup.objectstore.ObjectStore;
import io.shredlog.cli.ClusterCommand;
import io.shredlog.cli.Confirmation;
import io.shredlog.env.Refusal;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code partition restore} command. */
@Command(
    name = "restore",
    description = "After losing every replica of a partition, bring it back from a backup.")
public final class PartitionRestoreCommand extends ClusterCommand {
  @Parameters(index = "0", paramLabel = "STREAM", description = "The stream.")
  String stream = "";

  @Parameters(index = "1", paramLabel = "PARTITION", description = "From 0.")
  int partition;

  @Option(names = "--from", paramLabel = "BACKUPS", description = PLACE)
  @Nullable String place;

  @Option(names = "--id", paramLabel = "ID", description = WHICH)
  @Nullable String id;

  @Option(
      names = "--give-up",
      description = "Go on with what a restore has loaded, or with nothing.")
  boolean giveUp;

  @Mixin Confirmation confirmation = new Confirmation();

  record Restored(String stream, int partition, String id, long endOffset, List<String> doubts) {}

  @Override
  protected void run() throws IOException {
    if (giveUp == (place != null)) {
      throw Refusal.invalid("Give either --from or --give-up.");
    }
    var target = new Target(stream, partition);
    if (place == null) {
      confirmation.require(
          "The partition will go on with only the events that have been loaded, which is none if it has no replica left. The rest of the backup can't be added later.");
      client().callPatiently(PartitionRestoreRoutes.GIVE_UP, target).doubts().forEach(this::say);
      print(target, () -> "The partition goes on with what it has.");
      return;
    }
    try (ObjectStore store = ObjectStore.at(place)) {
      var repository = new Repository(store);
      restore(target, repository, id == null ? repository.newest() : repository.manifest(id));
    }
  }

  private void restore(Target target, Repository repository, Stored backup) {
    var host = new JobResources(DEFAULT_PARALLEL, this::progress);
    var job =
        new PartitionRestoreJob(
            JobResources.adminOf(client().profile()), repository, backup, host, target);
    job.check();
    String from = backup.manifest().id();
    confirmation.require(
        "The partition goes back to backup %s. Its events from offset %d on are gone, even if an old disk is found, and new ones will skip their offsets. Other partitions keep theirs, so later transactions are torn, and a table gets its earlier rows back."
            .formatted(from, job.end()));
    List<String> doubts = job.begin();
    doubts.forEach(this::say);
    job.finish();
    print(
        new Restored(stream, partition, from, job.end(), doubts),
        () ->
            "Partition %d of '%s' has its events below offset %d, and takes appends again."
                .formatted(partition, stream, job.end()));
  }
}
