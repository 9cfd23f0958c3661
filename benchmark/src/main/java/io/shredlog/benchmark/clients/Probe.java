package io.shredlog.benchmark.clients;

import io.shredlog.benchmark.check.Audience;
import io.shredlog.benchmark.check.ReadCheck;
import io.shredlog.benchmark.check.Truth;
import io.shredlog.benchmark.operator.Time;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Reads single events, each on a new connection, so that no earlier fetch can supply the answer.
 */
public record Probe(Connection connection, Truth truth, Audience audience) {
  private static final Map<String, Object> ONE_BATCH =
      Map.of("max.partition.fetch.bytes", 1, "max.poll.records", 1, "fetch.max.wait.ms", 50);

  /** Reads and checks the event with this number. Empty if it didn't come within the limit. */
  public Optional<ConsumerRecord<byte[], byte[]>> read(long number, Duration limit) {
    var layout = truth.traffic().layout();
    var source = new TopicPartition(connection.stream(), layout.partition(number));
    long offset = layout.offset(number);
    var check = new ReadCheck(truth, audience, source.partition(), offset, Time.now());
    var consumer = connection.consumer(audience.name(), ONE_BATCH);
    try {
      consumer.assign(List.of(source));
      consumer.seek(source, offset);
      long deadline = Time.now() + limit.toNanos();
      List<ConsumerRecord<byte[], byte[]>> records = List.of();
      while (records.isEmpty() && Time.now() < deadline) {
        records = consumer.poll(Duration.ofMillis(100)).records(source);
      }
      check.received(records, Time.now());
      return records.stream().findFirst();
    } finally {
      consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
  }
}
