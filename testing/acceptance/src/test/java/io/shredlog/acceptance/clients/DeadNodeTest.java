package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What Kafka's tools see while a node is down. */
class DeadNodeTest extends SharedCluster {
  @Test
  void aDeadNodeIsNotListedSoEveryGroupIs() throws Exception {
    cluster.shredlog().run("stream", "create", "orders", "--partitions", 3, "--no-personal-data");
    List<String> groups = IntStream.range(0, 12).mapToObj(n -> "group-" + n).toList();
    try (Admin admin = Account.on(cluster, "admin").admin()) {
      var position = Map.of(new TopicPartition("orders", 0), new OffsetAndMetadata(0));
      for (String group : groups) {
        admin.alterConsumerGroupOffsets(group, position).all().get();
      }
    }

    cluster.nodes().get(1).kill();

    awaitBrokers(2);
    assertThat(tool("consumer.group.ConsumerGroupCommand", "--list").lines())
        .containsExactlyInAnyOrderElementsOf(groups);
    assertThat(
            tool("TopicCommand", "--describe --topic orders --under-replicated-partitions").lines())
        .hasSize(3);
    try (Program kcat = StockClient.kcatToTheEnd(Account.on(cluster, "k"), "orders")) {
      kcat.succeed();
    }
    cluster.restart();
    awaitBrokers(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"idle", "busy"})
  void librdkafkaGoesOnWithoutTheNodeThatItWasToldIsTheController(String client) {
    var account = Account.on(cluster, "admin");
    String script = Program.CLIENTS.resolve("admin_without_controller.py").toString();
    List<String> command = List.of("/usr/bin/python3", script, "meanwhile-" + client, client);
    var admin = new Program(account.scratch(), command, account.environment(), List.of());
    programs.add(admin);

    cluster.nodeServing(Integer.parseInt(admin.awaitLines(1).getFirst())).kill();
    try {
      admin.signal("USR1");

      admin.succeed();
      assertThat(cluster.shredlog().json("stream", "list").toString())
          .contains("meanwhile-" + client);
    } finally {
      cluster.restart();
      awaitBrokers(3);
    }
  }

  private static String tool(String name, String arguments) {
    return Program.tool(
        cluster.scratch(), name, arguments + " --bootstrap-server " + cluster.bootstrap());
  }

  private static void awaitBrokers(int count) {
    Program.await(
        () -> {
          try (Admin admin = Account.on(cluster, "admin").admin()) {
            return admin
                    .describeCluster()
                    .nodes()
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join()
                    .size()
                == count;
          }
        },
        () -> count + " nodes in the metadata");
  }
}
