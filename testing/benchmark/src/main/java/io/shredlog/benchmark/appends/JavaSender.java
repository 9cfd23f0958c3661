package io.shredlog.benchmark.appends;

import io.shredlog.benchmark.clients.Writers;
import io.shredlog.benchmark.traffic.Event;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Kafka's Java producer, which sends one request to a node for all of its partitions. */
final class JavaSender implements Sender {
  private final KafkaProducer<byte[], byte[]> producer;
  private final String stream;
  private final Listener listener;

  JavaSender(String bootstrap, String stream, Listener listener) {
    this(
        new KafkaProducer<>(
            Map.of("bootstrap.servers", bootstrap),
            new ByteArraySerializer(),
            new ByteArraySerializer()),
        stream,
        listener);
  }

  JavaSender(KafkaProducer<byte[], byte[]> producer, String stream, Listener listener) {
    this.producer = producer;
    this.stream = stream;
    this.listener = listener;
  }

  @Override
  public void send(Event event) {
    long number = event.number();
    producer.send(
        Writers.record(stream, null, event),
        (answer, error) -> {
          if (error == null) {
            listener.acknowledged(number, answer.partition(), answer.offset());
          } else {
            listener.failed(number, error.toString());
          }
        });
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }
}
