package io.shredlog.cli.backup;

import static io.shredlog.env.Nothing.NOTHING;

import io.shredlog.backup.api.BackupInfo;
import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.backup.client.BackupJob;
import io.shredlog.backup.client.Repository;
import io.shredlog.backup.client.SearchJob;
import io.shredlog.backup.objectstore.ObjectStore;
import io.shredlog.cli.AdminClient;
import io.shredlog.cli.ClusterCommand;
import io.shredlog.cli.CommandTree;
import io.shredlog.cli.Confirmation;
import io.shredlog.cli.Text;
import io.shredlog.env.Refusal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands for backups. */
public final class BackupCommands {
  static final String PLACE = "A folder, or s3://BUCKET/PREFIX.";
  static final String WHICH = "Which backup there; by default the newest.";
  static final String PARALLEL = "How many chunks to move at once; by default 8.";
  static final int DEFAULT_PARALLEL = 8;

  private BackupCommands() {}

  public static void addTo(CommandTree tree) {
    tree.add(
        "backup",
        "Back up and restore, without undoing any erasure.",
        List.of(
            Create.class, ListAll.class, Verify.class, Revoke.class, RestoreCommand.Into.class));
    tree.extend("local", List.of(RestoreCommand.Local.class));
  }

  record Created(
      String id,
      String destination,
      long bytes,
      long newBytes,
      double seconds,
      List<String> plaintext) {}

  @Command(name = "create", description = "Back up, copying only what the destination lacks.")
  static final class Create extends ClusterCommand {
    @Parameters(paramLabel = "DEST", description = PLACE)
    String destination = "";

    @Option(names = "--full", description = "Share nothing with earlier backups.")
    boolean full;

    @Option(
        names = "--trust-store",
        description = "Check shared chunks by S3's checksums, without reading them.")
    boolean trustStore;

    @Option(names = "--skip-stream", paramLabel = "NAME", description = "Leave a stream out.")
    List<String> skipStreams = new ArrayList<>();

    @Option(names = "--parallel", paramLabel = "N", description = PARALLEL)
    int parallel = DEFAULT_PARALLEL;

    @Override
    protected void run() {
      long startNanos = System.nanoTime();
      var workshop = new JobResources(parallel, this::progress);
      client().call(BackupRoutes.LIST, NOTHING); // An absent cluster is reported at once.
      try (ObjectStore store = ObjectStore.at(destination)) {
        BackupJob.Result result =
            new BackupJob(
                    JobResources.adminOf(client().profile()),
                    new Repository(store, trustStore),
                    workshop)
                .run(skipStreams, full);
        BackupInfo backup = result.backup();
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        if (!backup.plaintext().isEmpty()) {
          say(
              "It holds plaintext of %s, so erasures wait until `shredlog backup revoke %s`."
                  .formatted(Text.word(backup.plaintext()), backup.id()));
        }
        print(
            new Created(
                backup.id(),
                backup.destination(),
                backup.bytes(),
                result.newBytes(),
                seconds,
                backup.plaintext()),
            () ->
                "Backup %s is complete: %s, of which %s is new."
                    .formatted(
                        backup.id(), Text.bytes(backup.bytes()), Text.bytes(result.newBytes())));
      }
    }
  }

  @Command(name = "list", description = "List the backups that the keepers know of.")
  static final class ListAll extends ClusterCommand {
    @Override
    protected void run() {
      List<BackupInfo> backups = List.of(client().call(BackupRoutes.LIST, NOTHING));
      print(
          backups,
          () ->
              backups.isEmpty()
                  ? "There are no backups."
                  : Text.table(
                      List.of("ID", "STATE", "SIZE", "PLAINTEXT", "REVOKED", "DESTINATION"),
                      backups,
                      backup ->
                          List.of(
                              backup.id(),
                              backup.state(),
                              Text.bytes(backup.bytes()),
                              backup.plaintext(),
                              backup.revokedStreams(),
                              backup.destination())));
    }
  }

  @Command(name = "verify", description = "Read all of a backup, and check it against the ledger.")
  static final class Verify extends ClusterCommand {
    @Parameters(paramLabel = "BACKUP", description = PLACE)
    String place = "";

    @Option(names = "--id", paramLabel = "ID", description = WHICH)
    @Nullable String id;

    @Override
    protected void run() {
      try (ObjectStore store = ObjectStore.at(place)) {
        var repository = new Repository(store);
        Repository.Stored stored = id == null ? repository.newest() : repository.manifest(id);
        BackupInfo noted = client().call(BackupRoutes.CHECK, stored.claim()).info();
        noted.requireReadable(
            noted.revokedStreams().equals(noted.streams()) ? noted.streams() : List.of());
        var workshop = new JobResources(DEFAULT_PARALLEL, this::progress);
        repository.verify(stored.manifest().chunks(), workshop);
        var search = new SearchJob(JobResources.adminOf(client().profile()), repository, workshop);
        search.due().stream()
            .filter(due -> id == null || id.equals(due))
            .forEach(due -> say(search(search, due)));
        BackupInfo backup = client().call(BackupRoutes.CHECK, stored.claim()).info();
        String but =
            backup.revokedStreams().isEmpty()
                ? ""
                : " but for the revoked "
                    + Text.word(backup.revokedStreams())
                    + ", which a restore must skip";
        print(
            backup,
            () ->
                "Backup %s is whole%s: %s."
                    .formatted(backup.id(), but, Text.bytes(backup.bytes())));
      }
    }

    /** One backup's failure does not keep the others from being searched. */
    private static String search(SearchJob job, String backup) {
      try {
        List<String> unsound = job.run(backup);
        return unsound.isEmpty()
            ? "Backup %s has been searched, and nothing in it is sealed wrongly.".formatted(backup)
            : "Backup %s has values of %s that an earlier release sealed wrongly. Take a new backup. Erasures wait until `shredlog backup revoke %1$s`."
                .formatted(backup, Text.word(unsound));
      } catch (Refusal refusal) {
        return "Backup %s could not be searched, so erasures still wait for it. %s"
            .formatted(backup, refusal.getMessage());
      }
    }
  }

  @Command(name = "revoke", description = "Make every copy of a backup unreadable, for ever.")
  static final class Revoke extends ClusterCommand {
    @Parameters(paramLabel = "ID", description = "The backup, as `backup list` names it.")
    String id = "";

    @Mixin Confirmation confirmation = new Confirmation();

    @Override
    protected void run() {
      confirmation.require("Backup " + id + " can never be restored after this.");
      AdminClient admin = client();
      admin.call(BackupRoutes.LIST, NOTHING); // It stays with the node that reaches the keepers.
      BackupInfo backup = admin.call(BackupRoutes.REVOKE, new BackupRoutes.Of(id));
      print(backup, () -> "Backup " + id + " is revoked.");
    }
  }
}
