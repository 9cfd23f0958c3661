package io.shredlog.acceptance.clients;

import io.shredlog.benchmark.check.DiskScan;
import io.shredlog.benchmark.operator.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/** What the tests of programs that keep tables in topics have in common. */
final class Tables {
  private static final String SECRET = "private-";

  /** Seals a record whole for the person whose id is its key. */
  static final String BY_KEY =
      """
      entities:
        "*": {people: [{id: key, as: bytes, owns: [key, value, "header:*"]}]}
        no_value: {people: [{id: key, as: bytes, owns: [key, "header:*"]}]}
      """;

  private Tables() {}

  /** A personal value that {@link #isOnAnyDisk} can find. */
  static String secretOf(int person) {
    return SECRET + (person + ".").repeat(2);
  }

  static boolean isOnAnyDisk(LocalCluster cluster, int person) {
    return new DiskScan(SECRET, number -> number == person).findsAny(cluster.folder());
  }

  /** Runs a command whose words have no spaces. */
  static void run(LocalCluster cluster, String command) {
    cluster.shredlog().run((Object[]) command.split(" "));
  }

  static Path file(LocalCluster cluster, String text) throws IOException {
    return Files.writeString(Files.createTempFile(cluster.scratch(), "policy", ".yaml"), text);
  }

  /** Changes each of 100 people's rows three times, and deletes a tenth of them. */
  static void churn(Account account, String topic, int turn) {
    try (var producer = account.producer()) {
      for (int n = 0; n < 300; n++) {
        boolean deletes = n >= 200 && n % 10 == turn;
        producer.send(
            new ProducerRecord<>(
                topic, "" + n % 100, deletes ? null : secretOf(n % 100) + turn + "." + n));
      }
    }
  }

  /** Every record that a topic has now, each partition's in order. */
  static List<ConsumerRecord<String, String>> records(Account account, String topic) {
    var records = new ArrayList<ConsumerRecord<String, String>>();
    try (var consumer = account.consumer("fetch.max.wait.ms=50")) {
      var partitions =
          consumer.partitionsFor(topic).stream()
              .map(info -> new TopicPartition(topic, info.partition()))
              .toList();
      consumer.assign(partitions);
      Map<TopicPartition, Long> ends = consumer.endOffsets(partitions);
      Program.await(
          () -> {
            boolean done =
                partitions.stream().allMatch(one -> consumer.position(one) >= ends.get(one));
            if (!done) {
              consumer.poll(Duration.ofMillis(200)).forEach(records::add);
            }
            return done;
          },
          () -> "the end of " + topic);
    }
    return records;
  }

  static Map<String, String> fold(Account account, String topic) {
    Map<String, String> table = new TreeMap<>();
    records(account, topic).forEach(row -> table.compute(row.key(), (_, _) -> row.value()));
    return table;
  }

  /** Waits until a table that some program writes is as wanted. */
  static void await(
      Supplier<Map<String, String>> table, Map<String, String> wanted, Program writer) {
    Program.await(
        () -> table.get().equals(wanted),
        () -> table.get() + " is not " + wanted + ". " + writer.errors());
  }

  static void createEagerlyCleaned(Account source, String topic, long tombstoneMillis)
      throws Exception {
    var settings =
        Map.of(
            "cleanup.policy",
            "compact",
            "segment.ms",
            "100",
            "min.cleanable.dirty.ratio",
            "0",
            "delete.retention.ms",
            "" + tombstoneMillis);
    try (var admin = source.admin()) {
      ApacheKafka.create(admin, new NewTopic(topic, 1, (short) 1).configs(settings));
    }
  }

  /** Kafka closes a segment only for a new record. */
  static void awaitCleaning(
      Account source, String topic, Predicate<ConsumerRecord<String, String>> gone) {
    try (var producer = source.producer()) {
      Program.await(
          () -> {
            producer.send(new ProducerRecord<>(topic, "tick", "tock"));
            return Tables.records(source, topic).stream().noneMatch(gone);
          },
          () -> "Kafka's cleaner");
    }
  }
}
