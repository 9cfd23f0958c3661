package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.net.SocketFactory;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where a filtered consumer's group begins. Its client is set to begin at the end. */
class FilteredStartTest extends SharedCluster {

  @ParameterizedTest
  @ValueSource(strings = {"classic", "consumer", "assigned"})
  void oneThatCommitsOnlyWhatItGetsMissesNothingThatComesWhileItRestarts(String way) {
    create(way, 1, "latest");
    append(way, 0, Orders.refund("w", 0));
    try (var first = start(way, way)) {
      var partition = new TopicPartition(way, 0);
      Program.await(
          () -> first.poll(Polls.BRIEFLY).isEmpty() && !first.assignment().isEmpty(),
          () -> "its partition");
      assertThat(first.position(partition)).isOne();
    }
    append(way, 0, Orders.refund("w", 1));

    try (var second = start(way, way)) {
      assertThat(read(second, 1)).containsExactly(Orders.refund("w", 1));
    }
  }

  @Test
  void aDeclaredStartOverrulesTheClientsAndLeavesAPositionAlone() {
    create("early", 2, "earliest");
    List.of(0, 1).forEach(n -> append("early", 0, Orders.refund("w", n)));
    append("early", 1, Orders.refund("w", 2));
    var kept = new TopicPartition("early", 0);
    try (var tool = Account.on(cluster, "tool").consumer("group.id=early")) {
      tool.commitSync(Map.of(kept, new OffsetAndMetadata(1, "note")));
    }

    try (var reader = start("early", "classic")) {
      assertThat(read(reader, 2))
          .containsExactlyInAnyOrder(Orders.refund("w", 1), Orders.refund("w", 2));
      assertThat(reader.committed(Set.of(kept)).get(kept).metadata()).isEqualTo("note");
    }
  }

  @Test
  void aMemberThatNeverCommitsIsNotHeldToWhereItsGroupBegan() {
    create("aloof", 1, "earliest");
    append("aloof", 0, Orders.refund("w", 0));
    for (int life = 0; life < 2; life++) {
      try (var reader = start("aloof", "classic")) {
        assertThat(read(reader, 1)).containsExactly(Orders.refund("w", 0));
        reader.poll(Duration.ofSeconds(1));
      }
    }

    var lag = cluster.shredlog().json("consumer", "lag", "aloof", "--stream", "aloof");
    assertThat(lag.at("/consumers/0/consumer").asString()).isEqualTo("aloof");
    assertThat(lag.at("/consumers/0/groups")).isEmpty();
  }

  /** Streams' assignor asks, for a table that is its own changelog. */
  @Test
  void aGroupThatIsFormingIsGivenItsStartAndKeepsItThroughARestart() throws Exception {
    create("forming", 1, "latest");
    append("forming", 0, Orders.refund("w", 0));
    var partition = new TopicPartition("forming", 0);
    var join =
        new JoinGroupRequestData()
            .setGroupId("forming")
            .setProtocolType("other")
            .setSessionTimeoutMs(600_000)
            .setRebalanceTimeoutMs(600_000);
    join.protocols().add(new JoinGroupRequestData.JoinGroupRequestProtocol().setName("any"));
    var answers = new ArrayList<Errors>();
    for (int node = 0; node < 3; node++) {
      try (var wire = new Wire(SocketFactory.getDefault(), cluster.bootstrap(), node, "forming")) {
        answers.addAll(wire.call(join, 3).orElseThrow().errorCounts().keySet());
      }
    }
    assertThat(answers).contains(Errors.NONE);

    try (var consumer = Account.on(cluster, "forming").consumer()) {
      assertThat(consumer.committed(Set.of(partition)).get(partition).offset()).isOne();
      append("forming", 0, Orders.refund("w", 1));
      cluster.nodes().subList(0, 3).forEach(node -> node.kill());
      cluster.restart();
      assertThat(consumer.committed(Set.of(partition)).get(partition).offset()).isOne();
    }
  }

  @Test
  void kafkaPythonsDeserializerIsHandedOnlyItsOwnEvents() {
    var policy = Orders.policyIn(cluster.scratch());
    for (String stream : List.of("some", "none")) {
      cluster.shredlog().run("stream", "create", stream, "--partitions", 1, "--policy", policy);
      declare("python", stream, "earliest");
    }
    append("some", 0, Orders.refund("w", 0));
    List.of("some", "some", "none", "none")
        .forEach(stream -> append(stream, 0, Orders.order("w", 1, "ada")));
    String script = Program.CLIENTS.resolve("strict_deserializer.py").toString();

    programs.add(
        new Program(
            cluster.scratch(),
            List.of("/usr/bin/python3", script, "some=3", "none=0", "none=end"),
            Account.on(cluster, "python").environment(),
            List.of()));

    assertThat(programs.getLast().succeed().lines()).containsExactly("some refund");
  }

  /** Makes a stream, and a consumer of its refunds, that both have this name. */
  private static void create(String name, int partitions, String start) {
    var policy = Orders.policyIn(cluster.scratch());
    var shredlog = cluster.shredlog();
    shredlog.run("stream", "create", name, "--partitions", partitions, "--policy", policy);
    declare(name, name, start);
  }

  private static void declare(String consumer, String stream, String start) {
    cluster
        .shredlog()
        .run(
            "consumer",
            "set",
            consumer,
            "--stream",
            stream,
            "--reads",
            "open",
            "--types",
            "refund",
            "--start",
            start);
  }

  private static void append(String stream, int partition, String event) {
    try (var producer = Account.on(cluster, "w").producer()) {
      var _ = producer.send(new ProducerRecord<>(stream, partition, null, event));
    }
  }

  private static KafkaConsumer<String, String> start(String name, String way) {
    Account account = Account.on(cluster, name);
    if (way.equals("assigned")) {
      var consumer = account.consumer("auto.offset.reset=latest");
      consumer.assign(List.of(new TopicPartition(name, 0)));
      return consumer;
    }
    var member = account.consumer("auto.offset.reset=latest", "group.protocol=" + way);
    member.subscribe(List.of(name));
    return member;
  }

  private static List<String> read(KafkaConsumer<String, String> consumer, int count) {
    List<String> got = new ArrayList<>();
    Program.await(
        () -> {
          consumer.poll(Polls.BRIEFLY).forEach(event -> got.add(event.value()));
          return got.size() >= count;
        },
        got::toString);
    return got;
  }
}
