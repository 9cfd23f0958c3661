package io.shredlog.backup.client;

import io.shredlog.backup.api.BackupInfo;
import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.backup.api.Manifest.Chunk;
import io.shredlog.env.Refusal;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Where a takeover, or a recovery of key shards, gets the newest keys.
 *
 * @param chosen whether the operator named this repository, and so accepts the best that it has
 */
public record KeySource(AdminCalls admin, Repository repository, boolean chosen) {
  /**
   * The backups to take keys and schemas from, oldest first.
   *
   * @param damaged the digests of their chunks to pass over
   */
  public record Found(List<Repository.Stored> backups, Set<String> damaged) {
    public static Found whole(Repository.Stored backup) {
      return new Found(List.of(backup), Set.of());
    }

    /** One backup, without whichever of its key files are damaged or missing. */
    public static Found withSoundKeys(Repository repository, Repository.Stored backup) {
      return new Found(
          List.of(backup),
          backup.manifest().keys().stream()
              .flatMap(run -> run.chunks().stream())
              .filter(chunk -> !repository.isIntact(chunk))
              .map(Chunk::sha256)
              .collect(Collectors.toSet()));
    }

    public Repository.Stored newest() {
      return backups.getLast();
    }

    public boolean isSound(Chunk chunk) {
      return !damaged.contains(chunk.sha256());
    }
  }

  /** The backup that the ledger says has them or, failing that, whatever is sound in any here. */
  public Found find(BackupInfo newest, Consumer<String> say) {
    return repository
        .ifReadable(newest.id())
        .map(backup -> inspect(List.of(backup)))
        .filter(found -> found.damaged.isEmpty())
        .orElseGet(() -> inPlaceOf(newest, say));
  }

  private Found inspect(List<Repository.Stored> backups) {
    return new Found(
        backups,
        backups.stream()
            .map(Repository.Stored::manifest)
            .flatMap(
                manifest ->
                    Stream.concat(
                        manifest.keys().stream().flatMap(run -> run.chunks().stream()),
                        manifest.schemaChunks().stream()))
            .distinct()
            .filter(chunk -> !repository.isIntact(chunk))
            .map(Chunk::sha256)
            .collect(Collectors.toSet()));
  }

  private Found inPlaceOf(BackupInfo newest, Consumer<String> say) {
    if (!chosen) {
      throw Refusal.notFound(
          "Backup %s has the newest keys, and is not at %s, or is damaged there. Run this again with --keys-from, naming where it is now or, if it is lost, where the newest that you have is."
              .formatted(newest.id(), repository.location()));
    }
    List<Repository.Stored> backups =
        repository.ids().stream()
            .flatMap(id -> repository.ifReadable(id).stream())
            .filter(this::isRegistered)
            .toList();
    if (backups.isEmpty()) {
      throw Refusal.notFound(
          "There is no finished backup with sound keys at %s. See `shredlog backup list`."
              .formatted(repository.location()));
    }
    say.accept(
        "Backup %s is damaged or is not there. Keys that can't be read from backup %s or an earlier one are given up."
            .formatted(newest.id(), backups.getLast().manifest().id()));
    return inspect(backups);
  }

  private boolean isRegistered(Repository.Stored backup) {
    try {
      admin.call(BackupRoutes.CHECK, backup.claim());
      return true;
    } catch (Refusal refusal) {
      if (refusal.kind() != Refusal.Kind.CONFLICT && refusal.kind() != Refusal.Kind.NOT_FOUND) {
        throw refusal;
      }
      return false;
    }
  }
}
