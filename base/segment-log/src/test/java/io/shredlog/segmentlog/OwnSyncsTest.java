package io.shredlog.segmentlog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The simulation has one thread, and so never has a worker's sync under way beside a turn. */
class OwnSyncsTest {
  @Test
  void allAreSyncedOnceThoughNoWorkerIsFree() {
    List<Integer> synced = new ArrayList<>();
    List<Runnable> queued = new ArrayList<>();

    OwnSyncs.run(
        IntStream.range(0, 5).<Runnable>mapToObj(n -> () -> synced.add(n)).toList(), queued::add);
    assertThat(synced).containsExactly(0, 1, 2, 3, 4);

    queued.forEach(Runnable::run);
    assertThat(synced).hasSize(5);
  }

  @Test
  void itWaitsForASyncThatAWorkerHasBegun() {
    var begun = new CompletableFuture<Void>();
    var mayEnd = new CompletableFuture<Void>();
    var ended = new CompletableFuture<Void>();
    Runnable slow =
        () -> {
          begun.complete(null);
          mayEnd.join();
          ended.complete(null);
        };
    Runnable last =
        () ->
            CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS)
                .execute(() -> mayEnd.complete(null));
    Executor eager =
        task -> {
          Thread.ofPlatform().start(task);
          begun.join();
        };

    OwnSyncs.run(List.of(slow, last), eager);

    assertThat(ended).isCompleted();
  }
}
