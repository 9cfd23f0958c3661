package io.shredlog.imports.source;

import io.shredlog.env.Refusal;
import io.shredlog.imports.CheckProgress;
import io.shredlog.imports.Import;
import io.shredlog.imports.Setbacks;
import io.shredlog.records.Bytes;
import io.shredlog.records.EventBatch;
import io.shredlog.records.HeaderNames;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * Reads some partitions of some of a source's topics, as unbroken runs of offsets, up to each
 * {@link Import#limit}. One thread uses it.
 */
public final class SourceReader implements AutoCloseable {
  /**
   * All the committed events from one offset up to another: those of the batch from {@code first}
   * up to {@code end}. Transaction markers, aborted events and compacted ones are gaps, so there
   * may be none. The events are good until the next poll, or {@link #release}.
   *
   * @param last the last of them
   */
  public record Run(
      String topic,
      int partition,
      long from,
      long to,
      EventBatch events,
      int first,
      int end,
      CheckProgress.@Nullable Mark last) {
    public TopicPartition place() {
      return new TopicPartition(topic, partition);
    }

    /** How many of its offsets have no event. */
    public long gaps() {
      return (to - from) - (end - first);
    }
  }

  /** A broker's word that a partition lacks the offset which was to be read next. */
  public record Loss(String topic, int partition, long offset, boolean truncated) {}

  private static final Duration POLL = Duration.ofMillis(100);

  // Each gathering costs a round trip to the source, to see that its topic is still the same.
  private static final int GATHER_BYTES = 6 << 20;

  // A fetch costs both ends work for every partition in it, however few events it brings.
  private static final Duration REST_PER_PARTITION = Duration.ofNanos(500_000);
  private static final int MOST_PARTITIONS_RESTED_FOR = 500;

  private final Source source;
  private final SourceConsumer consumer;
  private final UnreadableTopics unreadable;
  private final Function<Loss, RuntimeException> judge;
  private final Map<String, Import> rowsByTopic = new HashMap<>();
  private final Map<TopicPartition, Long> positions = new HashMap<>();
  private final EventBatch gathered = new EventBatch();
  private int gatheredBytes;
  private boolean hasTurn;

  /** {@code judge} says what setback a loss is. */
  public SourceReader(Source source, Function<Loss, RuntimeException> judge) {
    this.source = source;
    this.judge = judge;
    this.consumer = source.consumer();
    this.unreadable = new UnreadableTopics(consumer);
  }

  /** Reads these imports too, each partition from its offset. */
  public void add(Map<Import, Map<Integer, Long>> starts) {
    Map<TopicPartition, Long> added = new HashMap<>();
    starts.forEach(
        (row, offsets) -> {
          rowsByTopic.put(row.topic(), row);
          offsets.forEach(
              (index, offset) -> added.put(new TopicPartition(row.topic(), index), offset));
        });
    if (!added.isEmpty()) {
      positions.putAll(added);
      consumer.assign(positions.keySet());
      added.forEach(consumer::seek);
      added.forEach(this::pauseAtLimit);
    }
  }

  private long limitOf(TopicPartition of) {
    return Objects.requireNonNull(rowsByTopic.get(of.topic())).limit(of.partition());
  }

  private void pauseAtLimit(TopicPartition of, long position) {
    if (position >= limitOf(of)) {
      consumer.pause(List.of(of));
    }
  }

  public void drop(Collection<String> topics) {
    topics.forEach(rowsByTopic::remove);
    if (!topics.isEmpty()
        && positions.keySet().removeIf(of -> !rowsByTopic.containsKey(of.topic()))) {
      consumer.assign(positions.keySet());
    }
  }

  /** Has a run read again, with all after it in its partition, once that is {@link #resume}d. */
  public void putBack(Run run) {
    if (hasTurn) {
      // That makes the client let go of the event that it has decoded.
      consumer.assign(positions.keySet().stream().filter(of -> !of.equals(run.place())).toList());
      consumer.assign(positions.keySet());
    }
    positions.put(run.place(), run.from);
    consumer.seek(run.place(), run.from);
    consumer.pause(List.of(run.place()));
  }

  public void resume(TopicPartition partition) {
    consumer.resume(List.of(partition));
  }

  /** Waits briefly, and gives whatever has come for the imports that have had no setback. */
  public List<Run> poll(Setbacks setbacks) {
    release();
    List<Run> runs = new ArrayList<>();
    try {
      boolean more = !positions.isEmpty() && gather(POLL, runs);
      while (more && !hasTurn && gathered.sizeBytes() < GATHER_BYTES) {
        more = gather(Duration.ZERO, runs);
      }
    } catch (OffsetOutOfRangeException e) {
      e.offsetOutOfRangePartitions()
          .forEach(
              (of, offset) -> {
                var loss =
                    new Loss(
                        of.topic(), of.partition(), offset, e instanceof LogTruncationException);
                setbacks.attemptEach(
                    rowsOf(Stream.of(of.topic())), row -> setbacks.add(row, judge.apply(loss)));
              });
    } catch (TopicAuthorizationException e) {
      rowsOf(e.unauthorizedTopics().stream()).forEach(row -> setbacks.add(row, e));
    } catch (KafkaException e) {
      if (!Source.mayBeOneTopics(e)) {
        throw e;
      }
      Import row =
          Objects.requireNonNull(rowsByTopic.get(unreadable.find(positions).orElseThrow(() -> e)));
      setbacks.add(
          row,
          Refusal.conflict(
              "Kafka's client can't read the next events of %s. Look for a damaged batch there, with kafka-dump-log."
                  .formatted(row.source())));
    }
    gatheredBytes = gathered.sizeBytes();
    // The client reads on in a recreated topic. An id never returns, so if the topic still has
    // ours after the events came, they came from ours.
    source.requireUnchanged(rowsOf(runs.stream().map(Run::topic)), setbacks);
    runs.removeIf(run -> setbacks.has(Objects.requireNonNull(rowsByTopic.get(run.topic))));
    return runs;
  }

  /** Says that the last runs are done with. Call it before a rest, as other readers may wait. */
  public void release() {
    gathered.clear();
    if (hasTurn) {
      gathered.release();
      hasTurn = false;
      source.turnAtLargeEvents().release();
    }
  }

  private void awaitTurn() {
    try {
      source.turnAtLargeEvents().acquire();
      hasTurn = true;
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }

  private List<Import> rowsOf(Stream<String> topics) {
    return topics.distinct().flatMap(topic -> Stream.ofNullable(rowsByTopic.get(topic))).toList();
  }

  /** The broker that a run's partition is being read from, if the client knows of one. */
  public Optional<Node> leaderOf(Run run) {
    return consumer.partitionsFor(run.topic).stream()
        .filter(info -> info.partition() == run.partition && info.leader() != null)
        .map(PartitionInfo::leader)
        .findAny();
  }

  /**
   * Lets events pile up at the source, unless they have already.
   *
   * @param readers how many like this one share the node's partitions
   */
  public void restAfter(List<Run> runs, int readers) throws InterruptedException {
    if (gatheredBytes < GATHER_BYTES / 32 && lag(runs) <= positions.size()) {
      Thread.sleep(
          REST_PER_PARTITION.multipliedBy(
              Math.min(MOST_PARTITIONS_RESTED_FOR, readers * positions.size())));
    }
  }

  /** Where a partition's committed events end now. The source compacts nothing past that. */
  public long endOf(TopicPartition partition) {
    return Objects.requireNonNull(endsOf(List.of(partition)).get(partition));
  }

  public Map<TopicPartition, Long> endsOf(List<TopicPartition> partitions) {
    return consumer.endOffsets(partitions);
  }

  /** The size of what the last poll gave. */
  public int gatheredBytes() {
    return gatheredBytes;
  }

  /** How many offsets the source is known to have past what has been read of these partitions. */
  public long lag(List<Run> runs) {
    return runs.stream()
        .map(Run::place)
        .distinct()
        .mapToLong(of -> consumer.currentLag(of).orElse(0))
        .sum();
  }

  /** Adds what one poll brings, and says whether any partition moved on, if only past markers. */
  private boolean gather(Duration wait, List<Run> runs) {
    ConsumerRecords<ByteBuffer, ByteBuffer> records = consumer.poll(wait);
    if (consumer.metLargeEvents()) {
      awaitTurn();
    }
    records
        .nextOffsets()
        .forEach(
            (of, next) -> {
              long to = Math.min(next.offset(), limitOf(of));
              long from = Objects.requireNonNull(positions.put(of, to));
              pauseAtLimit(of, to);
              if (to > from) {
                int first = gathered.count();
                var events = records.records(of);
                if (to < next.offset()) {
                  events = events.stream().filter(event -> event.offset() < to).toList();
                }
                encode(events);
                var last = events.isEmpty() ? null : CheckProgress.Mark.of(events.getLast());
                add(
                    new Run(
                        of.topic(),
                        of.partition(),
                        from,
                        to,
                        gathered,
                        first,
                        gathered.count(),
                        last),
                    runs);
              }
            });
    return !records.nextOffsets().isEmpty();
  }

  /** Polls are small, so a run takes in those that follow on from it. */
  private static void add(Run run, List<Run> runs) {
    if (runs.isEmpty() || !runs.getLast().place().equals(run.place())) {
      runs.add(run);
      return;
    }
    Run before = runs.removeLast();
    var last = run.last == null ? before.last : run.last;
    runs.add(
        new Run(
            run.topic,
            run.partition,
            before.from,
            run.to,
            run.events,
            before.first,
            run.end,
            last));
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
    release();
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }
}
