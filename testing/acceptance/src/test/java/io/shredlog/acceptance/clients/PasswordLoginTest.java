package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.acceptance.Clusters;
import java.time.Instant;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;
import org.junit.jupiter.api.Test;

/** Given passwords, SASL/PLAIN and overlapping resets. */
class PasswordLoginTest extends LoginCluster {
  @Test
  void anExpiredPasswordLogsNobodyIn() {
    var issued = cluster.shredlog().json("user", "add", "passing", "--expires", "1s");
    allowWriting("passing");
    Instant end = Instant.parse(issued.get("expires").asString());
    Program.await(() -> Instant.now().isAfter(end.plusSeconds(1)), end::toString);

    assertShutOut(account("passing", issued.get("password").asString()).producer());
  }

  @Test
  void aByteOrderMarkIsNoPartOfAGivenPassword() throws Exception {
    shell(
        "(printf '\\357\\273\\277'; cat) | "
            + Clusters.LAUNCHER
            + " user add marked --password-stdin",
        "their-own");
    allowWriting("marked");

    assertWrites(account("marked", "their-own").producer());
  }

  @Test
  void aGivenPasswordWorksByScramAndPlainUntilItsUserIsRemovedAndIsShownNowhere() throws Exception {
    String printed =
        shell(Clusters.LAUNCHER + " user add ada --password-stdin --json", "their-own");
    allowWriting("ada");

    assertWrites(account("ada", "their-own").producer());
    assertWrites(plain("ada", "their-own"));
    assertThat(
            kcat(
                "security.protocol=SASL_SSL",
                "sasl.mechanism=PLAIN",
                "sasl.username=ada",
                "sasl.password=their-own"))
        .contains("notes");
    assertShutOut(plain("ada", "their-owm"));
    assertShutOut(plain("nobody", "their-own"));
    assertThat(printed + cluster.shredlog().run("audit", "list").text())
        .contains("user add")
        .doesNotContain("their-own");
    cluster.shredlog().run("user", "remove", "ada", "--yes");
    assertShutOut(plain("ada", "their-own"));
  }

  @Test
  void bothPasswordsWorkInAnOverlapAndAResetToTheNewOneEndsIt() throws Exception {
    String old = cluster.shredlog().json("user", "add", "ben").get("password").asString();
    allowWriting("ben");
    String next = "grüß dich";
    String reset = Clusters.LAUNCHER + " user reset ben --yes --password-stdin";
    try (var before = account("ben", old).producer()) {
      send(before);
      shell(reset + " --overlap 24h", next);
      try (var after = account("ben", next).producer("sasl.mechanism=SCRAM-SHA-512")) {
        send(before);
        send(after);
        assertWrites(account("ben", old).producer());
        assertWrites(plain("ben", old));

        shell(reset, next);

        send(after);
        assertThatThrownBy(() -> send(before))
            .hasCauseInstanceOf(TopicAuthorizationException.class);
        assertShutOut(account("ben", old).producer());
      }
    }
  }

  @Test
  void theOldPasswordExpiresWithItsOverlap() throws Exception {
    String old = cluster.shredlog().json("user", "add", "cy").get("password").asString();
    allowWriting("cy");

    // A reset returns only after the nodes' leases, which are longer than this.
    String next =
        cluster
            .shredlog()
            .json("user", "reset", "cy", "--yes", "--overlap", "1s")
            .get("password")
            .asString();

    assertShutOut(account("cy", old).producer());
    assertShutOut(plain("cy", old));
    assertWrites(plain("cy", next));
  }

  private static KafkaProducer<String, String> plain(String user, String password) {
    return account(user, password)
        .producer(
            "sasl.mechanism=PLAIN",
            "sasl.jaas.config=%splain.PlainLoginModule required username=\"%s\" password=\"%s\";"
                .formatted(SECURITY, user, password));
  }

  @Test
  void aProducerIsRefusedATransactionalIdUntilItIsGranted() {
    var tia =
        account("tia", cluster.shredlog().json("user", "add", "tia").get("password").asString());
    allowWriting("tia");

    try (var producer = tia.producer("transactional.id=t")) {
      assertThatThrownBy(producer::initTransactions)
          .isInstanceOf(TransactionalIdAuthorizationException.class);
    }
    cluster.shredlog().run("grant", "tia", "--transactional-id", "t");
    try (var producer = tia.producer("transactional.id=t")) {
      producer.initTransactions();
    }
  }
}
