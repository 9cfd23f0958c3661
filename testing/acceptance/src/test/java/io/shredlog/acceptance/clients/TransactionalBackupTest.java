package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Offsets need the Kafka listener, so this is on real processes. */
class TransactionalBackupTest extends SharedCluster {
  @Test
  void aBackupHasOffsetsWithTheirEventsThoughThoseStandBehindAnOpenTransaction() throws Exception {
    Account account = Account.on(cluster, "saved");
    cluster.shredlog().run("stream", "create", "saved", "--partitions", 1, "--no-personal-data");
    var saved = new TopicPartition("saved", 0);
    Path backup = cluster.scratch().resolve("backup");
    try (var consumer = account.consumer();
        var open = account.producer("transactional.id=open", "transaction.timeout.ms=600000");
        var done = account.producer("transactional.id=done")) {
      open.initTransactions();
      open.beginTransaction();
      open.send(new ProducerRecord<>("saved", "open")).get();
      done.initTransactions();
      done.beginTransaction();
      done.send(new ProducerRecord<>("saved", "done"));
      done.sendOffsetsToTransaction(
          Map.of(saved, new OffsetAndMetadata(1)), consumer.groupMetadata());
      done.commitTransaction();
      open.sendOffsetsToTransaction(
          Map.of(saved, new OffsetAndMetadata(2)), consumer.groupMetadata());
      cluster.shredlog().run("backup", "create", backup);
      open.commitTransaction();
    }

    try (var drill = cluster.restore(backup);
        var consumer = Account.on(drill, "saved").consumer()) {
      assertThat(consumer.committed(Set.of(saved)).get(saved).offset()).isEqualTo(1);
      consumer.assign(List.of(saved));
      consumer.seek(saved, 0);
      assertThat(Polls.values(consumer, 1)).containsExactly("done");
    }
  }
}
