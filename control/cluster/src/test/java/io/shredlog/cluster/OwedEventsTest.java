package io.shredlog.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.audit.AuditTrail;
import io.shredlog.cluster.audit.AuditedCall;
import io.shredlog.env.Futures;
import io.shredlog.envsim.SimWorld;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class OwedEventsTest {
  private final SimWorld world = new SimWorld(6);
  private final SimCluster<Boolean> cluster = new SimCluster<>(world, _ -> true);
  private final AtomicInteger made = new AtomicInteger();

  @Test
  void whileTheTrailIsAwayOneUsersChangesAreBoundedAndNoneGoesUnrecorded() {
    cluster.machine(2).kill();
    cluster.machine(3).kill();

    assertThatThrownBy(
            () -> {
              for (int n = 0; n < 2000; n++) {
                change("runaway");
              }
            })
        .hasMessageContaining("too many records");
    change("another");
    assertThat(made.get()).isBetween(1000, 1100);

    cluster.startAll();
    world.runFor(Duration.ofSeconds(20));
    var admin = cluster.context(1).admin();
    var trail = world.await(admin.call("admin", AuditTrail.LIST, new AuditTrail.Position(0)));
    assertThat(trail.events().stream().map(AuditTrail.Event::request).distinct())
        .hasSize(made.get());
    assertThat(cluster.context(1).env().disk().list("audit-owed")).isEmpty();
    change("runaway");
  }

  private void change(String user) {
    world.await(
        AuditedCall.owing(
            cluster.context(1),
            user,
            "offsets set",
            Map.of("group", "g"),
            () -> Futures.done().thenApply(_ -> made.incrementAndGet()),
            _ -> AuditedCall.Outcome.DONE));
  }
}
