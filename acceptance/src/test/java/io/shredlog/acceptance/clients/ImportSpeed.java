package io.shredlog.acceptance.clients;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Time;
import io.shredlog.benchmark.traffic.Event;
import io.shredlog.benchmark.traffic.Traffic;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Times an import beside MirrorMaker 2 on the same topic. It prints figures, and judges none. */
@EnabledIfSystemProperty(named = "shredlog.measure", matches = "true")
class ImportSpeed {
  private static final int EVENTS = Integer.getInteger("shredlog.events", 5_000_000);
  private static final int PARTITIONS = 12;
  private static final String TOPIC = "events";

  @TempDir Path scratch;

  @Test
  void measure() throws Exception {
    try (var source = new ApacheKafka(scratch, 1)) {
      fill(source.account("filler"));
      timeMirrorMaker(source, 1, Map.of());
      timeMirrorMaker(source, 3, Map.of("min.insync.replicas", "2", "flush.messages", "1"));
      try (LocalCluster cluster = Clusters.start()) {
        Path policy = Files.writeString(scratch.resolve("policy.yaml"), Traffic.policy());
        String from = source.account("").bootstrap();
        cluster
            .shredlog()
            .run("stream", "import", TOPIC, "--from", from, "--topic", TOPIC, "--policy", policy);
        long began = awaitCopy(Account.on(cluster, "watcher"));
        report("Shredlog, copied and sealed", began);
        Program.await(
            () ->
                cluster
                        .shredlog()
                        .json("stream", "import-status", TOPIC)
                        .path("offsets_behind")
                        .asLong(-1)
                    == 0,
            () -> "the comparison");
        report("Shredlog, also compared", began);
      }
    }
  }

  private void timeMirrorMaker(ApacheKafka source, int replicas, Map<String, String> configs)
      throws Exception {
    Path folder = Files.createTempDirectory(scratch, "target");
    try (var target = new ApacheKafka(folder, replicas)) {
      create(target.account("admin"), replicas, configs);
      try (var _ = mirror(source.account("").bootstrap(), target.account(""))) {
        report(
            "MirrorMaker 2, replicas " + replicas + " " + configs,
            awaitCopy(target.account("watcher")));
      }
    }
    Folders.delete(folder);
  }

  private static void create(Account account, int replicas, Map<String, String> configs)
      throws Exception {
    try (var admin = account.admin()) {
      var topic = new NewTopic(TOPIC, PARTITIONS, (short) replicas).configs(configs);
      Program.await(
          () ->
              admin
                      .describeCluster()
                      .nodes()
                      .toCompletionStage()
                      .toCompletableFuture()
                      .join()
                      .size()
                  == replicas,
          () -> "the brokers");
      admin.createTopics(List.of(topic)).all().get();
    }
  }

  private static void fill(Account account) throws Exception {
    create(account, 1, Map.of());
    var traffic = new Traffic(1, EVENTS, EVENTS / 10, PARTITIONS);
    var event = new Event();
    Properties settings =
        account.java("compression.type=zstd", "batch.size=262144", "linger.ms=50");
    try (var producer =
        new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
      for (int number = 0; number < EVENTS; number++) {
        traffic.generate(number, event);
        producer.send(
            new ProducerRecord<>(
                TOPIC, number % PARTITIONS, event.key().clone(), event.copyOfValue()));
      }
    }
  }

  /** A task for each partition, with large compressed batches. */
  private Program mirror(String from, Account target) {
    Properties settings =
        target.java(
            "clusters=a,b",
            "a.bootstrap.servers=" + from,
            "b.bootstrap.servers=" + target.bootstrap(),
            "a->b.enabled=true",
            "a->b.topics=" + TOPIC,
            "replication.policy.class=org.apache.kafka.connect.mirror.IdentityReplicationPolicy",
            "tasks.max=" + PARTITIONS,
            "emit.heartbeats.enabled=false",
            "emit.checkpoints.enabled=false",
            "sync.topic.acls.enabled=false",
            "a.consumer.max.poll.records=20000",
            "b.producer.batch.size=524288",
            "b.producer.linger.ms=50",
            "b.producer.compression.type=zstd",
            "b.producer.compression.zstd.level=1");
    settings.keySet().removeAll(List.of("bootstrap.servers", "client.id"));
    for (String topic :
        List.of(
            "",
            "offset-syncs.topic.",
            "heartbeats.topic.",
            "checkpoints.topic.",
            "offset.storage.",
            "status.storage.",
            "config.storage.")) {
      settings.put(topic + "replication.factor", "1");
    }
    var command =
        Program.java(
            "target/mirror",
            "org.apache.kafka.connect.mirror.MirrorMaker",
            List.of(target.file(settings)));
    return new Program(scratch, command, Map.of(), List.of());
  }

  /** Waits for every event, and returns when the first arrived, so that start-up isn't counted. */
  private static long awaitCopy(Account account) {
    var partitions =
        IntStream.range(0, PARTITIONS).mapToObj(p -> new TopicPartition(TOPIC, p)).toList();
    try (var consumer = account.consumer()) {
      LongSupplier copied =
          () -> consumer.endOffsets(partitions).values().stream().mapToLong(end -> end).sum();
      Program.await(() -> copied.getAsLong() > 0, () -> "the first event");
      long began = Time.now();
      Program.await(() -> copied.getAsLong() >= EVENTS, () -> copied.getAsLong() + " events");
      return began;
    }
  }

  private static void report(String what, long began) {
    double seconds = Time.secondsSince(began);
    System.out.printf(
        "%s: %,d events in %.1f s, %,.0f a second%n", what, EVENTS, seconds, EVENTS / seconds);
  }
}
