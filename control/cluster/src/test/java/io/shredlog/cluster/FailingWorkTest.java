package io.shredlog.cluster;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.Streams.NewStream;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.envsim.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class FailingWorkTest {
  private final SimWorld world = new SimWorld(1);
  private final SimCluster<Tallies> cluster = new SimCluster<>(world, Tallies::new);
  private final Alarms alarms = cluster.context(1).alarms();

  private void failFor(Duration time) {
    for (long second = 0; second < time.toSeconds(); second += 5) {
      alarms.watch("sweep", CompletableFuture.failedFuture(Refusal.unavailable("No broom.")));
      world.runFor(ofSeconds(5));
    }
  }

  private List<String> messages() {
    return world.await(alarms.list()).stream()
        .filter(alarm -> alarm.kind().equals("work-failing"))
        .map(Alarm::message)
        .toList();
  }

  @Test
  void aMinuteOfFailuresRaisesAnAlarmAndOneSuccessEndsIt() {
    failFor(ofSeconds(50));
    alarms.watch("sweep", Futures.done());
    failFor(ofSeconds(50));
    assertThat(messages()).isEmpty();

    failFor(ofSeconds(20));
    assertThat(messages()).containsExactly("node-1 can't sweep, and keeps trying. No broom.");

    alarms.watch("sweep", Futures.done());
    assertThat(messages()).isEmpty();
  }

  @Test
  void workThatIsNoLongerTriedIsForgotten() {
    failFor(ofSeconds(70));
    world.runFor(ofMinutes(1));
    failFor(ofSeconds(10));

    assertThat(messages()).isEmpty();
  }

  @Test
  void aNodeThatCannotOpenAReplicaSaysSo() {
    cluster.machine(3).disk().setCapacity(1);
    var stream = new NewStream("s", 1, StreamInfo.Contents.NO_PERSONAL_DATA, null, 0, 0);
    world.await(cluster.context(1).streams().create(stream));
    world.runFor(ofSeconds(70));
    assertThat(messages())
        .contains(
            "node-3 can't open its replicas, and keeps trying. Its disk is full. Free some space.");

    cluster.machine(3).disk().setCapacity(1L << 40);
    world.runFor(ofSeconds(10));
    assertThat(messages()).isEmpty();
  }

  @Test
  void aLongTryRaisesNoneUntilAnHourAfterItsLastStep() {
    var steps = new AtomicLong();
    alarms.watch("sweep", new CompletableFuture<Void>(), steps::get);
    world.runFor(ofMinutes(3));
    steps.incrementAndGet();
    world.runFor(ofMinutes(59));
    assertThat(messages()).isEmpty();

    world.runFor(ofMinutes(2));
    assertThat(messages()).singleElement().asString().contains("no progress");
  }

  @Test
  void aTryThatNeverEndsRaisesAnAlarmUntilItDoes() {
    var attempt = alarms.watch("sweep", new CompletableFuture<Void>());
    world.runFor(ofMinutes(59));
    assertThat(messages()).isEmpty();

    world.runFor(ofMinutes(2));
    assertThat(messages()).singleElement().asString().contains("can't sweep", "over an hour");

    attempt.complete(null);
    world.runFor(ofSeconds(5));
    assertThat(messages()).isEmpty();
  }
}
