package io.shredlog.acceptance.clients;

import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Shredlog;
import io.shredlog.benchmark.operator.Time;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;

/**
 * A real Apache Kafka on loopback. Each broker has an open port, and one for mutual TLS and SASL.
 */
final class ApacheKafka implements AutoCloseable {
  private static final String STORE_PASSWORD = "changeit";
  private static final String LOGIN =
      "org.apache.kafka.common.security.plain.PlainLoginModule required";

  private final int port = LocalCluster.freePorts();
  private final Path scratch;
  private final Path folder;
  private final Path keys;
  private final Path certificate;
  private final List<String> settings = new ArrayList<>();
  private final List<Program> brokers = new ArrayList<>();

  /** With further settings for each broker, as {@code key=value}. */
  ApacheKafka(Path scratch, int count, String... more) throws IOException {
    this(Uuid.randomUuid().toString(), scratch, count, more);
  }

  ApacheKafka(String clusterId, Path scratch, int count, String... more) throws IOException {
    this.scratch = scratch;
    folder = Files.createTempDirectory(scratch, "kafka");
    keys = folder.resolve("keys.p12");
    certificate = folder.resolve("certificate.pem");
    keytool(keys, "-genkeypair -keyalg EC -dname CN=source -ext SAN=ip:127.0.0.1");
    keytool(keys, "-exportcert -rfc -file " + certificate);

    for (int id = 0; id < count; id++) {
      Properties broker = configure(id);
      broker.load(new StringReader(String.join("\n", more)));
      settings.add(account("broker").file(broker));
      var format = List.of("format", "-c", settings.getLast(), "-t", clusterId);
      try (Program storage = run("kafka.tools.StorageTool", format)) {
        storage.succeed();
      }
    }
    start();
    awaitBrokers(count);
  }

  /** An import refuses a source that is silent for a few seconds, as a starting broker can be. */
  private void awaitBrokers(int count) {
    try (Admin admin = account("admin").admin()) {
      Program.await(
          () ->
              admin
                  .describeCluster()
                  .nodes()
                  .toCompletionStage()
                  .handle((nodes, error) -> error == null && nodes.size() == count)
                  .toCompletableFuture()
                  .join(),
          () -> "Kafka's brokers");
    } catch (AssertionError e) {
      close();
      throw e;
    }
  }

  /** The first broker is also the controller. */
  private Properties configure(int id) throws IOException {
    var broker = new Properties();
    broker.load(
        new StringReader(
            """
            listener.security.protocol.map=PLAINTEXT:PLAINTEXT,SASL_SSL:SASL_SSL,CONTROLLER:PLAINTEXT
            controller.listener.names=CONTROLLER
            sasl.enabled.mechanisms=PLAIN
            listener.name.sasl_ssl.ssl.client.auth=required
            ssl.truststore.type=PEM
            authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
            allow.everyone.if.no.acl.found=true
            auto.create.topics.enable=false
            group.initial.rebalance.delay.ms=0
            log.cleaner.enable=false
            log.retention.ms=-1
            log.segment.delete.delay.ms=1000
            num.replica.fetchers=4
            offsets.topic.num.partitions=1
            offsets.topic.replication.factor=1
            transaction.state.log.num.partitions=1
            transaction.state.log.replication.factor=1
            transaction.state.log.min.isr=1
            """));
    String listeners = "PLAINTEXT://" + address(3 * id) + ",SASL_SSL://" + address(3 * id + 1);
    broker.putAll(
        Map.of(
            "node.id",
            Integer.toString(id),
            "process.roles",
            id == 0 ? "broker,controller" : "broker",
            "listeners",
            id == 0 ? listeners + ",CONTROLLER://" + address(2) : listeners,
            "controller.quorum.voters",
            "0@" + address(2),
            "log.dirs",
            folder.resolve("data-" + id).toString(),
            "listener.name.sasl_ssl.plain.sasl.jaas.config",
            LOGIN + " user_importer=\"right\";",
            "ssl.truststore.location",
            certificate.toString(),
            "ssl.keystore.location",
            keys.toString(),
            "ssl.keystore.password",
            STORE_PASSWORD));
    return broker;
  }

  /** Starts the brokers. Clients wait for them by themselves. */
  void start() {
    settings.forEach(file -> brokers.add(run("kafka.Kafka", List.of(file))));
  }

  Account account(String name) {
    return new Account(scratch, address(0), name, null, null);
  }

  /**
   * Returns once every partition's leader answers. Kafka can lose an idempotent producer's first
   * batch to a topic that it is still making.
   */
  static void create(Admin admin, NewTopic topic) throws Exception {
    admin.createTopics(List.of(topic)).all().get();
    Map<TopicPartition, OffsetSpec> ends = new HashMap<>();
    for (int index = 0; index < topic.numPartitions(); index++) {
      ends.put(new TopicPartition(topic.name(), index), OffsetSpec.latest());
    }
    Program.await(
        () ->
            admin
                .listOffsets(ends)
                .all()
                .toCompletionStage()
                .handle((_, error) -> error == null)
                .toCompletableFuture()
                .join(),
        () -> "the leaders of " + topic.name());
  }

  /** Denies the secured port's user one operation, and allows everyone the rest. */
  static void deny(Admin admin, ResourceType type, String name, AclOperation operation)
      throws Exception {
    var resource = new ResourcePattern(type, name, PatternType.LITERAL);
    for (var entry :
        List.of(
            new AccessControlEntry("User:*", "*", AclOperation.ALL, AclPermissionType.ALLOW),
            new AccessControlEntry("User:importer", "*", operation, AclPermissionType.DENY))) {
      var acl = new AclBinding(resource, entry);
      admin.createAcls(List.of(acl)).all().get();
      Program.await(() -> acls(admin).contains(acl), () -> "the broker to apply " + acl);
    }
  }

  /** Those that a broker has applied, which it does some time after the controller answers. */
  static Collection<AclBinding> acls(Admin admin) {
    return admin
        .describeAcls(AclBindingFilter.ANY)
        .values()
        .toCompletionStage()
        .toCompletableFuture()
        .join();
  }

  Duration cpuTime() {
    return brokers.getLast().cpuTime();
  }

  String securedAddress() {
    return address(1);
  }

  /** A file of Java client settings for the secured port. Only the password "right" works. */
  String securedSettings(String password) {
    var client = new Properties();
    client.putAll(
        Map.of(
            "security.protocol",
            "SASL_SSL",
            "sasl.mechanism",
            "PLAIN",
            "sasl.jaas.config",
            LOGIN + " username=\"importer\" password=\"" + password + "\";",
            "session.timeout.ms",
            "45000",
            "ssl.keystore.location",
            keys.toString(),
            "ssl.keystore.password",
            STORE_PASSWORD,
            "ssl.truststore.type",
            "PEM",
            "ssl.truststore.location",
            certificate.toString()));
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

  /** Makes the last broker stand still, and completes when it runs again. */
  CompletableFuture<Void> freezeFor(Duration time) {
    Program broker = brokers.getLast();
    broker.signal("STOP");
    return CompletableFuture.runAsync(
        () -> {
          Time.sleep(time);
          broker.signal("CONT");
        },
        Thread::startVirtualThread);
  }

  /** Copies the only broker's disk as it is at this moment. */
  Path image() {
    brokers.getLast().signal("STOP");
    Path image = copyOfDisk();
    brokers.getLast().signal("CONT");
    return image;
  }

  /** The same between a stop and a start, so that a restored broker repeats the next epochs. */
  Path coldImage() {
    stop();
    Path image = copyOfDisk();
    start();
    return image;
  }

  private Path copyOfDisk() {
    Path image = folder.resolve("image-" + Uuid.randomUuid());
    Folders.copy(folder.resolve("data-0"), image);
    return image;
  }

  /** Kills the only broker, and starts it from an image of its disk. */
  void restore(Path image) throws IOException {
    close();
    Folders.delete(folder.resolve("data-0"));
    Files.move(image, folder.resolve("data-0"));
    start();
  }

  void stopLast() {
    brokers.getLast().stop();
  }

  void startLast() {
    brokers.add(run("kafka.Kafka", List.of(settings.getLast())));
  }

  /** Stops the brokers cleanly, keeping their data. */
  void stop() {
    brokers.reversed().forEach(Program::stop);
  }

  @Override
  public void close() {
    brokers.forEach(Program::close);
  }
}
