package io.shredlog.log.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.runtime.Env;
import io.shredlog.simulator.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CadenceTest {
  private final SimWorld world = new SimWorld(1);
  private final Env env = world.machine(1).boot();
  private final Cadence cadence = new Cadence(env.threads().sharedLoop(), env.clock());
  private final List<Integer> order = new ArrayList<>();

  /** How long proposals were held, on average, in simulated time. */
  private double meanWaitMillis(int count, Duration apart) {
    long[] waited = new long[1];
    for (int n = 0; n < count; n++) {
      int number = n;
      long asked = world.nanos();
      cadence.loop.execute(
          () ->
              cadence.hold(
                  () -> {
                    order.add(number);
                    waited[0] += world.nanos() - asked;
                  }));
      world.runFor(apart);
    }
    world.runFor(Duration.ofMillis(10));
    return (double) waited[0] / count / 1e6;
  }

  @Test
  void aBusyLoopHoldsProposalsInOrderAndAQuietOneDoesNot() {
    assertThat(meanWaitMillis(5000, Duration.ofNanos(200_000))).isBetween(1.0, 4.0);
    assertThat(order).isEqualTo(IntStream.range(0, 5000).boxed().toList());
    assertThat(meanWaitMillis(100, Duration.ofMillis(10))).isLessThan(0.5);
  }
}
