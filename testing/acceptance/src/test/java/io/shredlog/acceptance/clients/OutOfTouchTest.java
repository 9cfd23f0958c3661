package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Server;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a node that hears no other tells a user whose removal it has missed. */
class OutOfTouchTest {
  private static AdminHttp connect(LocalCluster cluster) throws Exception {
    return new AdminHttp(
        cluster, AdminHttp.trusting(cluster.folder().resolve("config/authority.pem")));
  }

  @Test
  void itShowsARemovedAdministratorNothing() throws Exception {
    try (LocalCluster cluster = Clusters.start("--secure")) {
      AdminHttp http = connect(cluster);
      String eve = cluster.shredlog().json("user", "add", "eve").get("token").asString();
      cluster.shredlog().run("grant", "eve", "admin");
      List<String> paths =
          List.of(
              "/v1/cluster/status", "/v1/alarms", "/v1/session", "/metrics", "/metrics/cluster");
      for (String path : paths) {
        assertThat(http.post(eve, path, "{}").statusCode()).as(path).isEqualTo(200);
      }
      Server asked = cluster.nodes().getFirst();

      asked.freeze();
      cluster.shredlog().run("user", "remove", "eve", "--yes");
      Server.killTogether(cluster.servers().stream().filter(one -> !one.equals(asked)).toList());
      asked.thaw();
      // On waking, the node closes the connections that have been idle meanwhile.
      http = connect(cluster);

      for (String path : paths) {
        assertThat(http.post(eve, path, "{}").statusCode()).as(path).isIn(401, 503);
      }
    }
  }
}
