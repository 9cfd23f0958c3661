package io.shredlog.partitions;

import static io.shredlog.partitions.LogWorld.batch;
import static io.shredlog.partitions.LogWorld.nameless;
import static io.shredlog.partitions.LogWorld.order;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.keeper.ErasureState;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Leaders, leases, producers, holds and erasures go by steady clocks. */
class WallClockTest {
  @ParameterizedTest
  @CsvSource({"3650, true", "-3650, true", "3650, false", "-3650, false"})
  void aJumpOfYearsOnTheLeaderOrEverywhereChangesNothing(int days, boolean everywhere) {
    var log = LogWorld.sealed(1);
    log.append(order("ada"), order("bea"));
    assertThat(log.offer(batch(7, 0, 0, order("cy"))).baseOffset()).isEqualTo(2);
    log.hold("bea");
    log.world.runFor(Duration.ofSeconds(10));
    int leader = log.leader();
    long term = log.replica(leader).replica().status().term();

    log.cluster.ids().stream()
        .filter(id -> everywhere || id == leader)
        .forEach(id -> log.cluster.machine(id).jumpWallClock(Duration.ofDays(days)));

    for (int tick = 0; tick < 300; tick++) {
      log.world.runFor(Duration.ofMillis(100));
      assertThat(log.keys(leader).leased()).isTrue();
    }
    assertThat(log.replica(leader).replica().status().term()).isEqualTo(term);
    assertThat(log.offer(batch(7, 0, 0, order("cy"))).baseOffset()).as("a repeat").isEqualTo(2);
    assertThat(log.offer(batch(7, 0, 1, order("di"))).baseOffset()).isEqualTo(3);
    var erase = new ErasureRoutes.Erase(List.of("bea"), null, null);
    var admin = log.cluster.context(leader).admin();
    assertThat(log.world.await(admin.call("admin", ErasureRoutes.ERASE, erase)).state())
        .isEqualTo(ErasureState.HELD);
    log.erase("ada");
    assertThat(log.values("app"))
        .containsExactly(nameless(order("ada")), order("bea"), order("cy"), order("di"));

    log.killKeepers();
    log.world.runFor(Duration.ofSeconds(6));
    assertThat(log.keys(leader).leased()).isFalse();
  }
}
