import java.util.Locale;
import java.util.Map;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.serialization.SimpleStringSchema;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.sink.TransactionNamingStrategy;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/** Copies the ledger exactly once, in each way of naming ids, from a checkpoint if one is given. */
public final class FlinkCopy {
  public static void main(String[] checkpoint) throws Exception {
    String bootstrap = System.getenv("BOOTSTRAP");
    var settings =
        Configuration.fromMap(
            Map.of(
                "execution.checkpointing.interval", "3 s",
                "execution.checkpointing.dir", "file://" + System.getenv("STATE"),
                "execution.checkpointing.externalized-checkpoint-retention", "RETAIN_ON_CANCELLATION",
                "restart-strategy.exponential-delay.max-backoff", "2 s"));
    if (checkpoint.length > 0) {
      settings.setString("execution.state-recovery.path", "file://" + checkpoint[0]);
    }
    var job = StreamExecutionEnvironment.createLocalEnvironment(2, settings);
    var source =
        KafkaSource.<String>builder()
            .setBootstrapServers(bootstrap)
            .setTopics("ledger")
            .setValueOnlyDeserializer(new SimpleStringSchema())
            .build();
    var ledger = job.fromSource(source, WatermarkStrategy.noWatermarks(), "ledger");
    for (var naming : TransactionNamingStrategy.values()) {
      String topic = "flink-" + naming.name().toLowerCase(Locale.ROOT);
      ledger.sinkTo(
          KafkaSink.<String>builder()
              .setBootstrapServers(bootstrap)
              .setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE)
              .setTransactionalIdPrefix(topic)
              .setTransactionNamingStrategy(naming)
              .setRecordSerializer(
                  KafkaRecordSerializationSchema.builder()
                      .setTopic(topic)
                      .setValueSerializationSchema(new SimpleStringSchema())
                      .build())
              .build());
    }
    job.execute();
  }
}
