package io.shredlog.kafkabaseline;

import com.github.benmanes.caffeine.cache.Cache;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import javax.crypto.SecretKey;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/**
 * The clients of both systems. Against Kafka they encrypt and decrypt; against Shredlog they are
 * the same code with that left out. The run script starts the servers and passes system properties.
 */
public final class Main {
  /**
   * Has the clients seal and open, which gains the peer its erasure, at a cost that wasn't measured
   * alone. It is off because Shredlog's servers do that work. Turn it on against Kafka. See {@code
   * journal/a-fair-peer.md}.
   */
  private static final boolean ENCRYPT = Boolean.getBoolean("encrypt");
  private static final Path WORK = Path.of(System.getenv("WORK"));
  private static final long EVENTS = Long.getLong("events", 0);
  private static final int THREADS =
      Integer.getInteger("threads", Runtime.getRuntime().availableProcessors());
  private static final int CONSUMERS = 10;

  interface Task {
    void run(int index) throws Exception;
  }

  private Main() {}

  /** Arguments: a command, and what it works on. */
  public static void main(String[] args) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler((_, error) -> fail(error));
    var rest = List.of(args).subList(1, args.length);
    switch (args[0]) {
      case "create" -> Kafka.create(args[1]);
      case "delete" -> Kafka.delete(rest);
      case "seed" -> seed(args[1]);
      case "append" -> append(args[1], args[2]);
      case "backfill" -> {
        for (String history : rest) backfill(history);
      }
      case "check" -> Kafka.tally(args[2], THREADS, keyCache()).mustMatch(seeded(args[1]));
      case "replay" -> replay(args[1], args[2]);
      case "time" -> time(args[1], rest.subList(1, rest.size()));
      default -> throw new IllegalArgumentException(args[0]);
    }
  }

  private static void seed(String history) throws Exception {
    try (var load = new Load(history, null)) {
      load.runEvents("seed", EVENTS);
      Files.writeString(WORK.resolve(history + ".tally"), load.acknowledged.toString());
    }
  }

  private static String seeded(String history) throws IOException {
    return Files.readString(WORK.resolve(history + ".tally"));
  }

  /**
   * With a rate, appends until the script says that the migration is done. Else flat out. Either
   * way, whoever encrypts starts with everyone's key in its cache.
   */
  private static void append(String name, String topic) throws Exception {
    var cache = keyCache();
    try (var load = new Load(topic, cache)) {
      if (cache != null) {
        KeyStore.preload(cache);
      } else {
        load.showEveryoneToEachLeader();
      }
      if (Load.RATE == 0) {
        load.runEvents("warm-up", EVENTS / 3);
        load.runEvents(name, EVENTS);
      } else {
        load.runEvents("warm-up", 4L * Load.RATE);
        Files.createFile(WORK.resolve("ready.mark"));
        load.run(name, Long.MAX_VALUE, WORK.resolve("done.mark").toFile()::exists);
      }
      Kafka.tally(topic, 16, keyCache()).mustMatch(load.acknowledged.toString());
    }
  }

  /** The peer's migration: copies a topic with its people's fields encrypted, and compares both. */
  private static void backfill(String from) throws Exception {
    String to = from + "-encrypted";
    var cache = KeyStore.newCache();
    var start = Meter.now();
    parallel(THREADS, member -> copyEncrypted(from, to, member, cache));
    var old = Kafka.tally(from, THREADS, null);
    // A new cache shows that the keys can be had from the store.
    Kafka.tally(to, THREADS, KeyStore.newCache()).mustMatch(old.toString());
    start.report("migrate-" + from, old.count(), 0);
    old.mustMatch(seeded(from));
  }

  private static void copyEncrypted(
      String from, String to, int member, Cache<Long, SecretKey> cache) throws Exception {
    try (var fields = new Fields(cache);
        var producer = Kafka.producer()) {
      Kafka.read(
          from,
          "backfill",
          member,
          THREADS,
          records -> {
            var values = fields.encrypt(Kafka.values(records));
            for (int i = 0; i < values.size(); i++) {
              var old = records.get(i);
              var copy =
                  new ProducerRecord<>(
                      to, old.partition(), old.timestamp(), old.key(), values.get(i));
              copy.headers()
                  .add("old", ByteBuffer.allocate(Long.BYTES).putLong(old.offset()).array());
              producer.send(
                  copy,
                  (_, error) -> {
                    if (error != null) {
                      fail(error);
                    }
                  });
            }
          });
    }
  }

  /** Shredlog's migration: one command, whose own CPU counts too. */
  private static void time(String history, List<String> command) throws Exception {
    var start = Meter.now();
    var builder =
        new ProcessBuilder(command).inheritIO().redirectOutput(ProcessBuilder.Redirect.DISCARD);
    if (builder.start().waitFor() != 0) {
      throw new IllegalStateException(command + " failed");
    }
    start.report("migrate-" + history, Tally.count(seeded(history)), 0);
  }

  /** Each consumer stands for a separate service, with its own key cache, which starts empty. */
  private static void replay(String history, String topic) throws Exception {
    String expected = seeded(history);
    var start = Meter.now();
    parallel(CONSUMERS, _ -> Kafka.tally(topic, THREADS, keyCache()).mustMatch(expected));
    start.report("replay", CONSUMERS * Tally.count(expected), 0);
  }

  private static @Nullable Cache<Long, SecretKey> keyCache() {
    return ENCRYPT ? KeyStore.newCache() : null;
  }

  static void parallel(int count, Task task) {
    var threads =
        IntStream.range(0, count)
            .mapToObj(
                index ->
                    Thread.ofPlatform()
                        .start(
                            () -> {
                              try {
                                task.run(index);
                              } catch (Exception e) {
                                fail(e);
                              }
                            }))
            .toList();
    try {
      for (var thread : threads) {
        thread.join();
      }
    } catch (InterruptedException e) {
      fail(e);
    }
  }

  static void fail(Throwable error) {
    error.printStackTrace();
    Runtime.getRuntime().halt(1);
  }
}
