package io.shredlog.partitions;

import static io.shredlog.partitions.LogWorld.batch;
import static io.shredlog.partitions.LogWorld.order;
import static io.shredlog.partitions.LogWorld.send;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.Futures;
import io.shredlog.keeper.KeyInspector;
import io.shredlog.keyshards.Keys;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.ids.PersonId;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** More appends than a node can seal at once. */
class OverloadTest {
  private static final int LARGE = 4000;

  private final LogWorld log = LogWorld.sealed(21);

  private static ByteBuffer orders(long producer, String person, int count) {
    return batch(producer, 0, 0, Collections.nCopies(count, order(person)).toArray(String[]::new));
  }

  @Test
  void aRetryIsAnsweredWithoutBeingSealedAgain() {
    log.append(order("ada"));
    assertThat(log.offer(orders(7, "ada", LARGE)).baseOffset()).isOne();

    // A true retry has the same events. Sealing these would leave a trace: a key for ben.
    assertThat(log.offer(orders(7, "ben", LARGE)).baseOffset()).isOne();

    Keys keys = log.keys(log.leader());
    var ben = new KeyBatch();
    ben.add(keys.hasher().hash(new PersonId("ben")));
    assertThat(log.world.await(keys.confirm(ben))).doesNotContain(KeyInspector.HAS_KEY);
    assertThat(log.values("reader")).hasSize(1 + LARGE).containsOnly(order("ada"));
  }

  @Test
  void aDamagedRetryIsNotAcknowledged() {
    log.offer(orders(7, "ada", LARGE));
    ByteBuffer damaged = orders(7, "ada", LARGE);
    damaged.put(damaged.limit() - 1, (byte) 99);

    assertThat(log.offer(damaged).outcome()).isEqualTo(Outcome.CORRUPT_BATCH);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, LARGE})
  void aQuietProducerDoesNotWaitForAFloodThatCameFirst(int events) {
    log.append(order("ada"));
    Appender flooding = log.appender();
    var flood =
        IntStream.range(0, 60)
            .mapToObj(n -> send(flooding, orders(100 + n, "ada", LARGE)))
            .toList();

    Appender.Result quiet = log.offer(orders(7, "ada", events));

    assertThat(quiet.baseOffset()).isBetween(0L, 30L * LARGE);
    assertThat(log.world.await(Futures.all(flood))).allMatch(one -> one.outcome() == Outcome.OK);
  }
}
