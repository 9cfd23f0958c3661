package io.shredlog.partitions;

import static io.shredlog.partitions.LogWorld.batch;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.NodeId;
import io.shredlog.partitions.replica.LocalPartition;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A leader hears that it leads so long after its election that it may have a successor. */
class SlowStartTest {
  private final LogWorld log = LogWorld.plaintext(1);

  @Test
  void itWritesNothingWithoutALease() {
    log.append("old");
    int next = log.follower();
    var partition = (LocalPartition) log.replica(next);
    var handing = log.replica(log.leader()).replica();
    log.world.runFor(ofMillis(500));
    log.world
        .network()
        .intercept(
            (from, to, _, _) ->
                to.value() == next
                        && LogWorld.NODES.contains(from.value())
                        && leaderKnownTo(from.value()) == next
                    ? ofMillis(900)
                    : Duration.ZERO);
    var _ = handing.transferLeadership(new NodeId(next));
    log.world.runUntil("it hears that it leads", partition::leads);
    assertThat(partition.replica().hasLeaderLease()).isFalse();

    var _ = LogWorld.send(log.partitions(next).appender(), batch("in the clear"));
    log.world.runFor(ofMillis(300));

    assertThat(log.onDisk(next, "in the clear")).isFalse();
  }

  private int leaderKnownTo(int node) {
    NodeId leader = log.replica(node).replica().status().leader();
    return leader == null ? 0 : leader.value();
  }
}
