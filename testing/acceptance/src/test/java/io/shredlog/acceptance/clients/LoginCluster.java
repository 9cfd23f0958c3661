package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.operator.LocalCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;

/** A secure cluster with one stream, which a class's tests of logins share. */
abstract class LoginCluster {
  static final String SECURITY = "org.apache.kafka.common.security.";
  static LocalCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = Clusters.start("--secure");
    cluster.shredlog().run("stream", "create", "notes", "--partitions", 1, "--no-personal-data");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  static Account account(String user, String password) {
    return Account.on(cluster, user)
        .withPassword(password, cluster.folder().resolve("config/authority.pem"));
  }

  static Wire wireTo(int node) throws Exception {
    var tls = AdminHttp.trusting(account("", "").authority());
    return new Wire(tls.getSocketFactory(), cluster.bootstrap(), node, "raw");
  }

  static void addWriter(String user) {
    cluster.shredlog().run("user", "add", user);
    allowWriting(user);
  }

  static void allowWriting(String user) {
    cluster.shredlog().run("grant", user, "write", "--stream", "notes");
  }

  static void send(KafkaProducer<String, String> producer) throws Exception {
    assertThat(producer.send(new ProducerRecord<>("notes", "hello")).get().hasOffset()).isTrue();
  }

  static void assertWrites(KafkaProducer<String, String> producer) throws Exception {
    try (producer) {
      send(producer);
    }
  }

  static void assertShutOut(KafkaProducer<String, String> producer) {
    assertFails(producer, AuthenticationException.class);
  }

  /** For one that had logged in. */
  static void assertDenied(KafkaProducer<String, String> producer) {
    assertFails(producer, TopicAuthorizationException.class);
  }

  static void assertFails(
      KafkaProducer<String, String> producer, Class<? extends Throwable> cause) {
    try {
      assertThatThrownBy(() -> send(producer)).hasCauseInstanceOf(cause);
    } finally {
      producer.close(Duration.ZERO);
    }
  }

  /** Runs a script in the scratch folder, and gives what it printed. */
  static String shell(String script, String... input) {
    var environment = Map.of("SHREDLOG_PROFILE", cluster.profile().file().toString());
    var command = List.of("sh", "-ec", "cd " + cluster.scratch() + "\n" + script);
    try (var program = new Program(cluster.scratch(), command, environment, List.of(input))) {
      return String.join("\n", program.succeed().lines());
    }
  }

  /** What librdkafka sees of the cluster, with those settings. */
  static String kcat(String... settings) {
    return shell(
        "kcat -L -b %s -X ssl.ca.location=%s -X %s"
            .formatted(
                cluster.bootstrap(), account("", "").authority(), String.join(" -X ", settings)));
  }
}
