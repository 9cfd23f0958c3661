package io.shredlog.backup.client;

import io.shredlog.backup.api.BackupRoutes.Place;
import io.shredlog.backup.api.Manifest;
import io.shredlog.backup.api.Manifest.Assigned;
import io.shredlog.backup.api.Manifest.Run;
import io.shredlog.backup.api.Manifest.SavedStream;
import io.shredlog.backup.api.PartitionRestoreRoutes;
import io.shredlog.backup.api.PartitionRestoreRoutes.Source;
import io.shredlog.backup.api.PartitionRestoreRoutes.Target;
import io.shredlog.backup.client.Repository.Stored;
import io.shredlog.env.Refusal;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Brings back one partition that has lost every replica, in place. It can be run again. */
public final class PartitionRestoreJob {
  private final AdminCalls admin;
  private final Repository repository;
  private final Manifest manifest;
  private final JobHost host;
  private final Target target;
  private final Run run;
  private final Source source;
  private PartitionRestoreRoutes.@Nullable Begun begun;

  public PartitionRestoreJob(
      AdminCalls admin, Repository repository, Stored backup, JobHost host, Target target) {
    this.admin = admin;
    this.repository = repository;
    this.manifest = backup.manifest();
    this.host = host;
    this.target = target;
    if (target.partition() < 0) {
      throw Refusal.invalid("Partitions are numbered from 0.");
    }
    var place = new Place(manifest.id(), savedStream(), target.partition());
    run = manifest.eventsOf(place);
    List<Long> assigned =
        Stream.ofNullable(run.assigned()).flatMap(List::stream).map(Assigned::offset).toList();
    source =
        new Source(
            target.stream(),
            target.partition(),
            manifest.id(),
            backup.claim(),
            manifest.outline().clusterId(),
            place.stream(),
            run.start(),
            run.end(),
            assigned);
  }

  private SavedStream savedStream() {
    SavedStream saved =
        manifest.outline().streams().stream()
            .filter(one -> one.info().name().equals(target.stream()))
            .findAny()
            .orElseThrow(
                () ->
                    Refusal.notFound(
                        "Backup %s has no stream '%s'. See `shredlog backup list`."
                            .formatted(manifest.id(), target.stream())));
    if (manifest.mayReviveRowsOf(saved)) {
      throw Refusal.conflict(
          "Table '%s' has sealed keys and anonymous events, and backup %s may have rows of it whose tombstones expire first. Use a newer backup."
              .formatted(target.stream(), manifest.id()));
    }
    return saved;
  }

  /** The first offset that the backup lacks. */
  public long end() {
    return run.end();
  }

  /** Refuses a restore that can't be right, or a damaged file. Changes nothing. */
  public void check() {
    admin.call(PartitionRestoreRoutes.CHECK, source);
    repository.verify(run.chunks(), host);
  }

  /** Closes the partition, and gives sentences on the transactions that the loss may have torn. */
  public List<String> begin() {
    begun = admin.call(PartitionRestoreRoutes.BEGIN, source);
    return begun.doubts();
  }

  /** After {@link #begin}, loads the events, and opens the partition to clients. */
  public void finish() {
    Long recovery = Objects.requireNonNull(begun).recovery();
    new EventLoader(admin, repository, manifest, host).load(List.of(source.place()));
    admin.call(
        PartitionRestoreRoutes.OPEN,
        new PartitionRestoreRoutes.Opening(target.stream(), target.partition(), recovery));
  }
}
