package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;

/** MirrorMaker 2 copies a table from Kafka, through kills, a migration and an erasure. */
class MirrorMakerTest extends SharedCluster {
  private static final String COPY = "old.customers";

  @Test
  void theCopyEqualsItsSource() throws Exception {
    for (String own : List.of("mm2-*", "heartbeats", "old.checkpoints.internal")) {
      Tables.run(cluster, "stream rule add " + own + " --no-personal-data");
    }
    try (var kafka = new ApacheKafka(cluster.scratch(), 1);
        var admin = kafka.account("shop").admin()) {
      Account source = kafka.account("shop");
      ApacheKafka.create(
          admin,
          new NewTopic("customers", 2, (short) 1).configs(Map.of("cleanup.policy", "compact")));
      startMirror(source);
      Tables.churn(source, "customers", 0);
      awaitCopy(Tables.fold(source, "customers"));
      Tables.run(cluster, "stream compact " + COPY);
      assertThat(Tables.isOnAnyDisk(cluster, 7)).isTrue();

      cluster.nodes().getFirst().kill();
      Tables.churn(source, "customers", 1);
      programs.getLast().close();
      cluster.restart();
      startMirror(source);
      Tables.run(
          cluster,
          "migrate run " + COPY + " --yes --policy " + Tables.file(cluster, Tables.BY_KEY));
      Tables.run(cluster, "erase 7 --ref T-1 --yes");
      Tables.churn(source, "customers", 2);

      Map<String, String> wanted = Tables.fold(source, "customers");
      assertThat(wanted.remove("7")).isNotNull();
      awaitCopy(wanted);
      assertThat(Tables.isOnAnyDisk(cluster, 7)).isFalse();
    }
  }

  private void awaitCopy(Map<String, String> wanted) {
    Tables.await(
        () -> Tables.fold(Account.on(cluster, "folder"), COPY), wanted, programs.getLast());
  }

  private void startMirror(Account source) throws IOException {
    var settings = new Properties();
    settings.load(
        new StringReader(
            """
        clusters=old,new
        old.bootstrap.servers=%s
        new.bootstrap.servers=%s
        old->new.enabled=true
        old->new.topics=customers
        emit.heartbeats.enabled=false
        emit.checkpoints.enabled=false
        offset-syncs.topic.replication.factor=1
        new.scheduled.rebalance.max.delay.ms=0
        plugin.discovery=service_load
        """
                .formatted(source.bootstrap(), cluster.bootstrap())));
    var command =
        Program.java(
            "target/mirror",
            "org.apache.kafka.connect.mirror.MirrorMaker",
            List.of(source.file(settings)));
    programs.add(new Program(cluster.scratch(), command, Map.of(), List.of()));
  }
}
