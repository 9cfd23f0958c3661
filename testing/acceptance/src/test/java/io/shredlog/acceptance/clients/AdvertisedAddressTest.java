package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.acceptance.Clusters;
import io.shredlog.acceptance.Relay;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Server;
import io.shredlog.benchmark.operator.Time;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** A secure cluster whose clients come through a port mapping, and whose keepers are probed. */
class AdvertisedAddressTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @Test
  void clientsAreSentThroughTheMappingAndAKeeperIsReadyOnlyWithAMajority() throws Exception {
    try (LocalCluster cluster = Clusters.start("--secure", "--nodes", "1");
        var mapping = new Relay("tcp://" + cluster.bootstrap())) {
      int mapped = URI.create(mapping.url()).getPort();
      int probed = URI.create("tcp://" + cluster.bootstrap()).getPort() + 99;
      Server.killTogether(List.of(cluster.nodes().getFirst(), cluster.keepers().getFirst()));
      configure(cluster, "node-1", "$0\n  advertise: localhost:" + mapped);
      configure(cluster, cluster.keepers().getFirst().name(), "ready_port: " + probed + "\n$0");
      cluster.shredlog().run("cluster", "renew", cluster.folder());
      cluster.restart();
      cluster.shredlog().run("stream", "create", "notes", "--partitions", 1, "--no-personal-data");
      String password = cluster.shredlog().json("user", "add", "ada").get("password").asString();
      cluster.shredlog().run("grant", "ada", "read,write", "--stream", "notes");
      Account ada =
          Account.on(cluster, "ada")
              .withPassword(password, cluster.folder().resolve("config/authority.pem"));

      try (var producer = ada.producer();
          var consumer = ada.consumer();
          var admin = ada.admin()) {
        assertThat(producer.send(new ProducerRecord<>("notes", "hello")).get().offset()).isZero();
        consumer.commitSync(Map.of(new TopicPartition("notes", 0), new OffsetAndMetadata(1)));
        var leader = producer.partitionsFor("notes").getFirst().leader();
        var group = admin.describeConsumerGroups(List.of("ada")).all().get().get("ada");
        assertThat(List.of(leader, group.coordinator()))
            .map(node -> node.host() + ":" + node.port())
            .containsOnly("localhost:" + mapped);
      }

      assertThat(Time.within(PATIENCE, () -> statusOf(probed, "/ready") == 200)).isTrue();
      Server.killTogether(cluster.keepers().subList(1, 4));
      assertThat(Time.within(PATIENCE, () -> statusOf(probed, "/ready") == 503)).isTrue();
      assertThat(statusOf(probed, "/health")).isEqualTo(200);
      assertThat(statusOf(probed, "/metrics")).isEqualTo(404);
    }
  }

  private static void configure(LocalCluster cluster, String node, String replacement)
      throws IOException {
    Path file = cluster.folder().resolve("config/" + node + ".yaml");
    Files.writeString(file, Files.readString(file).replaceFirst("(?m)^node:", replacement));
  }

  private static int statusOf(int port, String path) {
    try (var http = HttpClient.newHttpClient()) {
      var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path)).build();
      return http.sendAsync(request, HttpResponse.BodyHandlers.discarding()).join().statusCode();
    }
  }
}
