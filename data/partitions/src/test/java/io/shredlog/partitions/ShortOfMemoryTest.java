package io.shredlog.partitions;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.env.Budget;
import io.shredlog.env.Codec;
import io.shredlog.env.Futures;
import io.shredlog.env.Room;
import io.shredlog.env.StoredFormat;
import io.shredlog.keeper.Ledger;
import io.shredlog.keeper.ledger.LedgerCalls;
import io.shredlog.raft.GroupId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShortOfMemoryTest {
  private final LogWorld log = LogWorld.sealed(1);

  private Room room(Budget budget) {
    return log.cluster.context(log.leader()).memory().room(budget);
  }

  private CompletableFuture<Fetch.Answer> fetchAMegabyte() {
    var wants = List.of(new Fetch.Want(LogWorld.ORDERS, 0, 1 << 20));
    var fetch =
        new Fetch(
            new Fetch.Reader("patient", false), wants, 1 << 20, 1 << 20, Duration.ofSeconds(4));
    var answer = log.partitions(log.leader()).fetch(fetch);
    log.world.runFor(Duration.ofSeconds(2));
    return answer;
  }

  @Test
  void aFetchWaitsForMoreWithItsPagesOnlyWhileTheNodeHasRoomForThem() {
    log.declare("patient", ConsumerInfo.Reads.OPEN, 1);
    log.append(LogWorld.order("ada"));
    Room held = room(Budget.HELD_PAGES);
    var waiting = fetchAMegabyte();
    assertThat(waiting).isNotDone();
    assertThat(held.usedBytes()).isPositive();
    log.world.await(waiting);
    assertThat(held.usedBytes()).isZero();

    held.add(held.ceilingBytes());
    var hurried = fetchAMegabyte();

    assertThat(hurried).isDone();
    assertThat(LogWorld.events(hurried.join().release().getFirst())).hasSize(1);
  }

  @Test
  void everyBatchOfARequestTakesSealingRoomWhileItWaitsForKeys() {
    Room sealing = room(Budget.SEALING);
    var batches =
        IntStream.range(0, 100)
            .mapToObj(
                n -> new Appender.Batch(LogWorld.ORDERS, LogWorld.batch(LogWorld.order("p" + n))))
            .toList();

    var answers = log.appender().append(batches, false);

    log.world.runUntil("it is being sealed", () -> sealing.usedBytes() > 0);
    assertThat(3 * sealing.usedBytes()).isGreaterThan(100L * (32 << 10));
    assertThat(log.world.await(answers)).map(Appender.Result::outcome).containsOnly(Outcome.OK);
    assertThat(sealing.usedBytes()).isZero();
  }

  @Test
  void theNotesOfManyPartitionsAreSweptAPageAtATime() {
    Ledger ledger = log.keys(log.leader()).tables().ledger();
    var format = new StoredFormat<>("SLPT", 1, Codec.cbor(Note.class));
    String prefix = "partition-term/earlier/";
    for (int partition = 0; partition < 400; partition++) {
      var group = new GroupId("gone-" + partition);
      log.world.await(
          Futures.all(
              IntStream.range(0, 3)
                  .mapToObj(
                      term ->
                          ledger.note(
                              prefix + group.name() + "/" + term,
                              format.encode(new Note(group, term, 1, 0))))
                  .toList()));
    }
    assertThat(log.world.await(ledger.notesPage(prefix, prefix)))
        .as("whole partitions")
        .hasSize(1002);

    log.world
        .network()
        .intercept(
            (_, _, method, _) -> method.equals(LedgerCalls.NOTES.name()) ? null : Duration.ZERO);
    log.world.runFor(Duration.ofSeconds(320));

    assertThat(log.world.await(ledger.notesPage(prefix, prefix))).isEmpty();
  }

  record Note(GroupId group, long term, long startIndex, long endOffset) {}
}
