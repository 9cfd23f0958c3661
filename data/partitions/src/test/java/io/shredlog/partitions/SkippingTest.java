package io.shredlog.partitions;

import static io.shredlog.cluster.readers.ConsumerInfo.Reads.OPEN;
import static io.shredlog.partitions.LogWorld.ORDERS;
import static io.shredlog.partitions.LogWorld.at;
import static io.shredlog.partitions.LogWorld.batch;
import static io.shredlog.partitions.LogWorld.batchOf;
import static io.shredlog.partitions.LogWorld.event;
import static io.shredlog.partitions.LogWorld.order;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.cluster.marks.UsedOffsets;
import io.shredlog.env.Futures;
import io.shredlog.partitions.holds.EventDeletion;
import io.shredlog.records.BatchHeader;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Consumers that stand where there is no event for them. */
class SkippingTest {
  private static List<ByteBuffer> withMarkers(LogWorld log, long offset) {
    var reader = new Fetch.Reader("refunds", Fetch.Skipping.MARKER, FetchCodec.NONE);
    var wants = List.of(new Fetch.Want(ORDERS, offset, 1 << 20));
    return log.fetch(new Fetch(reader, wants, 1, 1 << 20, Duration.ofMillis(100))).batches();
  }

  @Test
  void everyRunOfUnwantedEventsThatEndsAnAnswerEndsInAMarker() {
    var log = LogWorld.sealed(1);
    log.declare("refunds", OPEN, 1, "refund");
    log.offer(batch(event("refund", "ada"), order("ada"), order("ben")));

    assertThat(withMarkers(log, 0)).map(BatchHeader::isControl).containsExactly(false, true);
    ByteBuffer marker = withMarkers(log, 1).getFirst();
    BatchHeader.check(marker);
    assertThat(BatchHeader.isControl(marker)).isTrue();
    assertThat(BatchHeader.baseOffset(marker)).isEqualTo(2);
    assertThat(withMarkers(log, 3)).isEmpty();
    log.append(event("refund", "ben"));
    assertThat(withMarkers(log, 3)).map(BatchHeader::isControl).containsExactly(false);
  }

  /** The consumer has kept up, and what it passed has been deleted. It wants offset 5 next. */
  private static LogWorld trimmedBehindAConsumer() {
    var log = LogWorld.sealed(2);
    log.declare("refunds", OPEN, 1, "refund");
    log.append(event("refund", "ada"));
    for (int offset = 0; offset < 4; offset++) {
      log.append(order("ada"));
      withMarkers(log, offset == 0 ? 0 : offset + 1);
    }
    log.world.await(log.replica(log.leader()).commands().dropBefore(5));
    log.append(event("refund", "ben"));
    return log;
  }

  @Test
  void aConsumerThatCommitsOnlyItsEventsResumesPastDeletedOnesThatItDidNotWant() {
    var log = trimmedBehindAConsumer();

    assertThat(LogWorld.events(log.fetch("refunds", 1))).map(e -> e.offset()).containsExactly(5L);
    assertThat(log.fetch("refunds", 0).outcome()).isEqualTo(Outcome.OFFSET_OUT_OF_RANGE);
  }

  @Test
  void itStillDoesOnceCompactionHasAddedTombstonesToWhatItIsServed() {
    var log = trimmedBehindAConsumer();
    log.changeStream(stream -> stream.altered(0, 0, 0, Map.of("cleanup.policy", "compact,delete")));

    assertThat(LogWorld.events(log.fetch("refunds", 1))).map(e -> e.offset()).containsExactly(5L);
    assertThat(log.fetch("refunds", 0).outcome()).isEqualTo(Outcome.OFFSET_OUT_OF_RANGE);
  }

  @Test
  void butIsOutOfRangeAtTheFirstDeletionAfterItDropsItsFilter() {
    var log = trimmedBehindAConsumer();
    log.declare("refunds", OPEN, 1);
    assertThat(log.read("refunds", 1)).map(e -> e.offset()).containsExactly(5L);
    log.world.await(log.replica(log.leader()).commands().dropBefore(6));

    assertThat(log.fetch("refunds", 1).outcome()).isEqualTo(Outcome.OFFSET_OUT_OF_RANGE);
  }

  @Test
  void itDoesSoHoweverManyOffsetsOneTrimTakes() {
    var log = LogWorld.sealed(21);
    log.declare("refunds", OPEN, 1, "refund");
    long far = 5_000_000;
    var events =
        List.of(batchOf(at(0, 1, event("refund", "ada"))), batchOf(at(far, 2, order("ada"))));
    var load = new Appender.Load(log.streamId(), ORDERS, 0, events, far + 1, false);
    assertThat(log.world.await(log.appender().load(load)).outcome()).isEqualTo(Outcome.OK);
    log.append(event("refund", "ben"));

    log.world.await(log.replica(log.leader()).commands().dropBefore(far + 1));

    assertThat(log.read("refunds", 1)).map(e -> e.offset()).containsExactly(far + 1);
    assertThat(log.fetch("refunds", 0).outcome()).isEqualTo(Outcome.OFFSET_OUT_OF_RANGE);
  }

  @Test
  void aTrimWaitsWhileItCannotReadWhatItDeletes() {
    var log = LogWorld.sealed(22);
    log.declare("refunds", OPEN, 1, "refund");
    log.append(event("refund", "ada"));
    IntStream.range(0, 60).forEach(_ -> log.append(order("ada")));
    log.append(event("refund", "ben"));
    log.world.runFor(Duration.ofSeconds(5));
    LogWorld.NODES.forEach(node -> log.cluster.machine(node).kill());
    log.cluster.startAll();
    log.world.runFor(Duration.ofSeconds(10));
    var disk = log.cluster.machine(log.leader()).disk();
    String folder = log.replica(log.leader()).replica().id().logFolder() + "/";
    String first =
        disk.contents().keySet().stream()
            .filter(path -> path.startsWith(folder) && path.endsWith(".log"))
            .findFirst()
            .orElseThrow();
    disk.flipBit(first, 4L * disk.contents().get(first).length);

    var trim = log.replica(log.leader()).commands().dropBefore(61);
    log.world.runUntil("the trim ends", trim::isDone);
    assertThat(trim).isCompletedExceptionally();
    log.world.runFor(Duration.ofSeconds(30));
    log.world.await(log.replica(log.leader()).commands().dropBefore(61));

    assertThat(log.read("refunds", 1)).map(e -> e.offset()).containsExactly(61L);
    assertThat(log.fetch("refunds", 0).outcome()).isEqualTo(Outcome.OFFSET_OUT_OF_RANGE);
  }

  @Test
  void aTrimThatOutlastsItsRequestSaysThatItMayGoOn() {
    var log = LogWorld.sealed(24);
    log.append(order("ada"));
    log.world
        .network()
        .intercept(
            (_, _, method, reply) -> reply && method.equals("log.drop") ? null : Duration.ZERO);
    var admin = log.cluster.context(log.leader() % 3 + 1).admin();
    var trim = new EventDeletion.Trim(ORDERS.stream(), 0, 1, null);

    assertThatThrownBy(() -> log.world.await(admin.call("admin", EventDeletion.TRIM, trim)))
        .hasMessageContaining("may still delete");
    log.world.network().heal();
    assertThat(log.world.await(admin.call("admin", EventDeletion.TRIM, trim)).startOffset())
        .isEqualTo(1);
  }

  @Test
  void theEarliestOffsetThatItIsToldIsOneFromWhichItMissesNothing() {
    var log = trimmedBehindAConsumer();
    Partitions leader = log.partitions(log.leader());

    assertThat(log.world.await(leader.earliestFor("refunds", ORDERS)).offset()).isEqualTo(1);
    assertThat(log.world.await(leader.earliestFor("unfiltered", ORDERS)).offset()).isEqualTo(5);
  }

  @Test
  void aWantedEventThatAHoldKeepsCountsAsDeletedOnlyOnceItIs() {
    var log = LogWorld.sealed(7);
    log.declare("refunds", OPEN, 1, "refund");
    log.append(event("refund", "ada"), order("ada"), event("refund", "ben"), order("ada"));
    log.hold("ben");
    PartitionCommands commands = log.replica(log.leader()).commands();
    log.world.await(commands.dropBefore(4));
    log.append(event("refund", "ada"));

    assertThat(log.read("refunds", 1)).map(e -> e.offset()).containsExactly(2L, 4L);

    log.release("ben");
    log.world.await(commands.dropBefore(4));
    assertThat(log.fetch("refunds", 1).outcome()).isEqualTo(Outcome.OFFSET_OUT_OF_RANGE);
    assertThat(log.read("refunds", 3)).map(e -> e.offset()).containsExactly(4L);
  }

  @Test
  void itDoesSoUnderAnotherLeaderToo() {
    var log = trimmedBehindAConsumer();
    log.world.runFor(Duration.ofSeconds(1));
    LogWorld.NODES.forEach(node -> log.world.await(log.replica(node).replica().snapshotNow()));
    LogWorld.NODES.forEach(node -> log.cluster.machine(node).cutPower());
    log.cluster.startAll();
    log.world.runFor(Duration.ofSeconds(10));

    assertThat(LogWorld.events(log.fetch("refunds", 1))).map(e -> e.offset()).containsExactly(5L);
    assertThat(log.fetch("refunds", 0).outcome()).isEqualTo(Outcome.OFFSET_OUT_OF_RANGE);

    log.append(order("ada"));
    log.world.await(log.replica(log.leader()).commands().dropBefore(7));
    assertThat(log.fetch("refunds", 6).outcome()).isEqualTo(Outcome.OK);
    assertThat(log.fetch("refunds", 5).outcome()).isEqualTo(Outcome.OFFSET_OUT_OF_RANGE);
  }

  @Test
  void aConsumerOfAnEarlierStreamOfTheNameIsOutOfRangeWhileTheNewOneIsEmpty() {
    var log = LogWorld.plaintext(3);

    assertThat(log.fetch("reader", 0).outcome()).isEqualTo(Outcome.OK);
    assertThat(log.fetch("reader", 10).outcome()).isEqualTo(Outcome.OFFSET_OUT_OF_RANGE);
  }

  private static void makeAgain(LogWorld log) {
    Streams streams = log.cluster.context(1).streams();
    log.world.await(streams.delete("orders"));
    log.world.await(
        streams.create(new Streams.NewStream("orders", 2, Contents.PLAINTEXT, null, 0, 0)));
    log.world.runFor(Duration.ofSeconds(5));
  }

  private static List<String> valuesFrom(LogWorld log, long offset) {
    return log.read("reader", offset).stream().map(event -> event.valueText()).toList();
  }

  @Test
  void aConsumerOfAnEarlierStreamOfTheNameSkipsNothingThoughTheNewOneHasMoreEvents() {
    var log = LogWorld.plaintext(4);
    log.append("old", "older");
    makeAgain(log);
    log.append("first", "second", "third");

    for (long offset = 0; offset <= 2; offset++) {
      assertThat(valuesFrom(log, offset)).containsExactly("first", "second", "third");
    }
    assertThat(log.replica(log.leader()).state().startOffset()).isEqualTo(2);
  }

  @Test
  void aNameIsRememberedHoweverManyAreDeletedAfterIt() {
    var log = LogWorld.plaintext(23);
    log.append("old", "older");
    Streams streams = log.cluster.context(1).streams();
    log.world.await(streams.delete("orders"));
    log.world.await(
        log.cluster
            .context(1)
            .metadata()
            .update(tx -> IntStream.range(0, 1500).forEach(n -> UsedOffsets.add(tx, "s" + n, 1))));
    log.world.await(
        streams.create(new Streams.NewStream("orders", 2, Contents.PLAINTEXT, null, 0, 0)));
    log.world.runFor(Duration.ofSeconds(5));
    log.append("first", "second", "third");

    assertThat(valuesFrom(log, 2)).containsExactly("first", "second", "third");
  }

  @Test
  void anEmptyStreamThatWasMadeAgainAlreadyStartsWhereItsFirstEventWillBe() {
    var log = LogWorld.plaintext(8);
    log.append("old", "older");
    makeAgain(log);

    Partitions leader = log.partitions(log.leader());
    assertThat(log.world.await(leader.earliestFor("reader", ORDERS)).offset()).isEqualTo(2);
    assertThat(log.fetch("reader", 0).outcome()).isEqualTo(Outcome.OK);
    assertThat(log.fetch("reader", 2).outcome()).isEqualTo(Outcome.OK);
    assertThat(log.fetch("reader", 3).outcome()).isEqualTo(Outcome.OFFSET_OUT_OF_RANGE);
  }

  @Test
  void aStreamThatWasMadeAgainNeverAnswersAsIfItBeganAtZero() {
    var log = LogWorld.plaintext(11);
    log.append("old", "older");
    Streams streams = log.cluster.context(1).streams();
    log.world.await(streams.delete("orders"));
    log.world.network().intercept((_, _, _, _) -> Duration.ofMillis(10));
    var made = streams.create(new Streams.NewStream("orders", 2, Contents.PLAINTEXT, null, 0, 0));
    List<CompletableFuture<Outcome>> fetches = new ArrayList<>();
    List<CompletableFuture<Long>> offsets = new ArrayList<>();
    for (int step = 0; step < 1000; step++) {
      log.world.runFor(Duration.ofMillis(2));
      for (int node : LogWorld.NODES) {
        Partitions partitions = log.partitions(node);
        Partition partition = partitions.find(ORDERS).orElse(null);
        if (partition != null && partition.replica().hasLeaderLease()) {
          fetches.add(
              partitions
                  .fetch(LogWorld.fetchOf("reader", 1 + step % 2, 1 << 20, false))
                  .thenApply(answer -> answer.release().getFirst().outcome()));
          offsets.add(partitions.offsetAt(ORDERS, Partitions.LATEST).thenApply(f -> f.offset()));
          offsets.add(partitions.earliestFor("reader", ORDERS).thenApply(f -> f.offset()));
          offsets.add(partitions.bounds().start(partition.replica().id()));
        }
      }
    }
    log.world.await(made);

    assertThat(Set.copyOf(log.world.await(Futures.all(fetches))))
        .contains(Outcome.OK)
        .doesNotContain(Outcome.OFFSET_OUT_OF_RANGE);
    assertThat(Set.copyOf(log.world.await(Futures.all(offsets)))).contains(2L).isSubsetOf(-1L, 2L);
  }

  @Test
  void aStartThatWasGivenOutWhileALoadWasAwaitedStaysInRange() {
    var log = LogWorld.plaintext(12);
    log.append("old", "older");
    NodeContext node = log.cluster.context(1);
    log.world.await(node.streams().delete("orders"));
    String id = "ab".repeat(16);
    log.world.await(node.metadata().update(tx -> LostOffsets.mark(tx, id)));
    var stream = new Streams.NewStream("orders", 2, Contents.PLAINTEXT, null, 0, 0);
    log.world.await(node.streams().create(stream, id));
    log.world.runFor(Duration.ofSeconds(5));
    Partitions leader = log.partitions(log.leader());
    long start = log.world.await(leader.earliestFor("reader", ORDERS)).offset();
    log.append("first");
    log.world.runFor(Duration.ofSeconds(5));

    assertThat(log.world.await(leader.earliestFor("reader", ORDERS)).offset()).isEqualTo(start);
    assertThat(valuesFrom(log, start)).containsExactly("first");
  }

  @Test
  void aLateLoadOfADeletedStreamDoesNotEnterItsNamesake() {
    var log = LogWorld.plaintext(13);
    String old = log.streamId();
    var first = new Appender.Load(old, ORDERS, 0, List.of(batch("imported")), 1, false);
    assertThat(log.world.await(log.appender().load(first)).outcome()).isEqualTo(Outcome.OK);
    makeAgain(log);

    var late = new Appender.Load(old, ORDERS, 1, List.of(batchOf(at(1, 5, "late"))), 2, false);
    assertThat(log.world.await(log.appender().load(late)).outcome()).isEqualTo(Outcome.NOT_LEADER);
    assertThat(valuesFrom(log, 0)).isEmpty();
  }

  @Test
  void anImportThatIsMadeAfterATakeoverAppendsPastEveryLostOffset() {
    var log = LogWorld.plaintext(14);
    long floor = 3 * LostOffsets.SKIP;
    Metadata metadata = log.cluster.context(1).metadata();
    log.world.await(
        metadata.update(
            tx -> {
              UsedOffsets.addForEveryName(tx, floor);
              UsedOffsets.noteImport(tx, StreamInfo.require(tx, "orders"));
            }));
    log.world.runFor(Duration.ofSeconds(2));
    var load = new Appender.Load(log.streamId(), ORDERS, 0, List.of(batch("imported")), 1, false);
    assertThat(log.world.await(log.appender().load(load)).outcome()).isEqualTo(Outcome.OK);

    assertThat(log.offer(batch("first")).baseOffset()).isEqualTo(floor + 1);
    assertThat(log.offer(batch("second")).baseOffset()).isEqualTo(floor + 2);
    assertThat(valuesFrom(log, 0)).containsExactly("imported", "first", "second");
  }

  @Test
  void oneEmptyBatchTakesAReaderOverTheLongestGap() {
    var log = LogWorld.plaintext(15);
    var load =
        new Appender.Load(
            log.streamId(), ORDERS, 0, List.of(batch("only")), LostOffsets.SKIP, false);
    assertThat(log.world.await(log.appender().load(load)).outcome()).isEqualTo(Outcome.OK);

    Fetch.Part part = log.fetch(LogWorld.fetchOf("reader", 1, 1 << 20, true));

    assertThat(part.batches()).map(BatchHeader::lastOffset).containsExactly(LostOffsets.SKIP - 1);
  }

  @Test
  void theOffsetsThatAStreamHadYetToSkipCountAsUsed() {
    var log = LogWorld.plaintext(9);
    Metadata metadata = log.cluster.context(1).metadata();
    log.world.await(
        metadata.update(tx -> LostOffsets.mark(tx, StreamInfo.require(tx, "orders").id())));
    makeAgain(log);
    log.append("first");

    assertThat(log.read("reader", 30)).map(e -> e.offset()).containsExactly(LostOffsets.SKIP);
  }

  @Test
  void eachDeletionThatNoPartitionAnswersGoesFurther() {
    var log = LogWorld.plaintext(10);
    log.world
        .network()
        .intercept((_, _, method, _) -> method.equals("log.final-offset") ? null : Duration.ZERO);
    makeAgain(log);
    log.append("old");
    long used = log.replica(log.leader()).state().appendedEnd();
    makeAgain(log);
    log.append("first", "second");

    assertThat(valuesFrom(log, used)).containsExactly("first", "second");
  }

  @Test
  void aLifeWithNoEventsBetweenTwoOthersForgetsNoOffsets() {
    var log = LogWorld.plaintext(5);
    log.append("old");
    makeAgain(log);
    makeAgain(log);
    log.append("first", "second");

    assertThat(valuesFrom(log, 1)).containsExactly("first", "second");
  }

  @Test
  void aStreamThatWasMadeAgainStillTellsDeletedEventsFromNoneAfterAPowerCut() {
    var log = LogWorld.plaintext(6);
    log.append("old", "older");
    makeAgain(log);
    log.append("first", "second");
    log.world.runFor(Duration.ofSeconds(1));
    LogWorld.NODES.forEach(node -> log.world.await(log.replica(node).replica().snapshotNow()));
    LogWorld.NODES.forEach(node -> log.cluster.machine(node).cutPower());
    log.cluster.startAll();
    log.world.runFor(Duration.ofSeconds(10));

    assertThat(valuesFrom(log, 0)).containsExactly("first", "second");
    log.world.await(log.replica(log.leader()).commands().dropBefore(3));
    assertThat(log.fetch("reader", 0).outcome()).isEqualTo(Outcome.OFFSET_OUT_OF_RANGE);
  }
}
