package io.shredlog.backup.client;

import static io.shredlog.env.Nothing.NOTHING;

import io.shredlog.backup.api.BackupInfo;
import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.backup.api.BackupRoutes.Place;
import io.shredlog.backup.api.Manifest;
import io.shredlog.backup.api.Manifest.Chunk;
import io.shredlog.backup.api.Manifest.SavedStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Has the cluster search backups for values that an earlier release sealed wrongly. Erasures stop
 * waiting for each stream that has none.
 */
public final class SearchJob {
  private record Searched(String chunk, String policy) {}

  private final AdminCalls admin;
  private final Repository repository;
  private final JobHost host;

  // Backups share chunks.
  private final Map<Searched, Boolean> results = new ConcurrentHashMap<>();

  public SearchJob(AdminCalls admin, Repository repository, JobHost host) {
    this.admin = admin;
    this.repository = repository;
    this.host = host;
  }

  /** The ids of the backups at the destination that erasures wait to have searched. */
  public List<String> due() {
    List<String> here = repository.ids();
    return Arrays.stream(admin.call(BackupRoutes.LIST, NOTHING))
        .filter(backup -> backup.state() == BackupInfo.State.COMPLETE)
        .filter(backup -> !backup.unsearched().isEmpty() && here.contains(backup.id()))
        .map(BackupInfo::id)
        .toList();
  }

  /** Searches a backup, and gives the streams that have such values. */
  public List<String> run(String id) {
    Repository.Stored backup = repository.manifest(id);
    List<String> due = admin.call(BackupRoutes.CHECK, backup.claim()).info().unsearched();
    var unsound = new ArrayList<String>();
    for (SavedStream stream : backup.manifest().outline().streams()) {
      if (!due.contains(stream.info().name())) {
        continue;
      }
      if (hasMisplacedValues(backup.manifest(), stream)) {
        unsound.add(stream.info().name());
      } else {
        admin.call(BackupRoutes.SOUND, new BackupRoutes.StreamIn(id, stream.info().id()));
      }
    }
    return unsound;
  }

  private boolean hasMisplacedValues(Manifest manifest, SavedStream stream) {
    var searches = new ArrayList<Supplier<Boolean>>();
    for (Place place : BackupJob.placesOf(manifest.id(), List.of(stream))) {
      manifest.eventsOf(place).chunks().forEach(chunk -> searches.add(() -> search(place, chunk)));
    }
    host.stage("Searching chunks", searches.size());
    return host.all(searches).contains(true);
  }

  private boolean search(Place place, Chunk chunk) {
    var key = new Searched(chunk.sha256(), String.valueOf(place.stream().info().policy()));
    Boolean found = results.get(key);
    if (found == null) {
      var events = repository.events(chunk);
      found = admin.call(BackupRoutes.SEARCH, new BackupRoutes.Search(place, events)).misplaced();
      results.put(key, found);
    }
    host.advance(1);
    return found;
  }
}
