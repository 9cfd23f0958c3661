package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.benchmark.operator.Server;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Supplier;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.junit.jupiter.api.Test;

/** A running cluster is given {@code client_tls}, from an intermediate authority. */
class CompanyCertificateTest extends LoginCluster {
  @Test
  void clientsNeedOnlyTheCompanysAuthorityAndARenewalNeedsNoRestart() throws Exception {
    shell(
        """
        new="openssl req -x509 -nodes -days 90"
        $new -newkey rsa:2048 -subj /CN=root -keyout root.key -out root.crt
        $new -newkey rsa:2048 -subj /CN=middle -keyout middle.key -out middle.crt -CA root.crt -CAkey root.key
        openssl genrsa -traditional -out first.key 2048
        openssl ecparam -genkey -name prime256v1 -out second.key
        for name in first second; do
          $new -key $name.key -subj /CN=$name -out $name.crt -CA middle.crt -CAkey middle.key \\
            -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:false
          cat middle.crt >>$name.crt
        done
        cat root.crt cluster/config/authority.pem >both.crt
        cp first.crt tls.crt; install -m 600 second.key tls.key
        """);
    String password = cluster.shredlog().json("user", "add", "shop").get("password").asString();
    allowWriting("shop");

    try (var throughout = producer(password, "both.crt")) {
      for (Server node : cluster.nodes()) {
        node.kill();
        Files.writeString(
            cluster.folder().resolve("config/" + node.name() + ".yaml"),
            "client_tls: {cert: ../../tls.crt, key: ../../tls.key}\n",
            StandardOpenOption.APPEND);
        if (node.equals(cluster.nodes().getFirst())) {
          assertThatThrownBy(cluster::restart).hasMessageContaining("is not the key of");
          shell("cp first.key tls.key");
        }
        cluster.restart();
        send(throughout);
      }
      assertWrites(producer(password, "root.crt"));
      assertShutOut(producer(password, "cluster/config/authority.pem"));
      assertThat(shownOnEveryPort()).contains("first").doesNotContain("second");

      shell("cp second.crt tls.crt");
      Supplier<String> alarms = () -> cluster.shredlog().attempt("alarms").text();
      Program.await(() -> alarms.get().contains("is not the key of"), alarms);
      assertThat(shownOnEveryPort()).doesNotContain("second");

      shell("cp second.key tls.key");
      Program.await(() -> !shownOnEveryPort().contains("first"), () -> "a renewal");
      Program.await(() -> !alarms.get().contains("certificate-refused"), alarms);
      assertWrites(producer(password, "root.crt"));
      send(throughout);
    }

    cluster.shredlog().run("node", "add", cluster.folder(), "node-4");
    assertThat(cluster.folder().resolve("config/node-4.yaml")).content().contains("tls.crt");
  }

  private static KafkaProducer<String, String> producer(String password, String trusted) {
    Path file = cluster.scratch().resolve(trusted);
    return Account.on(cluster, "shop").withPassword(password, file).producer();
  }

  /** The subjects of the Kafka and admin ports' certificates, which the root must vouch for. */
  private static String shownOnEveryPort() {
    String admin = String.join(" ", cluster.profile().adminUrls()).replace("https://", "");
    String subjects =
        shell(
            """
            for address in %s %s; do
              openssl s_client -connect $address -CAfile root.crt -verify_return_error -alpn h2,http/1.1 </dev/null | grep ^subject=
            done
            """
                .formatted(cluster.bootstrap().replace(',', ' '), admin));
    assertThat(subjects).hasLineCount(6);
    return subjects;
  }
}
