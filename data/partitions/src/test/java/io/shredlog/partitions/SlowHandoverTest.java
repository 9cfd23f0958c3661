package io.shredlog.partitions;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.envsim.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowHandoverTest {
  private final LogWorld log = LogWorld.plaintext(1);

  @Test
  @KnownBug("zones-2")
  void aMachineThatIsFarSlowerThanItsPeersMakesNoProducerRetry() {
    Appender connection = log.appender();
    log.cluster.machine(log.leader()).stealCores(Duration.ofMillis(180));

    for (int second = 0; second < 15; second++) {
      var sent = LogWorld.send(connection, LogWorld.batch(LogWorld.order("a")));
      assertThat(log.world.await(sent).outcome()).as("append %d", second).isEqualTo(Outcome.OK);
      log.world.runFor(Duration.ofSeconds(1));
    }
  }

  /** A Kafka producer stays with the leader that it knows until that refuses an append. */
  @Test
  void aSlowMachinesHandoverCostsAProducerOneRetryAndStoresEachEventOnce() {
    int slow = log.leader();
    Appender connection = log.appender();
    log.cluster.machine(slow).stealCores(Duration.ofMillis(180));
    List<String> orders = IntStream.range(0, 15).mapToObj(n -> LogWorld.order("p" + n)).toList();
    var refusals = new ArrayList<Outcome>();
    for (int next = 0; next < orders.size() && refusals.size() < 2; ) {
      var sent = LogWorld.send(connection, LogWorld.batch(7, 0, next, orders.get(next)));
      Outcome outcome = log.world.await(sent).outcome();
      log.world.runFor(Duration.ofSeconds(1));
      if (outcome == Outcome.OK) {
        next++;
      } else {
        refusals.add(outcome);
        connection = log.appender();
      }
    }

    assertThat(log.leader()).isNotEqualTo(slow);
    assertThat(refusals).containsExactly(Outcome.NOT_LEADER);
    assertThat(log.values("reader")).isEqualTo(orders);
  }
}
