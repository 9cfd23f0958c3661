package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.junit.jupiter.api.Test;

/** kafkajs's retry leaves out a partition that has moved to a node which answered its first try. */
class SkippedSendTest extends SharedCluster {
  private static final String TOPIC = "moving";
  private static final int PARTITIONS = 9;

  @Test
  void kafkaCommitsTheTornTransaction() throws Exception {
    try (var kafka = new ApacheKafka(cluster.scratch(), 2);
        Admin admin = kafka.account("js").admin()) {
      ApacheKafka.create(admin, new NewTopic(TOPIC, Map.of(0, List.of(0), 1, List.of(1))));
      Program js = start(kafka.account("js"), 2);
      int held = heldUp(admin, js).id();
      admin
          .alterPartitionReassignments(
              Map.of(
                  new TopicPartition(TOPIC, held),
                  Optional.of(new NewPartitionReassignment(List.of(1 - held)))))
          .all()
          .get();
      Program.await(
          () -> leaders(admin).stream().allMatch(leader -> leader.id() != held), () -> "the move");
      js.signal("USR2");

      assertThat(js.succeed().lines()).last().isEqualTo("first: sent some, committed");
    }
  }

  @Test
  void shredlogAbortsIt() throws Exception {
    Account account = Account.on(cluster, "js");
    try (Admin admin = account.admin();
        var consumer = account.consumer()) {
      ApacheKafka.create(admin, new NewTopic(TOPIC, PARTITIONS, (short) 3));
      Program js = start(account, PARTITIONS);
      cluster.nodeServing(heldUp(admin, js).port()).kill();

      assertThat(js.succeed().lines())
          .contains("first: sent some, refused")
          .endsWith("again: sent all, committed");
      consumer.subscribe(List.of(TOPIC));
      assertThat(Polls.values(consumer, PARTITIONS)).containsOnly("again");
    }
  }

  private Program start(Account account, int partitions) {
    String script = Program.CLIENTS.resolve("kafkajs_after_election.js").toString();
    var command = List.of("node", script, TOPIC, Integer.toString(partitions));
    programs.add(new Program(cluster.scratch(), command, account.environment(), List.of()));
    return programs.getLast();
  }

  private static Node heldUp(Admin admin, Program js) {
    int port = Integer.parseInt(js.awaitLines(1).getFirst());
    return leaders(admin).stream().filter(node -> node.port() == port).findAny().orElseThrow();
  }

  private static List<Node> leaders(Admin admin) {
    return admin
        .describeTopics(List.of(TOPIC))
        .allTopicNames()
        .toCompletionStage()
        .toCompletableFuture()
        .join()
        .get(TOPIC)
        .partitions()
        .stream()
        .map(TopicPartitionInfo::leader)
        .toList();
  }
}
