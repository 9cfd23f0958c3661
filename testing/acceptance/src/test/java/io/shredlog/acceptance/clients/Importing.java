package io.shredlog.acceptance.clients;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.operator.Http;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Shredlog;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInfo;
import tools.jackson.databind.JsonNode;

/**
 * A cluster and a real Apache Kafka for one class of tests, and ways to move topics between them.
 */
abstract class Importing {
  static LocalCluster cluster;
  static Shredlog shredlog;
  static ApacheKafka kafka;
  static Admin source;
  static Path policy;

  /** JUnit runs it even for a class that has its own. */
  @BeforeAll
  static void start(TestInfo test) throws Exception {
    if (Stream.of(test.getTestClass().orElseThrow().getDeclaredMethods())
        .noneMatch(own -> own.getName().equals("start"))) {
      startWith(Clusters.start());
    }
  }

  static void startWith(LocalCluster started) throws Exception {
    cluster = started;
    shredlog = cluster.shredlog();
    policy = Orders.policyIn(cluster.scratch());
    kafka = new ApacheKafka(cluster.scratch(), 1);
    source = kafka.account("admin").admin();
  }

  @AfterAll
  static void stop() {
    try (var _ = cluster;
        var _ = kafka) {
      source.close(Duration.ZERO);
    }
  }

  static TopicPartition create(String topic, int partitions) throws Exception {
    ApacheKafka.create(source, new NewTopic(topic, partitions, (short) 1));
    return new TopicPartition(topic, 0);
  }

  static Shredlog.Result importTopic(String topic, Object... options) {
    String from = kafka.account("").bootstrap();
    var words =
        new ArrayList<Object>(List.of("stream", "import", topic, "--from", from, "--topic", topic));
    words.addAll(List.of(options));
    return shredlog.run(words.toArray());
  }

  static ProducerRecord<String, String> order(String topic, int partition, int number) {
    String value = Orders.order("w", number, topic + "-" + number % 500);
    return new ProducerRecord<>(topic, partition, 1_600_000_000_000L - number, "k" + number, value);
  }

  /** Returns the first event's offset. */
  static long write(Account account, String topic, int partition, int count) throws Exception {
    try (var producer = account.producer()) {
      var sent =
          IntStream.range(0, count)
              .mapToObj(n -> producer.send(order(topic, partition, n)))
              .toList();
      sent.getLast().get();
      return sent.getFirst().get().offset();
    }
  }

  static void transact(Producer<String, String> producer, String topic, int count, boolean commit) {
    producer.beginTransaction();
    for (int i = 0; i < count; i++) {
      ProducerRecord<String, String> order = order(topic, 0, i);
      order.headers().add("trace", new byte[] {(byte) i}).add("empty", null);
      producer.send(order);
    }
    producer.flush();
    if (commit) {
      producer.commitTransaction();
    } else {
      producer.abortTransaction();
    }
  }

  /** Everything that a consumer can see of each event, by partition and then as delivered. */
  static List<String> read(Account account, String topic, int partitions, int count) {
    try (var consumer = account.consumer("isolation.level=read_committed")) {
      consumer.assign(
          IntStream.range(0, partitions).mapToObj(p -> new TopicPartition(topic, p)).toList());
      return Polls.records(consumer, count).stream()
          .sorted(Comparator.comparingInt(ConsumerRecord::partition))
          .map(
              r ->
                  List.of(r.partition(), r.offset(), r.timestamp(), r.key(), r.value(), r.headers())
                      .toString())
          .toList();
    }
  }

  static void commitAtSource(String group, TopicPartition partition, long offset) throws Exception {
    source
        .alterConsumerGroupOffsets(group, Map.of(partition, new OffsetAndMetadata(offset)))
        .all()
        .get();
  }

  static long committedHere(String group, TopicPartition partition) {
    try (var consumer = Account.on(cluster, group).consumer()) {
      return consumer.committed(Set.of(partition)).get(partition).offset();
    }
  }

  static JsonNode status(String stream) {
    return new Http(cluster.profile()).post("stream/import-status", Map.of("name", stream));
  }

  static long checked(String stream) {
    return status(stream).path("events_checked").valueStream().mapToLong(JsonNode::asLong).sum();
  }

  static void awaitCaughtUp(String stream) {
    Program.await(
        () -> status(stream).path("offsets_behind").asLong(-1) == 0,
        () -> status(stream).toString());
  }

  static List<JsonNode> alarmsOn(String stream) {
    return new Http(cluster.profile())
        .post("alarms", Map.of())
        .valueStream()
        .filter(alarm -> alarm.path("stream").asString("").equals(stream))
        .toList();
  }

  static String awaitAlarm(String stream, String kind) {
    Predicate<JsonNode> wanted = alarm -> alarm.path("kind").asString().equals(kind);
    Program.await(
        () -> alarmsOn(stream).stream().anyMatch(wanted), () -> kind + ": " + status(stream));
    return alarmsOn(stream).stream().filter(wanted).toList().toString();
  }

  static void awaitEndOfAlarm(String stream, String kind) {
    Program.await(
        () -> alarmsOn(stream).stream().noneMatch(a -> a.path("kind").asString().equals(kind)),
        () -> "the end of " + kind + ": " + alarmsOn(stream));
  }
}
