package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** A cluster imports one of its own streams, under another name. */
class OwnSourceTest extends SharedCluster {
  @Test
  void aGroupFindsItsPositionOnTheCopy() throws Exception {
    Account billing = Account.on(cluster, "billing");
    cluster.shredlog().run("stream", "create", "first", "--partitions", 1, "--plaintext");
    try (var producer = billing.producer();
        var consumer = billing.consumer()) {
      producer.send(new ProducerRecord<>("first", "event")).get();
      consumer.commitSync(Map.of(new TopicPartition("first", 0), new OffsetAndMetadata(1)));

      cluster
          .shredlog()
          .run("stream", "import", "copy", "--from", cluster.bootstrap(), "--topic", "first");

      var moved = Map.of(new TopicPartition("copy", 0), new OffsetAndMetadata(1));
      assertThat(consumer.committed(moved.keySet())).isEqualTo(moved);
    }
  }
}
