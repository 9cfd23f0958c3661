package io.shredlog.cli.backup;

import static io.shredlog.cli.backup.BackupCommands.DEFAULT_PARALLEL;
import static io.shredlog.cli.backup.BackupCommands.PARALLEL;
import static io.shredlog.cli.backup.BackupCommands.PLACE;
import static io.shredlog.cli.backup.BackupCommands.WHICH;

import io.shredlog.backup.api.BackupInfo;
import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.backup.api.Manifest;
import io.shredlog.backup.api.RestoreRoutes.Fenced;
import io.shredlog.backup.api.RestoreRoutes.Unaccounted;
import io.shredlog.backup.client.AdminCalls;
import io.shredlog.backup.client.KeySource;
import io.shredlog.backup.client.Repository;
import io.shredlog.backup.client.Repository.Stored;
import io.shredlog.backup.client.RestoreJob;
import io.shredlog.backup.client.TakeoverJob;
import io.shredlog.backup.objectstore.ObjectStore;
import io.shredlog.cli.ClusterCommand;
import io.shredlog.cli.Confirmation;
import io.shredlog.cli.Profile;
import io.shredlog.cli.Text;
import io.shredlog.cli.cluster.LocalCluster;
import io.shredlog.env.Refusal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Restores a backup, into a cluster that the two commands here find in different ways. */
abstract class RestoreCommand extends ClusterCommand {
  @Parameters(index = "0", paramLabel = "BACKUP", description = PLACE)
  String place = "";

  @Option(names = "--id", paramLabel = "ID", description = WHICH)
  @Nullable String id;

  @Option(names = "--skip-stream", paramLabel = "NAME", description = "Leave a stream out.")
  List<String> skipStreams = new ArrayList<>();

  @Option(names = "--parallel", paramLabel = "N", description = PARALLEL)
  int parallel = DEFAULT_PARALLEL;

  @Option(names = "--takeover", description = "Fence the old cluster for ever, and replace it.")
  boolean takeover;

  @Option(
      names = "--survivors",
      paramLabel = "PROFILE",
      description = "With --takeover: the old cluster, to save the keys that its nodes still have.")
  @Nullable Path survivors;

  @Option(
      names = "--keys-from",
      paramLabel = "BACKUP",
      description = "With --takeover: where to read the newest keys, if not where they were put.")
  @Nullable String keysFrom;

  @Option(
      names = "--accept-unknown-quarantine",
      description = "Restore streams that may bring back what was destroyed in quarantine.")
  boolean acceptUnknownQuarantine;

  @Option(
      names = "--accept-deleted-rows",
      description = "Restore tables whose anonymous tombstones may expire before their rows.")
  boolean acceptDeletedRows;

  @Mixin Confirmation confirmation = new Confirmation();

  record Restored(
      String id,
      String mode,
      String bootstrap,
      long bytes,
      double seconds,
      List<String> plaintext,
      List<Unaccounted> destroyedSlots) {}

  /** The cluster to fill, running. */
  abstract Profile target() throws IOException;

  /** Undoes what {@link #target} did, when its keepers refuse the backup. */
  void abandon() throws IOException {}

  @Override
  protected final void run() throws IOException {
    if (!takeover && (survivors != null || keysFrom != null)) {
      throw Refusal.invalid("--survivors and --keys-from are for a takeover. Add --takeover.");
    }
    var workshop = new JobResources(parallel, this::progress);
    try (ObjectStore store = ObjectStore.at(place)) {
      var repository = new Repository(store);
      Stored backup = id == null ? repository.newest() : repository.manifest(id);
      Manifest manifest = backup.manifest();
      if (!manifest.outline().skipped().isEmpty()) {
        say(
            "Backup %s was made without %s."
                .formatted(manifest.id(), Text.word(manifest.outline().skipped())));
      }
      if (takeover) {
        confirmation.require(
            "A takeover fences the old cluster for ever, and what it took after backup %s is lost. Stop its nodes: one that is cut off from the keepers goes on taking appends to streams with no policy."
                .formatted(manifest.id()));
      }
      KeySource.Found keys = verify(repository, backup, workshop);
      Profile profile = target();
      long startNanos = System.nanoTime();
      AdminCalls admin = JobResources.adminOf(profile);
      var job =
          new RestoreJob(admin, repository, backup, workshop)
              .withKeys(keys)
              .acceptingDeletedRows(acceptDeletedRows)
              .acceptingUnknownQuarantine(acceptUnknownQuarantine);
      BackupRoutes.Standing standing = check(job);
      if (standing.lostKeysOf(manifest)) {
        say(
            "An earlier takeover or recovery gave up keys that only this backup had. The values under them are served marked as lost.");
      }
      List<String> plaintext = takeover ? job.runForTakeover(skipStreams) : job.run(skipStreams);
      var succession = new TakeoverJob(admin, workshop);
      List<Unaccounted> destroyed =
          takeover ? takeOver(succession, admin, repository, backup) : List.of();
      if (!plaintext.isEmpty() && !takeover) {
        say(
            "This drill holds plaintext of %s, so erasures wait for it. Delete it when you are done, then see `shredlog copy list`."
                .formatted(Text.word(plaintext)));
      }
      if (takeover) {
        say(
            "The old cluster's disks may hold plaintext, so erasures wait for them. Destroy or check them, then see `shredlog copy list`.");
      }
      Fenced fenced = succession.fenced();
      for (Manifest.SavedStream stream : manifest.outline().streams()) {
        if (takeover && !skipStreams.contains(stream.info().name())) {
          advise(manifest, stream, standing, fenced);
        }
      }
      adviseOnEmptied(fenced);
      var restored =
          new Restored(
              manifest.id(),
              takeover ? "takeover" : "drill",
              profile.bootstrap(),
              manifest.bytes(),
              (System.nanoTime() - startNanos) / 1e9,
              plaintext,
              destroyed);
      print(restored, () -> describe(restored));
    }
  }

  /**
   * Refuses a damaged backup, unless only files of keys are and the operator has said where to look
   * for those. Every backup of a chain shares them, so there may be no sound one.
   */
  private KeySource.Found verify(Repository repository, Stored backup, JobResources workshop) {
    var keys = KeySource.Found.withSoundKeys(repository, backup);
    List<Manifest.Chunk> chunks = backup.manifest().chunks();
    repository.verify(chunks.stream().filter(keys::isSound).toList(), workshop);
    try {
      repository.verify(chunks.stream().filter(chunk -> !keys.isSound(chunk)).toList(), workshop);
      return KeySource.Found.whole(backup);
    } catch (Refusal damage) {
      if (keysFrom == null) {
        throw Refusal.invalid(
            damage.getMessage()
                + " It holds keys. If you have neither, a takeover with --keys-from goes on without those that it can't find.");
      }
      say(
          "Backup %s has a damaged file of keys. Its events' values are lost if their keys are nowhere else."
              .formatted(backup.manifest().id()));
      return keys;
    }
  }

  /** Says what is left to do for a stream after a takeover. */
  private void advise(
      Manifest manifest,
      Manifest.SavedStream stream,
      BackupRoutes.Standing standing,
      Fenced fenced) {
    if (fenced.emptied().contains(stream.info().name())) {
      say(
          "The backup's '%s' is left out: a later stream has taken its name, or an earlier run skipped it. A drill of the backup reads it."
              .formatted(stream.info().name()));
      return;
    }
    if (fenced.plaintextAgain().contains(stream.info().name())) {
      say(
          "Stream '%s' is plaintext again, and erasures wait for it: it was classified after the backup, which may have events that were gone by then. Check them, then migrate it or run `shredlog stream classify %1$s --no-personal-data`."
              .formatted(stream.info().name()));
    }
    if (stream.feed() != null && fenced.mirrors().contains(stream.info().name())) {
      say(
          "Stream '%s' was being imported, and takes no appends until it is promoted. See `shredlog stream import-status %1$s`."
              .formatted(stream.info().name()));
    }
    if (manifest.unsavedImportOf(stream).isPresent()) {
      say(
          "Stream '%s' was imported, and this backup does not say whether it had been promoted. It takes no appends until it is. See `shredlog stream import-status %1$s`."
              .formatted(stream.info().name()));
    }
    if (standing.policies().containsKey(stream.info().id())) {
      say(
          "Stream '%s' seals new events by a policy that is newer than the backup. Finish its migration: see `shredlog migrate status %1$s`."
              .formatted(stream.info().name()));
    }
  }

  private void adviseOnEmptied(Fenced fenced) {
    if (!fenced.emptied().isEmpty()) {
      say(
          "No events were restored to %s. They begin empty, with their last policies and declarations."
              .formatted(Text.word(fenced.emptied())));
    }
    List<String> imports = fenced.emptied().stream().filter(fenced.mirrors()::contains).toList();
    if (!imports.isEmpty()) {
      say(
          "Of those, %s came from another cluster, and take no appends until they are promoted. See `shredlog stream import-status`."
              .formatted(Text.word(imports)));
    }
    for (String name : imports.stream().filter(fenced.plaintextAgain()::contains).toList()) {
      say(
          "Stream '%s' is plaintext again, and erasures wait for it: its source may have events that were gone when it was classified. Promote it and check them, then migrate it or run `shredlog stream classify %1$s --no-personal-data`."
              .formatted(name));
    }
  }

  String describe(Restored restored) {
    return "Backup %s is restored, %s. Kafka clients connect to %s."
        .formatted(
            restored.id(),
            takeover ? "and this cluster now owns the keepers" : "as a read-only drill",
            restored.bootstrap());
  }

  private BackupRoutes.Standing check(RestoreJob job) throws IOException {
    try {
      return job.check(skipStreams);
    } catch (Refusal refusal) {
      abandon();
      throw refusal;
    }
  }

  private List<Unaccounted> takeOver(
      TakeoverJob job, AdminCalls admin, Repository here, Stored backup) {
    var stores = new ArrayList<ObjectStore>();
    try {
      return finish(
          job,
          job.withNewestKeys(
              backup,
              newest -> {
                String location =
                    here.ids().contains(newest.id()) ? here.location() : newest.destination();
                stores.add(ObjectStore.at(Objects.requireNonNullElse(keysFrom, location)));
                return fence(job, admin, new Repository(stores.getLast()), newest);
              }));
    } finally {
      stores.forEach(ObjectStore::close);
    }
  }

  private List<Unaccounted> finish(TakeoverJob job, List<Unaccounted> lost) {
    if (!job.fenced().dropped().isEmpty()) {
      say("These were set up on the drill, and are gone. Add again any that you need:");
      job.fenced().dropped().forEach(row -> say("  " + row));
    }
    say(NewestKeys.describe(lost));
    confirmation.require(
        "These slots will be destroyed. Any key in them, and the lost events that it seals, can never be recovered.",
        "No slots were destroyed. The old cluster is fenced for ever, and this one takes no appends until you run the takeover again and finish it.");
    return job.complete();
  }

  private List<Unaccounted> fence(
      TakeoverJob job, AdminCalls admin, Repository repository, BackupInfo newest) {
    KeySource.Found keys =
        new KeySource(admin, repository, keysFrom != null).find(newest, this::say);
    return job.fence(repository, keys, survivorsOf(admin, keys.newest()));
  }

  private @Nullable AdminCalls survivorsOf(AdminCalls admin, Stored keys) {
    if (survivors == null) {
      return null;
    }
    Profile old = Profile.read(survivors);
    if (!old.clusterId().equals(keys.manifest().outline().clusterId())
        && !admin.call(BackupRoutes.CHECK, keys.claim()).heirs().contains(old.clusterId())) {
      throw Refusal.invalid(
          "%s is not the cluster that made backup %s, nor one that took over. Correct --survivors, or leave it out."
              .formatted(survivors, keys.manifest().id()));
    }
    return JobResources.adminOf(old);
  }

  @Command(name = "restore", description = "Fill a new cluster that shares the old one's keepers.")
  static final class Into extends RestoreCommand {
    @Override
    Profile target() {
      return client().profile();
    }
  }

  @Command(
      name = "restore",
      description = "Start a drill cluster from a backup, attached to the profile's keepers.")
  static final class Local extends RestoreCommand {
    @Parameters(index = "1", paramLabel = "DIR", description = "The new cluster's folder.")
    Path folder = Path.of("");

    @Option(
        names = "--port",
        paramLabel = "PORT",
        required = true,
        description = "The first of the 100 ports that it may use.")
    int port;

    @Option(names = "--nodes", paramLabel = "N", description = "Log nodes; by default 3.")
    int nodes = 3;

    private boolean created;

    @Override
    Profile target() throws IOException {
      var cluster = new LocalCluster(folder);
      if (!cluster.exists()) {
        client();
        cluster.createBorrowing(nodes, 0, port, Objects.requireNonNull(profileFile()));
        created = true;
      }
      cluster.start(this::progress);
      return cluster.profile();
    }

    @Override
    void abandon() throws IOException {
      if (created) {
        new LocalCluster(folder).stop();
        say("Stopped the empty cluster in " + folder + ", which you can delete.");
      }
    }

    @Override
    String describe(Restored restored) {
      return "%s%nexport SHREDLOG_PROFILE=%s"
          .formatted(super.describe(restored), new LocalCluster(folder).profileFile());
    }
  }
}
