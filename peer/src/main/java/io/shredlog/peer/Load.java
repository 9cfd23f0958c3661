package io.shredlog.peer;

import com.github.benmanes.caffeine.cache.Cache;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import javax.crypto.SecretKey;
import org.HdrHistogram.Recorder;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Appends events: open loop at the rate option, or flat out if that is 0. */
final class Load implements AutoCloseable {
  private static final int BATCH = 1000;

  final Tally acknowledged = new Tally();
  private final int rate = Integer.getInteger("rate", 0),
      threads = Integer.getInteger("threads", 12);
  private final List<KafkaProducer<byte[], byte[]>> producers =
      Stream.generate(Kafka::producer).limit(Integer.getInteger("producers", threads)).toList();
  private final String topic;
  private final Fields[] fields = new Fields[threads];
  private long seed;

  /** Encrypts if it is given a key cache. */
  Load(String topic, @Nullable Cache<Long, SecretKey> cache) throws Exception {
    this.topic = topic;
    for (int i = 0; cache != null && i < threads; i++) fields[i] = new Fields(cache);
  }

  /**
   * Sends a fixed number of events, so an open-loop run that falls behind takes longer and drops
   * none.
   */
  void runEvents(String name, long events) {
    run(name, events, () -> false);
  }

  void runSeconds(String name, int seconds) {
    long end = System.nanoTime() + seconds * 1_000_000_000L;
    if (rate > 0) runEvents(name, (long) rate * seconds);
    else run(name, Long.MAX_VALUE, () -> System.nanoTime() > end);
  }

  void run(String name, long limit, BooleanSupplier stop) {
    var micros = new Recorder(3);
    long before = acknowledged.count(), firstSeed = seed += threads;
    var meter = Meter.now();
    long start = System.nanoTime();
    Main.parallel(
        threads,
        thread -> {
          var source = new Events(firstSeed + thread);
          double gap = 1e9 * threads / Math.max(rate, 1);
          for (long sent = 0, quota = limit / threads; sent < quota && !stop.getAsBoolean(); ) {
            long due =
                rate == 0 ? quota : Math.min(quota, (long) ((System.nanoTime() - start) / gap));
            var events = Stream.generate(source::next).limit(Math.min(BATCH, due - sent)).toList();
            var plain = events.stream().map(Events.Event::json).toList();
            var values = fields[thread] == null ? plain : fields[thread].encrypt(plain);
            for (int i = 0; i < events.size(); i++) {
              long intended = start + (long) (++sent * gap);
              int type = Events.type(plain.get(i)), crc = Tally.crc(plain.get(i));
              byte[] key = events.get(i).key();
              // Producers split the partitions, so that batches are large and their fsyncs overlap.
              int partition = Utils.toPositive(Utils.murmur2(key)) % Kafka.PARTITIONS;
              if (rate == 0)
                partition += thread - partition % threads; // flat out, each thread is a shard
              var producer = producers.get(partition % producers.size());
              producer.send(
                  new ProducerRecord<>(topic, partition, key, values.get(i)),
                  (at, error) -> {
                    if (error != null) Main.fail(error);
                    if (rate > 0) micros.recordValue((System.nanoTime() - intended) / 1000);
                    acknowledged.add(type, crc, at.partition(), at.offset());
                  });
            }
            if (events.size() < BATCH) LockSupport.parkNanos(200_000);
          }
        });
    Main.parallel(producers.size(), i -> producers.get(i).flush());
    long count = acknowledged.count() - before;
    meter.report(name, count, micros.getIntervalHistogram().getValueAtPercentile(99) / 1e3);
  }

  @Override
  public void close() throws Exception {
    producers.forEach(KafkaProducer::close);
    for (var f : fields) if (f != null) f.close();
  }
}
