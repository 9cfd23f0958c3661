package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;

/** The last step of a move. Each test has a prefix of its own. */
class SourceDeletionTest extends ImportingByPattern {
  @Test
  void noTopicIsOfferedForDeletionWhileThatWouldLoseEvents() throws Exception {
    fill("a-done", "a-remade", "a-followed", "a-grown");
    importing("a-*").orThrow();
    withSource(List.of("stream", "import", "second", "--topic", "a-followed")).orThrow();
    awaitChecked("a-grown", 50);
    assertThat(promoting("a-*").orThrow().text()).contains("--topic '(a-done|a-grown|a-remade)'");
    deleteAt(source, "a-remade");
    fill("a-remade");
    write(kafka.account("w"), "a-grown", 0, 1);

    assertThat(shredlog.run("stream", "import-status", "--match", "a-*").text())
        .contains("--topic '(a-done)'", "a-remade: The topic was deleted and made again");
    assertThat(finishing("a-remade").text())
        .contains("made again")
        .doesNotContain("Delete it there");

    shredlog.run("stream", "promote", "second", "--yes");
    assertThat(promoting("a-*").text()).contains("--topic '(a-done|a-followed)'");
  }

  @Test
  void aGroupThatMovesOnlyAfterTheDeletionResumesAtItsLastCommit() throws Exception {
    fill("b-read");
    var partition = new TopicPartition("b-read", 0);
    commitAtSource("monthly", partition, 7);
    importing("b-*").orThrow();
    awaitChecked("b-read", 50);
    promoting("b-*").orThrow();
    deleteAt(source, "b-read");

    try (var _ = StockClient.KCAT.consume(Account.on(cluster, "monthly"), "b-read")) {
      assertThat(awaitAlarm("b-read", "group-waiting")).contains("monthly", "accept-positions");
    }
    awaitFinish("b-*");

    assertThat(committedHere("monthly", partition)).isEqualTo(7);
  }

  @Test
  void aBrokerThatHidesItsDisksDoesNotCountAsEmpty() throws Exception {
    fill("c-gone");
    importing("c-*").orThrow();
    awaitChecked("c-gone", 50);
    promoting("c-*").orThrow();
    deleteAt(source, "c-gone");
    ApacheKafka.deny(source, ResourceType.CLUSTER, "kafka-cluster", AclOperation.DESCRIBE);

    String refusal = finishing("c-*").text();
    source.deleteAcls(List.of(AclBindingFilter.ANY)).all().get();

    assertThat(refusal).contains("doesn't say what is on its disks");
    awaitFinish("c-*");
  }

  @Test
  void theSourceStaysListedUntilItsBrokerHasRemovedTheFiles() throws Exception {
    fill("e-gone");
    importing("e-*").orThrow();
    awaitChecked("e-gone", 50);
    promoting("e-*").orThrow();
    var everyBroker = new ConfigResource(ConfigResource.Type.BROKER, "");
    var delay = new ConfigEntry("log.segment.delete.delay.ms", "15000");
    source
        .incrementalAlterConfigs(
            Map.of(everyBroker, List.of(new AlterConfigOp(delay, AlterConfigOp.OpType.SET))))
        .all()
        .get();
    deleteAt(source, "e-gone");

    awaitFinish("e-*");

    try (Stream<Path> files = Files.walk(cluster.scratch())) {
      assertThat(files.map(file -> file.getFileName().toString()))
          .noneMatch(name -> name.startsWith("e-gone-0"));
    } finally {
      source
          .incrementalAlterConfigs(
              Map.of(everyBroker, List.of(new AlterConfigOp(delay, AlterConfigOp.OpType.DELETE))))
          .all()
          .get();
    }
  }

  @Test
  void norDoesOneThatIsDown() throws Exception {
    try (var pair = new ApacheKafka(cluster.scratch(), 2);
        Admin admin = pair.account("admin").admin()) {
      ApacheKafka.create(admin, new NewTopic("d-gone", 1, (short) 2));
      write(pair.account("w"), "d-gone", 0, 50);
      shredlog.run("stream", "import", "--match", "d-*", "--from", pair.account("").bootstrap());
      awaitChecked("d-gone", 50);
      Program.await(() -> promoting("d-*").exitCode() == 0, () -> promoting("d-*").text());
      pair.stopLast();
      deleteAt(admin, "d-gone");

      Program.await(
          () -> !finishing("d-*").text().contains("still has its topic"), () -> "the deletion");
      assertThat(finishing("d-*").text()).contains("brokers [1] are down");

      pair.startLast();
      awaitFinish("d-*");
    }
  }
}
