package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.MetricName;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.quota.ClientQuotaFilter;
import org.junit.jupiter.api.Test;

/** Rate quotas, as stock clients meet them. */
class QuotaTest extends SharedCluster {
  private static final String VALUE = "x".repeat(10_000);

  @Test
  void aUserIsSlowedToItsRatesIsToldSoAndLosesNothing() {
    cluster.shredlog().run("stream", "create", "paced", "--partitions", 1, "--no-personal-data");
    cluster.shredlog().run("quota", "set", "slow", "--produce", "100KB/s");
    cluster.shredlog().run("quota", "set", "slow", "--fetch", "0.1MB/s");
    Account slow = Account.on(cluster, "slow");

    long began = System.nanoTime();
    try (var producer = slow.producer("compression.type=none")) {
      for (int n = 0; n < 50; n++) {
        var _ = producer.send(new ProducerRecord<>("paced", VALUE));
      }
      producer.flush();
      assertThat(metric(producer.metrics(), "produce-throttle-time-max")).isPositive();
    }
    assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThan(Duration.ofSeconds(3));

    began = System.nanoTime();
    try (var consumer = slow.consumer()) {
      readAll(consumer, "paced", 50);
      assertThat(metric(consumer.metrics(), "fetch-throttle-time-max")).isPositive();
    }
    assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThan(Duration.ofSeconds(2));
  }

  @Test
  void aProducerThatWantsNoAnswersMayLeaveWhileItsEventsWait() {
    cluster.shredlog().run("stream", "create", "hasty", "--partitions", 1, "--no-personal-data");
    cluster.shredlog().run("quota", "set", "hasty", "--produce", "10KB/s");
    try (var producer =
        Account.on(cluster, "hasty")
            .producer("acks=0", "enable.idempotence=false", "compression.type=none")) {
      for (int n = 0; n < 4; n++) {
        var _ = producer.send(new ProducerRecord<>("hasty", VALUE));
      }
    }

    try (var consumer = Account.on(cluster, "free").consumer()) {
      readAll(consumer, "hasty", 4);
      assertThat(metric(consumer.metrics(), "fetch-throttle-time-max")).isZero();
    }
  }

  @Test
  void kafkasCallsShareTheQuotasWithTheCommand() throws Exception {
    var everyone = new ClientQuotaEntity(Collections.singletonMap(ClientQuotaEntity.USER, null));
    try (var admin = Account.on(cluster, "admin").admin()) {
      admin.alterClientQuotas(change(everyone, "consumer_byte_rate", 9e8)).all().get();
      assertThat(cluster.shredlog().run("quota", "list").out()).contains("*", "900");
      assertThat(admin.describeClientQuotas(ClientQuotaFilter.all()).entities().get())
          .containsEntry(everyone, Map.of("consumer_byte_rate", 9e8));
      assertThatThrownBy(
              () ->
                  admin.alterClientQuotas(change(everyone, "request_percentage", 5.0)).all().get())
          .hasMessageContaining("producer_byte_rate");

      assertThat(cluster.shredlog().attempt("quota", "set", "*", "--fetch", "0").err())
          .contains("10MB/s");
      cluster.shredlog().run("quota", "set", "*", "--fetch", "none");
      assertThat(admin.describeClientQuotas(ClientQuotaFilter.all()).entities().get())
          .doesNotContainKey(everyone);
    }
  }

  private static List<ClientQuotaAlteration> change(
      ClientQuotaEntity of, String key, double value) {
    return List.of(
        new ClientQuotaAlteration(of, List.of(new ClientQuotaAlteration.Op(key, value))));
  }

  private static void readAll(KafkaConsumer<String, String> consumer, String stream, int count) {
    var partition = new TopicPartition(stream, 0);
    consumer.assign(List.of(partition));
    consumer.seek(partition, 0);
    List<String> values = new ArrayList<>();
    Program.await(
        () -> {
          consumer.poll(Polls.BRIEFLY).forEach(event -> values.add(event.value()));
          return values.size() >= count;
        },
        () -> values.size() + " events");
    assertThat(values).hasSize(count).containsOnly(VALUE);
  }

  private static double metric(Map<MetricName, ? extends Metric> all, String name) {
    return all.values().stream()
        .filter(one -> one.metricName().name().equals(name))
        .mapToDouble(one -> (double) one.metricValue())
        .sum();
  }
}
