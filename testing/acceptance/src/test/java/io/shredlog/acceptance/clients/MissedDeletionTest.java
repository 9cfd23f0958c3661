package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;

/**
 * No consumer gets past a tombstone that an import has missed, though it never asks for the end.
 */
class MissedDeletionTest extends SharedCluster {
  @Test
  void everyClientWaitsBeforeTheHoleUntilTheOperatorAcceptsIt() throws Exception {
    var readers = new ArrayList<Program>();
    try (var kafka =
            new ApacheKafka(
                cluster.scratch(), 1, "log.cleaner.enable=true", "log.cleaner.backoff.ms=100");
        var admin = kafka.account("admin").admin();
        var producer = kafka.account("shop").producer()) {
      Account source = kafka.account("shop");
      Tables.createEagerlyCleaned(source, "rows", 100);
      producer.send(new ProducerRecord<>("rows", "8", "row")).get();
      Tables.run(
          cluster,
          "stream import rows --keep-all --from %s --source-config %s"
              .formatted(kafka.securedAddress(), kafka.securedSettings("right")));
      for (var client :
          List.of(
              StockClient.JAVA_CLASSIC,
              StockClient.KCAT,
              StockClient.KAFKA_PYTHON,
              StockClient.KAFKAJS)) {
        readers.add(client.consume(Account.on(cluster, client.id()), "rows"));
      }
      readers.forEach(reader -> reader.awaitLines(1));

      ApacheKafka.deny(admin, ResourceType.TOPIC, "rows", AclOperation.READ);
      // This ends any fetch that began before the denial.
      producer.send(new ProducerRecord<>("rows", "8", "row")).get();
      Tables.awaitCleaning(source, "rows", row -> row.offset() == 0);
      producer.send(new ProducerRecord<>("rows", "8", null));
      producer.send(new ProducerRecord<>("rows", "9", "later")).get();
      Tables.awaitCleaning(source, "rows", row -> row.key().equals("8"));
      admin.deleteAcls(List.of(AclBindingFilter.ANY)).all().get();
      Supplier<String> status =
          () -> cluster.shredlog().attempt("stream", "import-status", "rows").text();
      Program.await(() -> status.get().contains("A deleted row could come back"), status);

      readers.forEach(reader -> assertThat(reader.lines()).doesNotContain("later"));
      assertThat(status.get()).contains("rebuild the tables of", "kafkajs");
      Tables.run(cluster, "stream promote rows --source-lost --yes");
      readers.forEach(
          reader -> Program.await(() -> reader.lines().contains("later"), reader::errors));
    } finally {
      readers.forEach(Program::close);
    }
  }
}
