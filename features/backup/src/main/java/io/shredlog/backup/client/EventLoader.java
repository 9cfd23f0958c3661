package io.shredlog.backup.client;

import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.backup.api.BackupRoutes.Events;
import io.shredlog.backup.api.BackupRoutes.Place;
import io.shredlog.backup.api.Manifest;
import io.shredlog.backup.api.Manifest.Chunk;
import io.shredlog.backup.api.Manifest.Run;
import io.shredlog.backup.api.RestoreRoutes;
import io.shredlog.partitions.Deletions;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Sends a backup's partitions to their leaders, side by side. It can be run again. */
final class EventLoader {
  private static final int ASSIGNMENTS_AT_ONCE = 200;
  private static final int LARGE_BYTES_AT_ONCE = 16 << 20;

  private final AdminCalls admin;
  private final Repository repository;
  private final Manifest manifest;
  private final JobHost host;
  private final Semaphore largeBytes = new Semaphore(LARGE_BYTES_AT_ONCE);

  EventLoader(AdminCalls admin, Repository repository, Manifest manifest, JobHost host) {
    this.admin = admin;
    this.repository = repository;
    this.manifest = manifest;
    this.host = host;
  }

  void load(List<Place> places) {
    host.stage(
        "Loading events",
        places.stream().map(manifest::eventsOf).mapToLong(run -> run.end() - run.start()).sum());
    host.all(places.stream().<Supplier<Run>>map(place -> () -> loadPartition(place)).toList());
  }

  private Run loadPartition(Place place) {
    Run run = manifest.eventsOf(place);
    if (run.chunks().isEmpty()) {
      load(place, new Events(run.start(), run.start(), new byte[0]));
    }
    for (Chunk chunk : run.chunks()) {
      loadInTurn(place, chunk);
      host.advance(chunk.to() - chunk.from());
    }
    Stream.ofNullable(run.assigned())
        .flatMap(List::stream)
        .filter(
            one ->
                one.offset() >= run.start() && one.offset() < run.end() && !one.owners().isEmpty())
        .gather(Gatherers.windowFixed(ASSIGNMENTS_AT_ONCE))
        .forEach(
            some ->
                admin.call(
                    RestoreRoutes.ASSIGNMENTS, new RestoreRoutes.LoadAssignments(place, some)));
    Deletions deletions = Objects.requireNonNullElse(run.deletions(), Deletions.NONE);
    if (!deletions.equals(Deletions.NONE)) {
      admin.call(RestoreRoutes.DELETIONS, new RestoreRoutes.LoadDeletions(place, deletions));
    }
    return run;
  }

  /** Its relay, its leader and each follower hold several copies, so few large ones go at once. */
  private void loadInTurn(Place place, Chunk chunk) {
    int share = Math.min(chunk.bytes(), LARGE_BYTES_AT_ONCE);
    int taken = share > BackupRoutes.EventsFrom.USUAL_ROOM_BYTES ? share : 0;
    largeBytes.acquireUninterruptibly(taken);
    try {
      load(place, repository.events(chunk));
    } finally {
      largeBytes.release(taken);
    }
  }

  private void load(Place place, Events events) {
    Run run = manifest.eventsOf(place);
    boolean findAssigned = place.stream().needsSearch() && run.assigned() == null;
    admin.call(
        RestoreRoutes.EVENTS,
        new RestoreRoutes.LoadEvents(place, events, run.start(), findAssigned));
  }
}
