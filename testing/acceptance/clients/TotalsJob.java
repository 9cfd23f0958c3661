import java.math.BigInteger;
import java.time.Duration;
import java.util.Properties;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.JoinWindows;
import org.apache.kafka.streams.kstream.KStream;
import org.apache.kafka.streams.kstream.KTable;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.Repartitioned;
import org.apache.kafka.streams.kstream.StreamJoined;
import org.apache.kafka.streams.kstream.TimeWindows;

/**
 * A Kafka Streams job with tables, windows and joins, all keyed by customer. It sums the orders that
 * are paid as sets of bits, so that one which is processed twice counts once.
 *
 * <p>Arguments: bootstrap servers, state folder.
 */
public class TotalsJob {
  public static void main(String[] args) {
    var builder = new StreamsBuilder();
    KTable<String, String> customers = builder.table("customers", Materialized.as("names"));
    KStream<String, String> paid =
        builder
            .<String, String>stream("orders")
            .repartition(Repartitioned.as("orders"))
            .join(
                builder.<String, String>stream("payments"),
                (order, payment) -> order.startsWith(payment + " ") ? payment : null,
                JoinWindows.ofTimeDifferenceAndGrace(Duration.ofMillis(1), Duration.ofHours(1)),
                StreamJoined.as("window-paid"))
            .filter((_, number) -> number != null);
    paid.groupByKey()
        .aggregate(() -> "0", TotalsJob::with, Materialized.as("sums"))
        .join(customers, (sum, name) -> sum + " " + name)
        .toStream()
        .to("totals-out");
    paid.groupByKey()
        .windowedBy(TimeWindows.ofSizeAndGrace(Duration.ofMinutes(1), Duration.ofHours(1)))
        .aggregate(() -> "0", TotalsJob::with, Materialized.as("window-sums"))
        .toStream()
        .map((key, sum) -> KeyValue.pair("%s@%011d".formatted(key.key(), key.window().start() / 60_000), sum))
        .to("totals-window-out");

    var settings = new Properties();
    settings.put("application.id", "totals");
    settings.put("client.id", "totals");
    settings.put("bootstrap.servers", args[0]);
    settings.put("state.dir", args[1]);
    settings.put("default.key.serde", Serdes.StringSerde.class);
    settings.put("default.value.serde", Serdes.StringSerde.class);
    settings.put("commit.interval.ms", 500);
    settings.put("repartition.purge.interval.ms", 1000);
    settings.put("session.timeout.ms", 6000);
    settings.put("heartbeat.interval.ms", 1000);
    new KafkaStreams(builder.build(), settings).start();
  }

  private static String with(String customer, String number, String sum) {
    return new BigInteger(sum, 16).setBit(Integer.parseInt(number)).toString(16);
  }
}
