package io.shredlog.partitions;

import static io.shredlog.cluster.readers.ConsumerInfo.Reads.OPEN;
import static io.shredlog.partitions.FetchCodec.NONE;
import static io.shredlog.partitions.LogWorld.batch;
import static io.shredlog.partitions.LogWorld.order;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Consumers that have fallen behind, or whose answer was withdrawn. */
class LateReadersTest {
  private static final Duration HELD = Duration.ofSeconds(3);

  private final LogWorld log = LogWorld.sealed(8);
  private final List<String> sent = new ArrayList<>();

  private void append(int count) {
    List<String> events =
        IntStream.range(0, count).mapToObj(n -> order("p" + (sent.size() + n) % 97)).toList();
    assertThat(log.offer(batch(events.toArray(String[]::new))).outcome()).isEqualTo(Outcome.OK);
    sent.addAll(events);
  }

  @Test
  void scatteredConsumersCatchUpWhileAReplayWaitsForBackgroundTime() {
    List<Follower> late =
        IntStream.range(0, 6).mapToObj(n -> Follower.patient(log, "late-" + n, NONE)).toList();
    for (int stopped = 0; stopped < late.size(); stopped++) {
      Follower.run(log, late.subList(stopped, late.size()), 300);
      append(3000);
    }
    log.world.runFor(Duration.ofSeconds(15));
    log.cluster.machine(log.leader()).holdBulkWork(HELD);
    Follower replay = Follower.eager(log, "replay", NONE);

    Follower.run(log, List.of(replay), 500);
    Follower.run(log, late, 1000);

    assertThat(late).allMatch(follower -> follower.values.equals(sent));
    assertThat(replay.values).isEmpty();
    Follower.run(log, List.of(replay), (int) HELD.toMillis());
    assertThat(replay.values).isEqualTo(sent);
  }

  @Test
  void aNewLeaderDoesNotTakeItsConsumersForReplays() {
    append(1);
    log.fetch("steady", 0);
    log.world.runFor(Duration.ofSeconds(5));
    log.cluster.machine(log.leader()).kill();
    log.world.runFor(Duration.ofSeconds(5));
    append(3000);
    log.cluster.machine(log.leader()).holdBulkWork(HELD);

    assertThat(LogWorld.events(log.fetch("steady", 1))).isNotEmpty();
  }

  @Test
  void norOneThatWasLateAlready() {
    log.declare("reader", OPEN, 1);
    Follower reader = Follower.eager(log, "reader", NONE);
    append(1);
    Follower.run(log, List.of(reader), 6000);
    log.world.runFor(Duration.ofSeconds(1));
    append(3000);
    log.world.runFor(Duration.ofSeconds(15));
    log.cluster.machine(log.leader()).kill();
    log.world.runFor(Duration.ofSeconds(5));

    assertCatchesUpWithNoBackgroundTime(reader);
  }

  @Test
  void aLateConsumerOfABusyStreamCatchesUpAfterEveryNodeHasRestarted() {
    Follower reader = Follower.eager(log, "reader", NONE);
    append(1);
    Follower.run(log, List.of(reader), 300);
    log.world.runFor(Duration.ofSeconds(1));
    append(3000);
    LogWorld.NODES.forEach(node -> log.cluster.machine(node).kill());
    LogWorld.NODES.forEach(log.cluster::start);
    log.world.runFor(Duration.ofSeconds(15));

    assertCatchesUpBesideAppends(reader);
  }

  @Test
  void soDoesOneThatStartsLate() {
    append(3000);
    log.world.runFor(Duration.ofSeconds(15));

    assertCatchesUpBesideAppends(Follower.eager(log, "newcomer", NONE));
  }

  @Test
  void aReplayOfMigratedHistoryStaysInTheBackgroundPastTheMarker() {
    var migrating = LogWorld.plaintext(8);
    migrating.append(order("ada"));
    migrating.attach(1, LogWorld.POLICY);
    long marker = migrating.startSealing(1);
    migrating.offer(batch(nCopies(3000, order("ada")).toArray(String[]::new)));
    migrating.world.runFor(Duration.ofSeconds(15));
    migrating.fetch("replay", 0);
    migrating.append(nCopies(100, order("ada")).toArray(String[]::new));
    migrating.world.runFor(Duration.ofSeconds(4));
    migrating.cluster.machine(migrating.leader()).holdBulkWork(HELD);

    assertThat(LogWorld.events(migrating.fetch("replay", marker))).isEmpty();
    assertThat(LogWorld.events(migrating.fetch("newcomer", marker))).isNotEmpty();
  }

  @Test
  void oneThatIsSecondsLateDoesNotWaitForThoseThatAreMinutesLate() {
    IntStream.range(0, 20).forEach(_ -> append(3000));
    log.fetch("near", sent.size());
    log.world.runFor(Duration.ofSeconds(11));
    append(3000);
    log.world.runFor(Duration.ofSeconds(5));
    Partitions leader = log.partitions(log.leader());
    var far =
        IntStream.range(0, 12)
            .mapToObj(n -> leader.fetch(LogWorld.fetchOf("far-" + n, 3000L * n, 1000, true)))
            .toList();

    assertThat(LogWorld.events(log.fetch("near", 60_000))).isNotEmpty();
    assertThat(far).filteredOn(Future::isDone).hasSizeLessThan(6);
  }

  private void assertCatchesUpBesideAppends(Follower reader) {
    log.cluster.machine(log.leader()).holdBulkWork(Duration.ofSeconds(10));
    for (int round = 0; round < 25; round++) {
      append(10);
      Follower.run(log, List.of(reader), 100);
    }
    assertCatchesUpWithNoBackgroundTime(reader);
  }

  private void assertCatchesUpWithNoBackgroundTime(Follower reader) {
    log.cluster.machine(log.leader()).holdBulkWork(HELD);
    Follower.run(log, List.of(reader), 1000);
    assertThat(reader.values).hasSameSizeAs(sent).isEqualTo(sent);
  }

  @Test
  void aPatientConsumerDoesNotWaitAgainForAnAnswerThatWasWithdrawn() {
    append(3);
    var wants = List.of(new Fetch.Want(LogWorld.ORDERS, 0, 1 << 20));
    var fetch =
        new Fetch(
            new Fetch.Reader("patient", true), wants, 1 << 18, 1 << 20, Duration.ofMillis(500));
    Partitions leader = log.partitions(log.leader());
    Fetch.Answer overtaken = log.world.await(leader.fetch(fetch));
    log.erase("p1");
    assertThat(overtaken.release().getFirst().batches()).isEmpty();

    var again = leader.fetch(fetch);
    log.world.runFor(Duration.ofMillis(100));
    assertThat(LogWorld.events(again.resultNow().release().getFirst())).hasSize(3);

    var next = leader.fetch(fetch);
    log.world.runFor(Duration.ofMillis(100));
    assertThat(next).isNotDone();
  }
}
