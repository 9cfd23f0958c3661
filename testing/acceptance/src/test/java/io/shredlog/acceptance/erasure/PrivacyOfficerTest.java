package io.shredlog.acceptance.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.clients.Connection;
import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Server;
import io.shredlog.benchmark.operator.Shredlog;
import io.shredlog.benchmark.operator.Time;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The erasure commands against real processes. Each test has its own people. */
class PrivacyOfficerTest {
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  private static LocalCluster cluster;
  private static Shredlog shredlog;

  @BeforeAll
  static void start() {
    cluster = Clusters.start();
    shredlog = cluster.shredlog();
    Auctions.create(cluster, 100);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aTicketsListIsPreviewedErasedAndProvedOffline() {
    Path list =
        file(
            "ticket.csv",
            "\ufeffMarch;;\r\nTicket;Customer ID;Note\r\nA;1;x, y\r\nB;2.0;\r\nC;nobody;\r\n");

    JsonNode preview = shredlog.json("erase", "--file", list, "--dry-run");
    assertThat(List.of("known", "never_seen"))
        .map(name -> preview.get(name).asInt())
        .containsExactly(2, 1);
    assertThat(shredlog.attempt("erase", "--file", list).text()).contains("--yes");
    assertThat(stateOf("1")).isEqualTo("none");

    shredlog.run("erase", "--file", list, "--ref", "GDPR-7", "--yes", "--timeout", 60);
    assertThat(shredlog.json("erasure", "show", "2").get("has_key").asBoolean()).isFalse();

    String key = shredlog.json("erasure", "public-key").get("public_key").asString();
    assertThat(shredlog.attempt("erasure", "receipts", "--ref", "no-such-ticket").exitCode())
        .isOne();
    JsonNode receipts = shredlog.json("erasure", "receipts", "1");
    assertThat(receipts.get(0).get("statement").get("keys_destroyed").asInt()).isEqualTo(2);
    assertThat(verify(receipts.toString(), key).exitCode()).isZero();
    var forged = verify(receipts.toString().replace("GDPR-7", "GDPR-8"), key);
    assertThat(forged.exitCode()).isNotZero();
    assertThat(forged.text()).contains("NOT valid");
  }

  @Test
  void anIdWithAnotherFormIsErasedOnlyOnceTheOfficerSaysWhichIsMeant() {
    var stopped = shredlog.attempt("erase", "0x00000028", "0x41424344", "--yes");
    assertThat(stopped.exitCode()).isNotZero();
    assertThat(stopped.text()).contains("'40'", "'ABCD'", "--other-forms");

    var skipped = shredlog.attempt("erase", "0x00000028", "--yes", "--other-forms", "skip");
    assertThat(skipped.text()).contains("1 id matched nobody");
    assertThat(stateOf("40")).isEqualTo("none");

    shredlog.run("erase", "0x00000029", "--yes", "--other-forms", "include");
    assertThat(stateOf("41")).isEqualTo("erased");
  }

  @Test
  void aStreamWithNoPolicyIsNamedInAnInterimReceiptEvenBeforeItHasAnEvent() {
    shredlog.run("stream", "create", "notes", "--plaintext");
    try (var producer = new Connection(cluster.bootstrap(), "notes").producer(Map.of())) {
      assertThat(shredlog.attempt("erase", "50", "--yes", "--until", "key-destroyed").text())
          .contains("Still readable in streams with no policy: notes");
      producer.send(new ProducerRecord<>("notes", "about 51".getBytes(UTF_8)));
      producer.flush();

      var erased = shredlog.attempt("erase", "51", "--yes", "--until", "key-destroyed");
      assertThat(erased.text()).contains("Still readable in streams with no policy: notes");
      assertThat(shredlog.attempt("erasure", "receipts", "51").text()).contains("--interim");
      JsonNode receipts = shredlog.json("erasure", "receipts", "51", "--interim");
      assertThat(receipts.at("/0/statement/may_still_hold_plaintext/0").asString())
          .contains("notes");
      String key = shredlog.json("erasure", "public-key").get("public_key").asString();
      assertThat(verify(receipts.toString(), key).text()).contains("Valid", "plaintext may remain");
      String saved = file("key.txt", "\uFEFF" + key + "\r\n").toString();
      assertThat(verify(receipts.toString(), saved).text()).contains("Valid");
      assertThat(verify(receipts.toString(), key.substring(1)).text())
          .contains("No receipt was checked");
    } finally {
      shredlog.run("stream", "delete", "notes", "--yes");
    }
    awaitErased("50");
    awaitErased("51");
  }

  @Test
  void aHeldRequestFailsForNowAndFinishesOnRelease() {
    shredlog.run("hold", "add", "10", "--ref", "case-1");

    var refused = shredlog.attempt("erase", "10", "11", "--yes");
    assertThat(refused.exitCode()).isNotZero();
    assertThat(refused.text()).contains("legal hold");
    assertThat(List.of("10", "11"))
        .map(PrivacyOfficerTest::stateOf)
        .containsExactly("held", "erased");
    assertThat(shredlog.attempt("hold", "release", "10").text()).contains("--yes");

    shredlog.run("hold", "release", "10", "--yes");
    awaitErased("10");
    assertThat(shredlog.json("hold", "list")).isEmpty();
  }

  @Test
  void aConsumerLearnsWhomToPurgeAndItsCommitShowsInTheReceipt() {
    shredlog.run(
        "consumer",
        "set",
        "search",
        "--stream",
        Auctions.STREAM,
        "--reads",
        "open",
        "--commit-confirms-purge");
    shredlog.run("erase", "20", "--ref", "GDPR-20", "--yes", "--timeout", 60);
    assertThat(consumers("GDPR-20", "consumers_unconfirmed")).contains("search");

    var told = new ArrayList<String>();
    var settings = Map.<String, Object>of("group.id", "search", "auto.offset.reset", "latest");
    try (var consumer =
        new Connection(cluster.bootstrap(), "shredlog-erasures").consumer("search", settings)) {
      consumer.subscribe(List.of("shredlog-erasures"));
      Time.within(
          PATIENCE,
          () -> {
            for (var notice : consumer.poll(Duration.ofMillis(200))) {
              told.add(JsonMapper.shared().readTree(notice.value()).get("id").asString());
            }
            return told.contains("20");
          });
      consumer.commitSync();
    }

    assertThat(told).containsOnlyOnce("20");
    assertThat(consumers("GDPR-20", "consumers_confirmed")).containsExactly("search");
  }

  @Test
  void erasuresGoOnWithOneKeeperLostAndWaitWithTwoDown() throws IOException {
    Server first = cluster.keepers().get(0);
    Path shares = first.folder().resolve("never-back-up");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(shares)))
        .isEqualTo("rwx------");
    try {
      first.kill();
      shredlog.run("erase", "30", "--yes", "--timeout", 60);

      cluster.keepers().get(1).kill();
      assertThat(shredlog.attempt("erase", "31", "--yes", "--timeout", 3).exitCode()).isNotZero();
      Folders.delete(first.folder());
    } finally {
      cluster.restart();
    }

    shredlog.run("erase", "31", "--yes", "--timeout", 60);
    assertThat(shredlog.json("erasure", "show", "32").get("has_key").asBoolean()).isTrue();
    Time.within(PATIENCE, () -> shredlog.json("keeper", "status").get("settled").asBoolean());
    assertThat(shredlog.json("keeper", "status").get("settled").asBoolean()).isTrue();
  }

  private static List<String> consumers(String ref, String member) {
    JsonNode statement = shredlog.json("erasure", "receipts", "--ref", ref).get(0).get("statement");
    return statement.get(member).valueStream().map(JsonNode::asString).toList();
  }

  private static Shredlog.Result verify(String receipts, String key) {
    String file = file("receipts.json", receipts).toString();
    return Shredlog.execute(
        Clusters.LAUNCHER.toString(), "erasure", "verify", file, "--public-key", key);
  }

  private static void awaitErased(String id) {
    Time.within(PATIENCE, () -> stateOf(id).equals("erased"));
    assertThat(stateOf(id)).isEqualTo("erased");
  }

  private static String stateOf(String id) {
    return shredlog.json("erasure", "show", id).get("state").asString();
  }

  private static Path file(String name, String content) {
    return Folders.write(cluster.scratch().resolve(name), content);
  }
}
