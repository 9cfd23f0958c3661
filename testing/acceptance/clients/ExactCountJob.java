import java.util.Map;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;

/** Counts each value exactly once. Arguments: the servers, two topics and a folder. */
public class ExactCountJob {
  public static void main(String[] arguments) {
    var job = new StreamsBuilder();
    job.<String, String>stream(arguments[1])
        .groupBy((key, value) -> value)
        .count()
        .toStream()
        .mapValues(count -> count.toString())
        .to(arguments[2]);
    Map<String, Object> settings =
        Map.of(
            "application.id", "exact",
            "bootstrap.servers", arguments[0],
            "state.dir", arguments[3],
            "processing.guarantee", "exactly_once_v2",
            "statestore.cache.max.bytes", "0",
            "group.instance.id", "only",
            "default.key.serde", Serdes.StringSerde.class,
            "default.value.serde", Serdes.StringSerde.class);
    new KafkaStreams(job.build(), new StreamsConfig(settings)).start();
  }
}
