package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Profile;
import io.shredlog.benchmark.operator.Server;
import io.shredlog.benchmark.operator.Shredlog;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;

/** A takeover from a backup that was taken before the imports and their groups began. */
class ImportTakeoverTest extends ImportingByPattern {
  private static final TopicPartition ORDERS = new TopicPartition("shop.orders", 0);
  private static final Duration PATIENCE = Duration.ofSeconds(120);

  @Test
  void theirStreamsAreCopiedAfreshAndNoFurtherThanAPromotion() throws Exception {
    Path backup = cluster.scratch().resolve("backup");
    shredlog.run("backup", "create", backup);
    fill("shop.orders", "shop.hr", "visits");
    assertThat(importing("shop.*", "--match", "!shop.hr").exitCode()).isZero();
    awaitChecked("shop.orders", 50);
    beginGroups();
    importTopic("visits", "--policy", policy);
    awaitChecked("visits", 50);
    shredlog.run("stream", "promote", "visits", "--yes");
    Server.killTogether(cluster.nodes());
    for (String topic : List.of("shop.orders", "visits")) {
      write(kafka.account("w"), topic, 0, 10);
      var trim = Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(20));
      source.deleteRecords(trim).all().get();
    }

    Path folder = cluster.scratch().resolve("heir");
    Shredlog old = shredlog;
    try {
      int port = LocalCluster.freePorts();
      old.typing("yes\nno\n")
          .attempt("local", "restore", backup, folder, "--port", port, "--takeover");
      Path profile = folder.resolve("profile.yaml");
      shredlog = new Shredlog(Clusters.LAUNCHER, profile);
      assertImportsAwaitTheTakeover();
      assertThat(shredlog.run("backup", "restore", backup, "--takeover", "--yes").text())
          .contains("No events were restored to", "shop.orders", "visits");
      fill("shop.later");
      resumeUnderAConsumer(Profile.read(profile).bootstrap());
      importTopic("visits");
      Program.await(
          () -> shredlog.attempt("stream", "promote", "visits", "--yes").exitCode() == 0,
          () -> shredlog.attempt("stream", "promote", "visits", "--yes").text());

      var heir = new Account(cluster.scratch(), Profile.read(profile).bootstrap(), "r", null, null);
      List<String> visits = read(kafka.account("r"), "visits", 1, 40);
      assertThat(write(heir, "visits", 0, 1)).isGreaterThan(1_000_000_000_000L);
      assertThat(read(heir, "visits", 1, 31)).hasSize(31).containsAll(visits.subList(0, 30));
      assertThat(read(heir, "shop.orders", 1, 40))
          .isEqualTo(read(kafka.account("r"), "shop.orders", 1, 40));
      assertNoGroupIsTakenForNew(Profile.read(profile).bootstrap());
      assertThat(contentsByStream())
          .containsKey("shop.later")
          .containsEntry("visits", "sealed")
          .doesNotContainKey("shop.hr");
    } finally {
      old.attempt("local", "stop", folder);
    }
  }

  private static void assertImportsAwaitTheTakeover() {
    String from = kafka.account("").bootstrap();
    assertThat(shredlog.run("stream", "import-status").text()).contains("visits");
    assertThat(shredlog.attempt("alarms").text()).doesNotContain("import-stopped");
    assertThat(
            List.of(
                shredlog.attempt("stream", "import", "visits", "--from", from),
                importing("shop.*"),
                shredlog.attempt("stream", "promote", "visits", "--source-lost", "--yes"),
                shredlog.attempt("stream", "promote", "--match", "*", "--source-lost", "--yes")))
        .allSatisfy(refused -> assertThat(refused.err()).contains("Take over first"));
  }

  private static void beginGroups() throws Exception {
    try (var consumer = Account.on(cluster, "plain").consumer("group.id=own")) {
      consumer.commitSync(Map.of(ORDERS, new OffsetAndMetadata(45)));
    }
    shredlog.run(
        "consumer",
        "set",
        "screen",
        "--stream",
        "shop.orders",
        "--reads",
        "open",
        "--start",
        "latest");
    assertThat(position(cluster.bootstrap(), "screen", "begun", PATIENCE)).isEqualTo(50);
    assertThat(position(cluster.bootstrap(), "screen", "early", PATIENCE)).isEqualTo(50);
    commitAtSource("early", ORDERS, 25);
    commitAtSource("moved", ORDERS, 30);
    assertThat(position(cluster.bootstrap(), "plain", "moved", PATIENCE)).isEqualTo(30);
    try (var consumer = Account.on(cluster, "plain").consumer("group.id=moved")) {
      consumer.commitSync(Map.of(ORDERS, new OffsetAndMetadata(40)));
    }
  }

  /** The stream ends at 60 by now. A position at the source comes before where a group began. */
  private static void assertNoGroupIsTakenForNew(String heir) {
    assertThat(position(heir, "plain", "moved", PATIENCE)).isEqualTo(30);
    assertThat(position(heir, "screen", "early", PATIENCE)).isEqualTo(25);
    assertThat(position(heir, "screen", "begun", PATIENCE)).isEqualTo(50);
    assertThat(position(heir, "plain", "new", PATIENCE)).isEqualTo(-1);
    Program.await(
        () -> {
          assertThatThrownBy(() -> position(heir, "plain", "own", Duration.ofSeconds(2)))
              .isInstanceOf(TimeoutException.class);
          return shredlog.attempt("alarms").text().contains("Group 'own' waits, since a recovery");
        },
        () -> shredlog.attempt("alarms").text());
  }

  private static long position(String bootstrap, String name, String group, Duration limit) {
    var account = new Account(cluster.scratch(), bootstrap, name, null, null);
    try (var consumer = account.consumer("group.id=" + group, "enable.auto.commit=false")) {
      OffsetAndMetadata found = consumer.committed(Set.of(ORDERS), limit).get(ORDERS);
      return found == null ? -1 : found.offset();
    }
  }

  /** It asks for its position while the stream is empty, and would reset to the end. */
  private static void resumeUnderAConsumer(String heir) {
    shredlog.run(
        "consumer", "set", "keen", "--stream", "shop.orders", "--reads=open", "--start=earliest");
    var account = new Account(cluster.scratch(), heir, "keen", null, null);
    try (var consumer = account.consumer("auto.offset.reset=latest")) {
      consumer.assign(List.of(new TopicPartition("shop.orders", 0)));
      assertThat(consumer.poll(Duration.ofSeconds(3))).isEmpty();
      assertThat(importing("shop.*").exitCode()).isZero();

      assertThat(Polls.records(consumer, 40).getFirst().offset()).isEqualTo(20);
    }
  }
}
