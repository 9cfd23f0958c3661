package io.shredlog.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.audit.AuditTrail;
import io.shredlog.cluster.audit.AuditedCall;
import io.shredlog.env.Futures;
import io.shredlog.envsim.SimWorld;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuditedLoginsTest {
  private final SimWorld world = new SimWorld(6);
  private final NodeContext node = new SimCluster<>(world, _ -> true).context(1);

  @ParameterizedTest
  @CsvSource({
    "reason, See https://mover:hunter/2@wiki/7 or ask a@b, See https://***@wiki/7 or ask a@b",
    "reason, https://me@shop.example:hunter2@wiki, https://***@wiki",
    "basis, https://mover:hun\"ter@wiki and s3://id:a/b@c, https://***@wiki and s3://***@c",
    "ref, https://token@wiki/7, https://***@wiki/7",
    "reason, https://wiki/@ada, https://wiki/@ada",
    "user, https://issuer:443/ada@shop, https://issuer:443/ada@shop"
  })
  void theTrailMasksLoginsAndKeepsNames(String member, String given, String recorded) {
    world.await(
        AuditedCall.owing(
            node,
            "ada",
            "a change",
            Map.of(member, given),
            Futures::done,
            _ -> AuditedCall.Outcome.DONE));
    world.runFor(Duration.ofSeconds(2));

    var trail =
        world.await(node.admin().call("admin", AuditTrail.LIST, new AuditTrail.Position(0)));
    assertThat(trail.events()).map(event -> event.details().get(member)).containsOnly(recorded);
  }
}
