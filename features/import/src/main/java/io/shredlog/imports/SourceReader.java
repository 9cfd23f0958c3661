package io.shredlog.imports;

import io.shredlog.records.Bytes;
import io.shredlog.records.EventBatch;
import io.shredlog.records.HeaderNames;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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
   * All the committed events from one offset up to another: those of the batch from {@code first}
   * up to {@code end}. Transaction markers, aborted events and compacted ones are gaps, so there
   * may be none. The events are good until the next poll.
   *
   * @param last the last of them
   */
  record Run(
      int partition,
      long from,
      long to,
      EventBatch events,
      int first,
      int end,
      CheckProgress.@Nullable Mark last) {}

  private static final Duration POLL = Duration.ofMillis(100);

  // Each gathering costs a round trip to the source, to see that its topic is still the same.
  private static final int GATHER_BYTES = 6 << 20;

  private final SourceTopic source;
  private final Import row;
  private final KafkaConsumer<ByteBuffer, ByteBuffer> consumer;
  private final Map<Integer, Long> positions;
  private final EventBatch gathered = new EventBatch();

  SourceReader(SourceTopic source, Import row, Map<Integer, Long> starts) {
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
  List<Run> poll() {
    gathered.clear();
    List<Run> runs = new ArrayList<>();
    boolean more = gather(POLL, runs);
    while (more && gathered.sizeBytes() < GATHER_BYTES) {
      more = gather(Duration.ZERO, runs);
    }
    if (!runs.isEmpty()) {
      // The client reads on in a recreated topic. An id never returns, so if the topic still has
      // ours after the events came, they came from ours.
      source.requireUnchanged(row);
    }
    return runs;
  }

  /** How many offsets the source is known to have past what has been read. */
  long lag() {
    return consumer.assignment().stream().mapToLong(p -> consumer.currentLag(p).orElse(0)).sum();
  }

  /** Adds what one poll brings, and says whether that was any events. */
  private boolean gather(Duration wait, List<Run> runs) {
    ConsumerRecords<ByteBuffer, ByteBuffer> records = consumer.poll(wait);
    // A partition also moves on past markers, with no events. Looking at all is for now and then.
    Set<TopicPartition> moved =
        records.isEmpty() || runs.isEmpty() ? consumer.assignment() : records.partitions();
    for (TopicPartition partition : moved) {
      long to = consumer.position(partition);
      long from = Objects.requireNonNull(positions.put(partition.partition(), to));
      if (to > from) {
        int first = gathered.count();
        var events = records.records(partition);
        encode(events);
        var last = events.isEmpty() ? null : CheckProgress.Mark.of(events.getLast());
        add(
            new Run(partition.partition(), from, to, gathered, first, gathered.count(), last),
            runs);
      }
    }
    return !records.isEmpty();
  }

  /** Polls are small, so a run takes in those that follow on from it. */
  private static void add(Run run, List<Run> runs) {
    if (runs.isEmpty() || runs.getLast().partition != run.partition) {
      runs.add(run);
      return;
    }
    Run before = runs.removeLast();
    var last = run.last == null ? before.last : run.last;
    runs.add(new Run(run.partition, before.from, run.to, run.events, before.first, run.end, last));
  }

  private void encode(List<ConsumerRecord<ByteBuffer, ByteBuffer>> records) {
    for (ConsumerRecord<ByteBuffer, ByteBuffer> record : records) {
      Bytes body = gathered.beginEvent();
      put(body, record.key());
      put(body, record.value());
      Header[] headers = record.headers().toArray();
      body.putVarint(headers.length);
      for (Header header : headers) {
        put(body, HeaderNames.bytesOf(header));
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
