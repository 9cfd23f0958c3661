package io.shredlog.partitions;

import static io.shredlog.partitions.LogWorld.order;
import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Placement;
import io.shredlog.transactions.Caller;
import io.shredlog.transactions.TransactionShards;
import io.shredlog.transactions.coordinator.Transactions;
import io.shredlog.transactions.coordinator.Verdict;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What transactions may take, and keep. */
class TransactionLimitsTest {

  private LogWorld log = LogWorld.retaining(30_000, 0);

  private static Caller caller() {
    return new Caller(Caller.nextConnection(), true);
  }

  private Verdict claim(String id, Duration timeout) {
    return new SimProducer(log, id, SimProducer.direct(log)).init(timeout, null);
  }

  @Test
  void aLongIdOrTimeoutIsRefused() {
    assertThat(claim("x".repeat(512), ofHours(1))).isEqualTo(Verdict.OK);
    assertThat(claim("x".repeat(513), ofHours(1))).isEqualTo(Verdict.BAD_ID);
    assertThat(claim("x", ofMinutes(61))).isEqualTo(Verdict.BAD_TIMEOUT);
  }

  @Test
  void aFullShardRefusesNewIdsWithAnAlarmAndServesTheOld() {
    var old = SimProducer.started(log, "old", ofMinutes(1));

    assertThat(
            inShardOf("old", "x".repeat(500))
                .limit(8000)
                .map(id -> claim(id, ofMinutes(1)))
                .filter(verdict -> verdict != Verdict.OK)
                .findFirst())
        .contains(Verdict.OVER_LIMIT);
    old.write(0, order("ada"));
    assertThat(old.end(true)).isEqualTo(Verdict.OK);
    assertThat(log.alarms()).extracting(Alarm::kind).contains("transactions-refused");
  }

  @Test
  void aShardTakes2000OpenOnesAndAnotherAsSoonAsOneHasEnded() {
    log = LogWorld.withMemory(512 << 20);
    var first = SimProducer.started(log, "job", ofHours(1));
    var last = SimProducer.started(log, inShardOf("job", "last").findFirst().get(), ofHours(1));
    first.write(0, order("ada"));
    Transactions shard = log.partitions(first.coordinator()).transactions();
    List<Placement> one = partitions(1);
    var opened =
        inShardOf("job", "other")
            .limit(1999)
            .map(
                id ->
                    shard
                        .init(new Transactions.Claim(id, 3_600_000, null, 0), caller())
                        .thenCompose(given -> shard.add(id, given.producer(), one, caller())))
            .map(log.world::await);
    assertThat(opened).hasSize(1999).containsOnly(Verdict.OK);

    assertThat(last.add(0)).isEqualTo(Verdict.OVER_LIMIT);
    assertThat(log.alarms()).map(Alarm::message).anyMatch(m -> m.contains("open transactions"));
    assertThat(first.add(1)).isEqualTo(Verdict.OK);
    assertThat(first.end(true)).isEqualTo(Verdict.OK);
    assertThat(last.add(0)).isEqualTo(Verdict.OK);
    assertThat(first.add(0)).isEqualTo(Verdict.OVER_LIMIT);
  }

  private static Stream<String> inShardOf(String id, String prefix) {
    return Stream.iterate(0, number -> number + 1)
        .map(number -> prefix + number)
        .filter(other -> TransactionShards.of(other).equals(TransactionShards.of(id)));
  }

  @Test
  void oneMayHave4096PartitionsAndCanStillCommitAfterAnotherIsRefused() {
    var producer = SimProducer.started(log, "job", ofHours(1));
    Transactions shard = log.partitions(producer.coordinator()).transactions();

    assertThat(List.of(4097, 4096, 4097))
        .map(
            count -> log.world.await(shard.add("job", producer.epoch, partitions(count), caller())))
        .containsExactly(Verdict.OVER_LIMIT, Verdict.OK, Verdict.OVER_LIMIT);
    producer.write(0, order("ada"));
    assertThat(producer.end(true)).isEqualTo(Verdict.OK);
    assertThat(log.values("reader")).containsExactly(order("ada"));
    assertThat(log.alarms()).map(Alarm::message).anyMatch(m -> m.contains("It may have 4096"));
  }

  /** Those that the stream lacks are taken for deleted. */
  private List<Placement> partitions(int count) {
    String streamId = log.streamId();
    return IntStream.range(0, count)
        .mapToObj(
            number ->
                new Placement(
                    GroupKind.PARTITION,
                    streamId,
                    number,
                    List.of(),
                    List.of(),
                    null,
                    List.of(),
                    List.of()))
        .toList();
  }

  @Test
  void anIdExpiresAfterSevenIdleDaysAndItsProducerCanThenStartAfresh() {
    var idle = SimProducer.started(log, "idle", ofHours(1));
    var used = SimProducer.started(log, "used", ofHours(1));
    var open = SimProducer.started(log, "open", ofHours(1));
    open.write(0, order("ada"));
    pass(ofDays(7).minusMinutes(5));
    used.write(0, order("ben"));
    used.end(true);
    pass(ofMinutes(5));

    assertThat(used.add(0)).isEqualTo(Verdict.OK);
    assertThat(open.end(true)).isEqualTo(Verdict.OK);
    assertThat(idle.add(0)).isEqualTo(Verdict.UNKNOWN_ID);
    assertThat(idle.init(ofHours(1), idle.epoch)).isEqualTo(Verdict.OK);
    idle.write(0, order("cy"));
    idle.end(true);
    assertThat(log.values("reader")).containsExactly(order("ada"), order("ben"), order("cy"));
  }

  @ParameterizedTest
  @ValueSource(ints = {-30, 30})
  void itsCoordinatorsWrongClockExpiresNoId(int days) {
    var producer = SimProducer.started(log, "job", ofHours(1));
    var machine = log.cluster.machine(producer.coordinator());
    log.world.runFor(ofSeconds(15));
    machine.jumpWallClock(ofDays(days));
    producer.write(0, order("ada"));
    producer.end(true);
    log.world.runFor(ofSeconds(15));
    machine.jumpWallClock(ofDays(-days));
    log.world.runFor(ofSeconds(15));

    assertThat(producer.end(true)).isEqualTo(Verdict.OK);
  }

  private void pass(Duration time) {
    log.world.machines().forEach(machine -> machine.jumpWallClock(time));
    log.world.runFor(ofSeconds(15));
  }

  @Test
  void retentionWaitsForAnOpenOne() {
    var producer = SimProducer.started(log, "job", ofHours(1));
    producer.write(0, order("ada"));
    log.append(order("ben"));
    log.world.runFor(ofMinutes(2));
    assertThat(log.replica(log.leader()).state().startOffset()).isZero();

    producer.end(true);
    log.world.runFor(ofMinutes(2));

    assertThat(log.replica(log.leader()).state().startOffset()).isEqualTo(2);
  }
}
