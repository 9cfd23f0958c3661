package io.shredlog.partitions;

import static io.shredlog.cluster.readers.ConsumerInfo.Reads.OPEN;
import static io.shredlog.cluster.readers.ConsumerInfo.Reads.SEALED;
import static io.shredlog.partitions.LogWorld.ORDERS;
import static io.shredlog.partitions.LogWorld.at;
import static io.shredlog.partitions.LogWorld.batch;
import static io.shredlog.partitions.LogWorld.batchOf;
import static io.shredlog.partitions.LogWorld.event;
import static io.shredlog.partitions.LogWorld.events;
import static io.shredlog.partitions.LogWorld.fetchOf;
import static io.shredlog.partitions.LogWorld.nameless;
import static io.shredlog.partitions.LogWorld.order;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.records.BatchHeader;
import io.shredlog.records.Event;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FetchTest {
  @Test
  void eachConsumerGetsItsOwnViewOfOneLog() {
    var log = LogWorld.sealed(1);
    log.declare("archive", SEALED, 1);
    log.declare("refunds", OPEN, 1, "refund");
    log.offer(batch(order("ada"), event("refund", "ben"), order("cyd")));

    assertThat(log.values("all"))
        .containsExactly(order("ada"), event("refund", "ben"), order("cyd"));
    assertThat(log.values("archive")).hasSize(3).noneMatch(value -> value.contains("Secret"));
    assertThat(log.read("refunds", 0)).containsExactly(Event.of(1, null, event("refund", "ben")));
    assertThat(log.read("all", 2)).extracting(Event::offset).containsExactly(2L);
  }

  @Test
  void consumersOfTheSameViewShareOneOpening() {
    var log = LogWorld.sealed(2);
    log.append(order("ada"));
    ByteBuffer first = log.fetch("one", 0).batches().getFirst();

    assertThat(log.fetch("two", 0).batches().getFirst().array()).isSameAs(first.array());
    assertThat(log.partitions(log.leader()).counters())
        .extracting(Counters::appendedEvents, Counters::deliveredEvents)
        .containsExactly(1L, 2L);
  }

  @Test
  void aWaitingFetchIsAnsweredAsSoonAsAnEventCommits() {
    var log = LogWorld.plaintext(3);
    var waiting = log.partitions(log.leader()).fetch(fetchOf("reader", 0, 1 << 20, false));
    log.world.runFor(Duration.ofMillis(100));
    assertThat(waiting).isNotDone();
    log.append("a");
    log.world.runFor(Duration.ofMillis(100));

    assertThat(events(waiting.resultNow().release().getFirst())).hasSize(1);
  }

  @Test
  void aCrowdThatNapsLeavesABusyConsumerItsWholeAnswer() {
    var log = LogWorld.plaintext(12);
    int events = 40;
    for (int event = 0; event < events; event++) {
      log.append("x".repeat(100_000));
    }
    log.world.runFor(Duration.ofSeconds(1));
    Partitions leader = log.partitions(log.leader());
    for (int round = 0; round < 2; round++) {
      log.world.runFor(Duration.ofMillis(600));
      for (int other = 0; other < 100; other++) {
        leader.fetch(
            new Fetch(
                new Fetch.Reader("other-" + other, true),
                List.of(new Fetch.Want(LogWorld.ORDERS, events, 1 << 20)),
                1 << 18,
                1 << 20,
                // Those that come before there is a crowd don't nap, so they leave early.
                Duration.ofMillis(other < 20 ? 50 : 400)));
      }
    }
    log.world.runFor(Duration.ofMillis(100));
    var all =
        new Fetch(
            new Fetch.Reader("busy", true),
            List.of(new Fetch.Want(LogWorld.ORDERS, 0, 8 << 20)),
            8 << 20,
            8 << 20,
            Duration.ofMillis(300));

    assertThat(events(log.fetch(all))).hasSize(events);
  }

  @Test
  void inACrowdAQuietConsumerWaitsOutItsTimeAndABusyOneDoesNot() {
    var log = LogWorld.sealed(11);
    Partitions leader = log.partitions(log.leader());
    Function<Long, CompletableFuture<Fetch.Answer>> from =
        offset ->
            leader.fetch(
                new Fetch(
                    new Fetch.Reader("reader", true),
                    List.of(new Fetch.Want(LogWorld.ORDERS, offset, 1 << 20)),
                    200,
                    1 << 20,
                    Duration.ofMillis(300)));
    assertThat(events(log.world.await(from.apply(0L)).release().getFirst())).isEmpty();
    for (int other = 0; other < 20; other++) {
      leader.fetch(
          new Fetch(
              new Fetch.Reader("other-" + other, true),
              List.of(new Fetch.Want(LogWorld.ORDERS, 0, 1 << 20)),
              1 << 18,
              1 << 20,
              Duration.ofSeconds(4)));
    }

    var quiet = from.apply(0L);
    log.offer(batch(order("ada"), order("ben"), order("cyd")));
    log.world.runFor(Duration.ofMillis(120));
    assertThat(quiet).isNotDone();
    log.world.runFor(Duration.ofMillis(200));
    assertThat(events(quiet.resultNow().release().getFirst())).hasSize(3);

    var busy = from.apply(3L);
    log.offer(batch(order("ada"), order("ben"), order("cyd")));
    log.world.runFor(Duration.ofMillis(120));
    assertThat(events(busy.resultNow().release().getFirst())).hasSize(3);
  }

  @Test
  void aPageIsKeptUntilEveryRecentReaderHasPassedIt() {
    var log = LogWorld.sealed(12);
    log.append(order("ada"));
    byte[] page = log.fetch("one", 0).batches().getFirst().array();
    log.fetch("two", 1);
    assertThat(log.fetch("one", 0).batches().getFirst().array()).isSameAs(page);
    log.fetch("one", 1);
    assertThat(log.fetch("one", 0).batches().getFirst().array()).isNotSameAs(page);
  }

  @Test
  void anErasureOvertakesAnAnswerThatWasNotYetSentAndTheCachedTail() {
    var log = LogWorld.sealed(4);
    log.append(order("ada"), order("ben"));
    Fetch.Answer parked = log.answer("reader", 0);
    Fetch.Answer inTheSocket = log.answer("reader", 0);
    assertThat(events(inTheSocket.release().getFirst())).isNotEmpty();
    assertThat(inTheSocket.stillValid()).isTrue();
    log.erase("ada");

    assertThat(parked.release().getFirst().batches()).isEmpty();
    assertThat(inTheSocket.stillValid()).isFalse();
    assertThat(log.values("reader")).containsExactly(nameless(order("ada")), order("ben"));
  }

  @Test
  void withoutALeaseOpenReadsWaitAndSealedReadsGoOn() {
    var log = LogWorld.sealed(5);
    log.declare("archive", SEALED, 1);
    log.append(order("ada"));
    Fetch.Answer parked = log.answer("reader", 0);
    log.stopKeepers();

    assertThat(parked.release().getFirst().batches()).isEmpty();
    Fetch.Part part = log.fetch("reader", 0);
    assertThat(part.outcome()).isEqualTo(Outcome.OK);
    assertThat(part.batches()).isEmpty();
    assertThat(log.values("archive")).containsExactly(nameless(order("ada")));
  }

  @Test
  void aFrozenLeaderServesNothingWhenItWakes() {
    var log = LogWorld.plaintext(6);
    log.append("a");
    int old = log.leader();
    log.cluster.machine(old).pause();
    log.world.runFor(Duration.ofSeconds(5));
    log.world.network().isolate(log.cluster.machine(old).id());
    var asked = log.partitions(old).fetch(fetchOf("reader", 0, 1 << 20, false));
    log.cluster.machine(old).resume();

    Fetch.Part part = log.world.await(asked).release().getFirst();
    assertThat(part.batches()).isEmpty();
    assertThat(part.outcome()).isEqualTo(Outcome.NOT_LEADER);
  }

  @Test
  void aFilteredConsumerAdvancesOverUnwantedEvents() {
    var log = LogWorld.sealed(7);
    log.declare("refunds", OPEN, 1, "refund");
    for (int n = 0; n < 30; n++) {
      log.offer(
          batch(IntStream.range(0, 200).mapToObj(i -> order("p" + i)).toArray(String[]::new)));
    }

    ByteBuffer empty = log.fetch(fetchOf("refunds", 0, 1 << 20, true)).batches().getLast();
    BatchHeader.check(empty);
    assertThat(BatchHeader.count(empty)).isZero();
    assertThat(BatchHeader.lastOffset(empty)).isEqualTo(5999);
    assertThat(log.fetch("refunds", 0).batches())
        .as("some clients stall on an empty batch")
        .isEmpty();
    assertThat(log.fetch("refunds", 0).unwantedFrom())
        .as("so they are told that they are at the end")
        .isZero();
    log.append(event("refund", "ada"));
    assertThat(log.fetch("refunds", 0).unwantedFrom()).isEqualTo(6001);
    assertThat(log.read("refunds", 0)).extracting(Event::offset).containsExactly(6000L);

    log.declare("refunds", OPEN, 1, "order");
    assertThat(log.read("refunds", 0)).hasSize(6000);
  }

  @Test
  void anAnswerKeepsToItsLimitButAlwaysHasTheFirstEvent() {
    var log = LogWorld.plaintext(8);
    log.offer(batch("a".repeat(5000), "b".repeat(400), "c".repeat(400), "d".repeat(400)));

    assertThat(events(log.fetch(fetchOf("reader", 0, 1000, true))))
        .extracting(Event::offset)
        .containsExactly(0L);
    Fetch.Part part = log.fetch(fetchOf("reader", 1, 1000, true));
    assertThat(events(part)).extracting(Event::offset).containsExactly(1L, 2L);
    assertThat(BatchHeader.lastOffset(part.batches().getLast())).isEqualTo(2);
  }

  @Test
  void onlyALeaderAnswersAndOnlyWithinItsLog() {
    var log = LogWorld.plaintext(9);
    log.append("a");
    var onFollower = log.partitions(log.follower()).fetch(fetchOf("reader", 0, 1000, false));

    assertThat(log.world.await(onFollower).release().getFirst().outcome())
        .isEqualTo(Outcome.NOT_LEADER);
    assertThat(log.fetch("reader", 1).outcome()).isEqualTo(Outcome.OK);
    assertThat(log.fetch("reader", 2).outcome()).isEqualTo(Outcome.OFFSET_OUT_OF_RANGE);
  }

  @Test
  void timesAreFoundInsideBatchesThoughTheyDoNotRise() {
    var log = LogWorld.plaintext(10);
    log.offer(batchOf(at(0, 100, "a"), at(1, 300, "b"), at(2, 200, "c")));
    log.offer(batchOf(at(0, 50, "d"), at(1, 900, "e"), at(2, 400, "f")));
    List<Long> asked =
        List.of(
            Partitions.EARLIEST, Partitions.LATEST, Partitions.MAX_TIMESTAMP, 0L, 200L, 301L, 901L);

    assertThat(asked)
        .map(time -> log.world.await(log.partitions(log.leader()).offsetAt(ORDERS, time)).offset())
        .containsExactly(0L, 6L, 4L, 0L, 1L, 4L, -1L);
  }
}
