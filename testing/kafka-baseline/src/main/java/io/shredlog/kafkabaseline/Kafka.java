package io.shredlog.kafkabaseline;

import com.github.benmanes.caffeine.cache.Cache;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import javax.crypto.SecretKey;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** Topics, producers and consumers, with their settings. */
final class Kafka {
  static final int PARTITIONS = Integer.getInteger("partitions", 48);
  private static final Map<String, Object> SERVERS =
      Map.of("bootstrap.servers", System.getenv("BROKERS"));

  interface Batches {
    void accept(List<ConsumerRecord<byte[], byte[]>> records) throws Exception;
  }

  /** Creates a topic and waits until every partition has a leader that answers. */
  static void create(String topic) throws Exception {
    var config = new HashMap<>(Map.of("min.insync.replicas", "2"));
    // Syncing every batch gains no speed: it makes the peer as durable as Shredlog, at a cost that
    // wasn't measured alone. It is off as in Kafka, for topics that only hold the input. Turn it on
    // for those whose appends are compared. See journal/a-fair-peer.md.
    if (Boolean.getBoolean("fsync")) config.put("flush.messages", "1");
    try (var admin = Admin.create(SERVERS);
        var consumer = consumer("probe")) {
      while (admin.describeCluster().nodes().get().size() < 3) Thread.sleep(100);
      admin
          .createTopics(List.of(new NewTopic(topic, PARTITIONS, (short) 3).configs(config)))
          .all()
          .get();
      consumer.endOffsets(share(topic, 0, 1));
    }
  }

  static void delete(List<String> topics) throws Exception {
    try (var admin = Admin.create(SERVERS)) {
      admin.deleteTopics(topics).all().get();
    }
  }

  static KafkaProducer<byte[], byte[]> producer() {
    var config = new HashMap<>(SERVERS);
    config.putAll(
        Map.of(
            "acks",
            "all",
            "enable.idempotence",
            true,
            "compression.type",
            System.getProperty("codec", "lz4"),
            "compression.zstd.level",
            1,
            "linger.ms",
            Integer.getInteger("linger", 100),
            "batch.size",
            Integer.getInteger("batch", 256 << 10),
            "buffer.memory",
            64L << 20,
            "max.request.size",
            8 << 20,
            "send.buffer.bytes",
            -1));
    config.put("max.in.flight.requests.per.connection", Integer.getInteger("inflight", 5));
    return new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
  }

  /**
   * Reads one group member's fixed share of a topic's partitions, from the start to the present
   * end.
   */
  static void read(String topic, String group, int member, int members, Batches batches)
      throws Exception {
    try (var consumer = consumer(group)) {
      var partitions = share(topic, member, members);
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      long left = consumer.endOffsets(partitions).values().stream().mapToLong(end -> end).sum();
      while (left > 0) {
        var records = new ArrayList<ConsumerRecord<byte[], byte[]>>();
        consumer.poll(Duration.ofSeconds(1)).forEach(records::add);
        batches.accept(records);
        left -= records.size();
      }
    }
  }

  /** Tallies a whole topic as a new consumer group, which decrypts if it is given a key cache. */
  static Tally tally(String topic, int members, @Nullable Cache<Long, SecretKey> cache) {
    var tally = new Tally();
    String group = UUID.randomUUID().toString();
    Main.parallel(
        members,
        member -> {
          try (var fields = cache == null ? null : new Fields(cache)) {
            read(
                topic,
                group,
                member,
                members,
                records -> {
                  var events = fields == null ? values(records) : fields.decrypt(values(records));
                  for (int i = 0; i < events.size(); i++)
                    tally.add(
                        Events.type(events.get(i)),
                        Tally.crc(events.get(i)),
                        records.get(i).partition(),
                        records.get(i).offset());
                });
          }
        });
    return tally;
  }

  static List<byte[]> values(List<ConsumerRecord<byte[], byte[]>> records) {
    return records.stream().map(ConsumerRecord::value).toList();
  }

  private static KafkaConsumer<byte[], byte[]> consumer(String group) {
    var config = new HashMap<>(SERVERS);
    config.putAll(
        Map.of(
            "group.id",
            group,
            "max.poll.records",
            2000,
            "fetch.max.wait.ms",
            20,
            "max.partition.fetch.bytes",
            2 << 20,
            "receive.buffer.bytes",
            -1));
    return new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  private static List<TopicPartition> share(String topic, int member, int members) {
    return IntStream.range(0, PARTITIONS)
        .filter(p -> p % members == member)
        .mapToObj(p -> new TopicPartition(topic, p))
        .toList();
  }
}
