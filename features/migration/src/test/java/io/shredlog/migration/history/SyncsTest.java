package io.shredlog.migration.history;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.RecentTimes;
import io.shredlog.envsim.SimWorld;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SyncsTest {
  private final SimWorld world = new SimWorld(1);
  private final Env env = world.machine(1).boot();

  @Test
  void theOldestDraftThatWaitsGoesToTheDiskFirst() {
    var appendsSyncs = new RecentTimes(env.clock());
    var syncs = new Syncs(env, env.threads().sharedLoop(), appendsSyncs);
    var files = new RangeFiles(env, "ranges", _ -> {});
    var drafts = new ArrayList<TemporaryFile>();
    for (int count = 0; count < 5; count++) {
      drafts.add(files.draft(0));
      drafts.getLast().append(ByteBuffer.allocate(1));
      world.runFor(Duration.ofMillis(1));
    }
    // A sync that never ends leaves one writer.
    appendsSyncs.begin();
    world.await(syncs.now(files.draft(0)));
    world.runFor(Duration.ofSeconds(2));

    var written = new ArrayList<Integer>();
    List<CompletableFuture<Void>> turns =
        List.of(4, 3, 0, 2, 1).stream()
            .map(age -> syncs.now(drafts.get(age)).thenRun(() -> written.add(age)))
            .toList();
    world.await(Futures.all(turns));

    assertEquals(List.of(4, 0, 1, 2, 3), written);
  }
}
