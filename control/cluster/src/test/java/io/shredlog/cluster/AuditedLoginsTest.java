package io.shredlog.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.audit.AuditTrail;
import io.shredlog.cluster.audit.AuditedCall;
import io.shredlog.env.Futures;
import io.shredlog.env.Nothing;
import io.shredlog.envsim.SimWorld;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuditedLoginsTest {
  private final SimWorld world = new SimWorld(6);
  private final NodeContext node = new SimCluster<>(world, _ -> true).context(1);

  record Noted(String ref) {}

  @Test
  void onlyAnAdministratorsRouteRecordsAVeryLongValue() {
    var request = new Noted("x".repeat(16_001));
    var forOfficers = Route.action("note", "Note it.", Grant.ERASE, Noted.class, Nothing.class);
    var forAdmins = Route.action("remark", "Note it.", Grant.ADMIN, Noted.class, Nothing.class);
    node.admin().serve(forAdmins, (_, _) -> CompletableFuture.completedFuture(Nothing.NOTHING));

    assertThatThrownBy(() -> world.await(AuditedCall.call(node, "ada", forOfficers, request)))
        .hasMessageContaining("ref has over 16,000 characters");
    world.await(AuditedCall.call(node, "ada", forAdmins, request));

    var trail =
        world.await(node.admin().call("admin", AuditTrail.LIST, new AuditTrail.Position(0)));
    assertThat(trail.events()).map(AuditTrail.Event::operation).containsOnly("remark");
  }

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
