package io.shredlog.acceptance.clients;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;

/** Other people's Kafka clients, unmodified, each behind the same two operations. */
enum StockClient {
  JAVA_CLASSIC("none", "gzip", "snappy", "lz4", "zstd"),
  JAVA_KIP_848("zstd"),
  KCAT("none", "gzip", "snappy", "lz4", "zstd"),
  CONFLUENT_KAFKA("none", "gzip", "snappy", "lz4", "zstd"),
  KAFKA_PYTHON("none", "gzip"),
  KAFKAJS("none", "gzip"),
  CONNECT_SINK;

  private final String codecs;

  StockClient(String... codecs) {
    this.codecs = String.join(" ", codecs);
  }

  /** The codecs that the tests produce with; none if it only consumes. */
  List<String> codecs() {
    return codecs.isEmpty() ? List.of() : List.of(codecs.split(" "));
  }

  /** A name for its client id, group and user. */
  String id() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Starts appending lines of a key, a tab and a value. It exits once all are acknowledged. */
  Program produce(Account account, String topic, String codec, List<String> lines) {
    List<String> command =
        switch (this) {
          case JAVA_CLASSIC, JAVA_KIP_848 ->
              console(
                  "ConsoleProducer",
                  // The tool gives up far sooner than the library does by default.
                  account.file(account.java("retries=1000000", "request.timeout.ms=30000")),
                  "--bootstrap-server %s --topic %s --compression-codec %s --reader-property parse.key=true"
                      .formatted(account.bootstrap(), topic, codec));
          case KCAT ->
              kcat(account, "-P", "-t", topic, "-K\t", "-z", codec, "-Xenable.idempotence=true");
          case CONFLUENT_KAFKA, KAFKA_PYTHON, KAFKAJS -> script("produce", codec, topic);
          case CONNECT_SINK -> throw new IllegalStateException("a sink only consumes");
        };
    return new Program(account.scratch(), command, account.environment(), lines);
  }

  /** The same, for an outage that may outlast the five retries that kafkajs allows by default. */
  Program persist(Account account, String topic, String codec, List<String> lines) {
    return this == KAFKAJS
        ? new Program(
            account.scratch(), script("persist", codec, topic), account.environment(), lines)
        : produce(account, topic, codec, lines);
  }

  /** Starts printing each value on a line, as a member of a group. It commits when stopped. */
  Program consume(Account account, String topic) {
    List<String> command =
        switch (this) {
          case JAVA_CLASSIC -> consoleConsumer(account, topic, "classic");
          case JAVA_KIP_848 -> consoleConsumer(account, topic, "consumer");
          case KCAT ->
              kcat(account, "-uq", "-Xauto.offset.reset=earliest", "-G", account.name(), topic);
          case CONFLUENT_KAFKA, KAFKA_PYTHON, KAFKAJS -> script("consume", topic);
          case CONNECT_SINK -> connect(account, topic);
        };
    return new Program(account.scratch(), command, account.environment(), List.of());
  }

  /** As {@link #consume}, for kafkajs in a group that begins at the end, as it does by default. */
  static Program kafkajsFollowing(Account account, String topic) {
    return kafkajs(account, "follow", topic);
  }

  /** As {@link #kafkajsFollowing}, in one of the ways that its script names. */
  static Program kafkajs(Account account, String action, String topic) {
    return new Program(
        account.scratch(), KAFKAJS.script(action, topic), account.environment(), List.of());
  }

  /** Starts kcat printing each value on a line, until it has reached the end of every partition. */
  static Program kcatToTheEnd(Account account, String topic, String... options) {
    List<String> command = kcat(account, "-Ceq", "-t", topic);
    command.addAll(List.of(options));
    return new Program(account.scratch(), command, account.environment(), List.of());
  }

  /** Starts kcat printing each value on a line, in no group, until it is stopped. */
  static Program kcatFollowing(Account account, String topic, String option) {
    List<String> command = kcat(account, "-Cu", "-t", topic, option);
    return new Program(account.scratch(), command, account.environment(), List.of());
  }

  static List<String> consoleConsumer(Account account, String topic, String protocol) {
    return console(
        "consumer.ConsoleConsumer",
        account.file(account.java("group.protocol=" + protocol)),
        "--bootstrap-server %s --topic %s --group %s --from-beginning"
            .formatted(account.bootstrap(), topic, account.name()));
  }

  private static List<String> console(String tool, String settingsFile, String arguments) {
    var words = new ArrayList<>(List.of(arguments.split(" ")));
    words.addAll(List.of("--command-config", settingsFile));
    return Program.kafka("org.apache.kafka.tools." + tool, words);
  }

  private static List<String> kcat(Account account, String... arguments) {
    var command =
        new ArrayList<>(
            List.of("kcat", "-b", account.bootstrap(), "-Xclient.id=" + account.name()));
    if (account.password() != null) {
      command.addAll(
          List.of(
              "-Xsecurity.protocol=SASL_SSL",
              "-Xssl.ca.location=" + account.authority(),
              "-Xsasl.mechanism=SCRAM-SHA-256",
              "-Xsasl.username=" + account.name(),
              "-Xsasl.password=" + account.password()));
    }
    command.addAll(List.of(arguments));
    return command;
  }

  List<String> script(String... arguments) {
    String file = "with_" + id() + (this == KAFKAJS ? ".js" : ".py");
    var command = new ArrayList<String>();
    command.add(this == KAFKAJS ? "node" : "/usr/bin/python3");
    command.add(Program.CLIENTS.resolve(file).toString());
    command.addAll(List.of(arguments));
    return command;
  }

  private static List<String> connect(Account account, String topic) {
    Properties worker =
        account.java(
            "listeners=http://127.0.0.1:0",
            "plugin.discovery=only_scan",
            "key.converter=org.apache.kafka.connect.storage.StringConverter",
            "value.converter=org.apache.kafka.connect.storage.StringConverter",
            "offset.storage.file.filename=" + account.scratch().resolve("connect.offsets"));
    account
        .java("group.id=" + account.name())
        .forEach((key, value) -> worker.put("consumer." + key, value));
    var sink = new Properties();
    sink.putAll(Map.of("name", account.name(), "connector.class", "PrintingSink", "topics", topic));
    return Program.kafka(
        "org.apache.kafka.connect.cli.ConnectStandalone",
        List.of(account.file(worker), account.file(sink)));
  }
}
