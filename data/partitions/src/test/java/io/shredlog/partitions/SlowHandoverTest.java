package io.shredlog.partitions;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.envsim.KnownBug;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SlowHandoverTest {
  private final LogWorld log = LogWorld.plaintext(1);

  /** A Kafka producer stays with the leader that it knows until that refuses an append. */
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
}
