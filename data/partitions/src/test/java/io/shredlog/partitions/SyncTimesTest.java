package io.shredlog.partitions;

import static io.shredlog.partitions.LogWorld.order;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SyncTimesTest {
  /** That work would follow a node's groups to any other, so it must not pass for a slow disk. */
  @Test
  void waitsForABusyRaftLoopAreNotCounted() {
    var log = LogWorld.sealed(1);
    int node = log.follower();
    Appender appender = log.appender();
    for (int turn = 0; turn < 20; turn++) {
      var _ = LogWorld.send(appender, LogWorld.batch(order("ada")));
      log.cluster.machine(node).occupy("raft", Duration.ofMillis(200));
      log.world.runFor(Duration.ofMillis(200).plusNanos(1));
    }

    double nanos = log.cluster.context(node).groups().syncTimes().usual().orElseThrow();
    assertThat(Duration.ofNanos((long) nanos)).isLessThan(Duration.ofMillis(20));
  }
}
