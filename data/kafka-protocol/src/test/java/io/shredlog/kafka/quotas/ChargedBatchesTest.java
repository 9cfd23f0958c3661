package io.shredlog.kafka.quotas;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.partitions.Appender;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** Only a batch that can't be stored twice counts as a repeat. */
class ChargedBatchesTest {
  private final ChargedBatches batches = new ChargedBatches();
  private long timestamp = 7;

  private long send(String principal, long producer, int sequence, int bytes) {
    var records =
        MemoryRecords.withIdempotentRecords(
            Compression.NONE,
            producer,
            (short) 0,
            sequence,
            new SimpleRecord(timestamp, new byte[bytes]));
    var topic = new ProduceRequestData.TopicProduceData().setName("notes");
    topic.partitionData().add(new ProduceRequestData.PartitionProduceData().setRecords(records));
    var request = new ProduceRequestData();
    request.topicData().add(topic);
    return batches.repeatedBytes(principal, request);
  }

  @Test
  void anIdempotentRepeatIsKnownAndNothingElseIs() {
    assertThat(
            List.of(
                send("ada", 5, 0, 100),
                send("ada", 5, 1, 100),
                send("ada", 5, 0, 900),
                send("ben", 5, 0, 100),
                send("ada", -1, 0, 100),
                send("ada", -1, 0, 100)))
        .containsOnly(0L);

    assertThat(send("ada", 5, 0, 100)).isGreaterThan(100);
  }

  @Test
  void soIsKafkajssThoughItHasNewTimestampsButOnlyForTheBytesThatItHasPaidFor() {
    long kafkajs = 5 | Appender.REUSES_SEQUENCES;
    send("ada", kafkajs, 0, 100);
    timestamp += 3000;

    long repeated = send("ada", kafkajs, 0, 100);

    assertThat(repeated).isGreaterThan(100);
    assertThat(send("ada", kafkajs, 0, 900)).isEqualTo(repeated);
    assertThat(send("ada", kafkajs, 1, 100)).isZero();
  }
}
