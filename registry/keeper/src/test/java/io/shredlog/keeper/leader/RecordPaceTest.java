package io.shredlog.keeper.leader;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.envsim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RecordPaceTest {
  private final SimWorld world = new SimWorld(1);
  private final Env env = world.machine(1).boot();
  private final Loop loop = env.threads().raftLoop();
  private final RecordPace pace = new RecordPace(env.clock(), loop);

  private record Start(long atNanos, long waitedMillis) {}

  private CompletableFuture<Start> record(Duration commit) {
    long asked = world.nanos();
    return loop.compose(
        () ->
            pace.inTurn(
                () -> {
                  var start = new Start(world.nanos(), (world.nanos() - asked) / 1_000_000);
                  return loop.sleep(commit).thenApply(_ -> start);
                }));
  }

  private List<Start> oneEachMillisecond(Duration commit) {
    var records = new ArrayList<CompletableFuture<Start>>();
    for (int n = 0; n < 1200; n++) {
      records.add(record(commit));
      world.runFor(ofMillis(1));
    }
    return world.await(Futures.all(records));
  }

  @Test
  void frequentRecordsShareCommits() {
    assertThat(oneEachMillisecond(ofMillis(4)).stream().map(Start::atNanos).distinct())
        .hasSizeBetween(95, 115);
  }

  @Test
  void slowCommitsHoldNoRecordBackForLong() {
    assertThat(oneEachMillisecond(ofMillis(300))).allMatch(start -> start.waitedMillis() <= 16);
  }

  @Test
  void aProducerThatWaitsForEachAppendIsNeverHeld() {
    for (int n = 0; n < 50; n++) {
      assertThat(world.await(record(ofMillis(4))).waitedMillis()).isZero();
      world.runFor(ofMillis(2 * 4));
    }
  }
}
