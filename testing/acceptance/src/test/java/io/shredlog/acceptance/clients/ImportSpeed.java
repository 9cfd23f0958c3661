package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.Http;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Server;
import io.shredlog.benchmark.operator.Time;
import io.shredlog.benchmark.traffic.Event;
import io.shredlog.benchmark.traffic.Traffic;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Times an import beside MirrorMaker 2 on the same topic, each into a fresh cluster of three
 * replicas. Each copies the topic twice: cold, and then with its code compiled. It prints figures,
 * and judges none. {@code testing/acceptance/import-speed} runs it.
 */
@EnabledIfSystemProperty(named = "shredlog.measure", matches = "true")
class ImportSpeed {
  private static final int EVENTS = Integer.getInteger("events", 8_000_000);
  private static final int ROUNDS = Integer.getInteger("rounds", 3);
  private static final String SYSTEMS =
      System.getProperty("systems", "shredlog,mirror,mirror-synced");
  private static final int PARTITIONS = 12;
  private static final List<String> TOPICS = List.of("cold", "warm");

  /** The time, and the processor time that all of this test's processes have used. */
  private record Moment(long nanos, double cpuSeconds) {
    static Moment now(Stream<ProcessHandle> detached) {
      long cpuMillis =
          Stream.concat(detached, ProcessHandle.current().descendants())
              .mapToLong(p -> p.info().totalCpuDuration().orElse(Duration.ZERO).toMillis())
              .sum();
      return new Moment(Time.now(), cpuMillis / 1e3);
    }
  }

  @TempDir Path scratch;

  @Test
  void measure() throws Exception {
    try (var source = new ApacheKafka(scratch, 1)) {
      fill(source.account("filler"));
      for (int round = 0; round < ROUNDS; round++) {
        for (String system : SYSTEMS.split(",", -1)) {
          switch (system) {
            case "shredlog" -> timeImports(source);
            case "mirror" -> timeMirrorMaker("MirrorMaker 2", source, Map.of());
            case "mirror-synced" ->
                timeMirrorMaker("MirrorMaker 2, synced", source, Map.of("flush.messages", "1"));
            default -> throw new IllegalArgumentException("There is no system " + system);
          }
        }
      }
    }
  }

  private void timeImports(ApacheKafka source) throws IOException {
    String from = source.account("").bootstrap();
    try (LocalCluster cluster = Clusters.start()) {
      Supplier<Moment> clock = () -> Moment.now(cluster.servers().stream().map(Server::running));
      var http = new Http(cluster.profile());
      for (String topic : TOPICS) {
        http.post(
            "stream/import",
            Map.of("name", topic, "from", from, "topic", topic, "policy", policyOf(topic)));
        Timing timing = timeCopy("Shredlog", topic, Account.on(cluster, "watcher"), clock);
        Supplier<JsonNode> status = () -> http.post("stream/import-status", Map.of("name", topic));
        Program.await(
            () -> status.get().path("offsets_behind").asLong(-1) == 0, () -> "the comparison");
        timing.report("Shredlog, " + topic + ", also compared");
        assertThat(
                status.get().path("events_checked").valueStream().mapToLong(JsonNode::asLong).sum())
            .isEqualTo(EVENTS);
        cluster.shredlog().run("stream", "delete", topic, "--yes");
        Time.sleep(Duration.ofSeconds(2));
      }
    }
  }

  /** Each topic's ids are a series of their own, so both imports make every person's key. */
  private static String policyOf(String topic) {
    return Traffic.policy()
        .replaceAll(" *kind: .*\n", "")
        .replaceAll("( *)- id: .*\n", "$0$1  kind: " + topic + "\n");
  }

  /** MirrorMaker copies whatever it can see, so an ACL hides each topic until its turn. */
  private void timeMirrorMaker(String name, ApacheKafka source, Map<String, String> configs)
      throws Exception {
    Path folder = Files.createTempDirectory(scratch, "target");
    try (var target = new ApacheKafka(folder, 3);
        var theirs = target.account("admin").admin();
        var acls = source.account("admin").admin()) {
      create(target.account("admin"), 3, configs);
      acls.createAcls(List.of(hiding("warm"))).all().get();
      try (var _ = mirror(source.account("").bootstrap(), target.account(""))) {
        Supplier<Moment> clock = () -> Moment.now(Stream.empty());
        timeCopy(name, "cold", target.account("watcher"), clock);
        acls.createAcls(List.of(hiding("cold"))).all().get();
        Time.sleep(Duration.ofSeconds(3));
        theirs.deleteTopics(List.of("cold")).all().get();
        acls.deleteAcls(List.of(hiding("warm").toFilter())).all().get();
        timeCopy(name, "warm", target.account("watcher"), clock);
      }
      acls.deleteAcls(List.of(hiding("cold").toFilter())).all().get();
    }
    Folders.delete(folder);
  }

  private static AclBinding hiding(String topic) {
    return new AclBinding(
        new ResourcePattern(ResourceType.TOPIC, topic, PatternType.LITERAL),
        new AccessControlEntry("User:*", "*", AclOperation.ALL, AclPermissionType.DENY));
  }

  private static void create(Account account, int replicas, Map<String, String> configs)
      throws Exception {
    try (var admin = account.admin()) {
      var settings = new HashMap<>(configs);
      settings.put("file.delete.delay.ms", "0");
      for (String topic : TOPICS) {
        ApacheKafka.create(
            admin, new NewTopic(topic, PARTITIONS, (short) replicas).configs(settings));
      }
    }
  }

  private static void fill(Account account) throws Exception {
    create(account, 1, Map.of());
    IntStream.range(0, PARTITIONS).parallel().forEach(partition -> fill(account, partition));
  }

  private static void fill(Account account, int partition) {
    var traffic = new Traffic(1, EVENTS, EVENTS / 10, PARTITIONS);
    var event = new Event();
    Properties settings =
        account.java("compression.type=zstd", "batch.size=262144", "linger.ms=50");
    try (var producer =
        new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
      for (int number = partition; number < EVENTS; number += PARTITIONS) {
        traffic.generate(number, event);
        for (String topic : TOPICS) {
          producer.send(
              new ProducerRecord<>(topic, partition, event.key().clone(), event.copyOfValue()));
        }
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
            "a->b.topics=" + String.join(",", TOPICS),
            "refresh.topics.interval.seconds=2",
            "sync.topic.configs.enabled=false",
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

  /** Waits for every event. The timing begins when the first arrive, so start-up isn't counted. */
  private static Timing timeCopy(
      String name, String topic, Account account, Supplier<Moment> clock) {
    var partitions =
        IntStream.range(0, PARTITIONS).mapToObj(p -> new TopicPartition(topic, p)).toList();
    try (var consumer = account.consumer()) {
      LongSupplier copied =
          () -> consumer.endOffsets(partitions).values().stream().mapToLong(end -> end).sum();
      Program.await(() -> copied.getAsLong() > 0, () -> "the first event");
      var timing = new Timing(clock, clock.get(), EVENTS - copied.getAsLong());
      Supplier<String> state = () -> copied.getAsLong() + " events";
      Program.await(() -> copied.getAsLong() >= EVENTS / 2, state);
      var steady = new Timing(clock, clock.get(), EVENTS - copied.getAsLong());
      Program.await(() -> copied.getAsLong() >= EVENTS, state);
      timing.report(name + ", " + topic);
      steady.report(name + ", " + topic + ", second half");
      return timing;
    }
  }

  private record Timing(Supplier<Moment> clock, Moment began, long events) {
    void report(String what) {
      double seconds = Time.secondsSince(began.nanos);
      double cpuSeconds = clock.get().cpuSeconds - began.cpuSeconds;
      System.out.printf(
          "%-42s %,d events in %.1f s, %,.0f a second, %.1f CPU-seconds a million%n",
          what, events, seconds, events / seconds, cpuSeconds * 1e6 / events);
    }
  }
}
