package io.shredlog.benchmark.promises;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.benchmark.check.Rule;
import io.shredlog.benchmark.check.Truth;
import io.shredlog.benchmark.clients.Connection;
import io.shredlog.benchmark.operator.Admin;
import io.shredlog.benchmark.operator.Background;
import io.shredlog.benchmark.operator.Http;
import io.shredlog.benchmark.operator.RunFailed;
import io.shredlog.benchmark.operator.Site;
import io.shredlog.benchmark.operator.Time;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Two streams with the same events, of which one ignores the case of ids. Name after name, one
 * spelling is erased, sometimes behind a legal hold on another, and every spelling is read in both
 * streams. They begin in plaintext, and are migrated meanwhile.
 */
public final class Spellings implements AutoCloseable {
  private static final String POLICY =
      """
      type: $.type
      entities:
        member:
          clear: [$.type, $.id]
          people: [{id: $.id, owns: [$.name]}]
      """;
  private static final String READER = "members-desk";
  private static final List<String> STEMS = List.of("ada", "Ada", "ADA", "aDa");
  private static final int NAMES_IN_HISTORY = 100;
  private static final int BACKFILL_AT = 6;
  private static final int CUTOVER_AT = 12;
  private static final int RETIRE_AT = 16;
  private static final int HOLD_EVERY = 5;
  private static final Duration GAP = Duration.ofMillis(500);
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  private record Id(String stem, int name) {
    String text() {
      return stem + name;
    }

    String event(String secret) {
      return "{\"type\":\"member\",\"id\":\"%s\",\"name\":%s}".formatted(text(), secret);
    }

    String living() {
      return event("\"the secret of " + text() + "\"");
    }
  }

  private final Truth truth;
  private final Http http;
  private final Admin admin;
  private final List<Members> streams;
  // One of each name, in the order of the names.
  private final List<Id> erased = new ArrayList<>();
  private final Background rounds;
  private volatile boolean going = true;

  /** The first stream should ignore case, but is given this setting. */
  public Spellings(Site site, Truth truth, String firstSetting) {
    String seed = Long.toUnsignedString(truth.traffic().seed());
    this.truth = truth;
    this.http = new Http(site.profile());
    this.streams =
        List.of(
            new Members(site, "any-case-" + seed, true, firstSetting),
            new Members(site, "one-case-" + seed, false, "match-case"));
    this.admin = streams.getFirst().admin;
    this.rounds = Background.start("spellings", this::eraseNameAfterName);
  }

  private void eraseNameAfterName() {
    for (int name = 0; going || name <= RETIRE_AT; name++) {
      for (Members stream : streams) {
        stream.migrate(name);
      }
      eraseOneSpellingOf(name);
      Time.sleep(GAP);
    }
  }

  // The last stem is first written after the erasure. Each is erased in its turn.
  private void eraseOneSpellingOf(int name) {
    var chosen = new Id(STEMS.get(name % STEMS.size()), name);
    Predicate<Id> ofThisName = id -> id.name() == name;
    if (name % 2 == 0 || name >= NAMES_IN_HISTORY) {
      streams.forEach(stream -> stream.append(spellings(name, STEMS.size() - 1)));
    }
    streams.forEach(stream -> stream.check(ofThisName));
    truth.transcript().add("erase", chosen.text());
    if (name % HOLD_EVERY == HOLD_EVERY - 1) {
      eraseBehindAHold(chosen, new Id(STEMS.get((name + 1) % STEMS.size()), name));
    } else {
      eraseExactly(chosen);
    }
    truth.transcript().add("key-destroyed", chosen.text());
    erased.add(chosen);
    streams.forEach(stream -> stream.check(ofThisName));
    streams.forEach(stream -> stream.append(spellings(name, STEMS.size())));
    streams.forEach(stream -> stream.check(ofThisName));
  }

  // Where case counts, the other spellings are other people.
  private void eraseExactly(Id chosen) {
    var request =
        Map.of("ids", List.of(chosen.text()), "until", "key-destroyed", "skip_other_forms", true);
    if (!Time.within(PATIENCE, () -> Admin.reached(http.post("erase", request), "key-destroyed"))) {
      throw new RunFailed("The key of " + chosen + " was not destroyed in time.");
    }
  }

  private void eraseBehindAHold(Id chosen, Id held) {
    var hold = Map.of("ids", List.of(held.text()), "ref", "case-" + held.name());
    List<String> ids = List.of(chosen.text());
    http.post("hold/add", hold);
    String state =
        http.post("erase", Map.of("ids", ids, "skip_other_forms", true))
            .required("state")
            .asString();
    truth
        .violations()
        .require(
            state.equals("held"),
            Rule.ERASURE_NOT_EARLY,
            chosen + " is " + state + " under a hold");
    Time.sleep(GAP);
    // Where case counts, the chosen spelling may be gone by now.
    for (Members stream : streams) {
      stream.check(id -> id.name() == chosen.name() && (stream.ignoresCase || !id.equals(chosen)));
    }
    http.post("hold/release", hold);
    if (!Time.within(
        PATIENCE, () -> Admin.reached(admin.erasures(ids).getFirst(), "key-destroyed"))) {
      throw new RunFailed("The erasure of " + ids + " didn't run once its hold was released.");
    }
  }

  private static List<Id> spellings(int name, int count) {
    return STEMS.stream().limit(count).map(stem -> new Id(stem, name)).toList();
  }

  /** Ends the erasures, reads both streams in full, and returns the ids that were erased. */
  public List<String> finishAndCheck() {
    going = false;
    rounds.await();
    streams.forEach(stream -> stream.check(_ -> true));
    return erased.stream().map(Id::text).toList();
  }

  @Override
  public void close() {
    going = false;
    rounds.close();
    streams.forEach(stream -> stream.producer.close(Duration.ZERO));
  }

  /** One of the two streams. */
  private final class Members {
    private final boolean ignoresCase;
    private final Admin admin;
    private final Connection connection;
    private final TopicPartition partition;
    private final KafkaProducer<byte[], byte[]> producer;
    // By offset.
    private final List<Id> sent = new ArrayList<>();

    Members(Site site, String stream, boolean ignoresCase, String setting) {
      this.ignoresCase = ignoresCase;
      this.admin = new Admin(site, stream);
      this.connection = new Connection(site.logins(), stream);
      this.partition = new TopicPartition(stream, 0);
      admin.createPlaintextStream(1);
      this.producer = connection.producer(Map.of());
      append(
          IntStream.range(0, NAMES_IN_HISTORY)
              .boxed()
              .flatMap(name -> spellings(name, STEMS.size() - 1).stream())
              .toList());
      admin.readers(POLICY + "ids: " + setting);
      admin.declare(READER, false, List.of());
      admin.writers();
    }

    void migrate(int name) {
      if (name == BACKFILL_AT) {
        admin.startBackfill(0);
      } else if (name == CUTOVER_AT) {
        admin.awaitStatus(Admin.done("backfill"));
        admin.cutOver(READER);
      } else if (name == RETIRE_AT) {
        admin.retire();
      }
    }

    void append(List<Id> ids) {
      var last = new CompletableFuture<Long>();
      for (Id id : ids) {
        producer.send(
            new ProducerRecord<>(partition.topic(), id.living().getBytes(UTF_8)),
            (answer, error) -> {
              if (error != null || id.equals(ids.getLast())) {
                last.complete(error == null ? answer.offset() : -1);
              }
            });
      }
      sent.addAll(ids);
      long offset = last.completeOnTimeout(-1L, PATIENCE.toSeconds(), TimeUnit.SECONDS).join();
      if (offset != sent.size() - 1) {
        throw new RunFailed(partition + " answered " + offset + " to event " + (sent.size() - 1));
      }
    }

    /** Reads the events about these ids, with a new client. */
    void check(Predicate<Id> wanted) {
      var consumer = connection.consumer(READER, Map.of("fetch.max.wait.ms", 20));
      try {
        consumer.assign(List.of(partition));
        for (int offset = 0; offset < sent.size(); ) {
          offset = wanted.test(sent.get(offset)) ? read(consumer, offset, wanted) : offset + 1;
        }
      } finally {
        consumer.close(CloseOptions.timeout(Duration.ZERO));
      }
    }

    private int read(KafkaConsumer<byte[], byte[]> consumer, int from, Predicate<Id> wanted) {
      var records = new ArrayList<ConsumerRecord<byte[], byte[]>>();
      consumer.seek(partition, from);
      if (!Time.within(PATIENCE, () -> records.addAll(consumer.poll(GAP).records(partition)))) {
        throw new RunFailed(partition + " can't be read at " + from);
      }
      int offset = from;
      for (var record : records) {
        if (record.offset() != offset || offset == sent.size()) {
          throw new RunFailed(partition + " gave " + record.offset() + " for " + offset);
        }
        Id id = sent.get(offset++);
        if (wanted.test(id)) {
          judge(id, record);
        }
      }
      return offset;
    }

    private void judge(Id id, ConsumerRecord<byte[], byte[]> record) {
      boolean gone = id.name() < erased.size() && (ignoresCase || erased.get(id.name()).equals(id));
      String value = new String(record.value(), UTF_8);
      boolean marked = record.headers().lastHeader("shredlog-erased") != null;
      truth.transcript().add("member-read", partition, record.offset(), id.text(), marked);
      truth
          .violations()
          .require(
              marked == gone && value.equals(gone ? id.event("null") : id.living()),
              gone ? Rule.ERASED_UNREADABLE : Rule.EXACT_BYTES,
              partition + " has " + value + " at " + record.offset());
    }
  }
}
