package io.shredlog.partitions;

import static io.shredlog.cluster.readers.ConsumerInfo.Reads.OPEN;
import static io.shredlog.cluster.readers.ConsumerInfo.Reads.SEALED;
import static io.shredlog.partitions.FetchCodec.GZIP;
import static io.shredlog.partitions.FetchCodec.NONE;
import static io.shredlog.partitions.LogWorld.batch;
import static io.shredlog.partitions.LogWorld.event;
import static io.shredlog.partitions.LogWorld.nameless;
import static io.shredlog.partitions.LogWorld.order;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.records.BatchHeader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Many consumers of one partition: what is compressed for them, and who waits for whom. */
class CrowdedFetchTest {
  private static final List<String> MIXED =
      IntStream.range(0, 200)
          .mapToObj(n -> event(n % 2 == 0 ? "order" : "refund", "p" + n))
          .toList();

  @ParameterizedTest
  @EnumSource(names = {"GZIP", "LZ4"})
  void eachCopyIsCompressedOnceAndHoldsOnlyWhatItsReadersMayRead(FetchCodec codec) {
    var log = LogWorld.sealed(1);
    List<Follower> all = some(5, "all", name -> Follower.eager(log, name, codec));
    List<Follower> refunds =
        some(
            5,
            "refunds",
            name -> declared(log, name, codec, () -> log.declare(name, OPEN, 1, "refund")));
    List<Follower> sealed =
        some(5, "sealed", name -> declared(log, name, codec, () -> log.declare(name, SEALED, 1)));
    Follower lone = declared(log, "lone", codec, () -> log.declare("lone", OPEN, 1, "order"));
    Follower plain = Follower.eager(log, "plain", NONE);
    List<Follower> everyone =
        Stream.of(all, refunds, sealed, List.of(lone, plain)).flatMap(List::stream).toList();
    log.erase("p1");
    Follower.run(log, everyone, 1200);
    log.offer(batch(MIXED.toArray(String[]::new)));
    Follower.run(log, everyone, 200);

    List<String> open = MIXED.stream().map(e -> e.contains("\"p1\"") ? nameless(e) : e).toList();
    assertShareOneBatch(all, codec, open);
    assertShareOneBatch(refunds, codec, open.stream().filter(e -> e.contains("refund")).toList());
    assertShareOneBatch(sealed, codec, open.stream().map(LogWorld::nameless).toList());
    assertShareOneBatch(
        List.of(lone), NONE, open.stream().filter(e -> e.contains("order")).toList());
    assertShareOneBatch(List.of(plain), NONE, open);
  }

  @ParameterizedTest
  @EnumSource(names = {"DECLARED_GZIP", "DECLARED_LZ4", "DECLARED_ZSTD"})
  void aDeclaredCodecIsUsedForALoneReaderOfHistoryAndOfTheTail(FetchCodec codec) {
    var log = LogWorld.sealed(1);
    log.declare("refunds", OPEN, 1, "refund");
    log.erase("p1");
    IntStream.range(0, 10).forEach(_ -> log.offer(batch(MIXED.toArray(String[]::new))));
    log.world.runFor(Duration.ofSeconds(15));
    Follower reader = Follower.eager(log, "refunds", codec);
    Follower.run(log, List.of(reader), 300);
    log.offer(batch(MIXED.toArray(String[]::new)));
    Follower.run(log, List.of(reader), 200);

    assertThat(reader.values).hasSize(1100).isEqualTo(log.values("refunds"));
    assertThat(reader.batches)
        .hasSizeGreaterThan(1)
        .map(bytes -> MemoryRecords.readableRecords(bytes).batches().iterator().next())
        .allMatch(batch -> codec.name().equals("DECLARED_" + batch.compressionType().name()))
        .allSatisfy(batch -> assertThat(batch).isNotEmpty());
  }

  @Test
  void anErasureWithdrawsACompressedAnswer() {
    var log = LogWorld.sealed(2);
    var wants = List.of(new Fetch.Want(LogWorld.ORDERS, 0, 1 << 20));
    // They arrive together, so they wait in one lane, whose page is then worth compressing.
    var crowd =
        IntStream.range(0, 5)
            .mapToObj(n -> new Fetch.Reader("all-" + n, Fetch.Skipping.EMPTY_BATCH, GZIP))
            .map(reader -> new Fetch(reader, wants, 1, 1 << 20, Duration.ofSeconds(2)))
            .map(fetch -> log.partitions(log.leader()).fetch(fetch))
            .toList();
    var parked = crowd.get(0);
    var inTheSocket = crowd.get(1);
    log.offer(batch(MIXED.toArray(String[]::new)));
    assertThat(log.world.await(inTheSocket).release().getFirst().batches())
        .extracting(BatchHeader::codec)
        .containsExactly(1);
    log.erase("p7");

    assertThat(parked.resultNow().release().getFirst().batches()).isEmpty();
    assertThat(inTheSocket.resultNow().stillValid()).isFalse();
  }

  @Test
  void aConsumerOnDefaultSettingsDoesNotWaitForAPatientCrowd() {
    var log = LogWorld.sealed(3);
    Follower scoring = Follower.eager(log, "scoring", NONE);
    List<Follower> everyone = some(300, "other", name -> Follower.patient(log, name, NONE));
    everyone.add(scoring);
    Follower.run(log, everyone, 700);

    for (int sent = 1; sent <= 20; sent++) {
      log.append(order("ada"));
      Follower.run(log, everyone, 12);
      assertThat(scoring.values).hasSize(sent);
    }
  }

  @Test
  void aPatientCrowdIsAnsweredTogetherOnceAWaitAndWithTheNewestEvents() {
    var log = LogWorld.sealed(5);
    List<Follower> crowd = new ArrayList<>();
    for (int joined = 0; joined < 200; joined++) {
      crowd.add(Follower.patient(log, "other-" + joined, NONE));
      Follower.run(log, crowd, 1);
    }
    Follower.run(log, crowd, 1000);
    Follower watched = crowd.getLast();
    int before = watched.answers;
    int busyMillis = 0;
    Appender appender = log.appender();
    var appends = new ArrayList<CompletableFuture<Appender.Result>>();
    List<Integer> sentByMillis = new ArrayList<>(List.of(0));
    for (int millis = 0; millis < 2000; millis++) {
      if (millis % 10 == 0) {
        appends.add(LogWorld.send(appender, batch(order("ada"))));
      }
      sentByMillis.add(appends.size());
      int answers = crowd.stream().mapToInt(follower -> follower.answers).sum();
      int own = watched.answers;
      Follower.run(log, crowd, 1);
      busyMillis += crowd.stream().mapToInt(follower -> follower.answers).sum() > answers ? 1 : 0;
      if (watched.answers > own) {
        assertThat(watched.values.size())
            .isGreaterThanOrEqualTo(sentByMillis.get(Math.max(0, millis - 40)));
      }
    }
    assertThat(watched.answers - before).isBetween(9, 11);
    assertThat(busyMillis).isLessThan(200);
  }

  @Test
  void aCrowdsAnswersLeaveEvenlyOverHalfOfABeat() {
    List<Long> served = servedByMillis(false);

    assertThat(served).hasSizeBetween(45, 52);
    for (int millis = 0; millis < served.size(); millis++) {
      assertThat(served.get(millis)).isBetween(2L * millis - 5, 2L * millis + 7);
    }
  }

  @Test
  void onLoopbackTheyLeaveTogether() {
    assertThat(servedByMillis(true)).hasSizeLessThan(5);
  }

  /** How many of a hundred consumers have had a batch, from the first to the last. */
  private static List<Long> servedByMillis(boolean onLoopback) {
    var log = LogWorld.sealed(6);
    Function<String, Fetch.Reader> reader =
        name -> new Fetch.Reader(name, Fetch.Skipping.EMPTY_BATCH, NONE, onLoopback);
    List<Follower> crowd =
        some(100, "other", name -> new Follower(log, reader.apply(name), 1 << 18, 200));
    Follower.run(log, crowd, 1000);
    log.offer(batch(nCopies(1000, order("ada")).toArray(String[]::new)));
    List<Long> served = new ArrayList<>();
    for (int millis = 0; millis < 300; millis++) {
      Follower.run(log, crowd, 1);
      served.add(crowd.stream().filter(one -> one.values.size() == 1000).count());
    }
    assertThat(served).endsWith(100L);
    return served.stream().filter(count -> count > 0 && count < 100).toList();
  }

  @Test
  void aPatientCrowdWaitsHalfAsLongWhileTheDiskIsSlow() {
    var log = LogWorld.sealed(7);
    List<Follower> crowd = some(100, "other", name -> Follower.patient(log, name, NONE));
    Follower watched = crowd.getLast();
    List<Integer> answersASecond = new ArrayList<>();
    for (int diskMillis : List.of(2, 30, 2)) {
      log.cluster.machine(log.leader()).slowDisk(Duration.ofMillis(diskMillis));
      Follower.run(log, crowd, 600);
      int before = watched.answers;
      Follower.run(log, crowd, 1000);
      answersASecond.add(watched.answers - before);
    }

    assertThat(answersASecond).containsExactly(5, 10, 5);
  }

  @Test
  void aConsumerOfRareEventsDoesNotWaitForABusyCrowdWhichIsStillPaced() {
    var log = LogWorld.sealed(4);
    log.declare("fraud", OPEN, 1, "refund");
    Follower fraud = Follower.eager(log, "fraud", NONE);
    List<Follower> everyone = some(100, "other", name -> Follower.eager(log, name, NONE));
    everyone.add(fraud);
    long began = log.cluster.context(log.leader()).env().clock().nanos();

    for (int sent = 1; sent <= 5; sent++) {
      for (int order = 0; order < 25 + sent; order++) {
        log.append(order("ada"));
        Follower.run(log, everyone, 10);
      }
      log.append(event("refund", "ada"));
      Follower.run(log, everyone, 12);
      assertThat(fraud.values).hasSize(sent);
    }
    long tenths = (log.cluster.context(log.leader()).env().clock().nanos() - began) / 100_000_000;
    assertThat(everyone.getFirst().answers).isLessThanOrEqualTo((int) tenths + 3);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void everyoneGetsEachEventOnceWhicheverLanesItsFetchesTake(long seed) {
    var log = LogWorld.sealed(seed);
    var random = new Random(seed);
    Function<String, Follower> anyKind =
        name ->
            new Follower(
                log,
                name,
                FetchCodec.values()[random.nextInt(3)],
                List.of(1, 1, 2000, 1 << 18).get(random.nextInt(4)),
                List.of(0, 20, 200, 500).get(random.nextInt(4)));
    List<Follower> all = some(20, "all", anyKind);
    List<Follower> refunds = some(10, "refunds", anyKind);
    IntStream.range(0, 10).forEach(n -> log.declare("refunds-" + n, OPEN, 1, "refund"));
    List<Follower> everyone = Stream.concat(all.stream(), refunds.stream()).toList();
    List<String> sent = new ArrayList<>();
    for (int round = 0; round < 60; round++) {
      List<String> events =
          IntStream.range(0, random.nextInt(10) == 0 ? 2000 : 1 + random.nextInt(40))
              .mapToObj(
                  n ->
                      event(
                          random.nextInt(200) == 0 ? "refund" : "order",
                          "p" + (sent.size() + n) % 997))
              .toList();
      assertThat(log.offer(batch(events.toArray(String[]::new))).outcome()).isEqualTo(Outcome.OK);
      sent.addAll(events);
      Follower.run(log, everyone, random.nextInt(5) == 0 ? 150 : random.nextInt(20));
      if (round == 30) {
        int old = log.leader();
        log.cluster.machine(old).pause();
        log.world.runFor(Duration.ofSeconds(5));
        log.cluster.machine(old).resume();
        Follower.run(log, everyone, 1500);
      }
    }
    Follower.run(log, everyone, 2000);

    List<String> sentRefunds = sent.stream().filter(e -> e.contains("refund")).toList();
    assertThat(all).allMatch(follower -> follower.values.equals(sent));
    assertThat(refunds).allMatch(follower -> follower.values.equals(sentRefunds));
  }

  private static List<Follower> some(int count, String prefix, Function<String, Follower> named) {
    return new ArrayList<>(
        IntStream.range(0, count).mapToObj(n -> named.apply(prefix + "-" + n)).toList());
  }

  private static Follower declared(
      LogWorld log, String name, FetchCodec codec, Runnable declaration) {
    declaration.run();
    return Follower.eager(log, name, codec);
  }

  /** Kafka's own decoder must agree with ours. */
  private static void assertShareOneBatch(
      List<Follower> readers, FetchCodec codec, List<String> values) {
    for (Follower reader : readers) {
      assertThat(reader.values).isEqualTo(values);
      assertThat(reader.batches).hasSize(1);
      assertThat(reader.batches.getFirst().array())
          .isSameAs(readers.getFirst().batches.getFirst().array());
      var batch =
          MemoryRecords.readableRecords(reader.batches.getFirst()).batches().iterator().next();
      assertThat(batch.compressionType().name).isEqualTo(codec.name().toLowerCase(Locale.ROOT));
      assertThat(batch).hasSameSizeAs(values);
    }
  }
}
