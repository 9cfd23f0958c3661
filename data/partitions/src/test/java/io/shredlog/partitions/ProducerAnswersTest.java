package io.shredlog.partitions;

import static io.shredlog.partitions.LogWorld.ORDERS;
import static io.shredlog.partitions.LogWorld.batch;
import static io.shredlog.partitions.LogWorld.order;
import static io.shredlog.partitions.LogWorld.send;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams;
import io.shredlog.partitions.Appender.Result;
import io.shredlog.records.AppendTime;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** No answer makes a client take a batch that is in doubt for stored, or renumber it. */
class ProducerAnswersTest {
  private static final String BAD = "not JSON";
  private static final long KAFKAJS = Appender.REUSES_SEQUENCES | 7;

  private static Outcome outcome(LogWorld log, Appender connection, ByteBuffer batch) {
    return log.world.await(send(connection, batch)).outcome();
  }

  private static Outcome fromJava(LogWorld log, Appender connection, ByteBuffer batch) {
    var request = List.of(new Appender.Batch(ORDERS, batch));
    return log.world.await(connection.append(request, true)).getFirst().outcome();
  }

  private static List<Integer> followers(LogWorld log) {
    int leader = log.leader();
    return LogWorld.NODES.stream().filter(node -> node != leader).toList();
  }

  private static LogWorld thatForgotAProducer() {
    var log = LogWorld.plaintext(3);
    log.offer(batch(1, 0, 0, "old"));
    log.world.runFor(Duration.ofMinutes(5));
    return log;
  }

  @Test
  void aBatchThatDiedWithItsTermIsNotOvertaken() {
    var log = thatForgotAProducer();
    int leader = log.leader();
    Appender connection = log.appender();
    List<Integer> followers = followers(log);
    followers.forEach(node -> log.cluster.machine(node).kill());
    assertThat(outcome(log, connection, batch(7, 0, 0, "first"))).isEqualTo(Outcome.TIMED_OUT);
    log.cluster.machine(leader).pause();
    log.cluster.startAll();
    log.world.runFor(Duration.ofSeconds(8));
    log.cluster.machine(leader).resume();
    log.world.runUntil(
        "it leads again",
        () -> log.leaderNow().equals(Optional.of(leader)) && log.keys(leader).leased());
    assertThat(log.values("reader")).containsExactly("old");

    assertThat(outcome(log, connection, batch(7, 0, 1, "second"))).isEqualTo(Outcome.TRY_AGAIN);
    assertThat(outcome(log, connection, batch(7, 0, 0, "first"))).isEqualTo(Outcome.OK);
    assertThat(outcome(log, connection, batch(7, 0, 1, "second"))).isEqualTo(Outcome.OK);
  }

  @Test
  void aBatchThatTheListenerRefusedIsNotOvertaken() {
    var log = thatForgotAProducer();
    Appender connection = log.appender();
    Result later = Result.failed(Outcome.TRY_AGAIN, "Later.");
    var refused = new Appender.Batch(ORDERS, batch(7, 0, 0, "first"), later);

    assertThat(log.world.await(connection.append(List.of(refused)))).containsExactly(later);
    assertThat(outcome(log, connection, batch(7, 0, 1, "second"))).isEqualTo(Outcome.TRY_AGAIN);
  }

  @Test
  void aClientThatRenumbersIsToldToAtAGapAndOnceItIsForgotten() {
    var log = thatForgotAProducer();
    Appender connection = log.appender();

    assertThat(fromJava(log, connection, batch(7, 0, 1, "b"))).isEqualTo(Outcome.OUT_OF_ORDER);
    assertThat(fromJava(log, connection, batch(7, 1, 0, "b"))).isEqualTo(Outcome.OK);
    assertThat(fromJava(log, connection, batch(7, 1, 2, "d"))).isEqualTo(Outcome.OUT_OF_ORDER);
    assertThat(outcome(log, connection, batch(7, 1, 2, "d"))).isEqualTo(Outcome.TRY_AGAIN);
  }

  @Test
  void onceItIsToldToRenumberItsEarlierConnectionStoresNothing() {
    var log = LogWorld.plaintext(11);
    Appender stalled = log.appender();
    Appender next = log.appender();
    assertThat(fromJava(log, stalled, batch(7, 0, 0, "warm"))).isEqualTo(Outcome.OK);
    assertThat(fromJava(log, next, batch(7, 0, 2, "second"))).isEqualTo(Outcome.OUT_OF_ORDER);

    fromJava(log, stalled, batch(7, 0, 1, "given up"));
    fromJava(log, stalled, batch(7, 0, 2, "second"));
    fromJava(log, next, batch(7, 1, 0, "second"));

    assertThat(log.values("reader")).containsExactly("warm", "second");
  }

  @Test
  void aFinalErrorWaitsUntilTheBatchBeforeItIsSettled() {
    var log = LogWorld.sealed(4);
    Appender connection = log.appender();
    assertThat(outcome(log, connection, batch(7, 0, 0, order("ada")))).isEqualTo(Outcome.OK);
    List<Integer> followers = followers(log);
    followers.forEach(node -> log.cluster.machine(node).pause());
    var inDoubt = send(connection, batch(7, 0, 1, order("ada")));
    var bad = send(connection, batch(7, 0, 2, BAD));

    assertThat(log.world.await(inDoubt).outcome()).isEqualTo(Outcome.TIMED_OUT);
    assertThat(log.world.await(bad).outcome()).isEqualTo(Outcome.TRY_AGAIN);

    followers.forEach(node -> log.cluster.machine(node).resume());
    log.world.runFor(Duration.ofSeconds(10));
    Appender next = log.appender();
    assertThat(outcome(log, next, batch(7, 0, 1, order("ada")))).isEqualTo(Outcome.OK);
    outcome(log, next, batch(7, 0, 2, BAD));
    assertThat(outcome(log, next, batch(7, 0, 2, BAD))).isEqualTo(Outcome.INVALID_RECORD);
    assertThat(log.values("reader")).hasSize(2);
  }

  @Test
  void aFinalErrorComesOnlyOnARetryIfAnotherConnectionHadTheBatchBeforeIt() {
    var log = LogWorld.sealed(5);
    log.offer(batch(7, 0, 0, order("ada")));
    Appender connection = log.appender();

    assertThat(outcome(log, connection, batch(7, 0, 1, BAD))).isEqualTo(Outcome.TRY_AGAIN);
    assertThat(outcome(log, connection, batch(7, 0, 1, BAD))).isEqualTo(Outcome.INVALID_RECORD);
    assertThat(outcome(log, connection, batch(7, 1, 0, order("ben")))).isEqualTo(Outcome.OK);
    assertThat(outcome(log, connection, batch(7, 1, 1, BAD))).isEqualTo(Outcome.INVALID_RECORD);
    for (int twice = 0; twice < 2; twice++) {
      assertThat(outcome(log, connection, batch(7, 1, 5, BAD))).isEqualTo(Outcome.TRY_AGAIN);
    }
  }

  @Test
  void aRepeatIsToldTheTimeThatItWasStoredWith() {
    var log = LogWorld.sealed(10);
    for (long millis : new long[] {1000, 3000}) {
      ByteBuffer stamped = batch(7, 0, 0, order("ada"));
      AppendTime.stamp(stamped, millis);

      assertThat(log.offer(stamped).appendMillis()).isEqualTo(1000);
    }
  }

  @Test
  void epochsGoOnFromTheHighestToZero() {
    var log = LogWorld.plaintext(6);
    assertThat(log.offer(batch(7, 1, 0, "a")).outcome()).isEqualTo(Outcome.OK);
    assertThat(log.offer(batch(7, 20_000, 0, "next")).outcome()).isEqualTo(Outcome.OK);
    assertThat(log.offer(batch(7, 32_500, 0, "b")).outcome()).isEqualTo(Outcome.OK);
    assertThat(log.offer(batch(7, 3, 0, "c")).outcome()).isEqualTo(Outcome.OK);

    assertThat(log.offer(batch(7, 32_500, 0, "b")).outcome()).isEqualTo(Outcome.OLD_PRODUCER_EPOCH);
    assertThat(log.offer(batch(7, 1, 0, "a")).outcome()).isEqualTo(Outcome.OLD_PRODUCER_EPOCH);
  }

  @Test
  void aReusedSequenceIsRefusedRetriablyWhateverItsCountAndFinallyOnceItsEventsAreGone() {
    var log = LogWorld.plaintext(7);
    log.offer(batch(KAFKAJS, 0, 0, "a"));
    assertThat(log.offer(batch(KAFKAJS, 0, 0, "b", "c")).outcome()).isEqualTo(Outcome.TRY_AGAIN);

    log.world.await(log.replica(log.leader()).commands().dropBefore(1));
    assertThat(log.offer(batch(KAFKAJS, 0, 0, "a")).outcome()).isEqualTo(Outcome.OUT_OF_ORDER);
  }

  @Test
  void aSequenceThatStaysReusedIsRefusedFinallyAndNeverAcknowledged() {
    var log = LogWorld.plaintext(7);
    Appender connection = log.appender();
    assertThat(outcome(log, connection, batch(KAFKAJS, 0, 0, "a"))).isEqualTo(Outcome.OK);
    for (int i = 0; i < 4; i++) {
      assertThat(outcome(log, connection, batch(KAFKAJS, 0, 0, "b"))).isEqualTo(Outcome.TRY_AGAIN);
      log.world.runFor(Duration.ofSeconds(31));
    }

    assertThat(outcome(log, connection, batch(KAFKAJS, 0, 0, "b"))).isEqualTo(Outcome.OUT_OF_ORDER);
    assertThat(outcome(log, connection, batch(KAFKAJS, 0, 0, "c", "d")))
        .isEqualTo(Outcome.OUT_OF_ORDER);
    assertThat(outcome(log, connection, batch(KAFKAJS, 0, 0, "a"))).isEqualTo(Outcome.OK);
    assertThat(outcome(log, connection, batch(KAFKAJS, 0, 1, "b"))).isEqualTo(Outcome.OK);
    assertThat(outcome(log, connection, batch(KAFKAJS, 0, 1, "c"))).isEqualTo(Outcome.TRY_AGAIN);
    assertThat(log.values("reader")).containsExactly("a", "b");
  }

  @Test
  void aReusedSequenceStaysRetriableWhileItsFirstBatchWaitsForTheKeepers() {
    var log = LogWorld.sealed(7);
    Appender connection = log.appender();
    outcome(log, connection, batch(KAFKAJS, 0, 0, order("ada")));
    assertThat(outcome(log, connection, batch(KAFKAJS, 0, 0, order("ben"))))
        .isEqualTo(Outcome.TRY_AGAIN);
    log.stopKeepers();
    for (int i = 0; i < 5; i++) {
      log.world.runFor(Duration.ofSeconds(30));
      assertThat(outcome(log, connection, batch(KAFKAJS, 0, 0, order("ada"))))
          .isEqualTo(Outcome.TIMED_OUT);
    }
    log.cluster.startAll();
    log.world.runFor(Duration.ofSeconds(20));

    assertThat(outcome(log, connection, batch(KAFKAJS, 0, 0, order("ben"))))
        .isEqualTo(Outcome.TRY_AGAIN);
  }

  @Test
  void aSequenceThatWasReusedLongAgoDoesNotCountAgainstALaterOne() {
    var log = LogWorld.plaintext(7);
    Appender connection = log.appender();
    log.offer(batch(KAFKAJS, 0, 0, "a"));
    assertThat(outcome(log, connection, batch(KAFKAJS, 0, 0, "b"))).isEqualTo(Outcome.TRY_AGAIN);
    log.world.runFor(Duration.ofSeconds(125));
    log.offer(batch(KAFKAJS, 0, 1, "b"));

    assertThat(outcome(log, connection, batch(KAFKAJS, 0, 1, "c"))).isEqualTo(Outcome.TRY_AGAIN);
  }

  @Test
  void aSendIsNoRepeatOfEventsThatExpiredBehindAHeldOne() {
    var log = LogWorld.sealed(8);
    log.append(order("held"));
    log.offer(batch(KAFKAJS, 0, 0, order("ada")));
    log.hold("held");
    log.changeStream(stream -> stream.altered(2, 1000, 0, Map.of()));
    log.world.runUntil(
        "it expires",
        () -> log.partitions(1).find(ORDERS).orElseThrow().state().expiredOffset() == 2);

    assertThat(log.offer(batch(KAFKAJS, 0, 0, order("ben"))).outcome())
        .isEqualTo(Outcome.OUT_OF_ORDER);
  }

  @Test
  void aRequestThatMeetsTheBoundaryIsNeverBothWrittenAndRefusedForGood() {
    var log = LogWorld.plaintext(9);
    int leader = log.leader();
    var stream = new Streams.NewStream("other", 6, Contents.NO_PERSONAL_DATA, null, 0, 0);
    log.world.await(log.cluster.context(1).streams().create(stream));
    log.world.runFor(Duration.ofSeconds(3));
    PartitionId other =
        IntStream.range(0, 6)
            .mapToObj(index -> new PartitionId("other", index))
            .filter(id -> log.partitions(leader).find(id).orElseThrow().replica().hasLeaderLease())
            .findFirst()
            .orElseThrow();
    log.attach(1, LogWorld.POLICY);
    Appender connection = log.appender();
    List<CompletableFuture<List<Result>>> answers = new ArrayList<>();
    for (int n = 0; n < 40; n++) {
      if (n == 20) {
        log.replica(leader).commands().startSealing(1);
      }
      answers.add(
          connection.append(
              List.of(
                  new Appender.Batch(other, batch(order("ada"))),
                  new Appender.Batch(ORDERS, batch(BAD)))));
    }

    assertThat(answers)
        .map(answer -> log.world.await(answer).stream().map(Result::outcome).toList())
        .contains(List.of(Outcome.OK, Outcome.TRY_AGAIN))
        .doesNotContain(List.of(Outcome.OK, Outcome.INVALID_RECORD));
  }
}
