import io.shredlog.reader.OpeningDeserializer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Prints the first key of {@code carts} as a consumer with the deserializer gets it. */
final class Keys {
  public static void main(String[] words) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers", words[0],
            "shredlog.profile", words[1],
            "client.id", "job",
            "auto.offset.reset", "earliest",
            "key.deserializer", StringDeserializer.class,
            "value.deserializer", OpeningDeserializer.class);
    try (var consumer = new KafkaConsumer<String, byte[]>(settings)) {
      var partition = new TopicPartition("carts", 0);
      consumer.assign(List.of(partition));
      while (consumer.position(partition) < 1) {
        consumer.poll(Duration.ofSeconds(1)).forEach(record -> System.out.println(record.key()));
      }
    }
  }
}
