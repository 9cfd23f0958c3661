package io.shredlog.benchmark.appends;

import io.shredlog.benchmark.clients.Connection;
import io.shredlog.benchmark.operator.Cores;
import io.shredlog.benchmark.operator.PeerScript;
import io.shredlog.benchmark.operator.RunFailed;
import io.shredlog.benchmark.operator.Time;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.config.ConfigResource;

/** The peer's three brokers. They store plaintext, so they do less than Shredlog does. */
public final class KafkaContender implements Contender {
  private static final short BROKERS = 3;

  private final Process script;
  private final String bootstrap;
  private final boolean syncs;

  /** With {@code syncs}, a broker syncs each batch before it acknowledges it. */
  public KafkaContender(Cores cores, boolean syncs) {
    this.syncs = syncs;
    script = PeerScript.start(cores, Map.of(), "kafka", "brokers");
    bootstrap =
        script
            .inputReader()
            .lines()
            .findFirst()
            .orElseThrow(() -> new RunFailed("Kafka did not start, for the reason above."));
  }

  @Override
  public String bootstrap() {
    return bootstrap;
  }

  @Override
  public void create(String stream, int partitions) {
    var settings = new HashMap<>(Map.of("min.insync.replicas", "2"));
    if (syncs) {
      settings.put("flush.messages", "1");
    }
    try (var admin = Admin.create(Map.of("bootstrap.servers", bootstrap))) {
      Time.within(
          Duration.ofMinutes(1), () -> await(admin.describeCluster().nodes()).size() == BROKERS);
      var topic = new NewTopic(stream, partitions, BROKERS).configs(settings);
      await(admin.createTopics(List.of(topic)).all());
    }
    // Every broker must have heard of it, and opened its logs.
    Time.sleep(Duration.ofSeconds(2));
    new Connection(bootstrap, stream).partitionsByLeader();
  }

  /** Its coordinators' log must be synced too, or a commit could be lost. */
  @Override
  public void beforeTransactions() {
    if (syncs) {
      var log = new ConfigResource(ConfigResource.Type.TOPIC, "__transaction_state");
      var sync =
          new AlterConfigOp(new ConfigEntry("flush.messages", "1"), AlterConfigOp.OpType.SET);
      try (var admin = Admin.create(Map.of("bootstrap.servers", bootstrap))) {
        await(admin.incrementalAlterConfigs(Map.of(log, List.of(sync))).all());
      }
    }
  }

  private static <T> T await(KafkaFuture<T> answer) {
    return answer.toCompletionStage().toCompletableFuture().join();
  }

  @Override
  public List<ProcessHandle> servers() {
    return script.children().toList();
  }

  @Override
  public void close() {
    script.destroy();
    script.onExit().join();
  }
}
