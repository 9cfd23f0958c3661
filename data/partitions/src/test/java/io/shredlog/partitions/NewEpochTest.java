package io.shredlog.partitions;

import static io.shredlog.partitions.LogWorld.at;
import static io.shredlog.partitions.LogWorld.order;
import static io.shredlog.partitions.LogWorld.send;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.records.AppendTime;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A client that renumbers batches whose answers it lacks stores none of their events twice. */
class NewEpochTest {
  /** Each number is an event's timestamp, and names its buyer. */
  private static ByteBuffer sent(int epoch, int sequence, int... numbers) {
    return sent(
        epoch,
        sequence,
        IntStream.range(0, numbers.length)
            .mapToObj(n -> at(n, numbers[n], order("b" + numbers[n])))
            .toList());
  }

  private static ByteBuffer sent(int epoch, int sequence, List<Event> events) {
    return new BatchWriter(Compression.NONE)
        .addAll(EventBatch.of(events))
        .producer(7, (short) epoch, sequence)
        .buffer();
  }

  private static List<Long> stored(LogWorld log) {
    return log.read("reader", 0).stream().map(Event::timestamp).toList();
  }

  @Test
  void batchesThatAreCutAfreshAreRefusedUntilOneBeginsWithANewEvent() {
    var log = LogWorld.sealed(1);
    log.offer(sent(0, 0, 1));
    log.offer(sent(0, 1, 2, 3));
    log.offer(sent(0, 3, 4, 5));
    Appender connection = log.appender();

    var first = send(connection, sent(1, 0, 2, 3, 4));
    var behind = send(connection, sent(1, 3, 5));

    assertThat(log.world.await(first).outcome()).isEqualTo(Outcome.PERHAPS_STORED);
    assertThat(first.resultNow().message()).endsWith("at offset 1.");
    assertThat(log.world.await(behind).outcome()).isEqualTo(Outcome.TRY_AGAIN);
    assertThat(log.offer(sent(1, 0, 2, 3, 4)).outcome()).isEqualTo(Outcome.PERHAPS_STORED);
    assertThat(log.offer(sent(2, 0, 5)).outcome()).isEqualTo(Outcome.PERHAPS_STORED);
    assertThat(log.offer(sent(3, 0, 6)).outcome()).isEqualTo(Outcome.OK);
    assertThat(stored(log)).containsExactly(1L, 2L, 3L, 4L, 5L, 6L);
  }

  @Test
  void anEventThatDiffersInItsTimeOrItsBytesIsStored() {
    var log = LogWorld.sealed(2);
    log.offer(sent(0, 0, 1));

    assertThat(log.offer(sent(1, 0, List.of(at(0, 2, order("b1"))))).outcome())
        .isEqualTo(Outcome.OK);
    assertThat(log.offer(sent(2, 0, List.of(at(0, 2, order("ada"))))).outcome())
        .isEqualTo(Outcome.OK);
  }

  @Test
  void aProgramThatSendsTheRefusedEventAgainGetsOn() {
    var log = LogWorld.plaintext(3);
    log.offer(sent(0, 0, 1));

    Appender connection = log.appender();

    assertThat(
            Stream.of(sent(1, 0, 1), sent(2, 0, 1))
                .map(one -> log.world.await(send(connection, one)).outcome()))
        .containsExactly(Outcome.PERHAPS_STORED, Outcome.OK);
  }

  @Test
  void soDoesOneThatSendsEqualBytesForAppendTimesOnEachNewConnection() {
    var log = LogWorld.plaintext(12);
    List<Event> beats = IntStream.of(1, 2, 2, 3).mapToObj(time -> at(0, time, "beat")).toList();
    List<ByteBuffer> tries =
        IntStream.range(0, 4).mapToObj(n -> sent(n, 0, List.of(beats.get(n)))).toList();
    IntStream.range(0, 4).forEach(n -> AppendTime.stamp(tries.get(n), 1000L * (n + 1)));

    assertThat(tries.stream().map(one -> log.offer(one).outcome()))
        .containsExactly(Outcome.OK, Outcome.PERHAPS_STORED, Outcome.PERHAPS_STORED, Outcome.OK);
  }

  @Test
  void anEqualOfWhatItsConnectionHasAcknowledgedIsStored() {
    var log = LogWorld.sealed(8);
    Appender connection = log.appender();
    List<Event> bad = List.of(at(0, 1, "not JSON"));

    assertThat(
            Stream.of(sent(0, 0, 1), sent(0, 1, 1), sent(0, 2, bad), sent(1, 0, bad), sent(2, 0, 1))
                .map(one -> log.world.await(send(connection, one)).outcome()))
        .containsExactly(
            Outcome.OK, Outcome.OK, Outcome.INVALID_RECORD, Outcome.INVALID_RECORD, Outcome.OK);
    assertThat(stored(log)).containsExactly(1L, 1L, 1L);
  }

  @Test
  void whatAnotherConnectionStoredInBetweenIsStillInDoubt() {
    var log = LogWorld.sealed(9);
    Appender connection = log.appender();
    log.world.await(send(connection, sent(0, 0, 1)));
    log.offer(sent(0, 1, 2));
    log.world.await(send(connection, sent(0, 2, 3)));

    assertThat(log.world.await(send(connection, sent(1, 0, 2))).outcome())
        .isEqualTo(Outcome.PERHAPS_STORED);
    assertThat(stored(log)).containsExactly(1L, 2L, 3L);
  }

  @Test
  void theNextLeaderKnowsItThoughItsPersonIsErased() {
    var log = LogWorld.sealed(4);
    log.offer(sent(0, 0, 1));
    log.erase("b1");
    log.cluster.machine(log.leader()).kill();
    log.world.runFor(Duration.ofSeconds(10));

    assertThat(log.offer(sent(1, 0, 1)).outcome()).isEqualTo(Outcome.PERHAPS_STORED);
  }

  @Test
  void itIsKnownBeforeItIsCommitted() {
    var log = LogWorld.plaintext(5);
    log.world.network().intercept((_, _, _, _) -> Duration.ofMillis(20));
    var old = send(log.appender(), sent(0, 0, 1));
    log.world.runFor(Duration.ofMillis(10));
    var renumbered = send(log.appender(), sent(1, 0, 1));

    assertThat(log.world.await(old).outcome()).isEqualTo(Outcome.OK);
    assertThat(log.world.await(renumbered).outcome()).isEqualTo(Outcome.PERHAPS_STORED);
  }

  @Test
  void withAppendTimesItIsKnownByItsBytes() {
    var log = LogWorld.sealed(6);
    List<ByteBuffer> tries = List.of(sent(0, 0, 1), sent(1, 0, 1), sent(2, 0, 2));
    IntStream.range(0, 3).forEach(n -> AppendTime.stamp(tries.get(n), 1000L * (n + 1)));

    assertThat(tries.stream().map(one -> log.offer(one).outcome()))
        .containsExactly(Outcome.OK, Outcome.PERHAPS_STORED, Outcome.OK);
  }

  @Test
  void eventsThatHaveBeenDeletedHoldNothingUp() {
    var log = LogWorld.plaintext(7);
    log.offer(sent(0, 0, 1));
    log.world.await(log.replica(log.leader()).commands().dropBefore(1));

    assertThat(log.offer(sent(1, 0, 2)).outcome()).isEqualTo(Outcome.OK);
  }

  /** Each offer has a connection of its own, as each try does after a timeout. */
  @Test
  void aClientThatMissesTheRefusalAndRenumbersAgainStoresNothingTwice() {
    var log = LogWorld.plaintext(10);
    log.offer(sent(0, 0, 1));
    log.offer(sent(1, 0, 1));

    log.offer(sent(2, 0, 1));

    assertThat(stored(log)).containsExactly(1L);
  }

  @Test
  void anEventIsKnownThoughItsFirstCopyHasBeenDeleted() {
    var log = LogWorld.plaintext(11);
    log.offer(sent(0, 0, 1));
    log.world.await(log.replica(log.leader()).commands().dropBefore(1));

    assertThat(log.offer(sent(1, 0, 1)).outcome()).isEqualTo(Outcome.PERHAPS_STORED);
  }
}
