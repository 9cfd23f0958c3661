package io.shredlog.acceptance.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.benchmark.operator.Http;
import io.shredlog.benchmark.operator.Server;
import io.shredlog.benchmark.operator.Time;
import io.shredlog.envsim.KnownBug;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import javax.net.SocketFactory;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.junit.jupiter.api.Test;

/** Requests from clients that send nothing to say how long they will wait. */
class LateRequestsTest extends SharedCluster {
  private final URI first = URI.create(cluster.profile().adminUrls().getFirst());

  @Test
  void deletionsThatAFrozenNodeReadsLateSpareAStreamThatWasMadeSince() throws Exception {
    Server node = cluster.nodes().getFirst();
    var deletion =
        new DeleteTopicsRequestData().setTopicNames(List.of("again")).setTimeoutMs(60_000);
    try (var wire = new Wire(SocketFactory.getDefault(), cluster.bootstrap(), 0, "late");
        var http = new Socket(first.getHost(), first.getPort())) {
      node.freeze();
      try {
        wire.send(wire.encode(deletion, 4));
        askToDelete(http, "again");
        create("again");
        Time.sleep(Duration.ofSeconds(3));
      } finally {
        node.thaw();
      }

      assertThat(status(http)).contains("503");
      Time.sleep(Duration.ofSeconds(5));
      assertThat(cluster.shredlog().json("stream", "list").toString()).contains("again");
    }
  }

  @Test
  void aDeletionWhoseConnectionHasClosedIsNotCarriedOut() throws Exception {
    create("kept");
    try (var http = new Socket(first.getHost(), first.getPort())) {
      // The audit trail can't be written until the others thaw, and by then the client has left.
      List<Server> others = cluster.nodes().subList(1, 3);
      others.forEach(Server::freeze);
      try {
        askToDelete(http, "kept");
        http.shutdownOutput();
      } finally {
        others.forEach(Server::thaw);
      }

      assertThat(status(http)).contains("503");
      assertThat(cluster.shredlog().json("stream", "list").toString()).contains("kept");
    }
  }

  /** That is how a closed socket's last request comes when its own network has been cut. */
  @Test
  void deletionsThatEndALongSilenceAreNotCarriedOutIfTheirConnectionsThenClose() throws Exception {
    create("quiet");
    var deletion =
        new DeleteTopicsRequestData().setTopicNames(List.of("quiet")).setTimeoutMs(60_000);
    try (var wire = new Wire(SocketFactory.getDefault(), cluster.bootstrap(), 0, "late");
        var http = new Socket(first.getHost(), first.getPort())) {
      Time.sleep(Duration.ofSeconds(9));
      wire.send(wire.encode(deletion, 4));
      askToDelete(http, "quiet");
      Time.sleep(Duration.ofMillis(300));
    }

    Time.sleep(Duration.ofSeconds(4));
    assertThat(cluster.shredlog().json("stream", "list").toString()).contains("quiet");
    assertThat(cluster.shredlog().run("audit", "list", "--operation", "stream delete").out())
        .as("neither was begun")
        .doesNotContain("quiet");
  }

  @Test
  void aDeletionThatEndsALongSilenceIsCarriedOutIfItsSenderWaits() throws Exception {
    create("wanted");
    try (var http = new Socket(first.getHost(), first.getPort())) {
      Time.sleep(Duration.ofSeconds(9));
      askToDelete(http, "wanted");

      assertThat(status(http)).contains("200");
    }
  }

  @Test
  @KnownBug("errands-2")
  void aLateDeletionIsNotCarriedOutThoughItsClosingIsHeldUpForSeconds() throws Exception {
    create("unlucky");
    try (var http = new Socket(first.getHost(), first.getPort())) {
      Time.sleep(Duration.ofSeconds(9));
      askToDelete(http, "unlucky");
      Time.sleep(Duration.ofSeconds(3));
    }

    Time.sleep(Duration.ofSeconds(2));
    assertThat(cluster.shredlog().json("stream", "list").toString()).contains("unlucky");
  }

  private static void askToDelete(Socket http, String stream) throws IOException {
    String body = "{\"name\": \"" + stream + "\"}";
    String request =
        "POST /v1/stream/delete HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(cluster.profile().token(), body.length(), body);
    http.getOutputStream().write(request.getBytes(UTF_8));
  }

  private static String status(Socket http) throws IOException {
    return new BufferedReader(new InputStreamReader(http.getInputStream(), UTF_8)).readLine();
  }

  private static void create(String stream) {
    var http = new Http(cluster.profile());
    String url = cluster.profile().adminUrls().get(1);
    var request = Map.of("name", stream, "partitions", 1, "contents", "no-personal-data");
    Program.await(() -> http.succeedsAt(url, "stream/create", request), () -> "to make " + stream);
  }
}
