package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.benchmark.operator.Server;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.stream.IntStream;
import javax.net.SocketFactory;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeGroupsResponse;
import org.junit.jupiter.api.Test;

/**
 * A node that no other answers can't tell whether its machine has just woken from a pause, however
 * fresh its leases seem.
 */
class DoubtedClockTest extends SharedCluster {
  @Test
  void itTellsOfNoGroupAndMakesNoChange() throws Exception {
    List<Server> others = cluster.nodes().subList(1, 3);
    try (var wire = new Wire(SocketFactory.getDefault(), cluster.bootstrap(), 0, "doubter");
        var http = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
      Program.await(() -> answersForAGroup(wire), () -> "the node to answer for a group");
      var change =
          HttpRequest.newBuilder(
                  URI.create(cluster.profile().adminUrls().getFirst() + "/v1/stream/delete"))
              .header("Authorization", "Bearer " + cluster.profile().token())
              .POST(HttpRequest.BodyPublishers.ofString("{\"name\": \"orders\"}"))
              .build();
      cluster.keepers().forEach(Server::freeze);
      others.forEach(Server::freeze);
      try {
        var refusal = http.sendAsync(change, HttpResponse.BodyHandlers.ofString());

        assertThat(answersForAGroup(wire)).isFalse();
        assertThat(refusal.join().body()).contains("whether it was paused");
      } finally {
        cluster.servers().forEach(Server::thaw);
      }
    }
  }

  private static boolean answersForAGroup(Wire wire) {
    List<String> groups = IntStream.range(0, 50).mapToObj(n -> "group-" + n).toList();
    try {
      var reply = wire.call(new DescribeGroupsRequestData().setGroups(groups), 4).orElseThrow();
      return ((DescribeGroupsResponse) reply).errorCounts().containsKey(Errors.NONE);
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }
}
