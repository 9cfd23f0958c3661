package io.shredlog.partitions;

import static io.shredlog.cluster.readers.ConsumerInfo.Reads.OPEN;
import static io.shredlog.partitions.LogWorld.ORDERS;
import static io.shredlog.partitions.LogWorld.event;
import static io.shredlog.partitions.LogWorld.order;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.readers.ConsumerInfo.Start;
import io.shredlog.cluster.streams.ConsumerRoutes;
import io.shredlog.records.Event;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A consumer of refunds that stands at offset 1, below the log's start, and gets other types. */
class WiderFilterTest {
  private final LogWorld log = LogWorld.sealed(1);

  @BeforeEach
  void deleteWhatItPassed() {
    log.declare("billing", OPEN, 1, "refund");
    log.append(event("refund", "ada"), order("ada"), order("ada"), order("ada"));
    log.append(event("refund", "ben"));
    trimTo(3);
  }

  private void trimTo(long offset) {
    log.world.await(log.replica(log.leader()).commands().dropBefore(offset));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "order,refund", "order"})
  void itIsInRangeUntilAnEventIsDeletedThatItWantsByThen(String types) {
    log.declare("billing", OPEN, 1, types.isEmpty() ? new String[0] : types.split(",", -1));
    log.world.runFor(Duration.ofSeconds(1));
    LogWorld.NODES.forEach(node -> log.world.await(log.replica(node).replica().snapshotNow()));
    LogWorld.NODES.forEach(node -> log.cluster.machine(node).cutPower());
    log.cluster.startAll();
    log.world.runFor(Duration.ofSeconds(10));

    assertThat(log.fetch("billing", 1).outcome()).isEqualTo(Outcome.OK);
    assertThat(log.read("billing", 1)).map(Event::offset).startsWith(3L);
    assertThat(
            log.world.await(log.partitions(log.leader()).earliestFor("billing", ORDERS)).offset())
        .isOne();
    assertThat(log.fetch("billing", 0).outcome()).isEqualTo(Outcome.OFFSET_OUT_OF_RANGE);
    assertThat(log.fetch("another", 1).outcome()).isEqualTo(Outcome.OFFSET_OUT_OF_RANGE);

    trimTo(4);
    assertThat(log.fetch("billing", 1).outcome()).isEqualTo(Outcome.OFFSET_OUT_OF_RANGE);
    assertThat(log.fetch("billing", 3).outcome()).isEqualTo(Outcome.OFFSET_OUT_OF_RANGE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"declared", "discovered", "discovered, then declared"})
  void aNamesakeIsToldOfWhatItMissed(String how) {
    remove();
    if (how.startsWith("discovered")) {
      assertThat(log.read("billing", 3)).isNotEmpty();
    }
    if (how.endsWith("declared")) {
      declare("order");
    }
    log.world.runFor(Duration.ofSeconds(1));

    assertThat(log.fetch("billing", 1).outcome()).isEqualTo(Outcome.OFFSET_OUT_OF_RANGE);
  }

  @Test
  void aNamesakeKeepsItsOwnPlaceUntilItIsRemovedToo() {
    remove();
    declare("refund");
    trimTo(4);
    declare("order");
    assertThat(log.fetch("billing", 1).outcome()).isEqualTo(Outcome.OK);

    remove();
    declare("order");

    assertThat(log.fetch("billing", 1).outcome()).isEqualTo(Outcome.OFFSET_OUT_OF_RANGE);
  }

  private void declare(String type) {
    call(
        ConsumerRoutes.SET,
        new ConsumerRoutes.Declaration(
            "billing",
            "orders",
            OPEN,
            List.of(type),
            null,
            Start.EARLIEST,
            null,
            null,
            null,
            null));
  }

  private void remove() {
    call(ConsumerRoutes.REMOVE, new ConsumerRoutes.Named("billing", "orders"));
  }

  private <Q, A> void call(Route<Q, A> route, Q request) {
    log.world.await(log.cluster.context(log.leader()).admin().call("tester", route, request));
  }

  @Test
  void soIsItAfterADeletionByAnEarlierRelease() {
    Partition leader = log.replica(log.leader());
    Deletions now = leader.deletions();
    log.world.await(
        leader.commands().inherit(new Deletions(0, now.absentFrom(), null, now.absentTo(), 0)));
    log.world.runFor(Duration.ofSeconds(2));
    log.declare("billing", OPEN, 1);

    assertThat(log.fetch("billing", 1).outcome()).isEqualTo(Outcome.OK);
    assertThat(log.fetch("billing", 0).outcome()).isEqualTo(Outcome.OFFSET_OUT_OF_RANGE);
  }
}
