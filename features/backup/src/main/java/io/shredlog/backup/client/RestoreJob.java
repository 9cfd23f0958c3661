package io.shredlog.backup.client;

import static io.shredlog.env.Nothing.NOTHING;

import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.backup.api.BackupRoutes.Standing;
import io.shredlog.backup.api.Manifest;
import io.shredlog.backup.api.Manifest.Run;
import io.shredlog.backup.api.Manifest.SavedStream;
import io.shredlog.backup.api.RestoreRoutes;
import io.shredlog.backup.api.RestoreRoutes.UnsavedFeed;
import io.shredlog.backup.client.Repository.Stored;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.admin.OffsetRoutes;
import io.shredlog.cluster.admin.OffsetRoutes.Committed;
import io.shredlog.env.Refusal;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.MigrationStatus;
import io.shredlog.migration.api.Step;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Fills a new cluster from a backup, and leaves it a read-only drill. It can be run again. */
public final class RestoreJob {
  private static final Duration POLL = Duration.ofMillis(200);
  private static final int MAX_POLLS = 600;
  private static final int OFFSETS_BYTES = 4 << 20;

  private final AdminCalls admin;
  private final Repository repository;
  private final Stored backup;
  private final Manifest manifest;
  private final JobHost host;
  private boolean acceptsUnknownQuarantine;
  private boolean acceptsDeletedRows;
  private KeySource.Found keys;

  public RestoreJob(AdminCalls admin, Repository repository, Stored backup, JobHost host) {
    this.admin = admin;
    this.repository = repository;
    this.backup = backup;
    this.manifest = backup.manifest();
    this.host = host;
    this.keys = KeySource.Found.whole(backup);
  }

  /** Loads only these of the backup's keys, before a takeover that looks for the rest. */
  public RestoreJob withKeys(KeySource.Found sound) {
    keys = sound;
    return this;
  }

  /** Says whether to restore a stream that may bring back what was destroyed in quarantine. */
  public RestoreJob acceptingUnknownQuarantine(boolean accepts) {
    acceptsUnknownQuarantine = accepts;
    return this;
  }

  /** Says whether to restore a table that may get deleted rows back. */
  public RestoreJob acceptingDeletedRows(boolean accepts) {
    acceptsDeletedRows = accepts;
    return this;
  }

  /** Refuses a backup that these keepers don't vouch for, or have revoked. Changes nothing. */
  public Standing check(List<String> skipStreams) {
    Standing standing = admin.call(BackupRoutes.CHECK, backup.claim());
    for (String name : skipStreams) {
      if (!standing.info().streams().contains(name)) {
        throw Refusal.notFound(
            "Backup %s has no stream '%s'. See `shredlog backup list`."
                .formatted(manifest.id(), name));
      }
    }
    standing
        .info()
        .requireReadable(
            standing.info().streams().stream()
                .filter(name -> !skipStreams.contains(name))
                .toList());
    for (SavedStream stream : manifest.outline().streams()) {
      String name = stream.info().name();
      if (!acceptsDeletedRows && !skipStreams.contains(name) && manifest.mayReviveRowsOf(stream)) {
        throw Refusal.conflict(
            "Table '%s' has sealed keys and anonymous events, and backup %s may have rows of it whose tombstones expire first. Use a newer backup, or --skip-stream %1$s. With --accept-deleted-rows it is restored, and such a row stays until its own day."
                .formatted(name, manifest.id()));
      }
    }
    return standing;
  }

  /**
   * Restores every stream but those named. {@link Repository#verify} the backup first, so that
   * damage is found before anything changes. Gives the streams of which the drill is a plaintext
   * copy.
   */
  public List<String> run(List<String> skipStreams) {
    return run(skipStreams, false);
  }

  /**
   * The same, before a takeover. The groups' offsets and the consumers' declarations become the
   * backup's again, whatever was tried out on the drill.
   */
  public List<String> runForTakeover(List<String> skipStreams) {
    return run(skipStreams, true);
  }

  private List<String> run(List<String> skipStreams, boolean takeover) {
    check(skipStreams);
    List<SavedStream> all = manifest.outline().streams();
    List<SavedStream> wanted =
        all.stream().filter(stream -> !skipStreams.contains(stream.info().name())).toList();
    var feeds = new TreeMap<String, byte[]>();
    all.forEach(stream -> feeds.compute(stream.info().id(), (_, _) -> stream.feed()));
    Map<String, byte[]> lastFeeds = Objects.requireNonNullElse(manifest.lastFeeds(), Map.of());
    if (!takeover) {
      feeds.putAll(lastFeeds);
    }
    RestoreRoutes.Begun begun =
        admin.call(
            RestoreRoutes.BEGIN,
            new RestoreRoutes.Begin(
                backup.claim(),
                wanted.stream().map(SavedStream::info).toList(),
                manifest.outline().consumers(),
                takeover,
                feeds,
                unsavedFeeds(),
                all.stream().filter(s -> !s.needsSearch()).map(s -> s.info().id()).toList(),
                manifest.outline().knownRecipients(),
                all.stream()
                    .map(SavedStream::info)
                    .filter(s -> skipStreams.contains(s.name()))
                    .toList(),
                takeover ? Map.of() : doubtedTables(lastFeeds),
                acceptsUnknownQuarantine ? true : null));
    List<StreamInfo> here =
        all.stream().map(SavedStream::info).filter(s -> begun.streams().contains(s.id())).toList();
    if (begun.loading()) {
      KeyLoader.load(admin, repository, keys, host);
      SchemaChunks.load(admin, repository, KeySource.Found.whole(backup));
      List<SavedStream> lacking =
          all.stream()
              .filter(s -> here.contains(s.info()))
              .filter(s -> !begun.loaded().contains(s.info().id()))
              .toList();
      new EventLoader(admin, repository, manifest, host)
          .load(BackupJob.placesOf(manifest.id(), lacking));
      restoreOffsets(
          here.stream()
              .filter(stream -> !begun.settled().contains(stream.id()))
              .map(StreamInfo::name)
              .collect(Collectors.toSet()));
    }
    // Asked again, since a policy may have been attached during a long load.
    Standing now = admin.call(BackupRoutes.CHECK, backup.claim());
    for (StreamInfo stream : here) {
      String later = now.policies().get(stream.id());
      String amended = now.amendments().get(stream.id());
      if (later != null) {
        attach(stream, later);
      } else if (amended != null && !amended.equals(stream.policy())) {
        amend(stream, amended);
      }
    }
    List<String> plaintext =
        admin.call(RestoreRoutes.OPEN, new RestoreRoutes.Loaded(begun.recoveries())).plaintext();
    return plaintext != null
        ? plaintext
        : here.stream().map(StreamInfo::name).filter(now.info().plaintext()::contains).toList();
  }

  /**
   * Where the imports end of which the backup does not say what holes they had. Any may be of a
   * table: nothing there tells one that keeps every event from a plain topic.
   */
  private Map<String, List<Long>> doubtedTables(Map<String, byte[]> lastFeeds) {
    return manifest.outline().streams().stream()
        .filter(stream -> stream.feed() != null)
        .filter(stream -> !lastFeeds.containsKey(stream.info().id()))
        .collect(
            Collectors.toMap(
                stream -> stream.info().id(), stream -> ofEachPartition(stream, Run::end)));
  }

  private List<Long> ofEachPartition(SavedStream stream, Function<Run, Long> offset) {
    return BackupJob.placesOf(manifest.id(), List.of(stream)).stream()
        .map(manifest::eventsOf)
        .map(offset)
        .toList();
  }

  private Map<String, UnsavedFeed> unsavedFeeds() {
    var feeds = new TreeMap<String, UnsavedFeed>();
    for (SavedStream stream : manifest.outline().streams()) {
      List<Long> starts = ofEachPartition(stream, Run::start);
      manifest
          .unsavedImportOf(stream)
          .ifPresent(
              source ->
                  feeds.put(stream.info().id(), new UnsavedFeed(source.description(), starts)));
    }
    return feeds;
  }

  /** Makes every group's offsets on those streams what the backup has. */
  private void restoreOffsets(Set<String> streams) {
    List<Committed> saved =
        manifest.outline().offsets().stream().filter(o -> streams.contains(o.stream())).toList();
    Set<Committed> places = saved.stream().map(Committed::withdrawn).collect(Collectors.toSet());
    List<Committed> present = List.of(admin.call(OffsetRoutes.LIST, NOTHING));
    Set<Committed> right = Set.copyOf(present);
    Stream<Committed> strays =
        present.stream()
            .filter(offset -> streams.contains(offset.stream()))
            .map(Committed::withdrawn)
            .filter(place -> !places.contains(place));
    setOffsets(Stream.concat(strays, saved.stream().filter(o -> !right.contains(o))).toList());
  }

  /** Amendments that were allowed one by one may be refused together. A new generation never is. */
  private void amend(StreamInfo stream, String policy) {
    if (!admin
        .call(RestoreRoutes.AMEND, new MigrationRoutes.Amend(stream.name(), policy))
        .allowed()) {
      attach(stream, policy);
    }
  }

  private void setOffsets(List<Committed> offsets) {
    for (int from = 0; from < offsets.size(); ) {
      var page = OffsetRoutes.Offsets.pageOf(offsets.subList(from, offsets.size()), OFFSETS_BYTES);
      admin.call(RestoreRoutes.OFFSETS, page);
      from += page.offsets().size();
    }
  }

  /** Events from before a policy are masked by it here too, before anyone can read them. */
  private void attach(StreamInfo stream, String policy) {
    List<SavedStream> saved =
        manifest.outline().streams().stream().filter(one -> one.info().equals(stream)).toList();
    BackupJob.placesOf(manifest.id(), saved)
        .forEach(place -> admin.call(RestoreRoutes.LATER_ASSIGNMENTS, place));
    MigrationStatus status =
        admin.call(MigrationRoutes.MASK, new MigrationRoutes.Amend(stream.name(), policy));
    for (int polls = 0; !status.hasFinished(Step.READERS); polls++) {
      if (polls == MAX_POLLS) {
        throw Refusal.timedOut(
            "The policy of '%s' is not yet attached. Run the restore again."
                .formatted(stream.name()));
      }
      host.sleep(POLL);
      status = admin.call(MigrationRoutes.STATUS, new MigrationRoutes.Of(stream.name()));
    }
  }
}
