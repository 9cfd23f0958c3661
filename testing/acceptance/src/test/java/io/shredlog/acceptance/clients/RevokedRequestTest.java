package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Server;
import java.util.List;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

/** A right ends while a request that was admitted under it waits for the keepers. */
class RevokedRequestTest {
  @Test
  void itErasesNobody() throws Exception {
    try (LocalCluster cluster = Clusters.start("--secure");
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var shredlog = cluster.shredlog();
      var http =
          new AdminHttp(
              cluster, AdminHttp.trusting(cluster.folder().resolve("config/authority.pem")));
      String token = shredlog.json("user", "add", "officer").get("token").asString();
      String grant = "{\"user\":\"officer\",\"grants\":[\"erase\"]}";
      assertThat(http.postAsAdmin("/v1/grant", grant).statusCode()).isEqualTo(200);
      List<Server> half = cluster.keepers().subList(0, 2);
      half.forEach(Server::freeze);

      var erasure = threads.submit(() -> http.post(token, "/v1/erase", "{\"ids\":[\"17\"]}"));
      Program.await(
          () -> erasure.isDone() || auditTrail(http).contains("\"operation\":\"erase\""),
          () -> auditTrail(http));
      var removal = threads.submit(() -> http.postAsAdmin("/v1/revoke", grant));
      Program.await(
          () ->
              assertDoesNotThrow(() -> http.post(token, "/v1/copy/list", "?")).statusCode() == 403,
          () -> "still granted");
      half.forEach(Server::thaw);

      assertThat(erasure.get().statusCode()).isNotEqualTo(200);
      removal.get();
      assertThat(shredlog.json("erasure", "show", "17").get("state").asString()).isEqualTo("none");
    }
  }

  private static String auditTrail(AdminHttp http) {
    return assertDoesNotThrow(() -> http.postAsAdmin("/v1/audit/list", "{\"after\":0}")).body();
  }
}
