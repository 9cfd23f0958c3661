package io.shredlog.partitions;

import static io.shredlog.partitions.LogWorld.batch;
import static io.shredlog.partitions.LogWorld.order;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.GroupKind;
import io.shredlog.raft.GroupId;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Appends wait for key shards that have lost their majority. Another needs no new key. */
class SealingRoomTest {
  private final LogWorld log = LogWorld.sealed(1);

  @Test
  void aFewDelayOnlyTheirOwnConnections() {
    appendBeside(3);
  }

  @Test
  void soDoMoreThanTheRoomHolds() {
    appendBeside(20);
  }

  @Test
  void soDoManyTimesMore() {
    appendBeside(400);
  }

  private void appendBeside(int waiting) {
    log.append(order("ada"));
    log.world.runFor(Duration.ofSeconds(2));
    for (int node = 2; node <= 3; node++) {
      var machine = log.cluster.machine(node);
      var stored = GroupId.stored(log.cluster.context(node).env().disk());
      machine.kill();
      stored.stream()
          .filter(GroupKind.KEY_SHARD::has)
          .forEach(shard -> machine.disk().remove(shard.folder()));
    }
    log.cluster.startAll();
    log.world.runFor(Duration.ofSeconds(15));
    log.append(order("ada"));
    for (int n = 0; n < waiting; n++) {
      var _ = LogWorld.send(log.appender(), batch(order("new-" + n)));
    }
    log.world.runFor(Duration.ofMillis(100));

    var known = LogWorld.send(log.appender(), batch(order("ada")));
    log.world.runFor(Duration.ofSeconds(3));

    assertThat(known).isCompletedWithValueMatching(result -> result.outcome() == Outcome.OK);
  }
}
