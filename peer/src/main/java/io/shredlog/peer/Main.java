package io.shredlog.peer;

import com.github.benmanes.caffeine.cache.Cache;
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
  private static final boolean ENCRYPT = Boolean.getBoolean("encrypt");
  private static final Path WORK = Path.of(System.getenv("WORK"));
  private static final Path HISTORY_TALLY = WORK.resolve("history.tally");
  private static final long EVENTS = Long.getLong("events", 0);
  private static final int SECONDS = Integer.getInteger("seconds", 8);
  private static final int THREADS = Integer.getInteger("threads", 16);
  private static final int CONSUMERS = 10;

  interface Task {
    void run(int index) throws Exception;
  }

  private Main() {}

  /** Arguments: a command, the name to report it under, and what it works on. */
  public static void main(String[] args) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler((_, error) -> fail(error));
    switch (args[0]) {
      case "create" -> Kafka.create(args[1]);
      case "delete" -> Kafka.delete(args[1]);
      case "seed" -> seed(args[1]);
      case "append" -> append(args[1], args[2]);
      case "backfill" -> backfill(args[1], args[2], args[3]);
      case "consume" -> consume(args[1], args[2]);
      case "time" -> time(args[1], List.of(args).subList(2, args.length));
      default -> throw new IllegalArgumentException(args[0]);
    }
  }

  private static void seed(String topic) throws Exception {
    try (var load = new Load(topic, null)) {
      load.runEvents("seed", EVENTS);
      Files.writeString(HISTORY_TALLY, load.acknowledged.toString());
    }
  }

  /** With a rate, appends until the script says that the migration is done. Else flat out. */
  private static void append(String name, String topic) throws Exception {
    var cache = keyCache();
    if (cache != null) {
      KeyStore.preload(cache);
    }
    try (var load = new Load(topic, cache)) {
      load.runSeconds("warm-up", Math.max(1, SECONDS / 2));
      if (Integer.getInteger("rate", 0) == 0) {
        load.runSeconds(name, SECONDS);
      } else {
        Files.createFile(WORK.resolve("ready.mark"));
        load.run(name, Long.MAX_VALUE, WORK.resolve("done.mark").toFile()::exists);
      }
      Kafka.tally(topic, 16, keyCache()).mustMatch(load.acknowledged.toString());
    }
  }

  /** The peer's migration: copies a topic with its people's fields encrypted, and compares both. */
  private static void backfill(String name, String from, String to) throws Exception {
    var cache = KeyStore.newCache();
    var start = Meter.now();
    parallel(THREADS, member -> copyEncrypted(from, to, member, cache));
    var old = Kafka.tally(from, THREADS, null);
    // A new cache shows that the keys can be had from the store.
    Kafka.tally(to, THREADS, KeyStore.newCache()).mustMatch(old.toString());
    start.report(name, EVENTS, 0);
    old.mustMatch(Files.readString(HISTORY_TALLY));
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
  private static void time(String name, List<String> command) throws Exception {
    var start = Meter.now();
    var builder =
        new ProcessBuilder(command).inheritIO().redirectOutput(ProcessBuilder.Redirect.DISCARD);
    if (builder.start().waitFor() != 0) {
      throw new IllegalStateException(command + " failed");
    }
    start.report(name, EVENTS, 0);
  }

  /** Each consumer stands for a separate service, with its own key cache, which starts empty. */
  private static void consume(String name, String topic) throws Exception {
    String expected = Files.readString(HISTORY_TALLY);
    var start = Meter.now();
    parallel(CONSUMERS, _ -> Kafka.tally(topic, THREADS, keyCache()).mustMatch(expected));
    start.report(name, CONSUMERS * EVENTS, 0);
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
