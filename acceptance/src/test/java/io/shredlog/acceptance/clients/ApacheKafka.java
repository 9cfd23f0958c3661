package io.shredlog.acceptance.clients;

import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Shredlog;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.common.Uuid;

/** One real Apache Kafka broker on loopback, with an open port and one for TLS and SASL. */
final class ApacheKafka implements AutoCloseable {
  private static final String STORE_PASSWORD = "changeit";
  private static final String LOGIN =
      "org.apache.kafka.common.security.plain.PlainLoginModule required";

  private final int port = LocalCluster.freePorts();
  private final Path scratch;
  private final Path certificate;
  private final String settings;
  private Program broker;

  ApacheKafka(Path scratch) throws IOException {
    this.scratch = scratch;
    Path folder = Files.createTempDirectory(scratch, "kafka");
    Path keys = folder.resolve("keys.p12");
    certificate = folder.resolve("certificate.pem");
    keytool(keys, "-genkeypair -keyalg EC -dname CN=source -ext SAN=ip:127.0.0.1");
    keytool(keys, "-exportcert -rfc -file " + certificate);
    var broker = new Properties();
    broker.load(
        new StringReader(
            """
            process.roles=broker,controller
            node.id=1
            log.dirs=%s
            listeners=PLAINTEXT://%s,SASL_SSL://%s,CONTROLLER://%s
            listener.security.protocol.map=PLAINTEXT:PLAINTEXT,SASL_SSL:SASL_SSL,CONTROLLER:PLAINTEXT
            controller.listener.names=CONTROLLER
            controller.quorum.voters=1@%4$s
            sasl.enabled.mechanisms=PLAIN
            listener.name.sasl_ssl.plain.sasl.jaas.config=%s user_importer="right";
            ssl.keystore.location=%s
            ssl.keystore.password=%s
            auto.create.topics.enable=false
            group.initial.rebalance.delay.ms=0
            log.cleaner.enable=false
            log.retention.ms=-1
            offsets.topic.num.partitions=1
            offsets.topic.replication.factor=1
            transaction.state.log.num.partitions=1
            transaction.state.log.replication.factor=1
            transaction.state.log.min.isr=1
            """
                .formatted(
                    folder.resolve("data"),
                    address(0),
                    address(1),
                    address(2),
                    LOGIN,
                    keys,
                    STORE_PASSWORD)));
    settings = account("broker").file(broker);
    var format = List.of("format", "-c", settings, "-t", Uuid.randomUuid().toString());
    try (Program storage = run("kafka.tools.StorageTool", format)) {
      storage.succeed();
    }
    start();
  }

  /** Starts the broker. Clients wait for it by themselves. */
  void start() {
    broker = run("kafka.Kafka", List.of(settings));
  }

  Account account(String name) {
    return new Account(scratch, address(0), name, null, null);
  }

  String securedAddress() {
    return address(1);
  }

  /** A file of Java client settings for the secured port. Only the password "right" works. */
  String securedSettings(String password) {
    var client = new Properties();
    client.putAll(
        Map.of(
            "security.protocol", "SASL_SSL",
            "sasl.mechanism", "PLAIN",
            "sasl.jaas.config", LOGIN + " username=\"importer\" password=\"" + password + "\";",
            "ssl.truststore.type", "PEM",
            "ssl.truststore.location", certificate.toString()));
    return account("importer").file(client);
  }

  private String address(int listener) {
    return "127.0.0.1:" + (port + listener);
  }

  private Program run(String mainClass, List<String> arguments) {
    return new Program(scratch, Program.kafka(mainClass, arguments), Map.of(), List.of());
  }

  private static void keytool(Path keys, String arguments) {
    Path tool = Path.of(System.getProperty("java.home"), "bin", "keytool");
    String command =
        "%s -keystore %s -storepass %s %s".formatted(tool, keys, STORE_PASSWORD, arguments);
    Shredlog.execute(command.split(" ")).orThrow();
  }

  /** Stops the broker cleanly, keeping its data. */
  void stop() {
    broker.stop();
  }

  @Override
  public void close() {
    broker.close();
  }
}
