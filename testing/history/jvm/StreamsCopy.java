import java.util.Map;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;
import org.apache.kafka.streams.kstream.Consumed;

/** Copies the ledger exactly once, with its offsets in its transactions. */
public final class StreamsCopy {
  public static void main(String[] arguments) {
    var job = new StreamsBuilder();
    job.stream("ledger", Consumed.with(Serdes.String(), Serdes.String())).to("streams");
    var settings =
        Map.of(
            "bootstrap.servers", System.getenv("BOOTSTRAP"),
            "application.id", "streams",
            "processing.guarantee", "exactly_once_v2",
            "session.timeout.ms", "10000",
            "state.dir", System.getenv("STATE"));
    var streams = new KafkaStreams(job.build(), new StreamsConfig(settings));
    streams.setUncaughtExceptionHandler(_ -> StreamThreadExceptionResponse.REPLACE_THREAD);
    streams.start();
  }
}
