package io.shredlog.kafka.quotas;

import io.shredlog.records.BatchHeader;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.record.internal.MemoryRecords;

/**
 * The idempotent batches that have lately been charged to a quota. A producer that is delayed past
 * its time limit sends them again, and would use its quota up on that. Thread-safe.
 */
final class ChargedBatches {
  private static final int MOST = 4096;

  /** The header has the producer, the sequence, the size and a checksum. */
  private record Batch(String principal, String topic, int partition, String header) {}

  private final SequencedSet<Batch> charged = new LinkedHashSet<>();

  /** Notes a request's batches, and gives the bytes of those that it knew. */
  synchronized long repeatedBytes(String principal, ProduceRequestData request) {
    long repeated = 0;
    for (var topic : request.topicData()) {
      for (var partition : topic.partitionData()) {
        if (Topic.isValid(topic.name())
            && partition.records() instanceof MemoryRecords records
            && records.sizeInBytes() >= BatchHeader.SIZE
            && BatchHeader.producerId(records.buffer()) >= 0) {
          String header =
              StandardCharsets.ISO_8859_1
                  .decode(records.buffer().slice().limit(BatchHeader.SIZE))
                  .toString();
          if (!charged.add(new Batch(principal, topic.name(), partition.index(), header))) {
            repeated += records.sizeInBytes();
          } else if (charged.size() > MOST) {
            charged.removeFirst();
          }
        }
      }
    }
    return repeated;
  }
}
