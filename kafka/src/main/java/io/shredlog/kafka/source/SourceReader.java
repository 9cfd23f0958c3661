package io.shredlog.kafka.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.records.Bytes;
import io.shredlog.records.EventBatch;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** Reads some of a source's partitions, as unbroken runs of offsets. One thread uses it. */
final class SourceReader implements AutoCloseable {
  /**
   * All the committed events from one offset up to another. Transaction markers, aborted events and
   * compacted ones are gaps, so there may be none. The events are good until the next run.
   */
  record Run(int partition, long from, long to, EventBatch events) {}

  private record Stretch(int partition, long from, long to, int endEvent) {}

  private static final Duration POLL = Duration.ofMillis(100);

  // Each gathering costs a round trip to the source, to see that its topic is still the same.
  private static final int GATHER_BYTES = 6 << 20;

  private final Source source;
  private final Import row;
  private final KafkaConsumer<ByteBuffer, ByteBuffer> consumer;
  private final Map<Integer, Long> positions;
  private final EventBatch gathered = new EventBatch();
  private final EventBatch run = new EventBatch();

  SourceReader(Source source, Import row, Map<Integer, Long> starts) {
    this.source = source;
    this.row = row;
    this.positions = new HashMap<>(starts);
    this.consumer = source.consumer();
    consumer.assign(starts.keySet().stream().map(source::partition).toList());
    starts.forEach((partition, offset) -> consumer.seek(source.partition(partition), offset));
  }

  Set<Integer> partitions() {
    return positions.keySet();
  }

  /** Waits briefly, and gives whatever has come. */
  void poll(Consumer<Run> receiver) {
    gathered.clear();
    List<Stretch> stretches = new ArrayList<>();
    boolean more = gather(POLL, stretches);
    while (more && gathered.sizeBytes() < GATHER_BYTES) {
      more = gather(Duration.ZERO, stretches);
    }
    if (stretches.isEmpty()) {
      return;
    }
    // The client reads on in a recreated topic. An id never returns, so if the topic still has
    // ours after the events came, they came from ours.
    source.requireUnchanged(row);
    int next = 0;
    for (Stretch stretch : stretches) {
      run.clear();
      while (next < stretch.endEvent) {
        run.add(gathered, next++);
      }
      receiver.accept(new Run(stretch.partition, stretch.from, stretch.to, run));
    }
  }

  /** Adds what one poll brings, and says whether that was any events. */
  private boolean gather(Duration wait, List<Stretch> stretches) {
    ConsumerRecords<ByteBuffer, ByteBuffer> records = consumer.poll(wait);
    for (var position : positions.entrySet()) {
      TopicPartition partition = source.partition(position.getKey());
      long to = consumer.position(partition);
      if (to > position.getValue()) {
        encode(records.records(partition));
        stretches.add(new Stretch(position.getKey(), position.getValue(), to, gathered.count()));
        position.setValue(to);
      }
    }
    return !records.isEmpty();
  }

  private void encode(List<ConsumerRecord<ByteBuffer, ByteBuffer>> records) {
    for (ConsumerRecord<ByteBuffer, ByteBuffer> record : records) {
      Bytes body = gathered.beginEvent();
      put(body, record.key());
      put(body, record.value());
      Header[] headers = record.headers().toArray();
      body.putVarint(headers.length);
      for (Header header : headers) {
        put(body, ByteBuffer.wrap(header.key().getBytes(UTF_8)));
        put(body, header.value() == null ? null : ByteBuffer.wrap(header.value()));
      }
      gathered.endEvent(record.offset(), record.timestamp());
    }
  }

  private static void put(Bytes body, @Nullable ByteBuffer field) {
    int length = field == null ? -1 : field.remaining();
    body.putVarint(length);
    if (field != null) {
      field.get(field.position(), body.reserve(length), body.size(), length);
      body.setSize(body.size() + length);
    }
  }

  @Override
  public void close() {
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }
}
