package io.shredlog.acceptance.clients;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.acceptance.Clusters;
import io.shredlog.acceptance.clients.SwellingEvents.Sample;
import io.shredlog.benchmark.clients.Connection;
import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.Server;
import io.shredlog.benchmark.operator.Time;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;

/** {@link SwellingEvents} on every path, through nodes with a heap of 512 MB. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SwellingEventsTest extends Importing {
  private static final int PARTITIONS = 4;
  private static final String KEPT = "kept";
  private static final String ERASED = "erased";
  private static final List<Sample> ALL = SwellingEvents.of(new Random(28), List.of(KEPT, ERASED));
  private static final List<Sample> ALLOWED = ALL.stream().filter(Sample::allowed).toList();

  private static Path rules;

  @BeforeAll
  static void prepare() throws IOException {
    Clusters.restartWithMemory(cluster, 1024);
    rules = Folders.write(cluster.scratch().resolve("swelling.yaml"), SwellingEvents.POLICY);
    addSchemas();
  }

  @Test
  @Order(2)
  void anImportCutsItsBatchesUntilTheyFitWhenSealed() throws Exception {
    List<Sample> many = Collections.nCopies(1000 * PARTITIONS, SwellingEvents.tiny("other"));
    create("wide", PARTITIONS);
    append(kafka.account("").bootstrap(), "wide", many);

    importTopic("wide", "--policy", rules);

    assertServed("wide", many);
  }

  @Test
  @Order(1)
  @Timeout(value = 10, unit = TimeUnit.MINUTES)
  void eachIsServedOrClearlyRefusedAndNoNodeStops() throws Exception {
    shredlog.run("stream", "create", "live", "--partitions", PARTITIONS, "--policy", rules);
    append(cluster.bootstrap(), "live", ALLOWED);
    for (Sample sample : ALL.stream().filter(one -> !one.allowed()).toList()) {
      assertThatThrownBy(() -> append(cluster.bootstrap(), "live", List.of(sample)))
          .as(sample.type())
          .hasCauseInstanceOf(InvalidRecordException.class);
    }

    create("imported", PARTITIONS);
    append(kafka.account("").bootstrap(), "imported", ALL);
    importTopic("imported", "--policy", rules);
    awaitCaughtUp("imported");
    shredlog.run("stream", "promote", "imported", "--yes");
    String source = status("imported").get("copy_id").asString();
    shredlog.run("copy", "write-off", source, "--reason", "deleted", "--yes");

    shredlog.run("stream", "create", "old", "--partitions", PARTITIONS, "--plaintext");
    append(cluster.bootstrap(), "old", ALL);
    assertThat(shredlog.json("policy", "check", "old", "--policy", rules).get("events").asInt())
        .isEqualTo(ALL.size());
    shredlog.run("migrate", "run", "old", "--policy", rules, "--until", "writers", "--yes");
    // Those past a limit are quarantined, and that alone may hold the erasure up.
    shredlog.run("erase", ERASED, "--yes", "--until", "key-destroyed");
    Supplier<String> waits = () -> shredlog.json("erasure", "show", ERASED).toString();
    Time.within(Duration.ofMinutes(3), () -> !waits.get().contains("on disk"));
    assertThat(waits.get()).doesNotContain("on disk").contains("quarantine");
    assertServed("old", ALL);

    assertThat(shredlog.json("person", "export", KEPT).get("events"))
        .hasSize(ALL.size() + ALLOWED.size() / 2);
    Path backup = cluster.scratch().resolve("backup");
    shredlog.run("backup", "create", backup);
    shredlog.run("backup", "verify", backup);
    shredlog.run("migrate", "run", "old", "--policy", rules, "--yes");

    assertServed("old", ALL);
    assertServed("imported", ALL);
    assertServed("live", ALLOWED);
    cluster.nodes().forEach(Server::running);
  }

  private static void addSchemas() {
    int id = 0;
    for (SwellingEvents.Schema schema : SwellingEvents.SCHEMAS) {
      Path file = Folders.write(cluster.scratch().resolve("schema"), schema.text());
      shredlog.run("schema", "add", "--id", ++id, "--type", schema.type(), file);
    }
  }

  /** The nth sample goes to the partition n modulo their number, in batches of several. */
  private static void append(String bootstrap, String topic, List<Sample> samples)
      throws Exception {
    Map<String, Object> settings = Map.of("batch.size", 900_000, "linger.ms", 200);
    try (var producer = new Connection(bootstrap, topic).producer(settings)) {
      var sent = new ArrayList<Future<?>>();
      for (Sample sample : samples) {
        var event =
            new ProducerRecord<>(
                topic, sent.size() % PARTITIONS, sample.person().getBytes(UTF_8), sample.value());
        event.headers().add("t", sample.type().getBytes(UTF_8));
        sent.add(producer.send(event));
      }
      for (Future<?> one : sent) {
        one.get();
      }
    }
  }

  private static void assertServed(String stream, List<Sample> samples) {
    shredlog.run("consumer", "set", "reader", "--stream", stream, "--reads", "open");
    var partitions =
        IntStream.range(0, PARTITIONS).mapToObj(p -> new TopicPartition(stream, p)).toList();
    int[] seen = {0};
    try (var consumer = new Connection(cluster.bootstrap(), stream).consumer("reader", Map.of())) {
      consumer.assign(partitions);
      partitions.forEach(partition -> consumer.seek(partition, 0));
      Time.within(
          Duration.ofMinutes(2),
          () -> {
            for (var event : consumer.poll(Polls.BRIEFLY)) {
              assertIs(samples.get((int) event.offset() * PARTITIONS + event.partition()), event);
              seen[0]++;
            }
            return seen[0] >= samples.size();
          });
    }
    assertThat(seen[0]).as(stream).isEqualTo(samples.size());
  }

  /** One that is past a limit may be quarantined, and is then withheld. */
  private static void assertIs(Sample sample, ConsumerRecord<byte[], byte[]> event) {
    String what = "%s of %s in %s".formatted(sample.type(), sample.person(), event.topic());
    if (sample.person().equals(ERASED)) {
      String value = event.value() == null ? "" : new String(event.value(), ISO_8859_1);
      assertThat(value.contains(SwellingEvents.SECRET)).as(what).isFalse();
      assertThat(event.headers().lastHeader("shredlog-erased")).as(what).isNotNull();
    } else if (sample.allowed() || event.headers().lastHeader("shredlog-quarantined") == null) {
      assertThat(Arrays.equals(event.value(), sample.value())).as(what).isTrue();
    }
  }
}
