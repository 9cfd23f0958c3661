package io.shredlog.kafka.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.SimCluster;
import io.shredlog.cluster.audit.AuditTrail;
import io.shredlog.env.Futures;
import io.shredlog.envsim.SimWorld;
import io.shredlog.partitions.PartitionId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CommitRunTest {
  private final SimWorld world = new SimWorld(14);
  private final SimCluster<Boolean> cluster = new SimCluster<>(world, _ -> true);
  private final CommitRun run =
      new CommitRun(cluster.context(1), new CommitSender("app", "fraud", null));

  @Test
  void aSteadyConsumerIsRecordedAFewTimesAndWhereItStops() {
    for (int offset = 1; offset <= 20; offset++) {
      commit(offset);
      world.runFor(Duration.ofSeconds(5));
    }
    world.runFor(Duration.ofSeconds(5));
    restart();

    assertThat(trail()).containsExactly("s/0@1, 1", "s/0@2, 1", "s/0@20, 18");
  }

  @Test
  void aMoveIsRecordedThoughItsNodeDiesBeforeThePause() {
    commit(97);
    restart();

    assertThat(trail()).containsExactly("s/0@97, 1 or more");
  }

  @Test
  void aSkipIsRecordedBeforeTheMoveThatUndoesIt() {
    commit(900);
    run.recordNow();
    world.runFor(Duration.ofMillis(500));

    assertThat(trail()).containsExactly("s/0@900, 1");
  }

  private void commit(long offset) {
    var offsets = Map.of(new PartitionId("s", 0), offset);
    world.await(run.commit(offsets, Futures::done, _ -> new CommitRun.Taken(offsets, false)));
  }

  private void restart() {
    cluster.machine(1).kill();
    cluster.startAll();
    world.runFor(Duration.ofSeconds(20));
  }

  private List<String> trail() {
    var admin = cluster.context(1).admin();
    return world
        .await(admin.call("admin", AuditTrail.LIST, new AuditTrail.Position(0)))
        .events()
        .stream()
        .filter(event -> event.outcome().equals("asked") && event.user().equals("app"))
        .map(event -> event.details().get("offsets") + ", " + event.details().get("commits"))
        .toList();
  }
}
