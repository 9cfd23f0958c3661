package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.benchmark.operator.Time;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;

/** Admin clients that were idle while others worked succeed at their first try, as on Kafka. */
class IdleAdminTest extends SharedCluster {
  private static final List<String> SCRIPTED =
      List.of("confluent_kafka", "kafka_python", "kafkajs");

  private final Account account = Account.on(cluster, "idle");

  @Test
  void everyFamilyDeletesAStreamAndAGroupThatWereInUseDuringItsSilence() throws Exception {
    List<String> names = List.of("confluent_kafka", "kafka_python", "kafkajs", "java");
    try (var setup = account.admin();
        var producer = account.producer()) {
      setup.createTopics(names.stream().map(name -> topic(name + "-busy")).toList()).all().get();
      setup.createTopics(List.of(topic("read"))).all().get();
      var members = names.stream().map(this::memberOf).toList();
      SCRIPTED.forEach(name -> programs.add(script(name)));
      programs.forEach(program -> program.awaitLines(1));
      try (var java = account.admin();
          var once = Admin.create(account.java("retries=0"))) {
        java.createTopics(List.of(topic("java"))).all().get();
        once.createTopics(List.of(topic("before"))).all().get();
        once.listConsumerGroupOffsets("java").all().get();
        Time.sleep(Duration.ofSeconds(4));
        for (String name : names) {
          producer.send(new ProducerRecord<>(name + "-busy", "new")).get();
        }
        for (var member : members) {
          member.commitSync(Map.of(new TopicPartition("read", 0), new OffsetAndMetadata(0)));
          member.close();
        }
        Time.sleep(Duration.ofSeconds(5));

        java.deleteTopics(List.of("java-busy")).all().get();
        var made = once.createTopics(List.of(topic("after")));
        var reset =
            once.alterConsumerGroupOffsets(
                "java", Map.of(new TopicPartition("read", 0), new OffsetAndMetadata(0)));
        made.all().get();
        reset.all().get();
      }
      programs.forEach(Program::succeed);

      assertThat(cluster.shredlog().json("stream", "list").toString())
          .contains("after")
          .doesNotContain("-busy");
    }
  }

  private static NewTopic topic(String name) {
    return new NewTopic(name, 1, (short) -1);
  }

  private KafkaConsumer<String, String> memberOf(String group) {
    var settings = account.java("group.id=" + group, "enable.auto.commit=false");
    var member = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    member.subscribe(List.of("read"));
    Program.await(
        () -> member.poll(Duration.ofMillis(50)).isEmpty() && !member.assignment().isEmpty(),
        () -> "to join " + group);
    return member;
  }

  private Program script(String library) {
    List<String> command =
        library.equals("kafkajs")
            ? List.of("node", Program.CLIENTS.resolve("idle_admin.js").toString(), library)
            : List.of(
                "/usr/bin/python3",
                Program.CLIENTS.resolve("idle_admin.py").toString(),
                library,
                library);
    return new Program(account.scratch(), command, account.environment(), List.of());
  }
}
