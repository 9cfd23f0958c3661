package io.shredlog.scenarios.system;

import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.env.Futures;
import io.shredlog.erasureapi.CopyHandler;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.MigrationStatus;
import io.shredlog.migration.api.Step;
import io.shredlog.partitions.Fetch;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** What an operator does again and again in a scenario with one stream. */
record Chores(Site site) {
  /** Orders a step of a migration, which may be refused, and then asks how it stands. */
  CompletableFuture<MigrationStatus> order(Step step, String stream, String policy) {
    var of = new MigrationRoutes.Of(stream);
    CompletableFuture<?> ordered =
        switch (step) {
          case READERS ->
              site.admin(
                  MigrationRoutes.READERS,
                  new MigrationRoutes.Readers(stream, policy, ConsumerInfo.Reads.OPEN, null));
          case WRITERS -> site.admin(MigrationRoutes.WRITERS, of);
          case BACKFILL ->
              site.admin(
                  MigrationRoutes.BACKFILL, new MigrationRoutes.Backfill(stream, null, null));
          case CUTOVER ->
              site.admin(
                  MigrationRoutes.CUTOVER, new MigrationRoutes.Cutover(stream, null, null, true));
          default -> site.admin(MigrationRoutes.RETIRE, of);
        };
    return ordered.handle((_, _) -> of).thenCompose(_ -> site.admin(MigrationRoutes.STATUS, of));
  }

  CompletableFuture<?> writeOffLostDisks() {
    return site.admin(CopyHandler.LIST, new CopyHandler.Filter(null))
        .thenCompose(
            copies ->
                Futures.all(
                    Stream.of(copies)
                        .filter(
                            copy ->
                                copy.kind().equals(PlaintextCopy.LOST_DISK)
                                    && copy.writtenOff() == null)
                        .map(
                            copy ->
                                site.admin(
                                    CopyHandler.WRITE_OFF,
                                    new CopyHandler.WriteOff(copy.id(), "shredded")))
                        .toList()));
  }

  /** One fetch by an open consumer. */
  CompletableFuture<Fetch.Part> fetch(String consumer, Fetch.Want want) {
    var fetch =
        new Fetch(
            new Fetch.Reader(consumer, true),
            List.of(want),
            1,
            want.maxBytes(),
            Duration.ofMillis(400));
    return site.ask(
            site.pickFor(want.partition()),
            node -> Site.partitions(node).fetch(fetch).thenApply(Fetch.Answer::release))
        .thenApply(List::getFirst);
  }
}
