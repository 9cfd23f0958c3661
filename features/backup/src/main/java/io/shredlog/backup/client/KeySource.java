package io.shredlog.backup.client;

import io.shredlog.backup.api.BackupInfo;
import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.env.Refusal;
import java.util.function.Consumer;

/**
 * Where a takeover, or a recovery of key shards, gets the newest keys.
 *
 * @param chosen whether the operator named this repository, and so accepts the best that it has
 */
public record KeySource(AdminCalls admin, Repository repository, boolean chosen) {
  /** The backup that the ledger says has them or, failing that, the newest that will do. */
  public Repository.Stored find(BackupInfo newest, Consumer<String> say) {
    return repository.withSoundKeys(newest.id()).orElseGet(() -> inPlaceOf(newest, say));
  }

  private Repository.Stored inPlaceOf(BackupInfo newest, Consumer<String> say) {
    if (!chosen) {
      throw Refusal.notFound(
          "Backup %s has the newest keys, and is not at %s, or is damaged there. Run this again with --keys-from, naming where it is now or, if it is lost, where the newest that you have is."
              .formatted(newest.id(), repository.location()));
    }
    Repository.Stored found =
        repository.ids().reversed().stream()
            .flatMap(id -> repository.withSoundKeys(id).stream())
            .filter(this::isRegistered)
            .findFirst()
            .orElseThrow(
                () ->
                    Refusal.notFound(
                        "There is no finished backup with sound keys at %s. See `shredlog backup list`."
                            .formatted(repository.location())));
    say.accept(
        "Backup %s is damaged or is not there, so keys that backup %s lacks are given up."
            .formatted(newest.id(), found.manifest().id()));
    return found;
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
