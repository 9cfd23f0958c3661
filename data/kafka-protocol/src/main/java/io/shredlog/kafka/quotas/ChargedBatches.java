package io.shredlog.kafka.quotas;

import io.shredlog.partitions.Appender;
import io.shredlog.records.BatchHeader;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.record.internal.MemoryRecords;

/**
 * The idempotent batches that have lately been charged to a quota. A producer that is delayed past
 * its time limit sends them again, and would use its quota up on that. Thread-safe.
 */
final class ChargedBatches {
  private static final int MOST = 4096;

  /** The mark is mostly the header, with the producer, the sequence, the size and a checksum. */
  private record Batch(String principal, String topic, int partition, String mark) {}

  /** The bytes that each was charged in full. */
  private final SequencedMap<Batch, Integer> charged = new LinkedHashMap<>();

  /** Notes a request's batches, and gives the bytes of those that it knew. */
  synchronized long repeatedBytes(String principal, ProduceRequestData request) {
    long repeated = 0;
    for (var topic : request.topicData()) {
      for (var partition : topic.partitionData()) {
        if (Topic.isValid(topic.name())
            && partition.records() instanceof MemoryRecords records
            && records.sizeInBytes() >= BatchHeader.SIZE
            && BatchHeader.producerId(records.buffer()) >= 0) {
          var batch = new Batch(principal, topic.name(), partition.index(), markOf(records));
          Integer paid = charged.putIfAbsent(batch, records.sizeInBytes());
          if (paid != null) {
            repeated += Math.min(paid, records.sizeInBytes());
          } else if (charged.size() > MOST) {
            charged.pollFirstEntry();
          }
        }
      }
    }
    return repeated;
  }

  /** kafkajs draws new timestamps for each try, but no sequence is stored twice. */
  private static String markOf(MemoryRecords records) {
    ByteBuffer batch = records.buffer();
    long producer = BatchHeader.producerId(batch);
    return (producer & Appender.REUSES_SEQUENCES) != 0
        ? producer + " " + BatchHeader.producerEpoch(batch) + " " + BatchHeader.baseSequence(batch)
        : StandardCharsets.ISO_8859_1.decode(batch.slice().limit(BatchHeader.SIZE)).toString();
  }
}
