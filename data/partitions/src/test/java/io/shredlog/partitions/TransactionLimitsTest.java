package io.shredlog.partitions;

import static io.shredlog.partitions.LogWorld.order;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.Alarm;
import io.shredlog.transactions.TransactionShards;
import io.shredlog.transactions.coordinator.Verdict;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What transactions may take, and keep. */
class TransactionLimitsTest {
  private final LogWorld log = LogWorld.retaining(30_000, 0);
  private final SimProducer.Wire wire = SimProducer.direct(log);

  private Verdict claim(String id, Duration timeout) {
    return new SimProducer(log, id, wire).init(timeout, null);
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
            IntStream.range(0, 100_000)
                .mapToObj(number -> "x".repeat(500) + number)
                .filter(id -> TransactionShards.of(id).equals(TransactionShards.of("old")))
                .map(id -> claim(id, ofMinutes(1)))
                .filter(verdict -> verdict != Verdict.OK)
                .findFirst())
        .contains(Verdict.OVER_LIMIT);
    old.write(0, order("ada"));
    assertThat(old.end(true)).isEqualTo(Verdict.OK);
    assertThat(log.alarms()).extracting(Alarm::kind).contains("transactions-refused");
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
