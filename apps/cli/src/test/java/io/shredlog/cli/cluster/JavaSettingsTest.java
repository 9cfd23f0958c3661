package io.shredlog.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.ClusterSettings;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.BootstrapConfiguration;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.network.Selectable;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.LogContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the Java client's own network code on {@code java.properties}, with a simulated clock. */
class JavaSettingsTest {
  private record Dial(Object node, long atMillis) {}

  @TempDir Path path;
  private long nowMillis = 1_000_000;

  /** It dials nobody for metadata while it dials its old leader, so it needs a gap in that. */
  @Test
  void aProducerLooksFurtherIfItsLeaderAndTheFirstNodeThatItAsksAreBothSilent() throws IOException {
    ProducerConfig config = shippedSettings();

    for (int producer = 0; producer < 200; producer++) {
      assertThat(dialsWithin(7_000, config).stream().map(Dial::node).distinct())
          .hasSizeGreaterThan(2);
    }
  }

  /** A crowd's logins at a busy node take that long, and each new try only adds to them. */
  @Test
  void aClientSoonWaitsTenSecondsForALogin() throws IOException {
    ProducerConfig config = shippedSettings();

    for (int producer = 0; producer < 20; producer++) {
      List<Dial> dials = dialsWithin(60_000, config);
      List<Long> times =
          dials.stream()
              .filter(dial -> dial.node().equals(dials.getFirst().node()))
              .map(Dial::atMillis)
              .toList();

      assertThat(times.get(5) - times.get(4)).isGreaterThan(10_000);
    }
  }

  /** No connection completes. The loop is that of a producer which has a batch for its leader. */
  private List<Dial> dialsWithin(long millis, ProducerConfig config) {
    var logs = new LogContext();
    var metadata =
        new Metadata(
            config.getLong("retry.backoff.ms"),
            config.getLong("retry.backoff.max.ms"),
            config.getLong("metadata.max.age.ms"),
            logs,
            new ClusterResourceListeners());
    metadata.bootstrap(
        IntStream.rangeClosed(1, 32)
            .mapToObj(port -> InetSocketAddress.createUnresolved("127.0.0.1", port))
            .toList());
    var dialled = new ArrayList<Dial>();
    var client =
        new NetworkClient(
            silentNetwork(dialled),
            metadata,
            "producer",
            5,
            config.getLong("reconnect.backoff.ms"),
            config.getLong("reconnect.backoff.max.ms"),
            Selectable.USE_DEFAULT_BUFFER_SIZE,
            Selectable.USE_DEFAULT_BUFFER_SIZE,
            config.getInt("request.timeout.ms"),
            config.getLong("socket.connection.setup.timeout.ms"),
            config.getLong("socket.connection.setup.timeout.max.ms"),
            standIn(Time.class, (_, _) -> nowMillis),
            true,
            new ApiVersions(),
            logs,
            MetadataRecoveryStrategy.REBOOTSTRAP,
            BootstrapConfiguration.DISABLED,
            true);
    var leader = metadata.fetch().nodes().getFirst();
    client.ready(leader, nowMillis);
    client.disconnect(leader.idString());
    for (long end = nowMillis + millis; nowMillis < end; nowMillis += 5) {
      client.ready(leader, nowMillis);
      client.poll(0, nowMillis);
    }
    return dialled;
  }

  private Selectable silentNetwork(List<Dial> dialled) {
    return standIn(
        Selectable.class,
        (method, arguments) ->
            switch (method) {
              case "connect" -> dialled.add(new Dial(arguments[0], nowMillis));
              case "isChannelReady" -> false;
              case "disconnected" -> Map.of();
              default -> List.of();
            });
  }

  private static <T> T standIn(Class<T> type, BiFunction<String, Object[], Object> answers) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> answers.apply(method.getName(), arguments)));
  }

  private ProducerConfig shippedSettings() throws IOException {
    var settings = ClusterSettings.local("test", 3, 4, 9092, true);
    var machines =
        settings.founders().stream()
            .map(node -> new ClusterFolder.Machine(node, node.name(), 0, 1, 0));
    new ClusterFolder(path).found(settings, machines.toList(), null);
    Properties shipped = Utils.loadProps(path.resolve("java.properties").toString());
    shipped.put("key.serializer", StringSerializer.class);
    shipped.put("value.serializer", StringSerializer.class);
    return new ProducerConfig(shipped);
  }
}
